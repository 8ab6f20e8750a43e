// The *distance reduction* of a row is its distance to the vector that found it, less its smallest
// distance to any of the `request_vectors`, which are stored one after another. A request with
// `k_per_vector` needs it: the nearest vector of a row may have too many nearer rows to find it.
// See journal/request-plan.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/scan/entry_filter.h"
#include "index/scan/list_scorer.h"
#include "index/types.h"

namespace flashvec {

// Estimates the reductions of a scan's results from their copies in its lists. Not thread-safe.
class ReductionCollector {
 public:
  // `codec` and the optional `filter` must stay alive until the last call. Without
  // `request_vectors`, the other methods do no work.
  void Reset(const Codec& codec, std::span<const float> vector,
             std::span<const float> request_vectors, const CodeFilter* filter);

  // `list` must have passed VerifyList, and may be overwritten once this returns.
  void AddList(std::span<const char> list);

  // Overwrites `reductions` with one for each of `ids`, which are eligible entries of the lists.
  // The result does not depend on the order of the lists.
  void CollectReductions(std::span<const uint64_t> ids, std::vector<float>& reductions) const;

  // Ends the scan, and frees its memory.
  void ReleaseLists();

 private:
  const Codec* codec_ = nullptr;
  const CodeFilter* filter_ = nullptr;
  EntryFilter entry_filter_;
  // That of the scan's vector, and then those of the other vectors.
  std::vector<ListScorer> scorers_;
  // For each of `scorers_`, the part of its distances that lists of `offset_codec_` omit.
  std::vector<float> offsets_;
  const Codec* offset_codec_ = nullptr;
  // Each eligible entry, with its distance less its smallest distance to the other vectors.
  std::vector<Neighbor> differences_;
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
