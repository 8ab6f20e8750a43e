#include "build/planning/build_history.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "build/calibration/calibration_rounds.h"
#include "build/planning/build_layout.h"
#include "build/task/build_error.h"
#include "build/task/record_format.h"
#include "build/task/task_limits.h"
#include "build/task/task_objects.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The threads mostly wait for the store.
constexpr size_t kSummaryReadThreadCount = 32;
// The blobs of this many summaries exist twice.
constexpr size_t kSummaryBatchSize = 4096;
constexpr size_t kMinSerializedBlobBytes = 16;
// Bounds the planner's memory. No calibration comes near it.
constexpr size_t kMaxLayoutQueryCount = 1'000'000;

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

// A recomputed task has the same summary unless the files that it reads have changed.
uint64_t ComputeFingerprint(const StageResults& results) {
  uint64_t hash = 0;
  for (const pb::TaskResult& result : results) {
    hash = CombineHashes(hash, result.summary().checksum());
  }
  return hash;
}

absl::Status ValidateLayout(const pb::BuildSpec& spec, const pb::BuildLayout& layout) {
  if (layout.vector_count() > 0 && layout.dimension() > 0 && layout.partition_count() > 0 &&
      layout.core_sample_count() > 0 && layout.queries_per_task() > 0 &&
      layout.query_count() >= kMinCalibrationQueryCount &&
      layout.query_count() <= kMaxLayoutQueryCount &&
      layout.id_bucket_count() <= layout.vector_count() &&
      (spec.has_base_manifest() || CheckManifestSize(spec, layout).ok()) &&
      (layout.coarse_cluster_count() <= 1 || layout.tree_sample_count() > 0)) {
    return absl::OkStatus();
  }
  return MakeMalformedRecordError("a count of the BuildLayout is out of range");
}

}  // namespace

std::string GetStageName(pb::StageKind kind) {
  return absl::AsciiStrToLower(
      absl::StrReplaceAll(pb::StageKind_Name(kind), {{"STAGE_", ""}, {"_", "-"}}));
}

BuildHistory::BuildHistory(pb::BuildSpec spec, std::span<const StageResults> stages,
                           ObjectStore& store, StageOutputCache& cache)
    : spec_(std::move(spec)), stages_(stages), store_(store), cache_(cache), reader_(store) {}

absl::Status BuildHistory::Initialize() {
  for (size_t stage = 0; stage < stages_.size(); ++stage) {
    const StageResults& results = stages_[stage];
    for (size_t index = 0; index < results.size(); ++index) {
      RETURN_IF_ERROR(CheckTaskId(results[index].id(), stage, index));
      RETURN_IF_ERROR(CheckFingerprint(results[index]));
      reader_.AddProducer(results[index]);
    }
    if (results.empty() || results[0].stage_task_count() != results.size()) {
      return absl::FailedPreconditionError(absl::StrCat("stage ", stage, " has ", results.size(),
                                                        " results, which is not its task count"));
    }
    fingerprint_ = CombineHashes(fingerprint_, ComputeFingerprint(results));
  }
  if (stages_.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* pin, GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const StageOutput* output, GetOutput({pb::STAGE_PIN, pb::STAGE_CHECK_SPACE}));
  layout_ = pin->summaries[0].layout();
  layout_.set_query_source(output->summaries[0].layout().query_source());
  layout_.set_query_count(output->summaries[0].layout().query_count());
  return ValidateLayout(spec_, layout_);
}

absl::Status BuildHistory::CheckFingerprint(const pb::TaskResult& result) const {
  if (result.history_fingerprint() == fingerprint_) return absl::OkStatus();
  if (result.history_fingerprint() == 0 || result.id().stage() == 0) {
    return absl::FailedPreconditionError("the build was started by another release");
  }
  return absl::FailedPreconditionError(absl::StrCat(
      "a lost output of stage ", GetStageName(GetStageKind(result.id().stage() - 1)),
      " was recomputed with another result than later stages have used; the files of --input, "
      "--ids or --queries, or the served version, changed during the build"));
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
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (std::ranges::count(kinds, GetStageKind(stage)) > 0) return ReadOutput(stage);
  }
  return absl::FailedPreconditionError("the build has no complete stage " +
                                       GetStageName(*kinds.begin()));
}

absl::StatusOr<const StageOutput*> BuildHistory::GetEarlierOutput(pb::StageKind kind,
                                                                  size_t skipped_count) {
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (GetStageKind(stage) == kind && skipped_count-- == 0) return ReadOutput(stage);
  }
  return absl::FailedPreconditionError("the build has too few complete stages " +
                                       GetStageName(kind));
}

