#include "control/fleet/denylist_updater.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/periodic_thread.h"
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
// Every change of an index copies the recent ids to etcd and to all nodes. More than the first
// count are merged into a new object: in the background, unless one request adds them or they
// exceed the second count.
constexpr size_t kMergedIdCount = 256;
constexpr size_t kMaxRecentIdCount = 1024;
constexpr std::chrono::seconds kMergeRetryInterval(1);
// etcd keeps every state of a record until its compaction. At this rate, and after a burst of this
// duration's bytes, 20 minutes of denials take 0.9 GB of its default quota of 2 GiB.
constexpr double kMaxRecordBytesPerSecond = 500e3;
constexpr std::chrono::minutes kMaxBurstDuration(10);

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

bool IsLoadedOnAnyNode(const pb::ObjectRef& ref, const Catalog& catalog) {
  return std::ranges::any_of(catalog.nodes, [&](const auto& node) {
    return catalog.IsNodeAvailable(node.first) && HasLoadedItem(*node.second, ref.checksum());
  });
}

// The effect of a request on the denylist of an index.
struct DenylistChange {
  // Afterwards: the denied ids that the object lacks, ascending.
  std::vector<uint64_t> recent_ids;
  size_t added_count = 0;
  // Those of the request's `allow_ids` that were denied, ascending.
  std::vector<uint64_t> allowed_ids;
  bool allows_stored_id = false;
};

// Takes time in the size of the request, and only in the logarithm of `stored_ids`.
absl::StatusOr<DenylistChange> ComputeChange(const v1::UpdateDenylistRequest& request,
                                             const pb::IndexRecord& index,
                                             std::span<const uint64_t> stored_ids) {
  const auto is_stored = [&](uint64_t id) { return std::ranges::binary_search(stored_ids, id); };
  const auto was_recent = [&](uint64_t id) {
    return std::ranges::binary_search(index.recent_denied_ids(), id);
  };
  DenylistChange change;
  std::ranges::copy_if(request.allow_ids(), std::back_inserter(change.allowed_ids),
                       [&](uint64_t id) { return is_stored(id) || was_recent(id); });
  std::ranges::sort(change.allowed_ids);
  change.allowed_ids.erase(std::ranges::unique(change.allowed_ids).begin(),
                           change.allowed_ids.end());
  change.allows_stored_id = std::ranges::any_of(change.allowed_ids, is_stored);
  ASSIGN_OR_RETURN(change.recent_ids, UpdateDeniedIds({index.recent_denied_ids().begin(),
                                                       index.recent_denied_ids().end()},
                                                      request.deny_ids(), request.allow_ids()));
  std::erase_if(change.recent_ids, is_stored);
  change.added_count = std::ranges::count_if(change.recent_ids, std::not_fn(was_recent));
  return change;
}

