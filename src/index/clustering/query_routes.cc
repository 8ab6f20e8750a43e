#include "index/clustering/query_routes.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "index/clustering/query_exchange.h"
#include "index/clustering/query_measurement.h"
#include "index/clustering/row_demand.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The number of lists that a query reads is a guess, and then what it needed in the last trial.
constexpr double kInitialReadCount = 50;
// Beyond this rank, too many lists are in partitions that have not measured the query.
constexpr double kMaxMeasuredRank = 640;
// Bounds the weight of a query.
constexpr double kMaxReadCount = 1280;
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

// What one partition has measured for one query.
struct Measurement {
  uint32_t partition;
  std::span<const float> result_scores;
  std::span<const float> list_scores;
};

// Returns the measurements of each query, by ascending partition.
std::vector<std::vector<Measurement>> GroupByQuery(std::span<const pb::QueryMeasurements> messages,
                                                   size_t query_count) {
  std::map<uint32_t, const pb::QueryMeasurements*> messages_by_source;
  for (const auto& message : messages) messages_by_source[message.source()] = &message;
  std::vector<std::vector<Measurement>> measurements(query_count);
  for (const auto& [source, message] : messages_by_source) {
    std::span<const float> results = message->result_scores();
    std::span<const float> lists = message->list_scores();
    for (int i = 0; i < message->indices_size(); ++i) {
      measurements[message->indices(i)].push_back({source, results.first(message->result_counts(i)),
                                                   lists.first(message->list_score_counts(i))});
      results = results.subspan(message->result_counts(i));
      lists = lists.subspan(message->list_score_counts(i));
    }
  }
  return measurements;
}

// Returns the result scores in ascending order, each with its partition.
std::vector<std::pair<float, uint32_t>> MergeResults(std::span<const Measurement> measurements) {
  std::vector<std::pair<float, uint32_t>> results;
  for (const Measurement& measurement : measurements) {
    for (const float score : measurement.result_scores) {
      results.emplace_back(score, measurement.partition);
    }
  }
  std::ranges::sort(results);
  return results;
}

// The owner has searched only some partitions, so its ramps may end too late, and most of the other
// partitions that it has asked have no result.
void CorrectResults(std::span<const std::vector<Measurement>> measurements,
                    pb::SampledResults& results, pb::TrainingQueries& queries) {
  if (results.subsets().empty()) return;
  SubsetBuilder subsets(results.subsets(0).owner());
  for (uint32_t query = 0; query < measurements.size(); ++query) {
    const auto merged = MergeResults(measurements[query]);
    if (merged.size() > results.end_rank()) {
      pb::ScoreRamps& ramps = *queries.mutable_result_ramps();
      ramps.set_starts(query, merged[GetResultRampStart(results.end_rank())].first);
      ramps.set_ends(query, merged[results.end_rank()].first);
    }
    for (const auto& [score, partition] : merged | std::views::take(kSearchDepth)) {
      subsets.AddQuery(query, partition, /*result_count=*/1);
    }
  }
  std::move(subsets).Finish(results);
}

// Converts between the scores and the ranks of one query's lists.
class Route {
 public:
  explicit Route(std::span<const Measurement> measurements) {
    for (const Measurement& measurement : measurements) {
      size_t previous_rank = 0;
      for (size_t rank = 1; const float score : measurement.list_scores) {
        const size_t next_rank = GetNextMeasuredRank(rank);
        // Until the points are sorted, `rank` is the number of lists that the score stands for.
        points_.push_back({score, measurement.partition, (next_rank - previous_rank) / 2.0});
        previous_rank = std::exchange(rank, next_rank);
      }
    }
    std::ranges::sort(points_);
    double count = 0;
    for (Point& point : points_) {
      count += point.rank;
      point.rank = count - (point.rank + 1) / 2;
    }
    std::erase_if(points_, [](const Point& point) { return point.rank > kMaxMeasuredRank; });
    if (points_.empty()) points_.emplace_back();
    // Beyond the last point, scores are taken to grow with the logarithm of the rank.
    score_per_doubling_ = points_.back().score - GetScore(points_.back().rank / 2);
  }

