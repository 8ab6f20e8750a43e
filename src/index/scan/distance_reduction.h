// The *distance reduction* of a row is its distance to the vector that found it, less its smallest
// distance to any of the `request_vectors`, which are stored one after another. The nearest vector
// of a row may not have read its lists, or may have too many nearer rows to return it. See
// journal/request-plan.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "index/scan/id_table.h"
#include "index/scan/merge.h"
#include "index/scan/request_scorer.h"

namespace flashvec {

// Estimates the reductions of a scan's results from their copies in its lists. Not thread-safe.
class ReductionCollector {
 public:
  // `codec` must stay alive until the last call. Without `request_vectors`, the other methods do no
  // work. The optional `sibling` was reset with the same `codec` and `request_vectors`. The two
  // then share work, which changes no result, and one thread must make all their AddList calls.
  void Reset(const Codec& codec, std::span<const float> vector,
             std::span<const float> request_vectors, const ReductionCollector* sibling);

  // `list` must have passed VerifyList, and may be overwritten once this returns.
  void AddList(std::span<const char> list);

  // Overwrites `reductions` with one for each id of `result`, which is that of the lists. They do
  // not depend on the order of the lists.
  void CollectReductions(const ShardResult& result, std::vector<float>& reductions);

  // Ends the scan, and frees its memory.
  void ReleaseLists();

 private:
  struct StoredList {
    uint64_t packed_list_id;
    size_t entry_count;
    // The distances, the reductions and the packed ids of its entries.
    const float* data;
  };

  float* AllocateValues(size_t count);
  // Averages the reductions of the copies up to `max_distance`. Returns whether each id has one.
  bool AverageCopies(const IdTable& ids, float max_distance, std::vector<float>& reductions) const;

  const Codec* codec_ = nullptr;
  std::shared_ptr<RequestScorer> scorer_;
  // That of the scan's vector. If `request_vectors` lack it, all reductions are 0.
  std::optional<size_t> vector_index_;
  std::vector<StoredList> lists_;
  std::vector<std::unique_ptr<float[]>> chunks_;
  // The unused end of the last chunk.
  std::span<float> free_space_;
};

// Computes the reductions of uncompressed rows, which are stored relative to pb.Codec.center.
class RowReductionScorer {
 public:
  // `vector` and `request_vectors` must outlive this object.
  RowReductionScorer(const Codec& codec, std::span<const float> vector,
                     std::span<const float> request_vectors);

  // `distance` is that between `row` and `vector`.
  float ComputeReduction(std::span<const float> row, float distance) const;

 private:
  Metric metric_;
  std::span<const float> request_vectors_;
  // For each of `request_vectors_`, its distance to the center less that of `vector`.
  std::vector<float> offsets_;
};

}  // namespace flashvec
