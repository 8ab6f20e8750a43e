#include "index/clustering/list_copies.h"

#include <algorithm>
#include <cmath>

#include "index/clustering/shard_scheme.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// With kReferenceCopies, a query reads this multiple of CopyCostInputs::visited_bytes_per_copy.
constexpr double kReadShare = 0.09;
constexpr double kReferenceCopies = 4;
// The bytes that it reads are proportional to the copies to this power.
constexpr double kCopyExponent = -1.0 / 3;
// A task in a further shard occupies its nodes as long as the reads and scans of this many bytes.
constexpr double kTaskCostBytes = 256 << 10;
// The same for a call that searches the written rows of a shard.
constexpr double kWrittenRowCallBytes = kTaskCostBytes / 3;
// A smaller gain is within the error of the model.
constexpr double kMinGainBytes = kTaskCostBytes / 2;
// With less overlap of the hot lists, few queries have a second home to which load can move.
constexpr double kMinHotOverlap = 1.3;
// Where a shard holds this share of the hot lists, most queries stay on one node. Copies must not
// lower it then, because a second node adds a round trip, which further ones do not.
constexpr double kMinLocalHeldShare = 1.0 / 3;
constexpr double kCopyStep = 0.25;

struct LayoutEstimate {
  // The reads and the tasks of a mean query, in bytes.
  double cost = 0;
  // Of the hot lists, in each shard.
  double held_share = 1;
  bool can_move_load = false;
};

LayoutEstimate EstimateLayout(const CopyCostInputs& inputs, double copies) {
  const double hot_bytes = copies * inputs.hot_bytes_per_copy;
  const double index_bytes = hot_bytes + inputs.cold_bytes;
  const ShardScheme scheme = ChooseShardScheme(inputs.node_count, inputs.min_replica_count,
                                               inputs.available_bytes / index_bytes);
  // Shards duplicate the hot lists first.
  const double hot_overlap = 1 + (scheme.overlap - 1) * index_bytes / hot_bytes;
  const double held_share = std::min(1.0, hot_overlap / scheme.shard_count);
  const double read_bytes = kReadShare * inputs.visited_bytes_per_copy *
                            PortableExp2(kCopyExponent * PortableLog2(copies / kReferenceCopies));
  const double call_bytes = inputs.receives_writes ? kWrittenRowCallBytes * scheme.shard_count : 0;
  return {.cost = read_bytes + call_bytes + kTaskCostBytes / std::sqrt(held_share),
          .held_share = held_share,
          .can_move_load = held_share == 1 || hot_overlap >= kMinHotOverlap};
}

}  // namespace

double ChooseCheapestCopies(const CopyCostInputs& inputs, double min_copies, double max_copies) {
  if (min_copies >= max_copies) return min_copies;
  const LayoutEstimate base = EstimateLayout(inputs, min_copies);
  const double min_held_share = base.held_share >= kMinLocalHeldShare ? base.held_share : 0;
  double best_copies = min_copies;
  double best_cost = base.cost - kMinGainBytes;
  for (int step = 0; max_copies - step * kCopyStep > min_copies; ++step) {
    const double copies = max_copies - step * kCopyStep;
    const LayoutEstimate estimate = EstimateLayout(inputs, copies);
    if (!estimate.can_move_load || estimate.held_share < min_held_share) continue;
    if (estimate.cost >= best_cost) continue;
    best_copies = copies;
    best_cost = estimate.cost;
  }
  return best_copies;
}

}  // namespace flashvec
