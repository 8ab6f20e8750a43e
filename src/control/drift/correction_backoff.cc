#include "control/drift/correction_backoff.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "control/builds/sample_merging.h"
#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"

namespace flashvec {
namespace {

constexpr Duration kMaxRecalibrationInterval = std::chrono::hours(6);
// All corrections have helped if no other is needed for this long after the backoff allows one.
constexpr Duration kBackoffResetTime = std::chrono::hours(2);

}  // namespace

CorrectionBackoff::QueryRegion CorrectionBackoff::ComputeRegion(const pb::LiveQueries& queries) {
  const MatrixView rows(queries.values().data(), CountLiveQueries(queries), queries.dimension());
  QueryRegion region;
  if (rows.row_count() == 0) return region;
  region.center.resize(rows.dimension());
  ComputeMean(rows, region.center);
  for (size_t row = 0; row < rows.row_count(); ++row) {
    region.variance += ComputeSquaredDistance(rows.row(row), region.center) /
                       static_cast<double>(rows.row_count());
  }
  return region;
}

// Each of two regions must contain the other's center, so that a wide one does not hide a narrow
// one.
bool CorrectionBackoff::WasCorrected(const QueryRegion& region) const {
  return std::ranges::any_of(corrected_regions_, [&](const QueryRegion& corrected) {
    return corrected.center.size() == region.center.size() &&
           ComputeSquaredDistance(corrected.center, region.center) <=
               std::min(corrected.variance, region.variance);
  });
}

bool CorrectionBackoff::IsCorrectionDue(const pb::LiveQueries& affected_queries,
                                        TimePoint now) const {
  return now >= earliest_start_time_.value_or(now) ||
         (now >= last_start_time_ + min_interval_ &&
          !WasCorrected(ComputeRegion(affected_queries)));
}

bool CorrectionBackoff::HasExpired(TimePoint now) const {
  return !earliest_start_time_ || now > *earliest_start_time_ + kBackoffResetTime;
}

bool CorrectionBackoff::HasRepeatedCorrection(const pb::LiveQueries& affected_queries) const {
  return interval_ > min_interval_ && WasCorrected(ComputeRegion(affected_queries));
}

void CorrectionBackoff::RecordCorrection(const pb::LiveQueries& affected_queries, TimePoint now) {
  if (HasExpired(now)) ClearCorrections();
  if (QueryRegion region = ComputeRegion(affected_queries); !WasCorrected(region)) {
    corrected_regions_.push_back(std::move(region));
    ResetInterval();
  }
  interval_ = std::max(min_interval_, std::min(2 * interval_, kMaxRecalibrationInterval));
  last_start_time_ = now;
  earliest_start_time_ = now + interval_;
}

void CorrectionBackoff::RecordOutage() {
  interval_ /= 2;
  earliest_start_time_ = last_start_time_ + min_interval_;
}

}  // namespace flashvec
