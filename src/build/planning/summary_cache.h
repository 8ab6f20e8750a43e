#pragma once

#include <cstddef>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Keeps the task summaries of one build between calls of PlanNextStage, which runs while all
// workers wait and needs the summaries of up to five stages. Thread-safe.
class SummaryCache {
 public:
  // Like ReadObjectRef.
  absl::StatusOr<std::string> Read(ObjectStore& store, const pb::ObjectRef& summary);

 private:
  // A build that exceeds this has stages of many minutes, next to which planning is short.
  static constexpr size_t kMaxBytes = 512 << 20;

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::string> summaries_;  // By serialized ObjectRef.
  size_t bytes_ = 0;
};

}  // namespace flashvec
