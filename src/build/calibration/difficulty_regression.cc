#include "build/calibration/difficulty_regression.h"

#include <algorithm>

#include <Eigen/Cholesky>

#include "index/query/probe_features.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

constexpr size_t kFoldCount = 10;

// Features are logarithms of nearly collinear quantities, with deviations of 0.1 to 1.
constexpr double kRidgePenalty = 0.3;

using FeatureVector = Eigen::Matrix<double, kProbeFeatureCount, 1>;
using FeatureMatrix = Eigen::Matrix<double, kProbeFeatureCount, kProbeFeatureCount>;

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

// The sufficient statistics of a least-squares fit.
class NormalEquations {
 public:
  void AddSample(std::span<const float> features, double label) {
    const FeatureVector x =
        Eigen::Map<const Eigen::Matrix<float, kProbeFeatureCount, 1>>(features.data())
            .cast<double>();
    count_ += 1;
    feature_sum_ += x;
    label_sum_ += label;
    product_sum_ += x * label;
    outer_product_sum_ += x.lazyProduct(x.transpose());
  }

  double GetMeanLabel() const { return label_sum_ / count_; }

  // Needs at least one sample. The intercept is not penalized.
  pb::ProbeRegression Solve() const {
    const FeatureVector mean = feature_sum_ / count_;
    const FeatureMatrix covariance = outer_product_sum_ -
                                     feature_sum_.lazyProduct(mean.transpose()) +
                                     kRidgePenalty * FeatureMatrix::Identity();
    const FeatureVector weights = covariance.ldlt().solve(product_sum_ - mean * label_sum_);
    pb::ProbeRegression regression;
    for (const double weight : weights) regression.add_weights(static_cast<float>(weight));
    regression.set_intercept(static_cast<float>(GetMeanLabel() - weights.dot(mean)));
    return regression;
  }

 private:
  double count_ = 0;
  FeatureVector feature_sum_ = FeatureVector::Zero();
  double label_sum_ = 0;
  FeatureVector product_sum_ = FeatureVector::Zero();
  FeatureMatrix outer_product_sum_ = FeatureMatrix::Zero();
};

}  // namespace

DifficultyRegression FitDifficultyRegression(std::span<const pb::RecallCurve* const> curves,
                                             double recall_level) {
  // Element i leaves out fold i, and the last element leaves out nothing.
  std::vector<NormalEquations> equations(kFoldCount + 1);
  for (size_t i = 0; i < curves.size(); ++i) {
    const double difficulty = GetDifficulty(*curves[i], recall_level);
    for (size_t fold = 0; fold <= kFoldCount; ++fold) {
      if (fold != i % kFoldCount) equations[fold].AddSample(curves[i]->features(), difficulty);
    }
  }
  DifficultyRegression result{equations.back().Solve(), std::vector<double>(curves.size())};
  for (size_t fold = 0; fold < kFoldCount; ++fold) {
    const pb::ProbeRegression regression = equations[fold].Solve();
    for (size_t i = fold; i < curves.size(); i += kFoldCount) {
      result.held_out_predictions[i] = EvaluateRegression(regression, curves[i]->features());
    }
  }
  return result;
}

pb::ProbeRegression FitGroupDifficultyRegression(std::span<const pb::RecallCurve* const> curves,
                                                 double recall_level) {
  NormalEquations equations;
  for (const pb::RecallCurve* curve : curves) {
    equations.AddSample(curve->group_features(), GetDifficulty(*curve, recall_level));
  }
  pb::ProbeRegression regression = equations.Solve();
  regression.set_intercept(static_cast<float>(regression.intercept() - equations.GetMeanLabel()));
  return regression;
}

}  // namespace flashvec
