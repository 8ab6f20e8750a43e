// Chooses the lists of each vector by greedy maximum coverage of the training queries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/clustering/list_clustering.h"
#include "index/clustering/spill_batch.h"
#include "index/kernels/selection.h"

namespace flashvec {

// The gain of putting a vector into a list is the expected number of training queries that have the
// vector among their results, read that list, and read none of the vector's earlier lists. A vector
// takes the list whose gain most exceeds its price until there is none. Vectors that many queries
// need thus get more copies, in lists that different queries read. Not thread-safe.
class CopyChooser {
 public:
  // `model` is the own partition of `inputs`. Both must outlive this object.
  CopyChooser(const ClusteringOptions& options, const pb::PartitionModel& model,
              const SpillInputs& inputs);

  // Appends the proposals, primary first, of each of the batch's rows. Their utility is the gain.
  void ProposeBatch(const SpillBatch& batch, std::vector<EntryProposal>& proposals);

 private:
  void FindMatchingQueries(std::span<const float> query_scores);
  void FindCandidateLists(const SpillBatch& batch, uint32_t row, std::span<float> list_scores);
  void ChooseLists(const SpillBatch& batch, uint32_t row, std::vector<EntryProposal>& proposals);

  const pb::PartitionModel& model_;
  const SpillInputs& inputs_;
  size_t max_copies_;
  size_t candidate_count_;
  Selector selector_;

  // For each query of the current batch.
  struct QueryRamps {
    float result_slope;
    float read_end;
    float read_slope;
  };
  std::vector<QueryRamps> batch_ramps_;

  // For each query that may return the current vector.
  std::vector<uint32_t> queries_;  // Positions in the batch.
  std::vector<float> weights_;     // The probability that it needs the vector and has not found it.
  std::vector<float> read_ends_;
  std::vector<float> read_slopes_;

  // For each candidate list of the current vector; the first is its primary list.
  std::vector<uint32_t> lists_;  // Positions in the batch.
  BytePanels list_panels_;
  hwy::AlignedVector<float> read_probabilities_;  // [query, list]
  std::vector<float> prices_;
  std::vector<float> gains_;
  std::vector<float> net_costs_;
};

}  // namespace flashvec
