#include "build/calibration/pooled_queries.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <numbers>
#include <set>
#include <utility>
#include <vector>

#include <Eigen/Cholesky>

#include "build/calibration/calibration_rounds.h"
#include "build/calibration/gate_round.h"
#include "build/calibration/interpolated_curve.h"
#include "build/calibration/knot_fit.h"
#include "build/calibration/recall_curve.h"
#include "build/calibration/sample_bounds.h"
#include "index/query/query_anchors.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"
#include "util/random.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;
using Samples = std::span<const pb::QuerySample* const>;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The numbers of queries in a mean. Each is a stratum that must reach the target.
constexpr std::array<uint32_t, 4> kPoolSizes = {2, 4, 16, 64};
constexpr size_t kMaxSourceCount = 256;
constexpr size_t kMaxMeasuredCount = 800;
// The reference search reads this multiple of the largest list count of the pilot.
constexpr size_t kReferenceListRatio = 16;

// In standard errors: the shortfall that causes a correction, and the margin of that correction.
constexpr double kShortfallErrorCount = 3;
constexpr double kMarginErrorCount = 2;
// A further margin, as a share of the allowed miss rate. The reference search misses more for a
// mean than for a sample query, and the classifier has seen the measured means.
constexpr double kMarginMissShare = 0.05;
// Of the sample queries. It limits the correction for means that look like single queries.
constexpr double kMaxListGrowth = 1.05;
// The recall of one query is too noisy at a smaller k.
constexpr uint32_t kMinMeasuredK = 10;
// The shortfall that remains after that raises the counts of all queries, by at most 2 to the power
// of the first, and until the recall has the second as its margin.
constexpr double kMaxLogCommonFactor = 0.5;
constexpr double kCommonMarginErrorCount = 1;
// The list factor is this power of the odds that a query is pooled, times a fitted constant.
constexpr double kOddsExponent = 0.5;
constexpr double kLogFactorStep = 1.0 / 16;

constexpr int kNewtonStepCount = 25;
// Keeps the weights finite if the features separate the two classes completely.
constexpr double kRidgePenalty = 0.01;
// A smaller sample has too few sources of means to fit the weights of the group features.
constexpr size_t kMinGroupFitQueryCount = 2000;

// The PoolingFeatures of a query, and then the result of ComputeGroupFeatures or zeros.
using ClassifierInputs = std::array<float, kPoolingFeatureCount + kProbeFeatureCount>;

ClassifierInputs JoinFeatures(const PoolingFeatures& pooling_features,
                              std::span<const float> group_features = {}) {
  ClassifierInputs inputs{};
  std::ranges::copy(group_features.first(std::min(group_features.size(), kProbeFeatureCount)),
                    std::ranges::copy(pooling_features, inputs.begin()).out);
  return inputs;
}

absl::Status MeasureGroupFeatures(const ProbeModel& model, std::span<const float> query,
                                  LocalSearcher& searcher,
                                  google::protobuf::RepeatedField<float>& values) {
  RETURN_IF_ERROR(searcher.FindCandidates(model.CopyWithFixedCounts(1, 1), query).status());
  const ProbeFeatures features = ComputeGroupFeatures(searcher.nearest_groups());
  values.Assign(features.begin(), features.end());
  return absl::OkStatus();
}

// Returns the mean of `count` random rows, which is not normalized.
std::vector<float> PoolRandomRows(MatrixView rows, size_t count, Random& random) {
  std::vector<float> mean(rows.dimension());
  for (size_t i = 0; i < count; ++i) {
    const std::span<const float> row = rows.row(random.NextBelow(rows.row_count()));
    for (size_t j = 0; j < mean.size(); ++j) mean[j] += row[j] / static_cast<float>(count);
  }
  return mean;
}

