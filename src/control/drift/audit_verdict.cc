#include "control/drift/audit_verdict.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/str_format.h>

#include "index/kernels/exact_search.h"
#include "index/recall_promise.h"
#include "util/matrix.h"
#include "util/random.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr size_t kMinQueryCount = 30;
// Fewer distinct queries are judged once this many requests show that the traffic has no others.
constexpr size_t kMinRepeatedRequestCount = 100;
constexpr double kStandardErrorCount = 3;
constexpr double kMaxShareTestProbability = 1e-4;

constexpr std::array kKindShares = {0.02, 0.05, 0.2};
constexpr size_t kMinKindSize = 16;
// About 200 kinds are tested at once.
constexpr double kKindStandardErrorCount = 4.5;
// Calibration brings a kind with this share to the target. A smaller one may lack kKindTolerance,
// since a recalibration might not raise it.
constexpr double kMinCalibratedKindShare = 0.05;
constexpr double kKindTolerance = 0.01;
constexpr size_t kNeighborhoodCount = 64;
// The queries from which the isolation of all others is measured.
constexpr size_t kReferenceQueryCount = 256;
// The build's record in etcd and each of its tasks hold DriftCorrection.queries_below_range.
constexpr size_t kMaxBelowRangeValueCount = 32'768;

using Answers = std::vector<const AuditedAnswer*>;

// The first answers of an ordering form a kind.
struct Ordering {
  std::string_view description;
  Answers answers;
};

struct DistinctAnswers {
  // The newest answer to each query, in random order.
  Answers answers;
  // The number of independent answers whose mean would be as precise as that of all answers.
  double effective_count = 0;
};

std::string_view GetQueryBytes(const AuditedAnswer& answer) {
  return {reinterpret_cast<const char*>(answer.query.data()), answer.query.size() * sizeof(float)};
}

DistinctAnswers RemoveRepeats(std::span<const AuditedAnswer> answers) {
  DistinctAnswers distinct;
  absl::flat_hash_map<std::string_view, double> counts;
  for (const AuditedAnswer& answer : std::views::reverse(answers)) {
    if (++counts[GetQueryBytes(answer)] == 1) distinct.answers.push_back(&answer);
  }
  // Frequent queries would otherwise come first among the ties of every ordering.
  Random(/*seed=*/1).Shuffle(distinct.answers);
  double squared_sum = 0;
  for (const auto& [bytes, count] : counts) squared_sum += count * count;
  distinct.effective_count = std::pow(answers.size(), 2) / std::max(squared_sum, 1.0);
  return distinct;
}

SampleMoments GetRecallMoments(std::span<const AuditedAnswer* const> answers) {
  SampleMoments recalls;
  for (const AuditedAnswer* answer : answers) recalls.AddValue(answer->recall);
  return recalls;
}

size_t GetKindSize(double share, size_t query_count) {
  return std::max(kMinKindSize, static_cast<size_t>(share * static_cast<double>(query_count)));
}

RecallViolation MakeViolation(std::string description,
                              std::span<const AuditedAnswer* const> answers) {
  RecallViolation violation{std::move(description)};
  for (const AuditedAnswer* answer : answers) {
    violation.queries.set_dimension(answer->query.size());
    violation.queries.mutable_values()->Add(answer->query.begin(), answer->query.end());
  }
  return violation;
}

std::optional<RecallViolation> CheckMean(const SampleMoments& recalls, double standard_error,
                                         double target) {
  if (!IsRecallBelow(recalls.GetMean() + kStandardErrorCount * standard_error, target)) {
    return std::nullopt;
  }
  return RecallViolation{
      absl::StrFormat("%d answers have a mean recall of %.3f", recalls.count(), recalls.GetMean())};
}

bool HasLowMean(const Answers& answers, double target) {
  const SampleMoments recalls = GetRecallMoments(answers);
  return CheckMean(recalls, recalls.GetStandardError(), target).has_value();
}

// At most `max_share` of the answers with at least `min_k` may have a recall below `level`.
std::optional<RecallViolation> CheckShareBelow(const Answers& answers, uint32_t min_k, double level,
                                               double max_share) {
  size_t count = 0;
  Answers low_answers;
  for (const AuditedAnswer* answer : answers) {
    if (answer->k < min_k) continue;
    ++count;
    if (IsRecallBelow(answer->recall, level)) low_answers.push_back(answer);
  }
  if (low_answers.empty() ||
      GetBinomialTailProbability(low_answers.size(), count, max_share) > kMaxShareTestProbability) {
    return std::nullopt;
  }
  return MakeViolation(absl::StrFormat("%d of %d queries with k >= %d have a recall below %g",
                                       low_answers.size(), count, min_k, level),
                       low_answers);
}

