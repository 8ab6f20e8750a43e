// The recall promise at one value of k, as conditions on the recalls of the sample queries.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "build/calibration/fit_query.h"

namespace flashvec {

// At least `share` of queries must reach `recall_level`.
struct ShareRequirement {
  double recall_level = 0;
  double share = 0;
};

std::vector<ShareRequirement> GetShareRequirements(const pb::RecallPromise& promise, uint32_t k);

// The first index of each query that has enough of the requests to be a kind of its own.
std::vector<size_t> FindFrequentQueries(std::span<const FitQuery> queries);

// A requirement must hold by this many standard errors of the difference between the calibration
// sample and a fresh sample of `fresh_query_count` queries. 0 means no margin.
struct Margin {
  double standard_error_count = 0;
  double fresh_query_count = 1e30;
};

// The hardest queries, in strata that are too small to average out the error of the regression. A
// rare region that is much harder than the others fills one of them.
inline constexpr std::array kRareStratumShares = {0.08, 0.04, 0.02, 0.01};

// The mean and the shares must hold both for the distinct queries and for the weighted ones.
struct RecallRequirements {
  double mean_recall = 0;
  std::vector<ShareRequirement> shares;
  Margin mean_margin;
  Margin share_margin;
  // If set, every stratum reaches `mean_recall` by this many standard errors, so the mean holds for
  // any mix of them. The strata are the clusters, each fifth by difficulty, and the hardest
  // twentieth. A query with a fiftieth of the requests also reaches it, if any list count does.
  std::optional<double> stratum_error_count;
  // A query or stratum is saturated if more lists would hardly raise its recall. Also accepts a
  // saturated stratum whose shortfall is within sampling error, and saturated queries below the
  // level that all of a small sample must otherwise reach.
  bool accepts_saturation = false;
  // If set, the variance of one query's recall, and each of kRareStratumShares has a margin for it.
  std::optional<double> rare_stratum_variance;
};

class RequirementChecker {
 public:
  // `queries` and `requirements` must outlive the checker.
  RequirementChecker(std::span<const FitQuery> queries, std::span<const double> difficulties,
                     const RecallRequirements& requirements);

  // Given one recall for each query, returns for each condition how much it could lose and still
  // hold, in units of about one of recall. The slack of a violated condition is negative.
  std::vector<double> ComputeSlacks(std::span<const double> recalls) const;

 private:
  struct Stratum {
    // The estimate of its mean includes this many queries with the overall mean.
    double prior_query_count = 0;
    std::vector<size_t> query_indices;

    double GetQueryCount() const {
      return prior_query_count + static_cast<double>(query_indices.size());
    }
    double EstimateMean(std::span<const double> recalls, double overall_mean) const;
  };

  struct RareStratum {
    Stratum stratum;
    double min_recall = 0;
  };

  // `order` has the indices of all queries, the hardest last.
  void FindRareStrata(std::span<const size_t> order, double recall_variance);
  double GetLowerBound(std::span<const double> values, const Margin& margin,
                       bool assumes_unseen_failure = true) const;
  double GetReachableRecall(double level, double max_recall) const;
  // For a requirement with `level`, which holds by `measured_slack` if the sample lacks no
  // failures.
  double GetMinRecallSlack(std::span<const double> recalls, double level,
                           double measured_slack) const;
  void AppendStratumSlacks(std::span<const double> recalls, double error_count,
                           std::vector<double>& slacks) const;

  const std::span<const FitQuery> queries_;
  const RecallRequirements& requirements_;
  std::vector<Stratum> strata_;
  std::vector<RareStratum> rare_strata_;
  // For each query, with the most lists.
  std::vector<double> max_recalls_;
  // Without the repeats of a query.
  std::vector<size_t> distinct_indices_;
  std::vector<size_t> frequent_indices_;
  double total_weight_ = 0;
};

}  // namespace flashvec
