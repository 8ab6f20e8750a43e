// Summarizes how far the nodes have applied the writes of one index.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "control/fleet/write_report.h"
#include "flashvec/internal/catalog.pb.h"
#include "flashvec/v1/node_service.pb.h"
#include "util/clock.h"

namespace flashvec {

// Not thread-safe.
class WriteProgress {
 public:
  // The result has every loaded version, without the state of its compaction.
  IndexWriteReport AddSample(const pb::IndexRecord& index, uint64_t head_revision,
                             std::span<const v1::NodeStats> nodes, TimePoint now);

 private:
  // When each of the latest head revisions was first seen.
  std::map<uint64_t, TimePoint> head_times_;
};

}  // namespace flashvec
