// Keeps a write that a new version cannot hold from being committed after the check of its
// publication or rollback; see pb::WriteGuard.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"
#include "flashvec/internal/log_service.pb.h"
#include "writelog/write_record.h"

namespace flashvec {

// Order the commits of each index with the edits that set a guard. Thread-safe.
class CommitMutexes {
 public:
  // The result lives as long as this object.
  std::timed_mutex& GetMutex(const std::string& index) {
    const std::lock_guard lock(mutex_);
    return mutexes_[index];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::timed_mutex> mutexes_;
};

// Calls `visit` for each value of `record` that `schema` reads as null because of its type, among
// the attributes whose bit is set in `attribute_mask`.
void VisitInvalidValues(const pb::WriteRecord& record, const WriteSchema& schema,
                        uint32_t attribute_mask,
                        absl::FunctionRef<void(uint64_t id, size_t column)> visit);

// Returns FAILED_PRECONDITION if the version of `guard`, which `index` has, would lose a vector of
// its tag or a guarded value of `record`.
absl::Status CheckWriteGuard(const pb::IndexRecord& index, const pb::WriteGuard& guard,
                             const pb::WriteRecord& record);

// The same for each guard whose version is about to be served, or has replaced request.version().
absl::Status CheckWriteGuards(const pb::IndexRecord& index, const pb::AppendRequest& request);

}  // namespace flashvec
