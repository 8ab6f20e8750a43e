#include "control/writes/fleet_write_logs.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "control/fleet/catalog_leader.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

class FleetLogCatalog final : public LogCatalog {
 public:
  FleetLogCatalog(EtcdClient& etcd, std::shared_ptr<FleetManager> fleet)
      : etcd_(etcd), fleet_(std::move(fleet)) {}

  absl::StatusOr<uint64_t> GetTerm() override {
    RETURN_IF_ERROR(leader_.editor().WaitForRecovery());
    return leader_.editor().GetTerm();
  }

  absl::Status ConfirmLeadership() override {
    return MakeRetriable(leader_.editor().Commit({}).status());
  }

  std::shared_ptr<const pb::IndexRecord> GetIndexRecord(const std::string& index) override {
    return leader_.sync().Read([&](const CatalogReplica& replica, LeaseTime) {
      const auto entry = replica.records().indexes.find(index);
      return (entry == replica.records().indexes.end() ? IndexEntry() : entry->second).record;
    });
  }

  std::vector<std::string> ListIndexesWithWrites() override {
    return leader_.sync().Read([](const CatalogReplica& replica, LeaseTime) {
      std::vector<std::string> names;
      for (const auto& [name, index] : replica.records().indexes) {
        if (index->has_writes()) names.push_back(name);
      }
      return names;
    });
  }

  absl::Status EnableWrites(const std::string& index) override {
    ASSIGN_OR_RETURN(const Catalog catalog, leader_.editor().Read());
    RETURN_IF_ERROR(catalog.CheckNodesReadFormat(kFormatVersion));
    const auto set_flag = [](pb::IndexRecord& record) {
      MarkIndexAsWritten(record);
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(leader_.editor().EditIndex(index, set_flag).status());
    return MakeRetriable(leader_.AcknowledgeChanges());
  }

  size_t CountRunningNodes() override {
    const Catalog catalog = leader_.editor().GetWatchedCopy();
    return std::ranges::count_if(
        catalog.nodes, [&](const auto& node) { return catalog.IsNodeRunning(node.first); });
  }

  absl::Status AuthorizeAppendWithoutToken() override {
    return CheckNodeMayLackToken(leader_.editor().GetWatchedCopy());
  }

  std::set<std::string> ListNodeIds() override {
    // Before the recovery, or after a loss of etcd, the nodes' records are incomplete.
    const auto cluster = leader_.sync().Read(
        [](const CatalogReplica& replica, LeaseTime) { return replica.records().cluster; });
    std::set<std::string> node_ids(cluster->members().begin(), cluster->members().end());
    if (node_ids.empty()) return {};
    const Catalog catalog = leader_.editor().GetWatchedCopy();
    for (const auto& [node_id, node] : catalog.nodes) node_ids.insert(node_id);
    return node_ids;
  }

  absl::StatusOr<pb::LogHeads> ReadHeads() override { return ReadLogHeads(etcd_); }

  absl::Status WriteHeads(const pb::LogHeads& heads) override {
    return leader_.editor()
        .Commit(EtcdTransaction().Put(kLogHeadsKey, heads.SerializeAsString()))
        .status();
  }

  absl::Status CheckStoreIsCurrent(const std::string& index) override {
    return leader_.CheckStoreIsCurrent(index);
  }

 private:
  static absl::Status MakeRetriable(const absl::Status& status) {
    return status.ok() ? status : absl::UnavailableError(status.message());
  }

  EtcdClient& etcd_;
  const std::shared_ptr<FleetManager> fleet_;
  CatalogLeader& leader_ = fleet_->GetCatalogLeader();
};

}  // namespace

absl::Status CheckNodeMayLackToken(const Catalog& catalog) {
  if (!catalog.CheckNodesAreUpgraded("send the token").ok()) return absl::OkStatus();
  // A node that is shutting down still forwards writes, which the client then repeats elsewhere.
  if (catalog.nodes.empty() || std::ranges::any_of(catalog.nodes, [](const auto& node) {
        return node.second->release().empty();
      })) {
    return absl::UnavailableError("the write has no token, and its node may be shutting down");
  }
  return absl::PermissionDeniedError("every node sends the write token");
}

FleetWriteLogs::FleetWriteLogs(EtcdClient& etcd, ObjectStore& store,
                               const std::shared_ptr<FleetManager>& fleet)
    : store_(store),
      catalog_(std::make_shared<FleetLogCatalog>(etcd, fleet)),
      leader_(std::make_shared<LogLeader>(store, catalog_, fleet->GetCommitMutexes())),
      deletions_(fleet->GetCatalogLeader().editor().deletions()) {}

absl::StatusOr<std::shared_ptr<const pb::IndexRecord>> FleetWriteLogs::GetIndexRecord(
    std::string_view index) {
  RETURN_IF_ERROR(catalog_->GetTerm().status());
  return catalog_->GetIndexRecord(std::string(index));
}

absl::StatusOr<LogRange> FleetWriteLogs::GetRange(std::string_view index) {
  ASSIGN_OR_RETURN(const auto record, GetIndexRecord(index));
  if (record->has_writes()) return leader_->ReadRange(record->name());
  return LogRange{record->min_revision(), record->min_revision()};
}

absl::Status FleetWriteLogs::TrimLog(std::string_view index, uint64_t revision) {
  ASSIGN_OR_RETURN(const auto record, GetIndexRecord(index));
  if (!record->has_writes()) return absl::OkStatus();
  RETURN_IF_ERROR(catalog_->CheckStoreIsCurrent(record->name()));
  const StoredLog log(store_, index);
  const std::string scope = absl::StrCat("segments/", index);
  ASSIGN_OR_RETURN(const uint64_t start_revision, log.FindStartRevision());
  // If the start moves, the next call repeats the deletion once.
  const std::string condition = absl::StrCat(revision, " ", start_revision);
  ASSIGN_OR_RETURN(const bool is_trimmed, deletions_.ContainsDeletion(scope, condition));
  if (is_trimmed) return absl::OkStatus();
  RETURN_IF_ERROR(flashvec::TrimLog(log, revision));
  deletions_.AddDeletion(scope, condition);
  return absl::OkStatus();
}

absl::Status FleetWriteLogs::DiscardWritesIfDropped(std::string_view index) {
  ASSIGN_OR_RETURN(const auto record, GetIndexRecord(index));
  if (!record->has_writes() || !IsDropped(*record)) return absl::OkStatus();
  const std::string scope = absl::StrCat("writes/", index);
  const uint64_t version = record->last_dropped_version();
  ASSIGN_OR_RETURN(const bool is_discarded,
                   deletions_.ContainsDeletion(scope, absl::StrCat(version)));
  RETURN_IF_ERROR(leader_->DiscardRecordsIfDropped(
      record->name(), is_discarded ? std::optional(version) : std::nullopt));
  deletions_.AddDeletion(scope, absl::StrCat(version));
  return TrimLog(index, /*revision=*/0);
}

}  // namespace flashvec
