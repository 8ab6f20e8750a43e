#include "catalog/catalog.h"

#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "catalog/readiness.h"
#include "catalog/record_migration.h"
#include "catalog/records.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr char kServingPrefix[] = "serving/";
constexpr std::string_view kIndexPrefix = "serving/indexes/";
constexpr std::string_view kNodePrefix = "serving/nodes/";
constexpr std::string_view kNodeLeasePrefix = "serving/leases/";
constexpr std::string_view kRegistrationPrefix = "serving/registered/";

template <typename Record>
absl::StatusOr<CatalogEntry<Record>> ParseEntry(const EtcdEntry& entry) {
  ASSIGN_OR_RETURN(Record record, ParseEtcdValue<Record>(entry));
  if constexpr (std::is_same_v<Record, pb::IndexRecord>) MigrateIndexRecord(record);
  return CatalogEntry<Record>{std::make_shared<Record>(std::move(record)), entry.mod_revision};
}

template <typename Record>
absl::Status ApplyToMap(const EtcdEvent& event, std::string_view name,
                        std::map<std::string, CatalogEntry<Record>, std::less<>>& entries) {
  if (event.is_delete) {
    entries.erase(std::string(name));
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(CatalogEntry<Record> entry, ParseEntry<Record>(event.entry));
  entries.insert_or_assign(std::string(name), std::move(entry));
  return absl::OkStatus();
}

void ApplyToSet(const EtcdEvent& event, std::string_view node_id,
                std::set<std::string, std::less<>>& node_ids) {
  if (event.is_delete) {
    node_ids.erase(std::string(node_id));
  } else {
    node_ids.emplace(node_id);
  }
}

absl::Status ApplyEvent(const EtcdEvent& event, Catalog& catalog) {
  std::string_view key = event.entry.key;
  if (absl::ConsumePrefix(&key, kIndexPrefix)) return ApplyToMap(event, key, catalog.indexes);
  if (absl::ConsumePrefix(&key, kNodePrefix)) return ApplyToMap(event, key, catalog.nodes);
  if (absl::ConsumePrefix(&key, kNodeLeasePrefix)) {
    ApplyToSet(event, key, catalog.leased_nodes);
  } else if (absl::ConsumePrefix(&key, kRegistrationPrefix)) {
    ApplyToSet(event, key, catalog.registered_nodes);
  } else if (key == kClusterKey) {
    // A deletion has an empty value.
    ASSIGN_OR_RETURN(catalog.cluster, ParseEntry<pb::ClusterRecord>(event.entry));
    if (event.is_delete) catalog.cluster.mod_revision = 0;
  }
  return absl::OkStatus();
}

absl::Status CheckNoNodeIsOutdated(const Catalog& catalog, std::string_view action,
                                   absl::FunctionRef<bool(const pb::NodeRecord&)> is_outdated) {
  std::vector<std::string_view> node_ids;
  for (const auto& [node_id, node] : catalog.nodes) {
    // A member without a lease may only be paused or cut off.
    const bool may_run =
        catalog.IsNodeRunning(node_id) ||
        (!node->is_withdrawn() && ContainsNode(catalog.cluster->members(), node_id));
    if (may_run && is_outdated(*node)) node_ids.push_back(node_id);
  }
  if (node_ids.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "nodes of an earlier release cannot ", action, "; upgrade ", absl::StrJoin(node_ids, ", "),
      " first, or remove a lost node with remove-node"));
}

}  // namespace

std::string GetIndexKey(std::string_view index) { return absl::StrCat(kIndexPrefix, index); }

std::string GetNodeKey(std::string_view node_id) { return absl::StrCat(kNodePrefix, node_id); }

std::string GetNodeLeaseKey(std::string_view node_id) {
  return absl::StrCat(kNodeLeasePrefix, node_id);
}

std::string GetRegistrationKey(std::string_view node_id) {
  return absl::StrCat(kRegistrationPrefix, node_id);
}

std::string GetLoadReportKey(std::string_view node_id) {
  return absl::StrCat(kLoadReportPrefix, node_id);
}

