// Decides from a query's results whether the codes can rank them. A build chooses the precision for
// results near their queries, and denials or a filter can leave only distant rows at nearly equal
// distances. See journal/bug-denied-region.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "flashvec/internal/probe_model.pb.h"
#include "index/scan/merge.h"

namespace flashvec {

// The fewest results that `sample` should have in the functions below.
size_t GetPrecisionSampleSize(size_t k);

// Whether excluded and denied ids displace `answer` farther than the build has allowed for. Ids
// that are as frequent beyond the answer do not count, since they also thin out its competitors.
// `denied_share` is that of all rows, and makes the test stricter for a small k.
bool IsDisplacedBeyondCalibration(const pb::RecallPromise& promise, size_t k,
                                  size_t exclude_id_count, const MergedResult& answer,
                                  const MergedResult& sample, std::optional<double> denied_share);

// The results after the k-th that a filtered scan needs for the following test.
inline constexpr size_t kMatchRateResultCount = 40;

// Whether a filter rejects clearly more rows before the first `result_count` results of a scan than
// its match rate after them explains. The calibrated exclusions do not raise that limit, since
// a filter does not get their lists. See ScanStatistics::rejected_counts.
bool IsDisplacedByRejectedRows(std::span<const uint32_t> rejected_counts, size_t result_count);

// Whether the ascending `distances` are denser near the k-th than their later ranks explain, as
// behind removed rows. About a quarter of the other queries also pass this test.
bool HasDenseFirstResults(std::span<const float> distances, size_t k);

// The expected share of the first `k` results that are there only because of the errors of their
// distances. It is 0 if `sample` has no errors.
double EstimateCodeMissRate(const MergedResult& sample, size_t k);

// The largest such share for `min_k` and its doublings up to `k`, which never falls as `k` grows.
double EstimateMaxCodeMissRate(const MergedResult& sample, size_t min_k, size_t k);

}  // namespace flashvec
