#include "control/fleet/catalog_editor.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/strings/str_format.h>
#include <google/protobuf/util/message_differencer.h>

#include "catalog/records.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kInitializationTimeout(3);
constexpr std::chrono::seconds kNodeTimeout(3);

absl::Status CreateTermEndedError() {
  return absl::UnavailableError("this controller is no longer the leader");
}

}  // namespace

CatalogEditor::CatalogEditor(EtcdClient& etcd, LeaderFence fence)
    : etcd_(etcd),
      fence_(std::move(fence)),
      watcher_(WatchCatalog(etcd, [this](const Catalog& catalog) {
        const std::lock_guard lock(mutex_);
        is_stopped_ = is_stopped_ || DetectRegression(catalog_, catalog);
        if (!is_stopped_) catalog_ = catalog;
        catalog_changed_.NotifyAll();
      })) {}

// Revisions do not reveal every snapshot: one from before etcd was emptied can have a higher one.
bool CatalogEditor::DetectRegression(const Catalog& earlier, const Catalog& later) {
  if (etcd_.HasRegressedSince(fence_)) return true;
  const bool has_lost_changes = std::ranges::any_of(earlier.indexes, [&](const auto& entry) {
    const pb::IndexRecord* index = later.FindIndex(entry.first);
    return index == nullptr || index->change_count() < entry.second->change_count();
  });
  if (has_lost_changes) etcd_.ReportRegression();
  return has_lost_changes;
}

void CatalogEditor::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  catalog_changed_.NotifyAll();
}

absl::StatusOr<Catalog> CatalogEditor::Read() {
  const absl::StatusOr<Catalog> earlier =
      WaitUntil(&Catalog::IsInitialized, Clock::now() + kInitializationTimeout);
  if (absl::IsUnavailable(earlier.status())) return earlier.status();
  ASSIGN_OR_RETURN(Catalog catalog, ReadCatalog(etcd_));
  if (DetectRegression(earlier.value_or(Catalog()), catalog)) {
    Stop();
    return CreateTermEndedError();
  }
  if (!catalog.IsInitialized()) {
    return absl::UnavailableError("the catalog has not yet been restored from the object store");
  }
  return catalog;
}

absl::StatusOr<Catalog> CatalogEditor::WaitUntil(absl::FunctionRef<bool(const Catalog&)> condition,
                                                 TimePoint deadline,
                                                 const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const bool is_satisfied = catalog_changed_.WaitUntil(
      lock, stop_token, deadline, [&] { return is_stopped_ || condition(catalog_); });
  if (is_stopped_) return CreateTermEndedError();
  if (is_satisfied) return catalog_;
  if (stop_token.stop_requested()) return absl::CancelledError("the wait was cancelled");
  return absl::DeadlineExceededError("the catalog did not change in time");
}

Catalog CatalogEditor::WaitForNodes(EtcdRevision revision,
                                    absl::FunctionRef<bool(const pb::NodeRecord&)> condition) {
  const auto are_nodes_done = [&](const Catalog& catalog) {
    return catalog.revision >= revision &&
           std::ranges::all_of(catalog.nodes, [&](const auto& node) {
             return !catalog.IsNodeAvailable(node.first) || condition(*node.second);
           });
  };
  WaitUntil(are_nodes_done, Clock::now() + kNodeTimeout).IgnoreError();
  const std::lock_guard lock(mutex_);
  return catalog_;
}

absl::StatusOr<EtcdRevision> CatalogEditor::Commit(EtcdTransaction transaction) {
  absl::StatusOr<EtcdRevision> revision = etcd_.Commit(transaction.IfLeader(fence_));
  if (absl::IsPermissionDenied(revision.status())) return CreateTermEndedError();
  return revision;
}

absl::StatusOr<CatalogEntry<pb::IndexRecord>> CatalogEditor::WriteIndex(
    const CatalogEntry<pb::IndexRecord>& entry, pb::IndexRecord record) {
  if (google::protobuf::util::MessageDifferencer::Equals(*entry, record)) return entry;
  record.set_change_count(record.change_count() + 1);
  const std::string key = GetIndexKey(record.name());
  ASSIGN_OR_RETURN(const EtcdRevision revision, Commit(EtcdTransaction()
                                                           .IfModRevision(key, entry.mod_revision)
                                                           .Put(key, record.SerializeAsString())));
  return CatalogEntry<pb::IndexRecord>{std::make_shared<pb::IndexRecord>(std::move(record)),
                                       revision};
}

absl::StatusOr<CatalogEntry<pb::IndexRecord>> CatalogEditor::EditIndex(
    std::string_view name, absl::FunctionRef<absl::Status(pb::IndexRecord&)> edit,
    bool may_create) {
  RETURN_IF_ERROR(ValidateName("index", name));
  while (true) {
    ASSIGN_OR_RETURN(Catalog catalog, Read());
    if (!may_create) RETURN_IF_ERROR(GetExistingIndex(catalog, name).status());
    const CatalogEntry<pb::IndexRecord>& entry = catalog.indexes[std::string(name)];
    pb::IndexRecord record = *entry;
    record.set_name(name);
    RETURN_IF_ERROR(edit(record));
    auto result = WriteIndex(entry, std::move(record));
    if (!absl::IsAborted(result.status())) return result;
  }
}

absl::StatusOr<const pb::IndexRecord*> GetExistingIndex(const Catalog& catalog,
                                                        std::string_view name) {
  RETURN_IF_ERROR(ValidateName("index", name));
  const pb::IndexRecord* index = catalog.FindIndex(name);
  if (index != nullptr && !IsDropped(*index)) return index;
  return absl::NotFoundError(absl::StrFormat("index \"%s\" does not exist", name));
}

}  // namespace flashvec