// Reports every query with the share of the smallest kind that misses the target. A third of the
// queries of a healthy version do, so one counts only if it is an outlier among `query_recalls`,
// those of the distinct queries, or if the mean of all requests also misses the target.
std::optional<RecallViolation> CheckFrequentQueries(const Answers& requests,
                                                    const SampleMoments& query_recalls,
                                                    double target) {
  const double tolerance =
      HasLowMean(requests, target)
          ? kKindTolerance
          : std::clamp(kStandardErrorCount * std::sqrt(query_recalls.GetVariance()), kKindTolerance,
                       kTailRecallGap);
  std::map<std::string_view, Answers> answers_by_query;
  for (const AuditedAnswer* answer : requests) {
    answers_by_query[GetQueryBytes(*answer)].push_back(answer);
  }
  Answers low_answers;
  for (const auto& [bytes, answers] : answers_by_query) {
    if (answers.size() < GetKindSize(kKindShares.front(), requests.size())) continue;
    // They differ only by k, exclusions, denials and filters.
    const SampleMoments recalls = GetRecallMoments(answers);
    if (IsRecallBelow(recalls.GetMean() + kKindStandardErrorCount * recalls.GetStandardError(),
                      target - tolerance)) {
      low_answers.insert(low_answers.end(), answers.begin(), answers.end());
    }
  }
  if (low_answers.empty()) return std::nullopt;
  RecallViolation violation = MakeViolation(
      absl::StrFormat("%d of %d requests repeat frequent queries and have a mean recall of %.3f",
                      low_answers.size(), requests.size(), GetRecallMoments(low_answers).GetMean()),
      low_answers);
  violation.concerns_frequent_queries = true;
  return violation;
}

// For distinct queries that may be too few to measure their variance.
std::optional<RecallViolation> CheckSmallKind(const Answers& answers, std::string_view description,
                                              double standard_error_count, double target) {
  if (answers.empty()) return std::nullopt;
  double variance_sum = 0;
  for (const AuditedAnswer* answer : answers) {
    variance_sum += EstimateRecallVariance(target, answer->k);
  }
  const double standard_error = std::sqrt(variance_sum) / static_cast<double>(answers.size());
  const double mean = GetRecallMoments(answers).GetMean();
  if (!IsRecallBelow(mean + standard_error_count * standard_error, target - kKindTolerance)) {
    return std::nullopt;
  }
  return MakeViolation(absl::StrFormat("the %d queries %s have a mean recall of %.3f",
                                       answers.size(), description, mean),
                       answers);
}

std::optional<RecallViolation> CheckQueriesNearDeniedIds(Answers answers, double target) {
  std::erase_if(answers, [](const AuditedAnswer* answer) { return !answer->is_near_denied_ids; });
  return CheckSmallKind(answers, "near denied ids", kStandardErrorCount, target);
}

// Returns the indices below `count` in ascending order of `get_key`.
std::vector<size_t> SortIndices(size_t count, absl::FunctionRef<double(size_t)> get_key) {
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, get_key);
  return indices;
}

Matrix GetQueryPoints(const Answers& answers, Metric metric) {
  Matrix points(0, answers[0]->query.size());
  for (const AuditedAnswer* answer : answers) {
    points.AppendRow(answer->query);
    // The length of a query does not change its answer. A zero vector stays as it is.
    if (metric == kInnerProduct) {
      CanonicalizeVector(kCosine, points.row(points.row_count() - 1)).IgnoreError();
    }
  }
  return points;
}

// No ordering depends on the recall of its own answers, so the mean of a kind is unbiased.
std::vector<Ordering> ListOrderings(const Answers& answers, Metric metric) {
  const size_t count = answers.size();
  std::vector<Ordering> orderings;
  const auto add_ordering = [&](std::string_view description,
                                absl::FunctionRef<double(size_t)> get_key) {
    Ordering& ordering = orderings.emplace_back(description);
    for (const size_t i : SortIndices(count, get_key)) ordering.answers.push_back(answers[i]);
  };
  add_ordering("with the smallest k", [&](size_t i) { return answers[i]->k; });
  add_ordering("with the largest k", [&](size_t i) { return -1.0 * answers[i]->k; });
  add_ordering("with the fewest lists", [&](size_t i) { return answers[i]->list_count; });
  add_ordering("with the most lists", [&](size_t i) { return -1.0 * answers[i]->list_count; });
  add_ordering("with the most exclusions",
               [&](size_t i) { return -1.0 * answers[i]->excluded_id_count / answers[i]->k; });

  const Matrix points = GetQueryPoints(answers, metric);
  const MatrixView references = points.view().SliceRows(0, std::min(count, kReferenceQueryCount));
  // The nearest reference may be the query itself.
  const GroundTruth nearest_references = SearchExactly(kL2, references, points, 2);
  add_ordering("farthest from the others",
               [&](size_t i) { return -nearest_references[i].back().distance; });

  std::vector<size_t> centers = SortIndices(count, [&](size_t i) { return answers[i]->recall; });
  centers.resize(std::min(count, kNeighborhoodCount));
  const GroundTruth neighborhoods = SearchExactly(kL2, points, GatherRows(points, centers),
                                                  GetKindSize(kKindShares.back(), count) + 1);
  for (size_t i = 0; i < centers.size(); ++i) {
    Ordering& ordering = orderings.emplace_back("of one region");
    for (const ExactNeighbor& neighbor : neighborhoods[i]) {
      if (neighbor.id != centers[i]) ordering.answers.push_back(answers[neighbor.id]);
    }
  }
  return orderings;
}

