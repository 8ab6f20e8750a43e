#include "build/calibration/difficulty_regression.h"

#include <algorithm>
#include <cmath>

#include <Eigen/Cholesky>

#include "build/calibration/interpolated_curve.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;

// The ridge penalty of a coefficient is the variance of the labels' noise divided by its prior
// variance.
constexpr double kPriorVariance = 1;
constexpr double kMinNoiseVariance = 0.1;
constexpr double kDifficultyNoiseVariance = 0.3;

// Within kTailRampRadius of the tail level, a change of recall counts this many times more. That
// gives more lists to the kinds of query whose need varies most; see journal/policy-search.md.
constexpr double kTailWeight = 15;
constexpr double kTailRampRadius = kTailRecallGap / 2;

constexpr int kNewtonStepCount = 8;
// Recall curves are far from linear, so a step is shortened to this share, and to this root mean
// square change of the predictions.
constexpr double kMaxStepShare = 0.7;
constexpr double kMaxStepLength = 0.5;

// A curve that ends below `recall_level` is limited by quantization, and its difficulty is where
// it comes close to its final recall.
double GetDifficulty(const pb::RecallCurve& curve, double recall_level) {
  const double max_recall = *std::ranges::max_element(curve.recalls());
  const double level = IsRecallBelow(max_recall, recall_level) ? 0.98 * max_recall : recall_level;
  int point = 0;
  while (IsRecallBelow(curve.recalls(point), level)) ++point;
  const double log_count = PortableLog2(curve.list_counts(point));
  if (point == 0) return log_count;
  const double excess_share =
      (curve.recalls(point) - level) / (curve.recalls(point) - curve.recalls(point - 1));
  return log_count - excess_share * (log_count - PortableLog2(curve.list_counts(point - 1)));
}

VectorXd GetDifficulties(std::span<const FitQuery> queries, double recall_level) {
  VectorXd difficulties(queries.size());
  std::ranges::transform(queries, difficulties.data(), [&](const FitQuery& query) {
    return GetDifficulty(*query.curve, recall_level);
  });
  return difficulties;
}

// Returns one column for each query: 1, its `get_features` and its affinities.
template <typename Function>
MatrixXd BuildInputs(std::span<const FitQuery> queries, Function get_features) {
  MatrixXd inputs(1 + get_features(*queries[0].curve).size() + queries[0].affinities.size(),
                  queries.size());
  double* value = inputs.data();
  for (const FitQuery& query : queries) {
    *value++ = 1;
    value = std::ranges::copy(get_features(*query.curve), value).out;
    value = std::ranges::copy(query.affinities, value).out;
  }
  return inputs;
}

// Weighted least squares with a penalty on all coefficients but the intercept.
class RidgeSolver {
 public:
  RidgeSolver(const MatrixXd& inputs, const VectorXd& weights, double noise_variance)
      : root_weights_(weights.cwiseSqrt()), weighted_inputs_(inputs * root_weights_.asDiagonal()) {
    VectorXd penalties = VectorXd::Constant(inputs.rows(), noise_variance / kPriorVariance);
    penalties[0] = 0;
    MatrixXd gram = penalties.asDiagonal();
    gram.selfadjointView<Eigen::Lower>().rankUpdate(weighted_inputs_);
    cholesky_.compute(gram);
  }

  VectorXd SolveCoefficients(const VectorXd& labels) const {
    return cholesky_.solve(weighted_inputs_ * labels.cwiseProduct(root_weights_));
  }

  // For each query, the derivative of its prediction with respect to its own label.
  VectorXd ComputeLeverages() const {
    return cholesky_.matrixL().solve(weighted_inputs_).colwise().squaredNorm();
  }

 private:
  const VectorXd root_weights_;
  const MatrixXd weighted_inputs_;
  Eigen::LLT<MatrixXd> cholesky_;
};

VectorXd FitToDifficulties(const MatrixXd& inputs, const VectorXd& difficulties) {
  return RidgeSolver(inputs, VectorXd::Ones(inputs.cols()), kDifficultyNoiseVariance)
      .SolveCoefficients(difficulties);
}

