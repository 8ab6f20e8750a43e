// Decides whether a node that lacks a part of the served versions passes its readiness probe.
//
// The probe both removes a node from a load balancer and pauses a rolling restart. It therefore
// fails while the node lacks something that a more complete node has. What every node lacks, such
// as an index with a damaged log, fails no probe, because that would cut off the other indexes. See
// journal/replica-readiness.md.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "catalog/catalog.h"

namespace flashvec {

// Does no I/O. Not thread-safe.
class ReadinessTracker {
 public:
  // `local_record` is this node's latest record, which `catalog` may not have yet. Returns
  // UNAVAILABLE with the reason.
  absl::Status CheckLoadedItems(const Catalog& catalog, const pb::NodeRecord& local_record);

 private:
  // Until then, the probe also waits for everything that is loading without an error.
  bool has_started_ = false;
  // The indexes whose assigned shards this process has never held completely. Later assignments do
  // not count: a change of controller.replicas would make all nodes unready at once.
  std::set<std::string> incomplete_indexes_;
};

}  // namespace flashvec
