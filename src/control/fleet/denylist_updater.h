// Changes denylists. A revision is an immutable object in the store, because a million ids exceed
// etcd's request size limit; the index record holds its reference.
#pragma once

#include <mutex>
#include <string_view>

#include <absl/status/statusor.h>

#include "catalog/denylist.h"
#include "control/fleet/catalog_backup.h"
#include "control/fleet/catalog_editor.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Thread-safe; updates run one at a time.
class DenylistUpdater {
 public:
  // The arguments must outlive the object.
  DenylistUpdater(CatalogEditor& editor, CatalogBackup& backup, ObjectStore& store)
      : editor_(editor), backup_(backup), store_(store) {}

  // Returns the updated record once it is in both etcd and the backup.
  absl::StatusOr<CatalogEntry<pb::IndexRecord>> UpdateDenylist(
      const v1::UpdateDenylistRequest& request);

  // Deletes the objects of the revisions before `revision`, which no record or backup in use may
  // refer to. Failures are logged.
  void DeleteRevisionsBefore(std::string_view index, uint64_t revision);

 private:
  absl::StatusOr<CatalogEntry<pb::IndexRecord>> InstallDenylist(const pb::IndexRecord& index,
                                                                const Denylist& denylist);

  CatalogEditor& editor_;
  CatalogBackup& backup_;
  ObjectStore& store_;
  std::mutex mutex_;
};

}  // namespace flashvec
