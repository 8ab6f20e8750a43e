// What the probe model knows about a query: the profile of its best centroid scores. Where they
// rise slowly with rank, many lists are about equally near and the neighbors are spread widely.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "index/routing/group_block.h"
#include "index/routing/router.h"

namespace flashvec {

inline constexpr size_t kProbeFeatureCount = 20;
using ProbeFeatures = std::array<float, kProbeFeatureCount>;

// Describes `candidates`, which are ascending and not empty. The features are logarithms, so that a
// linear function of them is a power law. They are always finite.
ProbeFeatures ComputeProbeFeatures(std::span<const ScoredList> candidates);

// The same for the nearest groups of a query. The features of primary counts are 0.
ProbeFeatures ComputeGroupFeatures(std::span<const ScoredGroup> groups);

}  // namespace flashvec
