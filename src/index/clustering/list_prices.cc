#include "index/clustering/list_prices.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/clustering/nearby_lists.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

constexpr uint32_t kTrialCount = 4;
// The time of a small build goes to the number of its stages, and its queries are cheap anyway.
constexpr uint32_t kSmallIndexTrialCount = 2;
constexpr uint64_t kMaxSmallIndexRowCount = 200'000;
// The demand, relative to capacity, at which nearly all lists fill despite sampling noise.
constexpr double kTargetDemand = 1.15;
// Rows switch readily between similar lists but hardly change their number of copies. So a list's
// own excess demand moves its price less than that of the whole neighborhood does.
constexpr double kListExponent = 0.38;
constexpr double kPartitionExponent = 0.15;
constexpr double kNeighborhoodExponent = 0.8;

// The number of lists that a query reads: a guess, and then what it needed in the first trial for
// kMeasuredRecall.
constexpr double kInitialReadCount = 50;
constexpr double kMaxReadCount = 400;
constexpr double kMeasuredRecall = 0.88;
// A query's own measurement is noisy, so the mean of its partition has the rest of the weight.
constexpr double kOwnShare = 0.3;
// The recall target is higher than kMeasuredRecall, and so is the largest k.
constexpr double kReadScale = 1.5;
// A found result saves a hard query more reads, so its weight grows with this power of its count.
constexpr double kDifficultyExponent = 0.7;
// A query publishes this many lists of its route, spread over this share of its read ramp.
constexpr size_t kRouteListCount = 16;
constexpr double kRouteSpread = 0.1;
// The ends of a read ramp, relative to the read count. Narrow ramps overfit the training queries.
constexpr double kReadRampStart = 0.1;
constexpr double kReadRampEnd = 3;

// Like the binary logarithm of `demand_ratio`, but linear below 1, where lists without any demand
// would otherwise drive prices far down.
double GetLogExcess(double demand_ratio) {
  return demand_ratio > 1 ? PortableLog2(demand_ratio) : std::numbers::log2e * (demand_ratio - 1);
}

// Returns for each sampled row of `partitions` the indices in `lists` of the lists that it chose.
std::vector<std::vector<uint32_t>> IndexChoices(const NearbyLists& lists,
                                                std::span<const uint32_t> partitions,
                                                const ByPartition<pb::SampledChoices>& choices) {
  std::vector<std::vector<uint32_t>> lists_by_row;
  for (const uint32_t partition : partitions) {
    auto packed_id = choices.at(partition).lists().begin();
    for (const uint32_t list_count : choices.at(partition).list_counts()) {
      std::vector<uint32_t>& indices = lists_by_row.emplace_back();
      for (uint32_t i = 0; i < list_count; ++i) {
        const uint32_t index = lists.FindIndex(ListId::Unpack(*packed_id++));
        if (index < lists.ids.size()) indices.push_back(index);
      }
    }
  }
  return lists_by_row;
}

// Finds how many lists of its route a query must read.
class ReadCounter {
 public:
  ReadCounter(std::vector<std::vector<uint32_t>> lists_by_row, size_t list_count)
      : lists_by_row_(std::move(lists_by_row)), rank_by_list_(list_count, UINT32_MAX) {}

  double CountReads(std::span<const Match> route, std::span<const uint32_t> result_rows) {
    for (uint32_t rank = 0; const Match& list : route) rank_by_list_[list.index] = ++rank;
    std::vector<uint32_t> ranks;
    for (const uint32_t row : result_rows) {
      uint32_t& rank = ranks.emplace_back(UINT32_MAX);
      for (const uint32_t list : lists_by_row_[row]) rank = std::min(rank, rank_by_list_[list]);
    }
    for (const Match& list : route) rank_by_list_[list.index] = UINT32_MAX;
    const auto quantile = ranks.begin() + static_cast<ptrdiff_t>(ranks.size() * kMeasuredRecall);
    std::ranges::nth_element(ranks, quantile);
    return std::min<double>(*quantile, kMaxReadCount);
  }

 private:
  const std::vector<std::vector<uint32_t>> lists_by_row_;
  std::vector<uint32_t> rank_by_list_;
};

// Returns the number of lists that each of `probes` reads, and sets their difficulties in `state`.
std::vector<double> MeasureReadCounts(const ByteScanner& lists, const ByteVectors& probes,
                                      std::span<const uint32_t> result_rows, ReadCounter counter,
                                      pb::PriceState& state) {
  const size_t result_count = result_rows.size() / probes.size();
  std::vector<double> log_ratios;
  const auto measure_query = [&](size_t query, std::span<const Match> route) {
    const auto rows = result_rows.subspan(query * result_count, result_count);
    log_ratios.push_back(PortableLog2(counter.CountReads(route, rows) / kInitialReadCount));
  };
  lists.FindBest(probes, MakeIndexRange(probes.size()), kMaxReadCount, measure_query);
  const double mean = std::accumulate(log_ratios.begin(), log_ratios.end(), 0.0) / probes.size();
  std::vector<double> read_counts;
  state.clear_difficulties();
  for (const double log_ratio : log_ratios) {
    read_counts.push_back(kReadScale * kInitialReadCount *
                          PortableExp2(mean + kOwnShare * (log_ratio - mean)));
    state.add_difficulties(PortableExp2(kDifficultyExponent * log_ratio));
  }
  return read_counts;
}

}  // namespace

