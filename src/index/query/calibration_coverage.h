// Decides whether calibration vouches for an answer, or the query must estimate its own misses.
#pragma once

#include <span>

#include "index/query/list_planner.h"

namespace flashvec {

// The margin of calibration covers this result of EstimateDepthRatio.
inline constexpr double kToleratedDepthRatio = 1.25;

// The MissRates that a query must keep within the promise itself. Ascending.
enum class Checks { kNone, kLists, kListsAndCodes };

// The checks that follow from the chosen lists of `planner`, before any read.
Checks FindChecksOfPlan(const RoutingData& routing, const ListPlanner& planner,
                        const QuerySpec& query);

// Whether the query reads value lists, which lack the rows that its filter removes, and so few of
// those would lower its recall that only the distances of its results can show them.
bool MayHideDisplacement(const ListPlanner& planner, const QuerySpec& query);

struct ScannedQuery {
  const RoutingData& routing;
  const QuerySpec& query;
  const ListPlanner& planner;
  std::span<const ShardTask> scans;
  // The first k eligible results of `scans`, and the first GetSampleSize or more.
  const MergedResult& answer;
  const MergedResult& sample;
};

// The depth of the answer, as a multiple of the largest that calibration has measured at its k.
// See EstimateDepth.
double EstimateDepthRatio(const ScannedQuery& scanned);

// Whether removed or filtered rows may precede the `answer`, or the lists may not fit the query.
// Scans that have few results within some radius then do not show that few exist.
bool MayBeDisplaced(const ScannedQuery& scanned);

// The checks that only the scans show to be necessary.
Checks FindChecksOfScans(const ScannedQuery& scanned, double depth_ratio);

}  // namespace flashvec
