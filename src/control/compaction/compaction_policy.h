// Decides which loaded versions to compact, without I/O; see docs/internals/compaction.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "control/scheduling/compaction_options.h"
#include "flashvec/v1/node_service.pb.h"
#include "writelog/compaction_state.h"

namespace flashvec {

// An index and one of its versions.
using VersionKey = std::pair<std::string, uint64_t>;

// A loaded version whose lists lack a write.
struct CompactionCandidate {
  enum class State { kIdle, kRunning, kBackingOff };

  State state = State::kIdle;
  uint64_t vector_count = 0;
  // Its callers name its version, which a compaction changes.
  bool is_canary = false;
  // The revisions that the log keeps beyond its retention period for this version.
  uint64_t expired_revision_count = 0;
  // It is not serving, and its last compaction failed.
  bool is_expendable = false;
  // That compaction lacked drive space.
  bool lacks_space = false;
  bool is_serving = false;
  std::string model_tag;
  // Of its running compaction, or 0.
  uint64_t result_version = 0;
  uint64_t result_base_revision = 0;
};

// Returns the idle `candidates` that are due, most urgent first.
std::vector<VersionKey> SelectCompactions(
    const CompactionOptions& options, const std::map<VersionKey, CompactionCandidate>& candidates,
    std::span<const v1::NodeStats> nodes);

// Refuses the upserts of a served version whose upserted rows make its queries too expensive. Its
// compaction is then due.
CompactionState DescribeCompactions(const CompactionOptions& options,
                                    const std::map<VersionKey, CompactionCandidate>& candidates,
                                    std::span<const v1::NodeStats> nodes);

// Returns the largest expendable candidate of a node on which those are about to stop all writes.
// If that one lacks drive space, returns a canary of its index instead, which no rollback needs.
std::optional<VersionKey> SelectVersionToUnload(
    const std::map<VersionKey, CompactionCandidate>& candidates,
    std::span<const v1::NodeStats> nodes);

}  // namespace flashvec
