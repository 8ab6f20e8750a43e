// The deletions from the object store that a leader has completed. No leader repeats one, since the
// objects that reappear may be those of a backup that is being copied. The adoption of a backup
// ends that protection.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "catalog/replication/catalog_sync.h"

namespace flashvec {

// Keeps the last deletion of each `scope`, which names a set of objects. `condition` identifies the
// state that made them garbage. Thread-safe. Calls block.
class CompletedDeletions {
 public:
  // The references must outlive the object.
  CompletedDeletions(EtcdClient& etcd, LeaderFence fence, CatalogSync& sync)
      : etcd_(etcd), fence_(std::move(fence)), sync_(sync) {}

  absl::StatusOr<bool> ContainsDeletion(const std::string& scope, std::string_view condition);
  // If etcd refuses the record, only this leader has it.
  void AddDeletion(const std::string& scope, std::string_view condition);
  absl::Status EraseScope(const std::string& scope);

 private:
  std::string CreateValue(std::string_view condition) const;

  EtcdClient& etcd_;
  const LeaderFence fence_;
  CatalogSync& sync_;

  std::mutex mutex_;
  bool is_loaded_ = false;
  // By etcd key.
  std::map<std::string, std::string> values_;
};

}  // namespace flashvec
