#include "build/task/build_error.h"

#include <optional>
#include <string>

#include <absl/strings/cord.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "build/task/task_objects.h"
#include "storage/objects/object_ref.h"
#include "util/status.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// A serialized TaskId.
constexpr std::string_view kDamagedTaskPayload = "flashvec/damaged-task";

constexpr std::string_view kChangedInputText = " after the build read it";

absl::Status SetDamagedTask(absl::Status status, const pb::TaskId& task) {
  status.SetPayload(kDamagedTaskPayload, task.SerializeAsCord());
  return status;
}

}  // namespace

BuildErrorClass ClassifyBuildError(const absl::Status& error) {
  BuildErrorClass result;
  switch (error.code()) {
    case absl::StatusCode::kDataLoss:
      if (const auto payload = error.GetPayload(kDamagedTaskPayload);
          payload && result.damaged_task.ParseFromString(std::string(*payload))) {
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

absl::Status MakeChangedInputError(std::string_view uri, bool is_deleted) {
  return absl::FailedPreconditionError(absl::StrCat(
      "input file ", uri, is_deleted ? " was deleted" : " changed", kChangedInputText));
}

bool IsMissingInputError(const absl::Status& error) {
  return absl::IsNotFound(error) || absl::StrContains(error.message(), kChangedInputText);
}

absl::Status AttributeDataLoss(const absl::Status& status, const pb::TaskId& producer) {
  if (!absl::IsDataLoss(status)) return status;
  return SetDamagedTask(AddContext(status, absl::StrCat("damaged output of task ", producer.stage(),
                                                        ".", producer.index())),
                        producer);
}

absl::Status AttributeDamagedObject(const absl::Status& status, std::string_view object_prefix) {
  const std::optional<std::string> key = GetDamagedObjectKey(status);
  if (!key || status.GetPayload(kDamagedTaskPayload)) return status;
  if (key->starts_with(absl::StrCat(object_prefix, kPlanDirectory))) {
    pb::TaskId planner;
    planner.set_stage(kPlannerStage);
    return SetDamagedTask(status, planner);
  }
  const std::optional<pb::TaskId> producer = FindProducer(object_prefix, *key);
  return producer ? AttributeDataLoss(status, *producer) : status;
}

void SetReportError(const absl::Status& error, pb::AttemptReport& report) {
  report.set_error_code(error.raw_code());
  report.set_error(SanitizeMessage(error.message()));
  const auto [action, damaged_task] = ClassifyBuildError(error);
  if (action == BuildErrorAction::kRecompute) *report.mutable_damaged_task() = damaged_task;
}

absl::Status GetReportError(const pb::AttemptReport& report) {
  const absl::Status error(static_cast<absl::StatusCode>(report.error_code()), report.error());
  return report.has_damaged_task() ? SetDamagedTask(error, report.damaged_task()) : error;
}

}  // namespace flashvec
