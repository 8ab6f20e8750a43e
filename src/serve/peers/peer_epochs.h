#pragma once

#include <cstdint>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "serve/state/serving_view.h"
#include "util/clock.h"

namespace flashvec {

// Learns from other nodes' messages that this node has missed a publication, a rollback or a
// denylist change, for example because it is cut off from etcd. Not thread-safe.
class PeerEpochs {
 public:
  void RecordPeerEpoch(const IndexView& index, uint64_t peer_epoch);

  // True if a peer has been ahead of `index` for longer than a normal catalog update takes. The
  // node must then refuse to coordinate the index's queries.
  bool IsStale(const IndexView& index, TimePoint now) const;

 private:
  struct Observation {
    uint64_t epoch = 0;
    TimePoint time;
  };

  // By index: the first epoch seen that was ahead of this node's.
  absl::flat_hash_map<std::string, Observation> observations_;
};

}  // namespace flashvec
