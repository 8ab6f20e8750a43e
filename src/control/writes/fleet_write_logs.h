#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "catalog/catalog.h"
#include "control/fleet/completed_deletions.h"
#include "control/fleet/fleet_manager.h"
#include "control/writes/write_logs.h"
#include "writelog/log_leader.h"

namespace flashvec {

// See LogCatalog::AuthorizeAppendWithoutToken.
absl::Status CheckNodeMayLackToken(const Catalog& catalog);

// The write logs of the indexes in the catalog of `fleet`.
class FleetWriteLogs final : public WriteLogs {
 public:
  // Does no I/O. The references must outlive the object.
  FleetWriteLogs(EtcdClient& etcd, ObjectStore& store, const std::shared_ptr<FleetManager>& fleet);

  const std::shared_ptr<LogLeader>& leader() const { return leader_; }

  absl::StatusOr<LogRange> GetRange(std::string_view index) override;
  absl::Status TrimLog(std::string_view index, uint64_t revision) override;
  absl::Status DiscardWritesIfDropped(std::string_view index) override;
  void SetCompactionState(CompactionState state) override {
    leader_->SetCompactionState(std::move(state));
  }

 private:
  absl::StatusOr<std::shared_ptr<const pb::IndexRecord>> GetIndexRecord(std::string_view index);

  ObjectStore& store_;
  const std::shared_ptr<LogCatalog> catalog_;
  const std::shared_ptr<LogLeader> leader_;
  // `catalog_` keeps its owner alive.
  CompletedDeletions& deletions_;
};

}  // namespace flashvec
