#include "control/fleet/denylist_updater.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// How long a staged denylist waits for all available members, and for a write quorum.
constexpr std::chrono::seconds kStragglerTimeout(2);
constexpr std::chrono::seconds kLoadTimeout(7);
// For this long after a node has missed kStragglerTimeout, updates wait for it only if it has
// loaded the current denylist. A later wait lets a slow node catch up with continuous updates.
constexpr std::chrono::seconds kStragglerBackoff(30);
// An audit adds up to this many ids to the exclusions of each answer.
constexpr size_t kMaxHistoryIdCount = 1000;
// Every change of an index copies them to etcd and to all nodes.
constexpr size_t kMaxRecentIdCount = 256;
constexpr uint32_t kFirstFormatWithRecentIds = 5;

// A node of an earlier release would ignore them, so it must be unable to serve the index.
bool CanHoldRecentIds(const pb::IndexRecord& index, const Catalog& catalog) {
  const auto needs_new_node = [](const auto& version) {
    return version.second.format_version() >= kFirstFormatWithRecentIds;
  };
  return !index.versions().empty() &&
         std::all_of(index.versions().begin(), index.versions().end(), needs_new_node) &&
         catalog.CheckNodesReadFormat(kFirstFormatWithRecentIds).ok();
}

// Drops the oldest revisions until `history` has at most kMaxHistoryIdCount allowed ids.
void AppendRevision(std::vector<uint64_t> allowed_ids, DenylistHistory& history) {
  ++history.last_revision;
  if (!allowed_ids.empty()) history.allowed_ids[history.last_revision] = std::move(allowed_ids);
  size_t id_count = 0;
  for (const auto& [revision, ids] : history.allowed_ids) id_count += ids.size();
  while (id_count > kMaxHistoryIdCount) {
    const auto oldest = history.allowed_ids.extract(history.allowed_ids.begin());
    history.first_revision = oldest.key();
    id_count -= oldest.mapped().size();
  }
}

std::string GetRevisionPrefix(std::string_view index) {
  return absl::StrCat("catalog/denylists/", index);
}

// The keys of an index sort by revision. The checksum keeps the objects of two leaders apart.
std::string GetRevisionKey(std::string_view index, uint64_t revision, uint64_t checksum) {
  return absl::StrFormat("%s/%020d-%016x", GetRevisionPrefix(index), revision, checksum);
}

// For a denylist that neither the store nor a reachable node has; `read_status` is the store's
// error.
absl::Status CheckMayReplace(const v1::UpdateDenylistRequest& request, const Catalog& catalog,
                             const absl::Status& read_status) {
  if (!absl::IsNotFound(read_status) && !absl::IsDataLoss(read_status)) return read_status;
  const pb::ObjectRef& ref = catalog.FindIndex(request.index())->denylist();
  const std::string cause =
      absl::StrFormat("no reachable copy of the denylist of %d ids remains (%s)",
                      ref.size() / sizeof(uint64_t), read_status.message());
  for (const auto& [node_id, node] : catalog.nodes) {
    if (catalog.IsNodeAvailable(node_id) || !HasLoadedItem(*node, ref.checksum())) continue;
    return absl::FailedPreconditionError(
        absl::StrCat(cause, ", but node ", node_id,
                     " has one; start it, or run `flashvec remove-node` if it is lost"));
  }
  // A restored etcd does not show what they have loaded.
  const NodeIdSet down_members = ListMembersExcept(
      *catalog.cluster, [&](const std::string& id) { return catalog.IsNodeAvailable(id); });
  if (!down_members.empty()) {
    return absl::FailedPreconditionError(
        absl::StrCat(cause, ", but ", FormatNodeIds(down_members),
                     " may have one; start each, or run `flashvec remove-node` if it is lost"));
  }
  if (request.replace_lost_denylist()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      cause +
      "; restore that object, or deny all ids that must stay denied with --replace-lost-denylist");
}

}  // namespace

