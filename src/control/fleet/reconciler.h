// Computes the next state of each index record from what the nodes report: placements for pending
// versions, the switch of the pointer, replacement of lost replicas, balancing and expiry.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "control/fleet/fleet_options.h"
#include "control/fleet/placement.h"
#include "control/fleet/shard_load.h"
#include "util/clock.h"

namespace flashvec {

// Does no I/O. Its only state is timers and load averages, which a new leader starts again. Not
// thread-safe.
class Reconciler {
 public:
  explicit Reconciler(const FleetOptions& options);

  void AddLoadSample(std::span<const pb::LoadReport> reports, TimePoint now) {
    load_tracker_.AddSample(reports, now);
  }

  // Returns the next record of every index of `catalog`, changed or not.
  std::vector<pb::IndexRecord> ReconcileIndexes(const Catalog& catalog, TimePoint now);

 private:
  struct PublicationTimer {
    TimePoint start_time;
    // When waiting for the remaining nodes ends.
    TimePoint deadline = TimePoint::max();
  };
  using PublicationTimers = std::map<std::pair<std::string, uint64_t>, PublicationTimer>;

  PlacementNodes CollectNodes(const Catalog& catalog, TimePoint now);
  void AdvancePublication(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                          Placer& placer, PublicationTimer& timer, TimePoint now) const;
  void MaintainReplicas(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                        const PlacementNodes& nodes, Placer& placer) const;

  const FleetOptions options_;
  ShardLoadTracker load_tracker_;
  // By node id, for the nodes that are not available.
  std::map<std::string, TimePoint> down_times_;
  PublicationTimers publication_timers_;
};

}  // namespace flashvec