// The knots from `min_k` to kTailRuleMinK, or else the nearest one, in descending order. A larger k
// is costly to measure.
std::vector<int> ListKnots(const pb::ProbeModel& model, uint32_t min_k) {
  min_k =
      std::max(model.tier_limits().min_compact_k(), std::min(min_k, model.knots().rbegin()->k()));
  std::vector<int> indices;
  for (int i = 0; i < model.knots_size(); ++i) {
    const uint32_t k = model.knots(i).k();
    if (k >= min_k && (indices.empty() || k <= kTailRuleMinK)) indices.insert(indices.begin(), i);
  }
  return indices;
}

// A mean has no exact neighbors, so these curves count the results of a far deeper search.
absl::Status MeasureRelativeCurves(const pb::CalibrationState& state, const ProbeModel& model,
                                   QuerySpec query, LocalSearcher& searcher,
                                   google::protobuf::RepeatedPtrField<pb::RecallCurve>& curves) {
  const std::vector<int> indices = ListKnots(state.model(), kMinMeasuredK);
  const uint32_t max_k = state.model().knots(indices.front()).k();
  const size_t list_count =
      std::min(GetListLimit(max_k), kReferenceListRatio * model.GetCandidateLimit(max_k));
  ASSIGN_OR_RETURN(
      const std::vector<ScoredList> lists,
      searcher.FindCandidates(model.CopyWithFixedCounts(kPilotGroupCounts.back(), list_count),
                              query.vector));
  // The further results may tie with the k-th.
  query.k = std::min<size_t>(kMaxK, 2 * max_k);
  ASSIGN_OR_RETURN(const LocalAnswer reference, searcher.SearchLists(query, lists));
  std::vector<ExactNeighbor> neighbors;
  neighbors.reserve(reference.ids.size());
  for (size_t i = 0; i < reference.ids.size(); ++i) {
    neighbors.push_back({reference.distances[i], reference.ids[i]});
  }
  std::ranges::sort(neighbors, std::less<>());
  query.k = max_k;
  QueryEvaluator evaluator(searcher, query, neighbors);
  while (curves.size() < state.model().knots_size()) curves.Add();
  for (const int index : indices) {
    const pb::ProbeKnot& knot = state.model().knots(index);
    ASSIGN_OR_RETURN(curves[index], MeasureFitCurve(state.report().promise(), model, knot, knot.k(),
                                                    /*is_extended=*/false, evaluator));
  }
  return absl::OkStatus();
}

// What the model knows about a normalized query before it ranks any list.
struct QueryPosition {
  std::vector<float> affinities;
  PoolingFeatures features;
};

QueryPosition LocateQuery(const pb::QueryAnchors& anchors, std::span<const float> sample_mean,
                          std::span<const float> query) {
  QueryPosition position;
  const float distance = ComputeAffinities(anchors, kL2, query, position.affinities);
  position.features =
      ComputePoolingFeatures(anchors, sample_mean, kL2, query, position.affinities, distance);
  return position;
}

// Returns the features of each of `queries`, on which `anchors` were trained, as if its nearest
// anchor had been trained without it. Otherwise all new queries would look pooled.
std::vector<PoolingFeatures> ComputeHeldOutFeatures(pb::QueryAnchors anchors,
                                                    std::span<const float> sample_mean,
                                                    MatrixView queries) {
  std::vector<size_t> anchor_indices;
  std::vector<float> member_counts(anchors.count());
  std::vector<float> affinities;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    ComputeAffinities(anchors, kL2, queries.row(row), affinities);
    ++member_counts[anchor_indices.emplace_back(std::ranges::max_element(affinities) -
                                                affinities.begin())];
  }
  const google::protobuf::RepeatedField<float> values = anchors.values();
  std::vector<PoolingFeatures> features;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const auto move_anchor = [&](float weight) {
      for (size_t i = 0; i < queries.dimension(); ++i) {
        const auto index = static_cast<int>(i * anchors.count() + anchor_indices[row]);
        anchors.set_values(index, values[index] + weight * (values[index] - queries.row(row)[i]));
      }
    };
    move_anchor(1 / std::max(1.0F, member_counts[anchor_indices[row]] - 1));
    features.push_back(LocateQuery(anchors, sample_mean, queries.row(row)).features);
    move_anchor(0);
  }
  return features;
}