  float GetScore(double rank) const {
    const auto next = std::ranges::lower_bound(points_, rank, {}, &Point::rank);
    if (next == points_.begin()) return next->score;
    const Point& previous = next[-1];
    if (next == points_.end()) {
      return previous.score + score_per_doubling_ * PortableLog2((rank + 1) / (previous.rank + 1));
    }
    return previous.score +
           (next->score - previous.score) * (rank - previous.rank) / (next->rank - previous.rank);
  }

  // Returns the binary logarithm of the number of lists up to `score`.
  double GetLogListCount(float score) const {
    const auto next = std::ranges::lower_bound(points_, score, {}, &Point::score);
    if (next != points_.end()) return PortableLog2(next->rank + 1);
    return PortableLog2(points_.back().rank + 1) +
           std::min(1.0F, (score - points_.back().score) / std::max(score_per_doubling_, 1e-30F));
  }

  uint32_t GetPartition(double rank) const {
    return std::ranges::lower_bound(points_, std::min(rank, points_.back().rank), {}, &Point::rank)
        ->partition;
  }

 private:
  struct Point {
    float score = 0;
    uint32_t partition = 0;
    double rank = 0;  // From 0.

    auto operator<=>(const Point&) const = default;
  };

  std::vector<Point> points_;
  float score_per_doubling_ = 0;
};

// Returns the binary logarithm of a query's measured read count, relative to kInitialReadCount.
std::optional<double> MeasureReadCount(const Route& route,
                                       std::span<const Measurement> measurements) {
  const auto results = MergeResults(measurements);
  if (results.empty()) return std::nullopt;
  const auto first = static_cast<size_t>(results.size() * kMinMeasuredRecall);
  const auto last = static_cast<size_t>(results.size() * kMaxMeasuredRecall);
  double log_sum = 0;
  for (size_t i = first; i <= last; ++i) log_sum += route.GetLogListCount(results[i].first);
  return std::min(log_sum / (last - first + 1), PortableLog2(kMaxReadCount)) -
         PortableLog2(kInitialReadCount);
}

}  // namespace

void RouteQueries(uint32_t trial_count, std::span<const pb::QueryMeasurements> measurements,
                  pb::SampledResults& results, pb::TrainingQueries& queries) {
  const auto measurements_by_query = GroupByQuery(measurements, queries.weights_size());
  if (trial_count == 0) CorrectResults(measurements_by_query, results, queries);
  std::vector<Route> routes;
  std::vector<std::optional<double>> log_ratios;
  SampleMoments moments;
  for (const std::vector<Measurement>& measured : measurements_by_query) {
    const Route& route = routes.emplace_back(measured);
    log_ratios.push_back(trial_count == 0 ? std::nullopt : MeasureReadCount(route, measured));
    if (log_ratios.back()) moments.AddValue(*log_ratios.back());
  }
  const double mean = moments.count() > 0 ? moments.GetMean() : 0;
  uint64_t list_count = 0;
  for (const auto& message : measurements) list_count += message.list_count();
  // In a small index, a query that read everything would not tell the lists apart.
  const uint64_t max_rank = list_count / 6 + 1;

  queries.clear_difficulties();
  queries.clear_read_ramps();
  queries.clear_route_partitions();
  for (size_t query = 0; query < routes.size(); ++query) {
    const Route& route = routes[query];
    // A further result saves a query reads in proportion to those that it needs.
    const double difficulty =
        PortableExp2(mean + kOwnShare * (log_ratios[query].value_or(mean) - mean));
    queries.add_difficulties(difficulty);
    const double read_count = (trial_count == 0 ? 1 : kReadScale) * kInitialReadCount * difficulty;
    const double end_rank = std::min<double>(kReadRampEnd * read_count, max_rank);
    queries.mutable_read_ramps()->add_starts(
        route.GetScore(end_rank * kReadRampStart / kReadRampEnd));
    queries.mutable_read_ramps()->add_ends(route.GetScore(end_rank));
    for (size_t i = 0; i < kRouteListCount; ++i) {
      const double share = static_cast<double>(i) / kRouteListCount;
      queries.add_route_partitions(
          route.GetPartition(std::min(end_rank, i + share * share * kRouteSpread * end_rank)));
    }
  }
}

}  // namespace flashvec
