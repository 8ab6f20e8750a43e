#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "index/encoding/residual_batch_scorer.h"
#include "index/scan/list_scorer.h"

namespace flashvec {

// Returns the inner-product distance of `origin`, which may be empty, to `vector`, less that to
// `base_vector`.
float ComputeRelativeOffset(std::span<const float> origin, std::span<const float> vector,
                            std::span<const float> base_vector);

// Scores the lists of one version against all vectors of a request. The scans of those vectors can
// share it, and a list that they take in turn is then scored once. Not thread-safe.
class RequestScorer {
 public:
  // `codec` must outlive the scorer. The canonical `vectors` are copied.
  RequestScorer(const Codec& codec, std::span<const float> vectors);

  // Returns the index of the first vector that equals `vector`, if any.
  std::optional<size_t> FindVector(std::span<const float> vector) const;

  // Writes that vector's distance to each entry of the verified `list`, and its distance reduction.
  void ScoreEntries(const char* list, size_t vector_index, float* distances, float* reductions);

 private:
  // For the lists of one codec.
  struct Scorers {
    ResidualBatchScorer batch_scorer;
    // One for each vector, once `batch_scorer` has not supported a list.
    std::vector<ListScorer> list_scorers;
    // [vector, other vector]: what makes the distances of the second comparable with the first's.
    Matrix offsets;
  };

  Scorers& GetScorers(const Codec& codec);
  void ScoreList(const Codec& codec, const ListHeader& header, const char* list);

  const Codec& codec_;
  Matrix vectors_;
  std::map<const Codec*, Scorers> scorers_;

  std::optional<uint64_t> packed_list_id_;
  // Of that last list: [vector, entry count rounded up to kMaxLaneCount].
  std::vector<float> distances_;
};

}  // namespace flashvec
