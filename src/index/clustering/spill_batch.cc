#include "index/clustering/spill_batch.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include <hwy/contrib/sort/vqsort.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// In vectors of the partition. Preparing the candidates of a batch costs as much as choosing lists
// for 100 rows, so a pass over a sample of the rows takes larger batches.
constexpr size_t kMeanBatchSize = 512;
constexpr size_t kMeanSampledBatchSize = 1536;
constexpr size_t kCenterChunkSize = 48;
// A vector's best lists are often far from the center of its batch.
constexpr size_t kCandidateListCount = 6144;
constexpr size_t kCandidateQueryCount = 6144;

// How far a query's reach counts against its distance from the batch, for squared distances.
constexpr float kReachWeight = 0.7F;

// Sets `scores`, [centers, vectors], to `function` of all pairs, packing few vectors at a time.
void ScoreAllPairs(PairFunction function, MatrixView centers, MatrixView vectors,
                   std::vector<float>& scores) {
  constexpr size_t kBlockSize = 64;
  scores.resize(centers.row_count() * vectors.row_count());
  PackedVectors packed;
  std::vector<float> block(centers.row_count() * kBlockSize);
  for (size_t first = 0; first < vectors.row_count(); first += kBlockSize) {
    packed.Assign(vectors.SliceRows(first, std::min(kBlockSize, vectors.row_count() - first)));
    ComputePairs(function, centers, packed, block);
    for (size_t i = 0; i < centers.row_count(); ++i) {
      std::copy_n(&block[i * packed.size()], packed.size(),
                  &scores[i * vectors.row_count() + first]);
    }
  }
}

Matrix PrepareRoutingQueries(Metric metric, MatrixView queries) {
  Matrix result(0, queries.dimension());
  result.ReserveRows(queries.row_count());
  std::vector<float> buffer;
  for (size_t i = 0; i < queries.row_count(); ++i) {
    result.AppendRow(PrepareRoutingQuery(metric, queries.row(i), buffer));
  }
  return result;
}

// Vectors on one side of the routing score, with their scores against the center of each batch.
class Operands {
 public:
  enum Role { kQuery, kTarget };

  // `vectors` must outlive this object.
  Operands(Metric metric, Role role, MatrixView vectors, MatrixView centers)
      : metric_(metric), role_(role), vectors_(vectors), centers_(centers) {
    if (metric_ == kInnerProduct && role == kQuery) {
      unit_queries_ = PrepareRoutingQueries(metric, vectors);
      vectors_ = unit_queries_;
    }
  }

  // For inner product, -q.x = -q.center - 2 (q / 2).(x - center).
  void Quantize(size_t batch, std::span<const uint32_t> indices, ByteVectors& result) {
    if (metric_ == kInnerProduct && role_ == kQuery) {
      result.Assign(vectors_, indices, std::vector<float>(vectors_.dimension()));
      for (size_t i = 0; i < indices.size(); ++i) {
        result.scales[i] /= 2;
        result.constants[i] = GetCenterScores(batch)[indices[i]];
      }
      return;
    }
    result.Assign(vectors_, indices, centers_.row(batch));
    if (metric_ == kInnerProduct) std::ranges::fill(result.constants, 0);
  }

  // Chooses `required` and those with the best score plus `bias_weight` * bias, `count` in all.
  void ChooseCandidates(size_t batch, std::span<const float> biases, float bias_weight,
                        std::span<const uint32_t> required, size_t count,
                        SpillBatch::Candidates& candidates) {
    const std::span<const float> scores = GetCenterScores(batch);
    ranking_.resize(scores.size());
    for (size_t i = 0; i < scores.size(); ++i) ranking_[i] = scores[i] + bias_weight * biases[i];
    for (const uint32_t index : required) ranking_[index] = -HUGE_VALF;
    const auto best = selector_.SelectSmallest(ranking_, std::max(count, required.size()));
    candidates.indices.assign(best.begin(), best.end());
    hwy::VQSort(candidates.indices.data(), best.size(), hwy::SortAscending());

    candidates.biases.clear();
    for (const uint32_t index : candidates.indices) candidates.biases.push_back(biases[index]);
    Quantize(batch, candidates.indices, candidates.vectors);
    std::vector<uint32_t> positions(best.size());
    std::iota(positions.begin(), positions.end(), 0);
    candidates.panels.Assign(candidates.vectors, positions, candidates.biases);
  }