// A logistic regression. Sets the log factors of `classifier`, whose sum is the base-2 logarithm of
// the odds of `pooled` against `single`, times kOddsExponent.
void FitLogOdds(std::span<const ClassifierInputs> single, std::span<const ClassifierInputs> pooled,
                pb::PooledQueryModel& classifier) {
  constexpr int kInputCount = std::tuple_size_v<ClassifierInputs>;
  MatrixXd inputs(1 + kInputCount, single.size() + pooled.size());
  double* value = inputs.data();
  for (const auto group : {single, pooled}) {
    for (const ClassifierInputs& features : group) {
      *value++ = 1;
      value = std::ranges::copy(features, value).out;
    }
  }
  const VectorXd means = inputs.bottomRows(kInputCount).rowwise().mean();
  inputs.bottomRows(kInputCount).colwise() -= means;
  VectorXd labels = VectorXd::Zero(inputs.cols());
  labels.tail(pooled.size()).setOnes();
  VectorXd weights = VectorXd::Zero(inputs.rows());
  for (int step = 0; step < kNewtonStepCount; ++step) {
    const VectorXd probabilities = (inputs.transpose() * weights).eval().unaryExpr([](double x) {
      return 1 / (1 + PortableExp2(-std::numbers::log2e * x));
    });
    const VectorXd root_variances = (probabilities.array() * (1 - probabilities.array())).sqrt();
    MatrixXd hessian = kRidgePenalty * MatrixXd::Identity(inputs.rows(), inputs.rows());
    hessian.selfadjointView<Eigen::Lower>().rankUpdate(
        MatrixXd(inputs * root_variances.asDiagonal()));
    weights += hessian.llt().solve(inputs * (labels - probabilities) - kRidgePenalty * weights);
  }
  weights *= kOddsExponent * std::numbers::log2e;
  const auto make_regression = [](double intercept, const VectorXd& values) {
    pb::ProbeRegression regression;
    regression.set_intercept(static_cast<float>(intercept));
    for (const double value : values) regression.add_weights(static_cast<float>(value));
    return regression;
  };
  *classifier.mutable_log_factor() = make_regression(
      weights[0] - weights.tail(kInputCount).dot(means), weights.segment(1, kPoolingFeatureCount));
  *classifier.mutable_group_log_factor() = make_regression(0, weights.tail(kProbeFeatureCount));
}

// Changes no prediction. Without the group term, every query then gets that of a typical mean of
// the smallest size, which is the hardest to detect.
void CenterGroupTerm(Samples samples, pb::PooledQueryModel& classifier) {
  SampleMoments terms;
  for (const pb::QuerySample* sample : samples) {
    if (sample->pool_size() != kPoolSizes.front()) continue;
    terms.AddValue(
        EvaluateRegression(classifier.group_log_factor(), sample->pooled_group_features()));
  }
  const auto mean = static_cast<float>(terms.count() > 0 ? terms.GetMean() : 0);
  classifier.mutable_group_log_factor()->set_intercept(-mean);
  classifier.mutable_log_factor()->set_intercept(classifier.log_factor().intercept() + mean);
}

// One query at one knot.
struct Measurement {
  double CountLists(double log_factor_offset) const {
    return std::min(max_list_count, list_count * ClampPoolingFactor(log_odds + log_factor_offset));
  }

  InterpolatedCurve curve;
  double list_count = 0;
  // See ProbeModel::GetPooledListLimit.
  double max_list_count = 0;
  double log_odds = 0;
};

// The means of one size at one knot.
struct Stratum {
  // A query beyond `max_log_odds` checks itself, and so reads lists until its recall suffices.
  SampleMoments ComputeRecalls(double log_factor_offset, double max_log_odds,
                               double common_factor = 1) const {
    SampleMoments recalls;
    for (const Measurement& query : queries) {
      const auto get_recall = [&](double count) {
        return query.curve.GetRecall(count) + recall_offsets.GetMean();
      };
      recalls.AddValue(query.log_odds > max_log_odds
                           ? std::min(max_checked_recall, get_recall(UINT32_MAX))
                           : get_recall(common_factor * query.CountLists(log_factor_offset)));
    }
    return recalls;
  }