// For a denylist that neither the store nor a reachable node has; `read_status` is the store's
// error.
absl::Status CheckMayReplace(const v1::UpdateDenylistRequest& request, const Catalog& catalog,
                             const absl::Status& read_status) {
  if (!absl::IsNotFound(read_status) && !absl::IsDataLoss(read_status)) return read_status;
  const pb::ObjectRef& ref = GetDenylistObject(*catalog.FindIndex(request.index()));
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

DenylistUpdater::DenylistUpdater(CatalogLeader& leader, ObjectStore& store)
    : leader_(leader),
      store_(store),
      merge_thread_(std::bind_front(&DenylistUpdater::RunMerges, this)) {}

absl::StatusOr<IndexEntry> DenylistUpdater::UpdateDenylist(const v1::UpdateDenylistRequest& request,
                                                           const RequestKey& key) {
  IndexState& state = GetIndexState(request.index());
  std::unique_lock object_lock(state.object_mutex, std::defer_lock);
  while (true) {
    ASSIGN_OR_RETURN(std::optional<IndexEntry> entry,
                     TryUpdate(request, key, state, object_lock.owns_lock()));
    if (entry) return *std::move(entry);
    object_lock.lock();
  }
}

absl::StatusOr<std::optional<IndexEntry>> DenylistUpdater::TryUpdate(
    const v1::UpdateDenylistRequest& request, const RequestKey& key, IndexState& state,
    bool may_write_object) {
  const std::lock_guard lock(state.record_mutex);
  ASSIGN_OR_RETURN(const CatalogRecords records, editor_.ReadIndex(request.index()));
  ASSIGN_OR_RETURN(const pb::IndexRecord* index, GetExistingIndex(records, request.index()));
  if (request.replace_lost_denylist()) state.stored_ids = nullptr;
  const absl::StatusOr<SharedIds> read_ids = ReadStoredIds(*index, state);
  if (!read_ids.ok()) {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    RETURN_IF_ERROR(CheckMayReplace(request, catalog, read_ids.status()));
  }
  const SharedIds stored_ids = read_ids.value_or(std::make_shared<std::vector<uint64_t>>());
  ASSIGN_OR_RETURN(DenylistChange change, ComputeChange(request, *index, *stored_ids));
  // An earlier attempt of the request may have held the mutex.
  ASSIGN_OR_RETURN(const bool is_repeated, editor_.IsRequestRecorded(*index, key));
  if (!is_repeated) WaitForWriteBudget(index->ByteSizeLong());
  if (is_repeated || (read_ids.ok() && change.added_count == 0 && change.allowed_ids.empty())) {
    return editor_.EditIndexOnce(index->name(), key,
                                 [](pb::IndexRecord&) { return absl::OkStatus(); });
  }

  const bool keeps_object = read_ids.ok() && !index->versions().empty() &&
                            !change.allows_stored_id && change.added_count <= kMergedIdCount &&
                            change.recent_ids.size() <= kMaxRecentIdCount &&
                            stored_ids->size() + change.recent_ids.size() <= kMaxDenylistSize;
  std::optional<pb::ObjectRef> object = CopyDenylistObject(*index);
  std::vector<uint64_t> new_stored_ids;
  if (!keeps_object) {
    if (!may_write_object) return std::nullopt;
    ASSIGN_OR_RETURN(
        new_stored_ids,
        UpdateDeniedIds(*stored_ids, std::exchange(change.recent_ids, {}), change.allowed_ids));
    ASSIGN_OR_RETURN(object, StageDenylist(*index, new_stored_ids));
  }
  const auto edit = [&](pb::IndexRecord& record) {
    if (record.denylist_revision() != index->denylist_revision() ||
        record.last_dropped_version() != index->last_dropped_version()) {
      return absl::UnavailableError("the denylist changed during the update");
    }
    // A merge of this term changes the object only under the mutex, but its write may be late.
    if (GetDenylistObject(record).key() != GetDenylistObject(*index).key()) {
      return absl::UnavailableError("the denylist's object changed during the update");
    }
    SetDeniedIds(object, change.recent_ids, record);
    // Unless a merge is running, a staged object is this update's or a former leader's.
    if (may_write_object || std::unique_lock(state.object_mutex, std::try_to_lock)) {
      record.clear_staged_denylist();
    }
    record.set_denylist_revision(record.denylist_revision() + 1);
    record.set_epoch(record.epoch() + 1);
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(IndexEntry entry, editor_.EditIndexOnce(index->name(), key, edit));
  if (!keeps_object) state.SetStoredIds(*object, std::move(new_stored_ids));
  if (!read_ids.ok()) return entry;

  DenylistHistory history = GetHistory(*index);
  AppendRevision(std::move(change.allowed_ids), history);
  const std::lock_guard history_lock(mutex_);
  histories_[index->name()] = std::move(history);
  if (change.recent_ids.size() > kMergedIdCount &&
      std::ranges::count(pending_merges_, index->name()) == 0) {
    pending_merges_.push_back(index->name());
    merge_requested_.NotifyAll();
  }
  return entry;
}

absl::StatusOr<DenylistUpdater::SharedIds> DenylistUpdater::ReadStoredIds(
    const pb::IndexRecord& index, IndexState& state) {
  const pb::ObjectRef& ref = GetDenylistObject(index);
  // The cached ids must not hide the loss of every other copy.
  if (state.stored_ids == nullptr || state.stored_checksum != ref.checksum() ||
      (ref.size() != 0 && !IsLoadedOnAnyNode(ref, editor_.GetWatchedCopy()))) {
    ASSIGN_OR_RETURN(const std::string bytes, sync_.ReadDenylist(store_, ref));
    ASSIGN_OR_RETURN(std::vector<uint64_t> ids, ParseDeniedIds(bytes));
    state.SetStoredIds(ref, std::move(ids));
  }
  return state.stored_ids;
}

void DenylistUpdater::WaitForWriteBudget(size_t record_bytes) {
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  budget_time_ = std::max(budget_time_, now) + FromSeconds(record_bytes / kMaxRecordBytesPerSecond);
  const Duration delay = budget_time_ - now - kMaxBurstDuration;
  lock.unlock();
  if (delay > Duration::zero()) SleepUnlessStopped(delay, editor_.GetStopToken());
}

void DenylistUpdater::RunMerges(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    const auto has_work = [this] { return !pending_merges_.empty(); };
    if (!merge_requested_.WaitUntil(lock, stop_token, TimePoint::max(), has_work)) continue;
    const std::string name = std::move(pending_merges_.front());
    pending_merges_.pop_front();
    lock.unlock();
    // The next denial requests another attempt.
    const absl::Status status = MergeRecentIds(name);
    if (!status.ok() && SleepUnlessStopped(kMergeRetryInterval, stop_token)) {
      spdlog::warn("cannot merge the recent denials of index {}: {}", name, status.message());
    }
  }
}

// The denied ids stay the same, and so do the revision and the epoch.
absl::Status DenylistUpdater::MergeRecentIds(const std::string& name) {
  IndexState& state = GetIndexState(name);
  const std::lock_guard object_lock(state.object_mutex);
  std::unique_lock record_lock(state.record_mutex);
  ASSIGN_OR_RETURN(const CatalogRecords records, editor_.ReadIndex(name));
  ASSIGN_OR_RETURN(const pb::IndexRecord* index, GetExistingIndex(records, name));
  const auto& merged_ids = index->recent_denied_ids();
  if (std::cmp_less_equal(merged_ids.size(), kMergedIdCount)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const SharedIds stored_ids, ReadStoredIds(*index, state));
  record_lock.unlock();

  ASSIGN_OR_RETURN(std::vector<uint64_t> ids, UpdateDeniedIds(*stored_ids, merged_ids, {}));
  ASSIGN_OR_RETURN(const pb::ObjectRef object, StageDenylist(*index, ids));
  const auto replace_object = [&](pb::IndexRecord& record) {
    record.clear_staged_denylist();
    // An id may have been allowed meanwhile, or the index dropped.
    if (record.last_dropped_version() != index->last_dropped_version() ||
        GetDenylistObject(record).key() != GetDenylistObject(*index).key() ||
        !std::ranges::includes(record.recent_denied_ids(), merged_ids)) {
      return absl::OkStatus();
    }
    std::vector<uint64_t> recent_ids;
    std::ranges::set_difference(record.recent_denied_ids(), merged_ids,
                                std::back_inserter(recent_ids));
    SetDeniedIds(object, recent_ids, record);
    return absl::OkStatus();
  };
  record_lock.lock();
  ASSIGN_OR_RETURN(const IndexEntry entry, editor_.EditIndex(name, replace_object));
  if (GetDenylistObject(*entry).key() != object.key()) return absl::OkStatus();
  state.SetStoredIds(object, std::move(ids));
  record_lock.unlock();
  RETURN_IF_ERROR(leader_.AcknowledgeChanges());
  DeleteOldRevisions(*entry);
  return absl::OkStatus();
}

DenylistUpdater::IndexState& DenylistUpdater::GetIndexState(const std::string& index) {
  const std::lock_guard lock(mutex_);
  return index_states_[index];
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
           HasLoadedItem(node, GetDenylistObject(*staged).checksum());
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
      HasDenylistObject(index) ? GetDenylistObject(index).key()
                               : GetRevisionKey(index.name(), index.denylist_revision(), 0);
  const std::string scope = absl::StrCat("denylists/", index.name());
  const absl::Status status = [&] {
    ASSIGN_OR_RETURN(const bool is_deleted,
                     editor_.deletions().ContainsDeletion(scope, first_used_key));
    if (is_deleted) return absl::OkStatus();
    ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, store_.List(GetRevisionPrefix(index.name())));
    std::erase_if(objects, [&](const ObjectInfo& object) { return object.key >= first_used_key; });
    // The previous revision stays, for readers that have just obtained its reference.
    if (HasDenylistObject(index) && !objects.empty()) objects.pop_back();
    if (!objects.empty()) RETURN_IF_ERROR(leader_.CheckStoreIsCurrent(index.name()));
    for (const ObjectInfo& object : objects) RETURN_IF_ERROR(store_.Delete(object.key));
    if (!objects.empty()) editor_.deletions().AddDeletion(scope, first_used_key);
    return absl::OkStatus();
  }();
  if (!status.ok()) {
    spdlog::warn("cannot delete old denylists of {}: {}", index.name(), status.message());
  }
}

}  // namespace flashvec