// The least-squares problem of one Newton step toward a recall level.
struct Linearization {
  // For each query, the change of its prediction that would reach the level.
  VectorXd residuals;
  // The slopes of the curves, relative to their mean.
  VectorXd weights;
  double noise_variance = 0;
};

Linearization LinearizeCurves(std::span<const InterpolatedCurve> curves,
                              const VectorXd& predictions, double recall_level,
                              std::optional<double> tail_level) {
  VectorXd shortfalls(predictions.size());
  VectorXd slopes(predictions.size());
  for (Eigen::Index i = 0; i < predictions.size(); ++i) {
    const auto get_recall = [&](double offset) {
      const double recall = curves[i].GetRecall(PortableExp2(predictions[i] + offset));
      if (!tail_level) return recall;
      return recall - kTailWeight * std::clamp(*tail_level + kTailRampRadius - recall, 0.0,
                                               2 * kTailRampRadius);
    };
    shortfalls[i] = recall_level - get_recall(0);
    slopes[i] = std::max(0.0, get_recall(0.5) - get_recall(-0.5));
  }
  // A flat curve would have an infinite residual. The fixed point does not depend on the slopes.
  const double mean_slope = std::max(slopes.mean(), (1 - recall_level) / 4);
  slopes = 0.75 * slopes.array() + 0.25 * mean_slope;
  return {
      .residuals = shortfalls.cwiseQuotient(slopes),
      .weights = slopes / mean_slope,
      .noise_variance = std::max(kMinNoiseVariance, (shortfalls / mean_slope).cwiseAbs2().mean())};
}

pb::ProbeRegression ToRegression(const VectorXd& coefficients, size_t affinity_count) {
  const std::span weights(coefficients.data() + 1, coefficients.size() - 1);
  pb::ProbeRegression regression;
  regression.set_intercept(static_cast<float>(coefficients[0]));
  for (const double weight : weights.first(weights.size() - affinity_count)) {
    regression.add_weights(static_cast<float>(weight));
  }
  for (const double weight : weights.last(affinity_count)) {
    regression.add_affinity_weights(static_cast<float>(weight));
  }
  return regression;
}

}  // namespace

DifficultyRegression FitDifficultyRegression(std::span<const FitQuery> queries, double recall_level,
                                             std::optional<double> tail_level) {
  std::vector<InterpolatedCurve> curves;
  curves.reserve(queries.size());
  for (const FitQuery& query : queries) curves.emplace_back(*query.curve);
  const MatrixXd inputs = BuildInputs(queries, [](const pb::RecallCurve& curve) {
    return std::span<const float>(curve.features());
  });

  VectorXd coefficients = FitToDifficulties(inputs, GetDifficulties(queries, recall_level));
  for (int step = 0;; ++step) {
    const VectorXd predictions = inputs.transpose() * coefficients;
    const Linearization linear = LinearizeCurves(curves, predictions, recall_level, tail_level);
    const RidgeSolver solver(inputs, linear.weights, linear.noise_variance);
    if (step == kNewtonStepCount) {
      const Eigen::ArrayXd leverages = solver.ComputeLeverages();
      const VectorXd held_out =
          predictions.array() - linear.residuals.array() * leverages / (1 - leverages);
      return {ToRegression(coefficients, queries[0].affinities.size()),
              {held_out.begin(), held_out.end()}};
    }
    const VectorXd change = solver.SolveCoefficients(predictions + linear.residuals) - coefficients;
    const double length = std::sqrt((inputs.transpose() * change).cwiseAbs2().mean());
    coefficients += kMaxStepLength / std::max(length, kMaxStepLength / kMaxStepShare) * change;
  }
}

pb::ProbeRegression FitGroupDifficultyRegression(std::span<const FitQuery> queries,
                                                 double recall_level) {
  const MatrixXd inputs = BuildInputs(queries, [](const pb::RecallCurve& curve) {
    return std::span<const float>(curve.group_features());
  });
  const VectorXd difficulties = GetDifficulties(queries, recall_level);
  return ToRegression(FitToDifficulties(inputs, difficulties.array() - difficulties.mean()),
                      queries[0].affinities.size());
}

}  // namespace flashvec
