#pragma once

#include <map>
#include <string>
#include <utility>

#include "flashvec/internal/log_service.pb.h"

namespace flashvec {

// What the admission of writes needs to know of the compactions.
struct CompactionState {
  // The nodes reserve RAM for their results.
  pb::RunningCompactions running_compactions;
  // By index and model tag: why upserts are refused until a compaction has ended.
  std::map<std::pair<std::string, std::string>, std::string> upsert_refusals;
};

}  // namespace flashvec