EtcdTransaction CreateNodeDeletion(std::string_view node_id) {
  return EtcdTransaction().Delete(GetNodeKey(node_id)).Delete(GetRegistrationKey(node_id));
}

const pb::IndexRecord* Catalog::FindIndex(std::string_view name) const {
  const auto entry = indexes.find(name);
  return entry == indexes.end() ? nullptr : entry->second.record.get();
}

const pb::NodeRecord* Catalog::FindNode(std::string_view node_id) const {
  const auto entry = nodes.find(node_id);
  return entry == nodes.end() ? nullptr : entry->second.record.get();
}

bool Catalog::HasNodeShutDown(std::string_view node_id) const {
  const pb::NodeRecord* node = FindNode(node_id);
  return node != nullptr && node->is_withdrawn() && !leased_nodes.contains(node_id);
}

bool Catalog::HasUnrecordedRestart(std::string_view node_id) const {
  return registered_nodes.contains(node_id) && !nodes.contains(node_id);
}

bool Catalog::IsNodeRunning(std::string_view node_id) const {
  const pb::NodeRecord* node = FindNode(node_id);
  return node != nullptr && !node->is_withdrawn() && leased_nodes.contains(node_id);
}

bool Catalog::IsNodeAvailable(std::string_view node_id) const {
  if (!IsNodeRunning(node_id)) return false;
  const pb::NodeRecord& node = *FindNode(node_id);
  const bool may_hold_lease =
      ContainsNode(cluster->members(), node_id) ||
      cluster->nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_GRANTED;
  return may_hold_lease && node.catalog_error().empty() && !silent_nodes.contains(node_id);
}

absl::Status Catalog::CheckNodesReadFormat(uint32_t format_version) const {
  return CheckNoNodeIsOutdated(
      *this, absl::StrCat("read format ", format_version),
      [&](const pb::NodeRecord& node) { return node.max_format_version() < format_version; });
}

absl::Status Catalog::CheckNodesAreUpgraded(std::string_view action) const {
  return CheckNoNodeIsOutdated(*this, action,
                               [](const pb::NodeRecord& node) { return node.release().empty(); });
}

bool Catalog::IsNodeDraining(std::string_view node_id) const {
  return ContainsNode(cluster->draining_nodes(), node_id);
}

bool Catalog::IsReplicaReady(std::string_view node_id, const pb::IndexRecord& index,
                             uint64_t manifest_id, uint64_t shard_id) const {
  return IsNodeAvailable(node_id) &&
         CanServeShard(*FindNode(node_id), index, manifest_id, shard_id);
}

absl::StatusOr<Catalog> ReadCatalog(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(EtcdRange range, etcd.GetPrefix(kServingPrefix));
  Catalog catalog;
  catalog.revision = range.revision;
  for (EtcdEntry& entry : range.entries) {
    RETURN_IF_ERROR(ApplyEvent({.entry = std::move(entry)}, catalog));
  }
  return catalog;
}

absl::StatusOr<CatalogRecords> ReadIndexRecords(EtcdClient& etcd, std::string_view index) {
  Catalog catalog;
  for (const std::string& key : {std::string(kClusterKey), GetIndexKey(index)}) {
    ASSIGN_OR_RETURN(std::optional<EtcdEntry> entry, etcd.Get(key));
    if (entry) RETURN_IF_ERROR(ApplyEvent({.entry = *std::move(entry)}, catalog));
  }
  return CatalogRecords{std::move(catalog.cluster), std::move(catalog.indexes)};
}

std::unique_ptr<EtcdWatcher> WatchCatalog(EtcdClient& etcd,
                                          std::function<void(const Catalog&)> callback) {
  auto apply_update = [callback = std::move(callback),
                       catalog = Catalog()](const EtcdUpdate& update) mutable {
    if (update.is_snapshot) catalog = Catalog();
    catalog.revision = update.revision;
    for (const EtcdEvent& event : update.events) {
      const absl::Status status = ApplyEvent(event, catalog);
      if (!status.ok()) spdlog::error("ignoring a catalog change: {}", status.message());
    }
    callback(catalog);
  };
  return std::make_unique<EtcdWatcher>(etcd, kServingPrefix, std::move(apply_update));
}

}  // namespace flashvec