// Reports the kind whose shortfall is the most significant.
std::optional<RecallViolation> CheckKinds(const Answers& answers, Metric metric, double target) {
  // The variance of a few answers is often too low by chance.
  const double min_variance = std::max(GetRecallMoments(answers).GetVariance(), 1e-6);
  double max_score = kKindStandardErrorCount;
  std::optional<RecallViolation> violation;
  for (const Ordering& ordering : ListOrderings(answers, metric)) {
    for (const double share : kKindShares) {
      const auto kind = std::span(ordering.answers).first(GetKindSize(share, answers.size()));
      const SampleMoments recalls = GetRecallMoments(kind);
      const double variance = std::max(min_variance, recalls.GetVariance());
      const double tolerance = share < kMinCalibratedKindShare ? kKindTolerance : 0;
      const double score = (target - tolerance - recalls.GetMean()) /
                           std::sqrt(variance / static_cast<double>(kind.size()));
      if (score <= max_score) continue;
      max_score = score;
      violation =
          MakeViolation(absl::StrFormat("the %d queries %s have a mean recall of %.3f", kind.size(),
                                        ordering.description, recalls.GetMean()),
                        kind);
    }
  }
  return violation;
}

std::optional<RecallViolation> CheckWrittenRows(std::span<const AuditedAnswer> answers,
                                                double target) {
  Answers distinct = RemoveRepeats(answers).answers;
  std::erase_if(distinct,
                [](const AuditedAnswer* answer) { return answer->written_neighbor_count == 0; });
  if (distinct.size() < kMinKindSize) return std::nullopt;
  // The misses of one answer are not independent.
  SampleMoments surplus_hits;
  for (const AuditedAnswer* answer : distinct) {
    surplus_hits.AddValue(answer->written_hit_count - target * answer->written_neighbor_count);
  }
  if (!IsRecallBelow(surplus_hits.GetMean() + kStandardErrorCount * surplus_hits.GetStandardError(),
                     0)) {
    return std::nullopt;
  }
  RecallViolation violation =
      MakeViolation(absl::StrFormat("%d queries have a recall of %.3f among the written rows",
                                    distinct.size(), ComputeWrittenRowRecall(answers).value_or(0)),
                    distinct);
  violation.concerns_written_rows = true;
  return violation;
}

std::optional<RecallViolation> CheckAnswers(std::span<const AuditedAnswer> answers,
                                            const v1::VersionSummary& version) {
  const auto [distinct, effective_count] = RemoveRepeats(answers);
  const double target = version.recall().target();
  if (auto violation = CheckQueriesNearDeniedIds(distinct, target)) return violation;
  const SampleMoments query_recalls = GetRecallMoments(distinct);
  Answers requests;
  for (const AuditedAnswer& answer : answers) requests.push_back(&answer);
  if (distinct.size() < kMinQueryCount) {
    if (answers.size() < kMinRepeatedRequestCount) return std::nullopt;
    auto violation = CheckSmallKind(distinct, "of all requests", kKindStandardErrorCount, target);
    if (violation || !HasLowMean(requests, target)) return violation;
    // The model may be healthy, but repeating a query does not average out its misses.
    violation = CheckFrequentQueries(requests, query_recalls, target);
    if (violation) violation->lacks_distinct_queries = true;
    return violation;
  }
  const auto check_shares = [&](const Answers& counted) {
    auto violation =
        CheckShareBelow(counted, kTailRuleMinK, target - kTailRecallGap, kMaxTailShare);
    if (violation || version.recall().quantile() == 0) return violation;
    return CheckShareBelow(counted, 1, target, 1 - version.recall().quantile());
  };

  // Those that name the affected queries come first.
  std::optional<RecallViolation> violation = CheckKinds(distinct, version.metric(), target);
  if (!violation) violation = check_shares(distinct);
  if (!violation) violation = CheckFrequentQueries(requests, query_recalls, target);
  if (!violation) violation = check_shares(requests);
  if (!violation) violation = CheckMean(query_recalls, query_recalls.GetStandardError(), target);
  if (violation) return violation;
  return CheckMean(GetRecallMoments(requests),
                   std::sqrt(query_recalls.GetVariance() / effective_count), target);
}

