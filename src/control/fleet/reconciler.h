// Computes the next state of each index record from what the nodes report: placements for pending
// versions, the switch of the pointer, replacement of lost replicas, balancing and expiry.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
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

  // Returns the next record of every index of `catalog`, changed or not. Unless `quorum_status` is
  // OK, no pointer is switched, and a publication is refused with it after the straggler timeout.
  std::vector<pb::IndexRecord> ReconcileIndexes(
      const Catalog& catalog, TimePoint now, const absl::Status& quorum_status = absl::OkStatus());

 private:
  struct PublicationTimer {
    TimePoint start_time;
    // When waiting for the remaining nodes ends.
    TimePoint deadline = TimePoint::max();
    // When the shards that only unfinished nodes hold get a replica elsewhere.
    TimePoint move_deadline = TimePoint::max();
    // When a version that has every shard is refused if a majority has still not loaded it.
    TimePoint majority_deadline = TimePoint::max();
    // That majority. While one of them is down, the switch still waits until `deadline`.
    std::vector<std::string> awaited_nodes;
    // When waiting ends for the replicas that were moved so that no shard has a single one.
    std::optional<TimePoint> second_replica_deadline;
  };
  using PublicationTimers = std::map<std::pair<std::string, uint64_t>, PublicationTimer>;

  PlacementNodes CollectNodes(const Catalog& catalog, TimePoint now);
  // `index` is one of `indexes`. Returns whether it has placed `version`, which may have taken
  // space from the others.
  bool AdvancePublication(std::span<pb::IndexRecord> indexes, pb::IndexRecord& index,
                          uint64_t version, const Catalog& catalog,
                          const absl::Status& quorum_status, PlacementNodes& nodes,
                          PublicationTimer& timer, TimePoint now) const;
  void AdvanceLoading(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                      const absl::Status& quorum_status, PlacementNodes& nodes,
                      PublicationTimer& timer, TimePoint now) const;
  void MaintainReplicas(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                        const PlacementNodes& nodes, Placer& placer) const;

  const FleetOptions options_;
  ShardLoadTracker load_tracker_;
  // By node id, for the nodes that are not available.
  std::map<std::string, TimePoint> down_times_;
  // The time of the previous pass, if it found no available node.
  std::optional<TimePoint> outage_pass_time_;
  // By node id: when the node last reported that a shard does not fit on its drives.
  std::map<std::string, TimePoint> full_times_;
  PublicationTimers publication_timers_;
};

}  // namespace flashvec
