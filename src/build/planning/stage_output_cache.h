#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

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

  // Drops the large entries that have not been requested since the previous call.
  void EvictUnusedEntries();

 private:
  std::map<size_t, Entry> entries_;
};

}  // namespace flashvec
