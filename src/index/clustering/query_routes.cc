#include "index/clustering/query_routes.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/clustering/nearby_lists.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// The number of lists that a query reads is a guess, and then what it needed in the last trial.
constexpr double kInitialReadCount = 50;
// Bounds the lists that are ranked for a query. A result beyond them counts at twice that rank.
constexpr size_t kMaxRouteLength = 640;
// The need is the geometric mean over this range of recalls, which is less noisy than one recall.
constexpr double kMinMeasuredRecall = 0.8;
constexpr double kMaxMeasuredRecall = 0.95;
// Of a query's own measurement. The mean of its partition has the rest of the weight.
constexpr double kOwnShare = 0.8;
// Unseen queries and the largest k need more lists than were measured.
constexpr double kReadScale = 1.4;
// For FindNeighbors, a query publishes this many lists, spread over this share of its read ramp.
constexpr size_t kRouteListCount = 16;
constexpr double kRouteSpread = 0.1;
// The ends of a read ramp, relative to the read count. Narrow ramps overfit the training queries.
constexpr double kReadRampStart = 0.1;
constexpr double kReadRampEnd = 5;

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
    std::ranges::sort(ranks);
    const auto first = static_cast<size_t>(ranks.size() * kMinMeasuredRecall);
    const auto last = static_cast<size_t>(ranks.size() * kMaxMeasuredRecall);
    double log_sum = 0;
    for (size_t i = first; i <= last; ++i) {
      log_sum += PortableLog2(std::min<double>(ranks[i], 2 * route.size()));
    }
    return PortableExp2(log_sum / (last - first + 1));
  }

 private:
  const std::vector<std::vector<uint32_t>> lists_by_row_;
  std::vector<uint32_t> rank_by_list_;
};

using Route = std::vector<Match>;

// Returns the binary logarithm of each query's measured read count, relative to kInitialReadCount.
std::vector<double> MeasureReadCounts(std::span<const Route> routes,
                                      std::span<const uint32_t> result_rows, ReadCounter counter) {
  const size_t result_count = result_rows.size() / routes.size();
  std::vector<double> log_ratios;
  for (const Route& route : routes) {
    const auto rows = result_rows.subspan(log_ratios.size() * result_count, result_count);
    log_ratios.push_back(PortableLog2(counter.CountReads(route, rows) / kInitialReadCount));
  }
  return log_ratios;
}

// Beyond the end of `route`, scores are taken to grow with the logarithm of the rank.
float GetScoreAtRank(const Route& route, double rank) {
  if (rank < route.size()) return route[rank].score;
  return route.back().score +
         (route.back().score - route[route.size() / 2].score) * PortableLog2(rank / route.size());
}

}  // namespace

void RouteQueries(Metric metric, const pb::SampledResults& results,
                  const ByPartition<pb::ListState>& states,
                  const ByPartition<pb::SampledChoices>& choices, pb::TrainingQueries& queries) {
  if (results.subsets().empty()) return;
  const ScoreSpace space(metric, results.center());
  const NearbyLists lists(space, results.partitions(), states);
  ByteVectors probes;
  space.AppendQueries(DecodeRows(queries.vectors()), probes);
  std::vector<Route> routes;
  ByteScanner(lists.vectors)
      .FindBest(probes, MakeIndexRange(probes.size()),
                choices.empty() ? kReadRampEnd * kInitialReadCount : kMaxRouteLength,
                [&](size_t, std::span<const Match> route) {
                  routes.emplace_back(route.begin(), route.end());
                });
  const std::vector<double> log_ratios =
      choices.empty() ? std::vector<double>(routes.size())
                      : MeasureReadCounts(
                            routes, results.rows(),
                            {IndexChoices(lists, results.partitions(), choices), lists.ids.size()});
  const double mean = std::accumulate(log_ratios.begin(), log_ratios.end(), 0.0) / routes.size();

  *queries.mutable_route_partitions() = results.partitions();
  absl::flat_hash_map<uint32_t, uint32_t> positions;
  for (const uint32_t partition : results.partitions()) {
    positions.emplace(partition, positions.size());
  }
  for (size_t query = 0; query < routes.size(); ++query) {
    const Route& route = routes[query];
    // A further result saves a query reads in proportion to those that it needs.
    const double difficulty = PortableExp2(mean + kOwnShare * (log_ratios[query] - mean));
    queries.add_difficulties(difficulty);
    const double read_count = (choices.empty() ? 1 : kReadScale) * kInitialReadCount * difficulty;
    // In a small index, a query that read everything would not tell the lists apart.
    const size_t max_rank = std::min(lists.ids.size() - 1, lists.ids.size() / 6 + 1);
    const double end_rank = std::min<double>(kReadRampEnd * read_count, max_rank);
    queries.mutable_read_ramps()->add_starts(
        GetScoreAtRank(route, end_rank * kReadRampStart / kReadRampEnd));
    queries.mutable_read_ramps()->add_ends(GetScoreAtRank(route, end_rank));
    for (size_t i = 0; i < kRouteListCount; ++i) {
      const double share = static_cast<double>(i) / kRouteListCount;
      const double rank = std::min(end_rank, i + share * share * kRouteSpread * end_rank);
      const ListId id = lists.ids[route[rank].index];
      queries.add_route_lists(id.index * positions.size() + positions.at(id.partition));
    }
  }
}

}  // namespace flashvec