uint32_t GetTrialCount(const ClusteringOptions& options, uint64_t row_count) {
  if (options.copies == 1) return 0;
  return row_count <= kMaxSmallIndexRowCount ? kSmallIndexTrialCount : kTrialCount;
}

void FitReadRamps(const ClusteringOptions& options, const pb::TrainingQueries& queries,
                  const pb::SampledResults& results, const ByPartition<pb::TrainingCells>& cells,
                  const ByPartition<pb::SampledChoices>& choices, pb::PriceState& state) {
  if (queries.weights().empty()) return;
  const ScoreSpace space(options.metric, results.center());
  const NearbyLists lists(space, results.partitions(), cells);
  ByteVectors probes;
  space.AppendQueries(DecodeRows(queries.vectors()), probes);
  const ByteScanner scanner(lists.vectors);
  std::vector<double> read_counts(probes.size(), kInitialReadCount);
  state.mutable_difficulties()->Resize(probes.size(), 1);
  if (!choices.empty()) {
    read_counts = MeasureReadCounts(
        scanner, probes, results.rows(),
        {IndexChoices(lists, results.partitions(), choices), lists.ids.size()}, state);
  }

  state.clear_read_ramps();
  state.clear_route_lists();
  *state.mutable_route_partitions() = results.partitions();
  absl::flat_hash_map<uint32_t, uint32_t> positions;
  for (const uint32_t partition : results.partitions()) {
    positions.emplace(partition, positions.size());
  }
  const auto add_query = [&](size_t query, std::span<const Match> route) {
    // In a small index, a query that read everything would not tell the lists apart.
    const size_t max_rank = std::min(route.size() - 1, lists.ids.size() / 6 + 1);
    const double end_rank = std::min<double>(kReadRampEnd * read_counts[query], max_rank);
    state.mutable_read_ramps()->add_starts(route[end_rank * kReadRampStart / kReadRampEnd].score);
    state.mutable_read_ramps()->add_ends(route[end_rank].score);
    for (size_t i = 0; i < kRouteListCount; ++i) {
      const double share = static_cast<double>(i) / kRouteListCount;
      const double rank = std::min(end_rank, i + share * share * kRouteSpread * end_rank);
      const ListId id = lists.ids[route[rank].index];
      state.add_route_lists(id.index * positions.size() + positions.at(id.partition));
    }
  };
  scanner.FindBest(probes, MakeIndexRange(probes.size()),
                   kReadRampEnd * std::ranges::max(read_counts) + 2, add_query);
}

void UpdatePrices(const ClusteringOptions& options, const pb::TrainingCells& cells,
                  std::span<const pb::CopyDemand> demands, pb::PriceState& state) {
  std::vector<uint64_t> entry_counts(cells.biases_size());
  for (const pb::CopyDemand& demand : demands) {
    for (int i = 0; i < demand.lists_size(); ++i) {
      entry_counts.at(demand.lists(i)) += demand.entry_counts(i);
    }
  }
  const double target = kTargetDemand * options.list_capacity;
  const auto hot_counts = std::span(entry_counts).first(cells.hot_list_count());
  const double hot_ratio =
      (std::reduce(hot_counts.begin(), hot_counts.end()) + 1) / (target * hot_counts.size() + 1);
  state.set_cumulative_excess(state.cumulative_excess() + GetLogExcess(hot_ratio));
  for (size_t list = 0; float& price : *state.mutable_list_prices()) {
    price *= PortableExp2(kListExponent * GetLogExcess(entry_counts[list++] / target) +
                          kPartitionExponent * GetLogExcess(hot_ratio));
  }
}

float GetPriceFactor(const pb::ListModel& model, const ByPartition<pb::PriceState>& states) {
  double total_weight = model.neighbors().empty() ? 1 : model.neighbors(0).weight();
  double sum = total_weight * states.at(model.partition()).cumulative_excess();
  for (const pb::PartitionEdge& edge : model.neighbors()) {
    total_weight += edge.weight();
    sum += 1.0 * edge.weight() * states.at(edge.partition()).cumulative_excess();
  }
  return PortableExp2(kNeighborhoodExponent * sum / total_weight);
}

}  // namespace flashvec
