#include "build/planning/summary_cache.h"

#include <utility>

#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::string> SummaryCache::Read(ObjectStore& store, const pb::ObjectRef& summary) {
  std::string key = summary.SerializeAsString();
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = summaries_.find(key); entry != summaries_.end()) return entry->second;
  }
  ASSIGN_OR_RETURN(std::string bytes, ReadObjectRef(store, summary));
  const std::scoped_lock lock(mutex_);
  if (bytes_ < kMaxBytes) {
    bytes_ += key.size() + bytes.size();
    summaries_.emplace(std::move(key), bytes);
  }
  return bytes;
}

}  // namespace flashvec