absl::StatusOr<IndexEntry> DenylistUpdater::UpdateDenylist(const v1::UpdateDenylistRequest& request,
                                                           const RequestKey& key) {
  const std::lock_guard lock(GetIndexMutex(request.index()));
  ASSIGN_OR_RETURN(const CatalogRecords records, editor_.ReadIndex(request.index()));
  ASSIGN_OR_RETURN(const pb::IndexRecord* index, GetExistingIndex(records, request.index()));
  const absl::StatusOr<std::string> old_bytes = sync_.ReadDenylist(store_, index->denylist());
  if (!old_bytes.ok()) {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    RETURN_IF_ERROR(CheckMayReplace(request, catalog, old_bytes.status()));
  }
  ASSIGN_OR_RETURN(const auto stored_ids,
                   ParseDeniedIds(old_bytes.ok() ? *old_bytes : std::string_view()));
  ASSIGN_OR_RETURN(const auto old_ids, UpdateDeniedIds(stored_ids, index->recent_denied_ids(), {}));
  ASSIGN_OR_RETURN(const auto ids,
                   UpdateDeniedIds(old_ids, request.deny_ids(), request.allow_ids()));
  // An earlier attempt of the request may have held the mutex.
  ASSIGN_OR_RETURN(const bool is_repeated, key.IsRecorded(index->request_log()));
  if (is_repeated || (old_bytes.ok() && ids == old_ids)) {
    return editor_.EditIndexOnce(index->name(), key,
                                 [](pb::IndexRecord&) { return absl::OkStatus(); });
  }

  std::vector<uint64_t> recent_ids;
  std::ranges::set_difference(ids, stored_ids, std::back_inserter(recent_ids));
  const bool keeps_object = old_bytes.ok() && ids.size() == stored_ids.size() + recent_ids.size() &&
                            recent_ids.size() <= kMaxRecentIdCount &&
                            CanHoldRecentIds(*index, editor_.GetWatchedCopy());
  std::optional<pb::ObjectRef> new_object;
  if (!keeps_object) {
    ASSIGN_OR_RETURN(new_object, StageDenylist(*index, ids));
    recent_ids.clear();
  }
  absl::StatusOr<IndexEntry> entry =
      editor_.EditIndexOnce(index->name(), key, [&](pb::IndexRecord& record) {
        if (record.denylist_revision() != index->denylist_revision() ||
            record.last_dropped_version() != index->last_dropped_version()) {
          return absl::UnavailableError("the denylist changed during the update");
        }
        if (new_object) *record.mutable_denylist() = *new_object;
        record.mutable_recent_denied_ids()->Assign(recent_ids.begin(), recent_ids.end());
        record.clear_staged_denylist();
        record.set_denylist_revision(record.denylist_revision() + 1);
        record.set_epoch(record.epoch() + 1);
        return absl::OkStatus();
      });
  if (entry.ok() && old_bytes.ok()) {
    std::vector<uint64_t> allowed_ids(request.allow_ids().begin(), request.allow_ids().end());
    std::erase_if(allowed_ids,
                  [&](uint64_t id) { return !std::ranges::binary_search(old_ids, id); });
    DenylistHistory history = GetHistory(*index);
    AppendRevision(std::move(allowed_ids), history);
    const std::lock_guard history_lock(mutex_);
    histories_[index->name()] = std::move(history);
  }
  return entry;
}

std::mutex& DenylistUpdater::GetIndexMutex(const std::string& index) {
  const std::lock_guard lock(mutex_);
  return index_mutexes_[index];
}

DenylistHistory DenylistUpdater::GetHistory(const pb::IndexRecord& index) {
  const uint64_t revision = index.denylist_revision();
  const std::lock_guard lock(mutex_);
  const auto entry = histories_.find(index.name());
  if (entry != histories_.end() && entry->second.last_revision == revision) return entry->second;
  return {.first_revision = revision, .last_revision = revision};
}

