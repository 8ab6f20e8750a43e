#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "build/task/blob_set.h"
#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

struct StageOutput {
  // In task order. Their blobs have moved to `blobs`.
  std::vector<pb::TaskSummary> summaries;
  // What the complete shuffle passes after the stage have made of its blobs.
  BlobSet blobs;
};

// Keeps the outputs of one build's stages between calls of PlanNextStage, which runs while all
// workers wait. Not thread-safe.
class StageOutputCache {
 public:
  struct Entry {
    StageOutput output;
    // For the stage and each shuffle pass that `output` includes, a hash of its summaries.
    std::vector<uint64_t> fingerprints;
    bool is_used = false;
  };

  // Creates an empty entry if there is none. The reference is valid until EvictUnusedEntries.
  Entry& GetEntry(size_t stage);

  // Removes `summary_copy` from `result`, and keeps it for the next plan if there is room.
  void TakeSummaryCopy(pb::TaskResult& result);
  // Returns null unless a copy of `summary` was kept. Concurrent calls are safe.
  const std::string* FindSummaryCopy(const pb::ObjectRef& summary) const;

  // Drops the summary copies, and the large entries that have not been requested since the previous
  // call.
  void EvictUnusedEntries();

 private:
  std::map<size_t, Entry> entries_;
  absl::flat_hash_map<uint64_t, std::string> summary_copies_;  // By checksum.
  size_t summary_copy_bytes_ = 0;
};

}  // namespace flashvec