 private:
  // Scores kCenterChunkSize centers at a time, which amortizes packing and bounds the memory.
  std::span<const float> GetCenterScores(size_t batch) {
    const size_t first = batch - batch % kCenterChunkSize;
    if (first != first_scored_batch_) {
      first_scored_batch_ = first;
      const MatrixView centers =
          centers_.SliceRows(first, std::min(kCenterChunkSize, centers_.row_count() - first));
      ScoreAllPairs(GetPairFunction(metric_),
                    role_ == kQuery ? Matrix(centers) : PrepareRoutingQueries(metric_, centers),
                    vectors_, center_scores_);
    }
    return std::span(center_scores_)
        .subspan((batch - first) * vectors_.row_count(), vectors_.row_count());
  }

  Metric metric_;
  Role role_;
  MatrixView vectors_;
  MatrixView centers_;
  Matrix unit_queries_;
  size_t first_scored_batch_ = SIZE_MAX;
  std::vector<float> center_scores_;  // [batch - first_scored_batch_, vector]
  std::vector<float> ranking_;
  Selector selector_;
};

}  // namespace

void ForEachSpillBatch(const SpillBatchOptions& options, const pb::PartitionModel& model,
                       const SpillInputs& inputs, MatrixView vectors,
                       absl::FunctionRef<void(const SpillBatch&)> visit) {
  const size_t list_count = CountLists(model);
  const size_t batch_size = options.stride == 1 ? kMeanBatchSize : kMeanSampledBatchSize;
  const size_t batch_count = std::min(list_count, vectors.row_count() / batch_size + 1);
  const auto [centers, list_batches] =
      RunKMeans(inputs.list_centroids.view().SliceRows(0, list_count), batch_count, /*seed=*/0);
  const auto batch_lists = ListClusterMembers(list_batches, batch_count);
  std::vector<std::vector<uint32_t>> batch_rows(batch_count);
  for (size_t row = options.phase; row < vectors.row_count(); row += options.stride) {
    batch_rows[list_batches[model.primary_lists(row)]].push_back(row);
  }

  const Metric metric = options.metric;
  Operands own_queries(metric, Operands::kQuery, vectors, centers);
  Operands own_targets(metric, Operands::kTarget, vectors, centers);
  Operands lists(metric, Operands::kTarget, inputs.list_centroids, centers);
  Operands queries(metric, options.queries_are_targets ? Operands::kTarget : Operands::kQuery,
                   inputs.queries, centers);
  std::vector<float> query_biases;
  query_biases.reserve(inputs.result_ramps.size());
  for (const Ramp& ramp : inputs.result_ramps) query_biases.push_back(-ramp.end);
  const float reach_weight = metric == kInnerProduct ? 1 : kReachWeight;

  SpillBatch batch;
  for (size_t i = 0; i < batch_count; ++i) {
    if (batch_rows[i].empty()) continue;
    batch.rows = std::move(batch_rows[i]);
    own_queries.Quantize(i, batch.rows, batch.rows_as_queries);
    own_targets.Quantize(i, batch.rows, batch.rows_as_targets);
    lists.ChooseCandidates(i, inputs.list_biases, /*bias_weight=*/1, batch_lists[i],
                           kCandidateListCount, batch.lists);
    queries.ChooseCandidates(i, query_biases, reach_weight, {}, kCandidateQueryCount,
                             batch.queries);
    visit(batch);
  }
}

}  // namespace flashvec
