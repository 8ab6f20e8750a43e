// A query at the center of a cluster of a low intrinsic dimension needs several times the predicted
// lists. SampleBounds::min_center_distance_ratio detects that only if the cluster has about ten
// anchors. See journal/bugs/query-at-cluster-center.md.
#pragma once

#include <vector>

#include "flashvec/internal/probe_model.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns a ball around the center of each smaller cluster, for at most 16 clusters. No ball has a
// query of its cluster. `queries` are normalized, and `anchors` were trained on them.
std::vector<pb::ShortfallRegion> FindClusterCenterRegions(Metric metric, MatrixView queries,
                                                          const pb::QueryAnchors& anchors);

}  // namespace flashvec
