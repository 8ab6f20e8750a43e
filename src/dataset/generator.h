// Synthetic embeddings shaped like those of a two-tower recommender: topics of very uneven size,
// a low intrinsic dimension within each, log-normal norms, and queries from a different
// distribution than the items. They are meant for the inner product but valid under every metric.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include <absl/status/statusor.h>

#include "util/matrix.h"

namespace flashvec {

// The defaults are the benchmark preset, which a test freezes.
struct GeneratorOptions {
  size_t dimension = 64;
  // Selects the topics and every row.
  uint64_t seed = 1;
  // Standard deviation of the logarithm of an item's norm.
  double norm_sigma = 0.25;
  // Moves items and queries away from those of drift 0, as retraining does: each row keeps its
  // topic while the topic's center moves. 1 is a move by about the topic's radius.
  double drift = 0;
  // Not 0: applies the random rotation with this seed to items and queries, as a new embedding
  // model does.
  uint64_t rotation_seed = 0;
  // 0 to 1. Higher values mix more unrelated interests into each query, which spreads its
  // neighbors over more lists. Does not affect items.
  double query_hardness = 0;
};

// Row i is a function of the options and i alone, so any shard can be generated independently,
// and a snapshot with churn is a shifted range of rows. Immutable and thread-safe.
class EmbeddingGenerator {
 public:
  // Returns INVALID_ARGUMENT for an option outside its range.
  static absl::StatusOr<EmbeddingGenerator> Create(const GeneratorOptions& options);

  // Both return [row_count, dimension].
  Matrix GenerateItems(uint64_t first_row, size_t row_count) const;
  Matrix GenerateQueries(uint64_t first_row, size_t row_count) const;

 private:
  class Model;
  explicit EmbeddingGenerator(std::shared_ptr<const Model> model) : model_(std::move(model)) {}

  std::shared_ptr<const Model> model_;
};

}  // namespace flashvec