  double GetStandardError(const SampleMoments& recalls) const {
    return std::sqrt(recalls.GetVariance() / static_cast<double>(recalls.count()) +
                     recall_offsets.GetVariance() / static_cast<double>(recall_offsets.count()));
  }

  // The exact recalls of sample queries less their relative ones; mostly the misses of the codes.
  SampleMoments recall_offsets;
  // A query that checks itself may stop at this recall, so it compensates little for the others.
  double max_checked_recall = 1;
  std::vector<Measurement> queries;
};

bool HasCurve(const google::protobuf::RepeatedPtrField<pb::RecallCurve>& curves, int index) {
  return index < curves.size() && !curves[index].recalls().empty() &&
         !curves[index].features().empty();
}

// `log_odds` has that of each sample. Appends the sample queries to `single`.
std::vector<Stratum> CollectStrata(Samples samples, std::span<const double> log_odds,
                                   const pb::ProbeModel& model, std::span<const int> knot_indices,
                                   const pb::PooledQueryModel& classifier, double target,
                                   std::vector<Measurement>& single) {
  std::vector<Stratum> strata;
  for (const int index : knot_indices) {
    const pb::ProbeKnot& knot = model.knots(index);
    const auto make_measurement = [&](const pb::RecallCurve& curve, std::span<const float> vector,
                                      std::span<const float> group_features) {
      const QueryPosition position = LocateQuery(model.anchors(), classifier.sample_mean(), vector);
      return Measurement{InterpolatedCurve(curve),
                         static_cast<double>(PredictListCount(knot, curve, position.affinities)),
                         std::max<double>(kAffordableListCount, knot.max_list_count()),
                         PredictLogPoolingFactor(classifier, position.features, group_features)};
    };
    SampleMoments recall_offsets;
    std::map<uint32_t, Stratum> stratum_by_size;
    for (size_t i = 0; i < samples.size(); ++i) {
      const pb::QuerySample& sample = *samples[i];
      if (HasCurve(sample.pooled_curves(), index)) {
        stratum_by_size[sample.pool_size()].queries.push_back(make_measurement(
            sample.pooled_curves(index), sample.pooled_vector(), sample.pooled_group_features()));
      }
      if (!HasCurve(sample.curves(), index)) continue;
      Measurement& query = single.emplace_back(
          make_measurement(sample.curves(index), sample.vector(), sample.group_features()));
      query.log_odds = log_odds[i];
      if (!HasCurve(sample.relative_curves(), index)) continue;
      recall_offsets.AddValue(
          query.curve.GetRecall(query.list_count) -
          InterpolatedCurve(sample.relative_curves(index)).GetRecall(query.list_count));
    }
    if (recall_offsets.count() == 0) continue;
    for (auto& [size, stratum] : stratum_by_size) {
      stratum.recall_offsets = recall_offsets;
      stratum.max_checked_recall = (2 + target) / 3;
      strata.push_back(std::move(stratum));
    }
  }
  return strata;
}

double SumListCounts(std::span<const Measurement> queries, double log_factor_offset) {
  double sum = 0;
  for (const Measurement& query : queries) sum += query.CountLists(log_factor_offset);
  return sum;
}

