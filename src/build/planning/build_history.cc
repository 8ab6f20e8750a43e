#include "build/planning/build_history.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "build/task/build_error.h"
#include "build/task/shuffle.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The threads mostly wait for the store.
constexpr size_t kSummaryReadThreadCount = 32;

// Returns DATA_LOSS for the task at (`stage`, `index`) unless `actual` names it.
absl::Status CheckTaskId(const pb::TaskId& actual, size_t stage, size_t index) {
  if (actual.stage() == stage && actual.index() == index) return absl::OkStatus();
  pb::TaskId expected;
  expected.set_stage(stage);
  expected.set_index(index);
  return AttributeDataLoss(absl::DataLossError(absl::StrCat("its result is that of task ",
                                                            actual.stage(), ".", actual.index())),
                           expected);
}

}  // namespace

BuildHistory::BuildHistory(pb::BuildSpec spec, std::span<const StageResults> stages,
                           ObjectStore& store, SummaryCache& cache)
    : spec_(std::move(spec)), stages_(stages), store_(store), cache_(cache), reader_(store) {}

absl::Status BuildHistory::Initialize() {
  for (size_t stage = 0; stage < stages_.size(); ++stage) {
    const StageResults& results = stages_[stage];
    for (size_t index = 0; index < results.size(); ++index) {
      RETURN_IF_ERROR(CheckTaskId(results[index].id(), stage, index));
      reader_.AddProducer(results[index]);
    }
    if (results.empty() || results[0].stage_task_count() != results.size()) {
      return absl::FailedPreconditionError(absl::StrCat("stage ", stage, " has ", results.size(),
                                                        " results, which is not its task count"));
    }
  }
  if (stages_.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* output, GetOutput({pb::STAGE_PIN, pb::STAGE_CHECK_SPACE}));
  layout_ = output->summaries[0].layout();
  return absl::OkStatus();
}

pb::StageKind BuildHistory::GetStageKind(size_t stage) const {
  return static_cast<pb::StageKind>(stages_[stage][0].stage_kind());
}

pb::StageKind BuildHistory::GetLastStageKind() const {
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (GetStageKind(stage) != pb::STAGE_SHUFFLE) return GetStageKind(stage);
  }
  return pb::STAGE_UNSPECIFIED;
}

size_t BuildHistory::CountStages(pb::StageKind kind, pb::StageKind since) const {
  size_t count = 0;
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (GetStageKind(stage) == since) break;
    if (GetStageKind(stage) == kind) ++count;
  }
  return count;
}

absl::StatusOr<const StageOutput*> BuildHistory::GetOutput(
    std::initializer_list<pb::StageKind> kinds) {
  size_t stage = stages_.size();
  do {
    CHECK_GT(stage--, 0) << "no complete " << pb::StageKind_Name(*kinds.begin());
  } while (std::ranges::count(kinds, GetStageKind(stage)) == 0);
  if (!outputs_.contains(stage)) {
    ASSIGN_OR_RETURN(StageOutput output, ReadOutput(stage));
    outputs_.emplace(stage, std::move(output));
  }
  return &outputs_.at(stage);
}

absl::StatusOr<size_t> BuildHistory::CountFailedCalibrations() const {
  size_t count = 0;
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (GetStageKind(stage) == pb::STAGE_RAISE_PRECISION) break;
    if (GetStageKind(stage) != pb::STAGE_CALIBRATE) continue;
    ASSIGN_OR_RETURN(const StageOutput output, ReadOutput(stage));
    if (!output.summaries[0].unreachable_target().empty()) ++count;
  }
  return count;
}

absl::StatusOr<StageOutput> BuildHistory::ReadOutput(size_t stage) const {
  StageOutput output;
  std::vector<pb::Blob> blobs;
  ASSIGN_OR_RETURN(output.summaries, ReadSummaries(stage, blobs));
  for (++stage; stage < stages_.size() && GetStageKind(stage) == pb::STAGE_SHUFFLE; ++stage) {
    blobs = PlanShufflePass(BlobSet(std::move(blobs)), spec_.shuffle_fan_out()).remaining_blobs;
    RETURN_IF_ERROR(ReadSummaries(stage, blobs).status());
  }
  output.blobs = BlobSet(std::move(blobs));
  return output;
}

absl::StatusOr<std::vector<pb::TaskSummary>> BuildHistory::ReadSummaries(
    size_t stage, std::vector<pb::Blob>& blobs) const {
  const StageResults& results = stages_[stage];
  std::vector<pb::TaskSummary> summaries(results.size());
  std::vector<absl::Status> statuses(results.size());
  RunInParallel(results.size(), kSummaryReadThreadCount, [&](size_t index) {
    const absl::StatusOr<std::string> bytes = cache_.Read(store_, results[index].summary());
    statuses[index] = bytes.status();
    if (bytes.ok() && !summaries[index].ParseFromString(*bytes)) {
      statuses[index] = absl::DataLossError("its summary is malformed");
    }
  });
  for (size_t index = 0; index < results.size(); ++index) {
    RETURN_IF_ERROR(AttributeDataLoss(statuses[index], results[index].id()));
    RETURN_IF_ERROR(CheckTaskId(summaries[index].id(), stage, index));
    auto task_blobs = std::move(*summaries[index].mutable_blobs());
    std::ranges::move(task_blobs, std::back_inserter(blobs));
  }
  return summaries;
}

absl::StatusOr<pb::ObjectRef> BuildHistory::WritePlanObject(std::string_view name,
                                                            std::string_view bytes) const {
  return WriteObject(store_,
                     absl::StrCat(spec_.object_prefix(), "/plan/", name, "-",
                                  absl::Hex(HashBytes(bytes), absl::kZeroPad16)),
                     bytes);
}

}  // namespace flashvec