absl::StatusOr<pb::ObjectRef> DenylistUpdater::StageDenylist(const pb::IndexRecord& index,
                                                             std::span<const uint64_t> ids) {
  const std::string_view bytes = SerializeDeniedIds(ids);
  const std::string key =
      GetRevisionKey(index.name(), index.denylist_revision() + 1, HashBytes(bytes));
  ASSIGN_OR_RETURN(pb::ObjectRef ref, WriteObject(store_, key, bytes));
  const auto stage = [&](pb::IndexRecord& record) {
    *record.mutable_staged_denylist() = ref;
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(const IndexEntry staged, editor_.EditIndex(index.name(), stage));
  absl::Status status = WaitUntilLoaded(staged);
  if (status.ok()) return ref;

  const auto unstage = [](pb::IndexRecord& record) {
    record.clear_staged_denylist();
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(editor_.EditIndex(index.name(), unstage).status());
  return status;
}

absl::Status DenylistUpdater::WaitUntilLoaded(const IndexEntry& staged) {
  NodeIdSet lagging_members;
  const auto has_quorum_loaded = [&](const Catalog& catalog) {
    const auto has_loaded = [&](const std::string& node_id) {
      const pb::NodeRecord* node = catalog.FindNode(node_id);
      return node != nullptr && HasLoadedItem(*node, staged->staged_denylist().checksum());
    };
    lagging_members = ListMembersExcept(*catalog.cluster, has_loaded);
    return catalog.revision >= staged.mod_revision &&
           HasQuorum(*catalog.cluster, Quorum::kWrite, has_loaded);
  };
  const TimePoint start_time = Clock::now();
  std::unique_lock lock(mutex_);
  std::erase_if(straggler_times_,
                [&](const auto& entry) { return start_time - entry.second >= kStragglerBackoff; });
  const auto straggler_times = straggler_times_;
  lock.unlock();
  const auto is_awaited = [&](const pb::NodeRecord& node) {
    return !straggler_times.contains(node.id()) ||
           HasLoadedItem(node, staged->denylist().checksum());
  };
  const auto have_all_loaded = [&](const Catalog& catalog) {
    return has_quorum_loaded(catalog) &&
           std::ranges::none_of(lagging_members, [&](const std::string& node_id) {
             return catalog.IsNodeAvailable(node_id) && is_awaited(*catalog.FindNode(node_id));
           });
  };
  if (!editor_.WaitUntil(have_all_loaded, start_time + kStragglerTimeout).ok()) {
    spdlog::warn("{} did not load the denylist of index {} within {} s",
                 FormatNodeIds(lagging_members), staged->name(), kStragglerTimeout.count());
    const std::lock_guard straggler_lock(mutex_);
    for (const std::string& node_id : lagging_members) straggler_times_[node_id] = Clock::now();
  }
  absl::Status status = editor_.WaitUntil(has_quorum_loaded, start_time + kLoadTimeout).status();
  if (!absl::IsDeadlineExceeded(status)) return status;
  return absl::FailedPreconditionError(
      absl::StrCat(FormatNodeIds(lagging_members),
                   " did not load the new denylist from the object store, or did not report that "
                   "to etcd; nothing was changed"));
}

absl::Status DenylistUpdater::RepairRevision(const pb::ObjectRef& ref) {
  if (ref.size() == 0) return absl::OkStatus();
  absl::Status status = ReadObjectRef(store_, ref).status();
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  ASSIGN_OR_RETURN(const std::string bytes, sync_.ReadDenylist(store_, ref));
  spdlog::warn("restoring a denylist from a node: {}", status.message());
  return WriteObject(store_, ref.key(), bytes).status();
}

void DenylistUpdater::DeleteOldRevisions(const pb::IndexRecord& index) {
  const std::string first_used_key =
      index.has_denylist() ? index.denylist().key()
                           : GetRevisionKey(index.name(), index.denylist_revision(), 0);
  const absl::Status status = [&] {
    ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, store_.List(GetRevisionPrefix(index.name())));
    std::erase_if(objects, [&](const ObjectInfo& object) { return object.key >= first_used_key; });
    // The previous revision stays, for readers that have just obtained its reference.
    if (index.has_denylist() && !objects.empty()) objects.pop_back();
    for (const ObjectInfo& object : objects) RETURN_IF_ERROR(store_.Delete(object.key));
    return absl::OkStatus();
  }();
  if (!status.ok()) {
    spdlog::warn("cannot delete old denylists of {}: {}", index.name(), status.message());
  }
}

}  // namespace flashvec