// Returns a result of FitLogOdds, and sets `log_odds` to its prediction for each sample.
pb::PooledQueryModel FitClassifier(Samples samples, const pb::QueryAnchors& anchors, Metric metric,
                                   std::vector<double>& log_odds) {
  const Matrix queries = CollectVectors(samples);
  std::vector<double> sums(queries.dimension());
  for (size_t row = 0; row < queries.row_count(); ++row) {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += queries.row(row)[i];
  }
  pb::PooledQueryModel classifier;
  for (const double sum : sums) {
    classifier.add_sample_mean(static_cast<float>(sum / static_cast<double>(samples.size())));
  }
  const auto features = ComputeHeldOutFeatures(anchors, classifier.sample_mean(), queries);
  // A repeated query counts once, since a log may have the same mean for every new user.
  std::map<PoolingFeatures, const pb::QuerySample*> sample_by_features;
  for (size_t i = 0; i < samples.size(); ++i) sample_by_features.emplace(features[i], samples[i]);
  const auto locate_mean = [&](std::span<const float> mean) {
    return LocateQuery(anchors, classifier.sample_mean(), mean).features;
  };
  std::vector<ClassifierInputs> single;
  std::vector<ClassifierInputs> pooled;
  Random random(/*seed=*/1);
  for (const auto& [values, sample] : sample_by_features) {
    if (sample_by_features.size() < kMinGroupFitQueryCount) {
      single.push_back(JoinFeatures(values));
      std::vector<float> mean =
          PoolRandomRows(queries, kPoolSizes[pooled.size() % kPoolSizes.size()], random);
      if (metric != kL2) NormalizeQuery(kInnerProduct, mean);
      pooled.push_back(JoinFeatures(locate_mean(mean)));
      continue;
    }
    single.push_back(JoinFeatures(values, sample->group_features()));
    // A mean of 0 has no direction, and stands in as its sample query.
    pooled.push_back(
        sample->pooled_vector().empty()
            ? single.back()
            : JoinFeatures(locate_mean(sample->pooled_vector()), sample->pooled_group_features()));
  }
  FitLogOdds(single, pooled, classifier);
  CenterGroupTerm(samples, classifier);
  for (size_t i = 0; i < samples.size(); ++i) {
    log_odds.push_back(
        PredictLogPoolingFactor(classifier, features[i], samples[i]->group_features()));
  }
  return classifier;
}

// By default no query gets more lists.
struct Correction {
  double log_factor_offset = -kInfinity;
  double max_log_odds = kInfinity;
};

Correction ChooseCorrection(std::span<const Stratum> strata, std::span<const Measurement> single,
                            std::span<const double> log_odds, double target) {
  const auto has_shortfall = [&](double offset, double max_log_odds, double error_count,
                                 double level) {
    return std::ranges::any_of(strata, [&](const Stratum& stratum) {
      const SampleMoments recalls = stratum.ComputeRecalls(offset, max_log_odds);
      return IsRecallBelow(recalls.GetMean() + error_count * stratum.GetStandardError(recalls),
                           level);
    });
  };
  if (!has_shortfall(-kInfinity, kInfinity, kShortfallErrorCount, target)) return {};

  const std::set distinct_log_odds(log_odds.begin(), log_odds.end());
  const double max_log_odds =
      ComputeOuterLimit({distinct_log_odds.begin(), distinct_log_odds.end()});
  const double max_list_count = kMaxListGrowth * SumListCounts(single, -kInfinity);
  double offset = -max_log_odds;
  while (offset < -*distinct_log_odds.begin() &&
         has_shortfall(offset, max_log_odds, -kMarginErrorCount,
                       target + kMarginMissShare * (1 - target)) &&
         SumListCounts(single, offset + kLogFactorStep) <= max_list_count) {
    offset += kLogFactorStep;
  }
  return {offset, max_log_odds};
}

// If the queries have no common component, the classifier cannot tell their means from single ones,
// and means of all sizes miss alike. Returns the factor for all counts of the knot of `strata`.
double ChooseCommonFactor(std::span<const Stratum> strata, const Correction& correction,
                          double target) {
  if (strata.empty()) return 1;
  Stratum means{strata[0].recall_offsets, strata[0].max_checked_recall};
  for (const Stratum& stratum : strata) {
    means.queries.insert(means.queries.end(), stratum.queries.begin(), stratum.queries.end());
  }
  const auto has_shortfall = [&](double log_factor, double error_count) {
    const SampleMoments recalls = means.ComputeRecalls(
        correction.log_factor_offset, correction.max_log_odds, PortableExp2(log_factor));
    return IsRecallBelow(recalls.GetMean() - error_count * means.GetStandardError(recalls), target);
  };
  if (!has_shortfall(0, 0)) return 1;
  double log_factor = kLogFactorStep;
  while (log_factor < kMaxLogCommonFactor && has_shortfall(log_factor, kCommonMarginErrorCount)) {
    log_factor += kLogFactorStep;
  }
  return PortableExp2(log_factor);
}

}  // namespace

