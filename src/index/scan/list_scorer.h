// Computes the distances from one query to the entries of lists of any encoding.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "index/encoding/index_space.h"
#include "index/encoding/raw_encoding.h"
#include "index/encoding/residual_scorer.h"

namespace flashvec {

// Not thread-safe. Allocates only while its buffers grow.
class ListScorer {
 public:
  // `query` is canonical, and is copied.
  void Reset(std::span<const float> query) {
    query_.assign(query.begin(), query.end());
    residual_codec_ = nullptr;
  }

  // `codec` is that of `list`. See ResidualScorer::ScoreList.
  void ScoreList(const Codec& codec, const ListHeader& header, const char* list,
                 std::span<const char> next_data, float* distances) {
    if (codec.encoding() != kResidualEncoding) {
      return ScoreRawEntries(codec, query_, list, header.entry_count, distances);
    }
    if (std::exchange(residual_codec_, &codec) != &codec) {
      residual_scorer_.Reset(codec, codec.index_space().MapQuery(query_, mapped_query_));
    }
    residual_scorer_.ScoreList(header, list, next_data, distances);
  }

  std::span<const float> query() const { return query_; }
  // That of the last residual list.
  const ResidualScorer::Scratch& scratch() const { return residual_scorer_.scratch(); }

 private:
  std::vector<float> query_;
  std::vector<float> mapped_query_;
  ResidualScorer residual_scorer_;
  const Codec* residual_codec_ = nullptr;  // Of its last Reset.
};

}  // namespace flashvec
