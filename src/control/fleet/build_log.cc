#include "control/fleet/build_log.h"

#include <algorithm>

#include "control/fleet/request_log.h"

namespace flashvec {

void AppendBuildLogEntry(pb::IndexRecord& index, const pb::BuildLogEntry& entry) {
  constexpr int kCapacityWithoutRequestId = 100;
  const bool has_request_id = entry.id_hash() != 0;
  const auto is_same_kind = [&](const pb::BuildLogEntry& other) {
    // Compactions must not evict the build through which a new tag accepts upserts.
    return (other.id_hash() != 0) == has_request_id &&
           (has_request_id || other.has_model_tag() == entry.has_model_tag());
  };
  auto& log = *index.mutable_build_log();
  if (std::ranges::count_if(log, is_same_kind) >=
      (has_request_id ? kRequestLogCapacity : kCapacityWithoutRequestId)) {
    log.erase(std::ranges::find_if(log, is_same_kind));
  }
  *log.Add() = entry;
}

const pb::BuildLogEntry* FindBuildLogEntry(const pb::IndexRecord& index, uint64_t version) {
  const auto entry = std::ranges::find(index.build_log(), version, &pb::BuildLogEntry::version);
  return entry == index.build_log().end() ? nullptr : &*entry;
}

void AdvanceBuildState(pb::IndexRecord& index, uint64_t version, pb::BuildLogEntry::State state) {
  for (pb::BuildLogEntry& entry : *index.mutable_build_log()) {
    if (entry.version() == version) entry.set_state(std::max(entry.state(), state));
  }
}

absl::Status CreateBuildCancelledError() { return absl::CancelledError("the build was cancelled"); }

}  // namespace flashvec