void StorePoolingSources(Samples samples, pb::CalibrationState& state) {
  for (const pb::QuerySample* sample : samples.first(std::min(samples.size(), kMaxSourceCount))) {
    state.mutable_pooling_sources()->MergeFrom(sample->vector());
  }
}

absl::Status MeasurePooledQuery(const pb::CalibrationState& state, const ProbeModel& model,
                                size_t query_index, const QuerySpec& query, LocalSearcher& searcher,
                                pb::QuerySample& sample) {
  const size_t dimension = query.vector.size();
  const MatrixView sources(state.pooling_sources().data(),
                           state.pooling_sources().size() / dimension, dimension);
  if (sources.row_count() == 0) return absl::OkStatus();
  RETURN_IF_ERROR(
      MeasureGroupFeatures(model, query.vector, searcher, *sample.mutable_group_features()));
  const size_t position = query_index % kCalibrationBlockSize;
  const bool has_curves = position * state.query_count() / kCalibrationBlockSize <
                          std::min<size_t>(kMaxMeasuredCount, state.query_count() / 2);
  const size_t size_index = (position + query_index / kCalibrationBlockSize) % kPoolSizes.size();
  if (has_curves && size_index == 0) {
    RETURN_IF_ERROR(
        MeasureRelativeCurves(state, model, query, searcher, *sample.mutable_relative_curves()));
  }
  Random random(query_index);
  std::vector<float> mean = PoolRandomRows(sources, kPoolSizes[size_index], random);
  if (!CanonicalizeVector(state.metric(), mean).ok()) return absl::OkStatus();
  NormalizeQuery(state.metric(), mean);
  sample.set_pool_size(kPoolSizes[size_index]);
  sample.mutable_pooled_vector()->Assign(mean.begin(), mean.end());
  RETURN_IF_ERROR(
      MeasureGroupFeatures(model, mean, searcher, *sample.mutable_pooled_group_features()));
  if (!has_curves) return absl::OkStatus();
  return MeasureRelativeCurves(state, model, {.vector = mean}, searcher,
                               *sample.mutable_pooled_curves());
}

void FitPooledQueryModel(Samples samples, Metric metric, double target, pb::ProbeModel& model) {
  std::vector<double> log_odds;
  pb::PooledQueryModel pooled = FitClassifier(samples, model.anchors(), metric, log_odds);
  std::vector<Measurement> single;
  const std::vector<Stratum> strata = CollectStrata(
      samples, log_odds, model, ListKnots(model, kMinSmoothK), pooled, target, single);
  const Correction correction = ChooseCorrection(strata, single, log_odds, target);

  const std::vector<int> indices = ListKnots(model, kMinMeasuredK);
  for (const int index : indices) {
    const double factor = ChooseCommonFactor(
        CollectStrata(samples, log_odds, model, {&index, 1}, pooled, target, single), correction,
        target);
    // The smallest measured knot stands for those below it.
    for (int i = index == indices.back() ? 0 : index; factor > 1 && i <= index; ++i) {
      ScaleCounts(factor, *model.mutable_knots(i));
    }
  }
  if (correction.log_factor_offset == -kInfinity) return;
  pb::ProbeRegression& log_factor = *pooled.mutable_log_factor();
  log_factor.set_intercept(
      static_cast<float>(log_factor.intercept() + correction.log_factor_offset));
  pooled.set_max_log_factor(correction.max_log_odds + correction.log_factor_offset);
  *model.mutable_pooled_queries() = std::move(pooled);
}

}  // namespace flashvec
