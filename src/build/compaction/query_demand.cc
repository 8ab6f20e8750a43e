#include "build/compaction/query_demand.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

#include "index/kernels/bounded_search.h"
#include "index/kernels/selection.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

// A row with more queries uses a sample of them.
constexpr size_t kMaxQueriesPerRow = 256;
constexpr size_t kMaxCandidateCount = 384;
constexpr size_t kMaxCopiesPerRow = 128;
constexpr size_t kRowsPerBatch = 32'768;
constexpr size_t kQueriesPerBatch = 1024;
// Of the unseen queries that a query stands for, this share does not read a list that it reads.
constexpr float kUnmetShare = 0.12F;

struct Demand {
  uint32_t query = 0;
  float weight = 0;
};

// Calls `consume` with the demands for each batch of `rows`.
void FindDemands(Metric metric, const RoutedQueries& routed, MatrixView rows,
                 absl::FunctionRef<void(std::span<const std::vector<Demand>>)> consume) {
  std::vector<uint64_t> ids(kRowsPerBatch);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(routed.queries.size());
  for (const auto& query : routed.queries) bounds.push_back({query.max_distance, UINT64_MAX});
  for (size_t first_row = 0; first_row < rows.row_count(); first_row += kRowsPerBatch) {
    const size_t row_count = std::min(kRowsPerBatch, rows.row_count() - first_row);
    const BoundedSearch search(metric, rows.SliceRows(first_row, row_count),
                               {ids.data(), row_count});
    std::vector<std::vector<Demand>> demands(row_count);
    std::vector<float> query_counts(row_count);
    for (uint32_t query = 0; query < bounds.size();) {
      const size_t count = std::min(kQueriesPerBatch, bounds.size() - query);
      for (const auto& results : search.Search(routed.vectors.view().SliceRows(query, count),
                                               {&bounds[query], count}, row_count)) {
        for (const auto& [distance, row] : results) {
          const float weight = routed.queries[query].GetDemand(distance);
          if (weight > 0 && ++query_counts[row] <= kMaxQueriesPerRow) {
            demands[row].push_back({query, weight});
          }
        }
        ++query;
      }
    }
    for (size_t row = 0; row < row_count; ++row) {
      const float scale = std::max(1.0F, query_counts[row] / kMaxQueriesPerRow);
      for (Demand& demand : demands[row]) demand.weight *= scale;
    }
    consume(demands);
  }
}

void AddWeightedReads(float weight, const uint8_t* __restrict reads, float* __restrict costs) {
  for (size_t i = 0; i < kMaxCandidateCount; ++i) costs[i] += weight * static_cast<float>(reads[i]);
}

// A greedy weighted set cover of one row's queries by the lists that they read.
class QueryCover {
 public:
  explicit QueryCover(const RoutedQueries& routed)
      : routed_(routed),
        gains_(routed.list_ids.size()),
        columns_(gains_.size(), kMaxCandidateCount) {}

  // Adds the list whose gain most exceeds its price, while one does and over
  // `miss_rate` of the demand is left.
  std::vector<uint32_t> ChooseCopies(std::vector<Demand> demands, std::span<const float> prices,
                                     float miss_rate) {
    const std::span<const uint32_t> best = SelectCandidates(demands, prices);
    std::vector<uint32_t> copies;
    if (best.empty()) return copies;
    std::array<float, kMaxCandidateCount> net_costs = {};
    std::ranges::copy(selector_.smallest_scores(), net_costs.begin());
    FillReadMatrix(demands, best);
    float remaining_weight = 0;
    for (const Demand& demand : demands) remaining_weight += demand.weight;
    const float max_missed_weight = miss_rate * remaining_weight;
    while (remaining_weight > max_missed_weight && copies.size() < kMaxCopiesPerRow) {
      const uint32_t column = FindMinimum(net_costs);
      if (net_costs[column] >= 0) break;
      copies.push_back(candidates_[best[column]]);
      for (size_t i = 0; i < demands.size(); ++i) {
        if (reads_[i][column] == 0) continue;
        const float met_weight = (1 - kUnmetShare) * demands[i].weight;
        demands[i].weight -= met_weight;
        remaining_weight -= met_weight;
        AddWeightedReads(met_weight, reads_[i].data(), net_costs.data());
      }
      net_costs[column] = HUGE_VALF;
    }
    return copies;
  }