absl::StatusOr<size_t> BuildHistory::CountFailedCalibrations() const {
  size_t count = 0;
  for (size_t stage = stages_.size(); stage-- > 0;) {
    if (GetStageKind(stage) == pb::STAGE_RAISE_PRECISION) break;
    if (GetStageKind(stage) != pb::STAGE_CALIBRATE) continue;
    ASSIGN_OR_RETURN(const StageOutput* output, ReadOutput(stage));
    if (!output->summaries[0].unreachable_target().empty()) ++count;
  }
  return count;
}

absl::StatusOr<const StageOutput*> BuildHistory::ReadOutput(size_t stage) const {
  std::vector<uint64_t> fingerprints = {ComputeFingerprint(stages_[stage])};
  for (size_t pass = stage + 1; pass < stages_.size() && GetStageKind(pass) == pb::STAGE_SHUFFLE;
       ++pass) {
    fingerprints.push_back(ComputeFingerprint(stages_[pass]));
  }
  StageOutputCache::Entry& entry = cache_.GetEntry(stage);
  if (std::ranges::mismatch(entry.fingerprints, fingerprints).in1 != entry.fingerprints.end()) {
    entry.fingerprints.clear();
    entry.output = {};
  }
  for (size_t pass = entry.fingerprints.size(); pass < fingerprints.size(); ++pass) {
    std::vector<pb::Blob> blobs;
    for (const pb::Blob* blob : PlanShufflePass(entry.output.blobs).remaining_blobs) {
      blobs.push_back(*blob);
    }
    ASSIGN_OR_RETURN(auto summaries, ReadSummaries(stage + pass, blobs));
    if (pass == 0) entry.output.summaries = std::move(summaries);
    entry.output.blobs = BlobSet(std::move(blobs));
    entry.fingerprints.push_back(fingerprints[pass]);
  }
  return &entry.output;
}

ShufflePass BuildHistory::PlanShufflePass(const BlobSet& blobs) const {
  return flashvec::PlanShufflePass(blobs, spec_.shuffle_fan_out(),
                                   GetMaxStageTaskCount(layout_.vector_count()));
}

absl::StatusOr<std::vector<pb::TaskSummary>> BuildHistory::ReadSummaries(
    size_t stage, std::vector<pb::Blob>& blobs) const {
  const StageResults& results = stages_[stage];
  std::vector<pb::TaskSummary> summaries(results.size());
  // An upper bound. Pages that are never written take no memory, and growth would need a copy.
  size_t max_blob_count = blobs.size();
  for (const pb::TaskResult& result : results) {
    max_blob_count += result.summary().size() / kMinSerializedBlobBytes;
  }
  blobs.reserve(max_blob_count);
  for (size_t first = 0; first < results.size(); first += kSummaryBatchSize) {
    std::vector<absl::Status> statuses(std::min(kSummaryBatchSize, results.size() - first));
    RunInParallel(statuses.size(), kSummaryReadThreadCount, [&](size_t offset) {
      const pb::ObjectRef& ref = results[first + offset].summary();
      const std::string* copy = cache_.FindSummaryCopy(ref);
      if (copy != nullptr && summaries[first + offset].ParseFromString(*copy)) return;
      statuses[offset] = ReadMessage(store_, ref, summaries[first + offset]);
    });
    for (size_t index = first; index < first + statuses.size(); ++index) {
      RETURN_IF_ERROR(AttributeDataLoss(statuses[index - first], results[index].id()));
      RETURN_IF_ERROR(CheckTaskId(summaries[index].id(), stage, index));
      auto task_blobs = std::move(*summaries[index].mutable_blobs());
      for (const pb::Blob& blob : task_blobs) {
        if (blob.producer_stage() == stage && blob.producer_index() == index) continue;
        return absl::FailedPreconditionError(
            absl::StrCat("the summary of task ", stage, ".", index, " lists a blob of task ",
                         blob.producer_stage(), ".", blob.producer_index()));
      }
      std::ranges::move(task_blobs, std::back_inserter(blobs));
    }
  }
  return summaries;
}

absl::StatusOr<pb::ObjectRef> BuildHistory::WritePlanObject(std::string_view name,
                                                            std::string_view bytes) const {
  return WriteObject(store_,
                     absl::StrCat(spec_.object_prefix(), kPlanDirectory, name, "-",
                                  absl::Hex(HashBytes(bytes), absl::kZeroPad16)),
                     bytes);
}

absl::StatusOr<pb::ObjectRef> BuildHistory::WritePlanMessage(
    std::string_view name, const google::protobuf::MessageLite& message) const {
  ASSIGN_OR_RETURN(const std::string bytes, SerializeMessage(message));
  return WritePlanObject(name, bytes);
}

}  // namespace flashvec
