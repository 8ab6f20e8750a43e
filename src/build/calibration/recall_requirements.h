// The recall promise at one value of k, as conditions on the recalls of the sample queries.
#pragma once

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

// A requirement must hold by this many standard errors of the difference between the calibration
// sample and a fresh sample of `fresh_query_count` queries. 0 means no margin.
struct Margin {
  double standard_error_count = 0;
  double fresh_query_count = 1e30;
};

// The mean and the shares must hold both for the distinct queries and for the weighted ones.
struct RecallRequirements {
  double mean_recall = 0;
  std::vector<ShareRequirement> shares;
  Margin mean_margin;
  Margin share_margin;
  // If set, every stratum reaches GetStratumRecall by this many standard errors, which may be
  // negative, and the mean holds if the share of any one stratum triples. The strata are the
  // clusters, each fifth by difficulty, and the hardest twentieth. A query with a fiftieth of the
  // requests also reaches it, as far as any list count does.
  std::optional<double> stratum_error_count;

  // How far the promise lets the mean of a stratum fall below `mean_recall`.
  double GetStratumGap() const;
  // Leaves part of that gap for sampling errors, and for other divisions of the queries.
  double GetStratumRecall() const { return mean_recall - 0.6 * GetStratumGap(); }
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
    enum class Kind { kCluster, kFifth, kHardestTwentieth };

    Kind kind = Kind::kCluster;
    std::vector<size_t> query_indices;
  };

  struct FrequentQuery {
    size_t query_index = 0;
    double request_share = 0;
  };

  void FindFrequentQueries();
  double GetLowerBound(std::span<const double> values, const Margin& margin) const;
  void AppendStratumSlacks(std::span<const double> recalls, double error_count, double mean_slack,
                           std::vector<double>& slacks) const;

  const std::span<const FitQuery> queries_;
  const RecallRequirements& requirements_;
  std::vector<Stratum> strata_;
  // Without the repeats of a query.
  std::vector<size_t> distinct_indices_;
  std::vector<FrequentQuery> frequent_queries_;
  double total_weight_ = 0;
};

}  // namespace flashvec
