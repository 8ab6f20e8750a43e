// Chooses how many lists a query reads, from its position and centroid scores, before any read.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include <absl/status/statusor.h>

#include "flashvec/internal/probe_model.pb.h"
#include "index/query/probe_features.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"

namespace flashvec {

// How many queries like a given one calibration has seen. With few or none, the counts of the model
// may be far too low.
enum class SampleCoverage { kDense, kSparse, kNone };

// A query gets the full margin of an outlier or a pooled query only up to this many lists. Beyond
// it, that margin would cost the query its deadline.
inline constexpr size_t kAffordableListCount = 1024;

// `k` is a result of GetProbeK in every other method. Below the calibrated range, counts are those
// of its smallest k. Above it, they grow in proportion to `k`, which is conservative.
//
// Immutable and thread-safe. Results are identical on every CPU, and nothing allocates.
class ProbeModel {
 public:
  // Returns INVALID_ARGUMENT for a malformed model.
  static absl::StatusOr<ProbeModel> FromProto(const pb::ProbeModel& proto);

  // A model that reads the best `list_count` lists of the best `group_count` groups for every query
  // and k. Both counts must be at least 1.
  static ProbeModel CreateFixed(uint32_t group_count, uint32_t list_count);

  // Like CreateFixed, but predicts the same difficulties as this model, so that `group_count` is
  // that of a typical query. For calibration.
  ProbeModel CopyWithFixedCounts(uint32_t group_count, uint32_t list_count) const;

  const pb::ProbeModel& proto() const { return proto_; }

  // The lists that a query needs relative to a typical query, from 1/4 to 4, as far as the result
  // of FindNearestGroups shows it. A hard query's results are spread over more groups.
  double PredictDifficulty(std::span<const ScoredGroup> nearest_groups) const;

  // The factor, from 1 to 3, for the `k` of a query that is farther from all lists than the
  // sample queries were. Calibration says nothing about such a query, and it tends to need more
  // lists.
  double GetOutlierFactor(size_t k, double best_list_score) const;

  // `anchor_distance` is the result of ComputeAffinities. `candidates` are those of CountLists.
  SampleCoverage GetSampleCoverage(float anchor_distance,
                                   std::span<const ScoredList> candidates) const;

  // For the arguments of a query with SampleCoverage::kSparse, how far it is from the inner limits
  // of the sample toward the outer ones, from 0 to 1. `candidates` must not be empty.
  double GetOutlierExcess(float anchor_distance, std::span<const ScoredList> candidates) const;

  // The most lists that the correction for a pooled query may lead to.
  size_t GetPooledListLimit(size_t k) const;

  // The k whose groups and lists keep the promise for `k` results after `excluded_count` ids.
  size_t GetProbeK(size_t k, size_t excluded_count) const;

  // The precise lists of a query of typical difficulty whose `k` results follow `removed_count`
  // removed rows. Only for a model with `tier_limits`.
  size_t CountPreciseLists(size_t k, size_t removed_count) const;

  // The fewest results that the scan must select. The lists of a large probe k hold many imprecise
  // copies, and a cutoff near the last result would keep only the underestimated ones.
  size_t GetMinResultCount(size_t k) const;
  // The same for calibration, before the model has its exclusion points.
  size_t GetMinResultCount(size_t k, size_t max_excluded_count) const {
    return std::min(k, 2 * GetMaxKnotK() + max_excluded_count);
  }

  size_t GetMaxKnotK() const { return proto_.knots().rbegin()->k(); }

  // The factor, at most 1, for the shares of its groups that a query may skip. It falls above the
  // calibrated range, because more lists cannot replace the skipped groups after many exclusions.
  double GetSkipScale(size_t k) const;

  // How many groups the router must find. May exceed the number that exist.
  size_t GetGroupCount(size_t k, double difficulty = 1) const;

  // How many of those groups' best lists CountLists needs. May exceed the number that exist.
  size_t GetCandidateLimit(size_t k) const;

  // Returns how many of the first `candidates` to read: at least 1 unless there is none.
  // `candidates` are the best GetCandidateLimit(k) lists, or all if there are fewer, best first.
  // The count is chosen for recall. In rare cases its lists hold fewer than k distinct ids, and the
  // caller must then read more. `affinities` are the query's, to the anchors of this model.
  size_t CountLists(size_t k, std::span<const ScoredList> candidates,
                    std::span<const float> affinities = {}) const;

 private:
  explicit ProbeModel(pb::ProbeModel proto) : proto_(std::move(proto)) {}

  pb::ProbeModel proto_;
};

// A model of format 1 or 2 keeps the rules that it was calibrated with, and so its answers.
inline bool UsesFormat2Rules(const pb::ProbeModel& model) { return !model.has_anchors(); }

// The arithmetic of ProbeModel, which the fit of a model must reproduce. `features` has one value
// for each weight of `regression`, and logarithms are to base 2.
double EvaluateRegression(const pb::ProbeRegression& regression, std::span<const float> features,
                          std::span<const float> affinities = {});
double PredictLogPoolingFactor(const pb::PooledQueryModel& model,
                               std::span<const float> pooling_features,
                               std::span<const float> group_features);
ProbeFeatures ComputeBestListFeatures(std::span<const ScoredList> candidates);
double ComputeFeatureDistance(const pb::SampleBounds& bounds,
                              std::span<const float> best_list_features);
double ApplyLink(const pb::ProbeLink& link, double prediction);
size_t RoundListCount(double log_count);
double ClampDifficulty(double log_difficulty);
size_t ScaleGroupCount(size_t typical_count, double difficulty);

}  // namespace flashvec
