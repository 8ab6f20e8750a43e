// The counterpart of ShardScanner for a query with a filter.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <hwy/base.h>

#include "index/attributes/code_filter.h"
#include "index/encoding/codec.h"
#include "index/encoding/residual_scorer.h"
#include "index/scan/merge.h"
#include "index/types.h"

namespace flashvec {

// Serves one task. The result does not depend on the order of the Scan calls or on the CPU. The
// distance of an id is the mean of all its copies' estimates. Not thread-safe.
class FilteredScanner {
 public:
  // `codec`, the canonical `query` and `filter` must outlive the scanner.
  FilteredScanner(const Codec& codec, std::span<const float> query, const CodeFilter& filter,
                  std::span<const ListId> lists);

  // `list` is one of `lists`, and has passed VerifyList. `next_data` is prefetched.
  void Scan(std::span<const char> list, std::span<const char> next_data);

  // Overwrites `result` with the nearest `limit` eligible ids, and `sources` with where they were.
  void Finish(size_t limit, ShardResult& result, ResultSources& sources);

 private:
  const Codec& codec_;
  std::span<const float> query_;
  const CodeFilter& filter_;
  ResidualScorer residual_scorer_;
  absl::flat_hash_map<ListId, uint32_t> list_indices_;
  std::vector<uint32_t> positions_;
  std::vector<float> distances_;
  // The id in `hi`. The list's index, and then the bits of the distance, in `lo`.
  std::vector<hwy::uint128_t> entries_;
};

}  // namespace flashvec
