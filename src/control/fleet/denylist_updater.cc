#include "control/fleet/denylist_updater.h"

#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

std::string GetRevisionPrefix(std::string_view index) {
  return absl::StrCat("catalog/denylists/", index);
}

// The keys of an index sort by revision. The checksum keeps the objects of two leaders apart.
std::string GetRevisionKey(std::string_view index, uint64_t revision, uint64_t checksum) {
  return absl::StrFormat("%s/%020d-%016x", GetRevisionPrefix(index), revision, checksum);
}

}  // namespace

absl::StatusOr<CatalogEntry<pb::IndexRecord>> DenylistUpdater::UpdateDenylist(
    const v1::UpdateDenylistRequest& request) {
  RETURN_IF_ERROR(backup_.WaitForRestore());
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
  ASSIGN_OR_RETURN(const pb::IndexRecord* old_index, GetExistingIndex(catalog, request.index()));
  ASSIGN_OR_RETURN(const Denylist old_denylist, Denylist::Read(store_, old_index->denylist()));
  ASSIGN_OR_RETURN(const Denylist denylist,
                   old_denylist.Update(request.deny_ids(), request.allow_ids()));

  CatalogEntry<pb::IndexRecord> index = catalog.indexes.at(request.index());
  const bool has_changed = denylist != old_denylist;
  if (has_changed) {
    ASSIGN_OR_RETURN(index, InstallDenylist(*old_index, denylist));
  }
  // Also for an unchanged denylist: the request may repeat one that failed at this step.
  RETURN_IF_ERROR(backup_.SaveIndex(*index));
  // The previous revision stays, for nodes that are still loading it.
  if (has_changed) DeleteRevisionsBefore(request.index(), old_index->denylist_revision());
  return index;
}

absl::StatusOr<CatalogEntry<pb::IndexRecord>> DenylistUpdater::InstallDenylist(
    const pb::IndexRecord& index, const Denylist& denylist) {
  const uint64_t revision = index.denylist_revision() + 1;
  const std::string bytes = denylist.Serialize();
  pb::ObjectRef ref;
  ref.set_size(bytes.size());
  ref.set_checksum(HashBytes(bytes));
  ref.set_key(GetRevisionKey(index.name(), revision, ref.checksum()));
  RETURN_IF_ERROR(store_.Write(ref.key(), bytes));

  const auto check_revision = [&](const pb::IndexRecord& record) {
    if (record.denylist_revision() + 1 == revision) return absl::OkStatus();
    return absl::UnavailableError("the denylist changed during the update");
  };
  // A node refuses queries while it lacks the denylist of its epoch, so the nodes load it first.
  ASSIGN_OR_RETURN(const auto staged, editor_.EditIndex(index.name(), [&](pb::IndexRecord& record) {
    *record.mutable_staged_denylist() = ref;
    return check_revision(record);
  }));
  editor_.WaitForNodes(staged.mod_revision, [&](const pb::NodeRecord& node) {
    return HasLoadedItem(node, ref.checksum());
  });
  return editor_.EditIndex(index.name(), [&](pb::IndexRecord& record) {
    RETURN_IF_ERROR(check_revision(record));
    *record.mutable_denylist() = ref;
    record.clear_staged_denylist();
    record.set_denylist_revision(revision);
    record.set_epoch(record.epoch() + 1);
    return absl::OkStatus();
  });
}

void DenylistUpdater::DeleteRevisionsBefore(std::string_view index, uint64_t revision) {
  const absl::Status status = [&] {
    ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store_.List(GetRevisionPrefix(index)));
    for (const ObjectInfo& object : objects) {
      if (object.key < GetRevisionKey(index, revision, 0)) {
        RETURN_IF_ERROR(store_.Delete(object.key));
      }
    }
    return absl::OkStatus();
  }();
  if (!status.ok()) spdlog::warn("cannot delete old denylists of {}: {}", index, status.message());
}

}  // namespace flashvec