 private:
  // Returns indices into `candidates_`.
  std::span<const uint32_t> SelectCandidates(std::span<const Demand> demands,
                                             std::span<const float> prices) {
    size_t count = 0;
    candidates_.resize(gains_.size() + 1);
    for (const Demand& demand : demands) {
      Prefetch(&routed_.queries[demand.query], sizeof(RoutedQueries::Query));
    }
    for (size_t i = 0; i < demands.size(); ++i) {
      const uint32_t later_query = demands[std::min(i + 2, demands.size() - 1)].query;
      const std::span later_indices = routed_.queries[later_query].list_indices;
      std::span later_bytes(reinterpret_cast<const char*>(later_indices.data()),
                            later_indices.size_bytes());
      const auto [query, weight] = demands[i];
      for (size_t position = 0; const uint32_t list_index : routed_.queries[query].list_indices) {
        if (position++ % (kCacheLineBytes / sizeof(uint32_t)) == 0) {
          PrefetchPrefix<kCacheLineBytes>(later_bytes);
        }
        const float gain = gains_[list_index];
        gains_[list_index] = gain + weight;
        candidates_[count] = list_index;
        count += std::bit_cast<uint32_t>(gain) == 0 ? 1 : 0;
      }
      Prefetch(later_bytes.data(), later_bytes.size());
    }
    net_costs_.resize(count);
    for (size_t i = 0; i < count; ++i) {
      net_costs_[i] = prices[candidates_[i]] - std::exchange(gains_[candidates_[i]], 0);
    }
    const size_t useful_count =
        std::ranges::count_if(net_costs_, [](float cost) { return cost < 0; });
    return selector_.SelectSmallest(net_costs_, std::min(useful_count, kMaxCandidateCount));
  }

  void FillReadMatrix(std::span<const Demand> demands, std::span<const uint32_t> best) {
    for (size_t column = 0; column < best.size(); ++column) {
      columns_[candidates_[best[column]]] = column;
    }
    reads_.assign(demands.size(), {});
    const uint16_t* columns = columns_.data();
    for (size_t i = 0; i < demands.size(); ++i) {
      uint8_t* reads = reads_[i].data();
      for (const uint32_t list_index : routed_.queries[demands[i].query].list_indices) {
        reads[columns[list_index]] = 1;
      }
    }
    for (const uint32_t index : best) columns_[candidates_[index]] = kMaxCandidateCount;
  }

  const RoutedQueries& routed_;
  // Both are by list index, and have their initial values between calls.
  std::vector<float> gains_;
  std::vector<uint16_t> columns_;
  // The lists that the queries read, and the price less the gain of each.
  std::vector<uint32_t> candidates_;
  std::vector<float> net_costs_;
  // For each demand, whether its query reads each of the best candidates, or another list.
  std::vector<std::array<uint8_t, kMaxCandidateCount + 1>> reads_;
  Selector selector_;
};

}  // namespace

RowProposals ChooseCopiesByCoverage(Metric metric, const RoutedQueries& routed, MatrixView rows,
                                    float miss_rate, size_t max_copies_per_list) {
  // Infinite for a full list.
  std::vector<float> prices(routed.list_ids.size());
  std::vector<size_t> copy_counts(prices.size());
  QueryCover cover(routed);
  RowProposals proposals;
  FindDemands(metric, routed, rows, [&](std::span<const std::vector<Demand>> demands) {
    for (const std::vector<Demand>& row : demands) {
      std::vector<EntryProposal>& copies = proposals.emplace_back();
      for (const uint32_t list_index : cover.ChooseCopies(row, prices, miss_rate)) {
        copies.push_back({.list = routed.list_ids[list_index],
                          .utility = 2 + 1 / static_cast<float>(copies.size() + 1)});
        if (++copy_counts[list_index] >= max_copies_per_list) prices[list_index] = HUGE_VALF;
      }
    }
  });
  return proposals;
}

}  // namespace flashvec
