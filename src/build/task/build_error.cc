#include "build/task/build_error.h"

#include <cstdint>
#include <string_view>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "util/status.h"

namespace flashvec {
namespace {

constexpr std::string_view kDamageMarker = "damaged output of task ";

// Parses the "<stage>.<index>" that follows kDamageMarker.
bool ParseDamagedTask(std::string_view message, pb::TaskId& task) {
  const size_t marker = message.find(kDamageMarker);
  if (marker == std::string_view::npos) return false;
  message.remove_prefix(marker + kDamageMarker.size());
  const std::pair<std::string_view, std::string_view> fields =
      absl::StrSplit(message.substr(0, message.find(':')), '.');
  uint32_t stage = 0;
  uint32_t index = 0;
  if (!absl::SimpleAtoi(fields.first, &stage) || !absl::SimpleAtoi(fields.second, &index)) {
    return false;
  }
  task.set_stage(stage);
  task.set_index(index);
  return true;
}

}  // namespace

BuildErrorClass ClassifyBuildError(const absl::Status& error) {
  BuildErrorClass result;
  switch (error.code()) {
    case absl::StatusCode::kDataLoss:
      if (ParseDamagedTask(error.message(), result.damaged_task)) {
        result.action = BuildErrorAction::kRecompute;
      }
      break;
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kNotFound:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kOutOfRange:
    case absl::StatusCode::kResourceExhausted:
      result.action = BuildErrorAction::kFail;
      break;
    default:
      break;
  }
  return result;
}

absl::Status AttributeDataLoss(const absl::Status& status, const pb::TaskId& producer) {
  if (!absl::IsDataLoss(status)) return status;
  return AddContext(status, absl::StrCat(kDamageMarker, producer.stage(), ".", producer.index()));
}

}  // namespace flashvec
