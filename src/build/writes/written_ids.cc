#include "build/writes/written_ids.h"

#include <algorithm>

#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Every task of the gate reads the sample.
constexpr size_t kMaxSampleSize = 1 << 18;
constexpr uint64_t kSampleSeed = 61;

}  // namespace

absl::StatusOr<std::vector<uint64_t>> ReadWrittenIds(ObjectStore& store,
                                                     const pb::VersionManifest& manifest) {
  pb::WrittenIds sample;
  if (manifest.has_written_ids()) {
    RETURN_IF_ERROR(ReadMessage(store, manifest.written_ids(), sample));
  }
  return std::vector<uint64_t>(sample.ids().begin(), sample.ids().end());
}

uint64_t HashWrittenId(uint64_t id) { return CombineHashes(kSampleSeed, id); }

std::vector<uint64_t> SampleWrittenIds(std::vector<uint64_t> ids, uint32_t bucket_count) {
  std::ranges::sort(ids, {}, HashWrittenId);
  ids.resize(std::min(ids.size(), std::max<size_t>(1, kMaxSampleSize / bucket_count)));
  return ids;
}

absl::Status SetWrittenIds(BuildHistory& history, pb::VersionManifest& manifest) {
  manifest.clear_written_ids();
  pb::WrittenIds sample;
  if (history.CountStages(pb::STAGE_MERGE_WRITES) > 0) {
    ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
    for (const pb::TaskSummary& summary : merge->summaries) {
      sample.mutable_ids()->MergeFrom(summary.written_ids());
    }
    std::ranges::sort(*sample.mutable_ids());
  } else if (history.spec().has_rebuilt_manifest()) {
    ASSIGN_OR_RETURN(const auto base,
                     ReadManifest(history.store(), history.spec().rebuilt_manifest()));
    ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ReadWrittenIds(history.store(), base));
    sample.mutable_ids()->Assign(ids.begin(), ids.end());
  }
  if (sample.ids().empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(*manifest.mutable_written_ids(),
                   history.WritePlanMessage("written-ids", sample));
  return absl::OkStatus();
}

}  // namespace flashvec