pb::ExclusionLimit FindMissedRequest(std::span<const AuditedAnswer> answers,
                                     const v1::VersionSummary& version) {
  const double target = version.recall().target();
  std::vector<AuditedAnswer> below_range;
  SampleMoments recalls;
  uint32_t min_k = UINT32_MAX;
  double max_excluded_ratio = 0;
  for (const AuditedAnswer& answer : answers) {
    if (answer.k >= version.min_k()) continue;
    below_range.push_back(answer);
    recalls.AddValue(answer.recall);
    if (!IsRecallBelow(answer.recall, target)) continue;
    min_k = std::min(min_k, answer.k);
    max_excluded_ratio = std::max(max_excluded_ratio, 1.0 * answer.excluded_id_count / answer.k);
  }
  pb::ExclusionLimit request;
  if (min_k != UINT32_MAX &&
      (IsRecallBelow(recalls.GetMean(), target) || CheckAnswers(below_range, version))) {
    request.set_k(min_k);
    request.set_max_excluded_ids(std::lround(max_excluded_ratio * min_k));
  }
  return request;
}

bool MissesMeanBelowRange(std::span<const AuditedAnswer> answers,
                          const v1::VersionSummary& version) {
  SampleMoments recalls;
  for (const AuditedAnswer& answer : answers) {
    if (answer.k < version.min_k()) recalls.AddValue(answer.recall);
  }
  return std::cmp_greater_equal(recalls.count(), kMinKindSize) &&
         CheckMean(recalls, recalls.GetStandardError(), version.recall().target()).has_value();
}

uint32_t FindMinHealthyK(std::span<const AuditedAnswer> answers,
                         const v1::VersionSummary& version) {
  std::map<uint32_t, SampleMoments> recalls_by_k;
  for (const AuditedAnswer& answer : answers) {
    if (answer.k < version.min_k()) recalls_by_k[answer.k].AddValue(answer.recall);
  }
  uint32_t min_k = 0;
  for (const auto& [k, recalls] : std::views::reverse(recalls_by_k)) {
    if (IsRecallBelow(recalls.GetMean(), version.recall().target())) break;
    min_k = k;
  }
  return min_k;
}

std::optional<SilentShortfall> FindSilentShortfall(std::span<const AuditedAnswer> answers,
                                                   const v1::VersionSummary& version) {
  std::vector<AuditedAnswer> unflagged_answers(answers.begin(), answers.end());
  std::erase_if(unflagged_answers, [](const AuditedAnswer& answer) { return answer.is_flagged; });
  std::optional<RecallViolation> violation = CheckAnswers(unflagged_answers, version);
  if (!violation) return std::nullopt;
  return SilentShortfall{std::move(violation->queries), violation->concerns_frequent_queries};
}

std::vector<float> SampleQueriesBelowRange(std::span<const AuditedAnswer> answers, uint32_t min_k) {
  std::vector<float> values;
  for (const AuditedAnswer* answer : RemoveRepeats(answers).answers) {
    if (answer->k >= min_k) continue;
    if (values.size() + answer->query.size() > kMaxBelowRangeValueCount) break;
    values.insert(values.end(), answer->query.begin(), answer->query.end());
  }
  return values;
}

}  // namespace

std::optional<double> ComputeWrittenRowRecall(std::span<const AuditedAnswer> answers) {
  double neighbor_count = 0;
  double hit_count = 0;
  for (const AuditedAnswer& answer : answers) {
    neighbor_count += answer.written_neighbor_count;
    hit_count += answer.written_hit_count;
  }
  return neighbor_count > 0 ? std::optional(hit_count / neighbor_count) : std::nullopt;
}

std::optional<RecallViolation> FindRecallViolation(std::span<const AuditedAnswer> answers,
                                                   const v1::VersionSummary& version) {
  if (auto violation = CheckWrittenRows(answers, version.recall().target())) return violation;
  std::optional<RecallViolation> violation = CheckAnswers(answers, version);
  if (!violation) return std::nullopt;
  violation->missed_request = FindMissedRequest(answers, version);
  violation->misses_mean_below_range = MissesMeanBelowRange(answers, version);
  if (violation->misses_mean_below_range) {
    violation->queries_below_range = SampleQueriesBelowRange(answers, version.min_k());
    violation->min_healthy_k = FindMinHealthyK(answers, version);
  }
  violation->silent_shortfall = FindSilentShortfall(answers, version);
  return violation;
}

}  // namespace flashvec
