// The leader's access to the catalog: fenced compare-and-swap writes, and a watched copy to wait
// on.
#pragma once

#include <memory>
#include <mutex>
#include <stop_token>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/catalog.h"
#include "catalog/etcd_client.h"
#include "util/clock.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

// Thread-safe. UNAVAILABLE means that etcd is unreachable or that the term has ended.
class CatalogEditor {
 public:
  // `etcd` must outlive the editor.
  CatalogEditor(EtcdClient& etcd, LeaderFence fence);

  // Makes all waiting calls, also later ones, return UNAVAILABLE. The editor also stops itself when
  // etcd returns to a snapshot, because only a new term restores the catalog.
  void Stop();

  // A linearizable read, which first waits a few seconds for the catalog to be initialized.
  absl::StatusOr<Catalog> Read();
  absl::StatusOr<Catalog> ReadUnchecked() { return ReadCatalog(etcd_); }

  // Returns the watched copy once it satisfies `condition`, which runs under a mutex. Otherwise
  // returns DEADLINE_EXCEEDED, or CANCELLED for `stop_token`.
  absl::StatusOr<Catalog> WaitUntil(absl::FunctionRef<bool(const Catalog&)> condition,
                                    TimePoint deadline, const std::stop_token& stop_token = {});

  // Waits, for a few seconds at most, until every available node satisfies `condition` at
  // `revision` or later. Nodes that take longer are probably dead, so that is not an error.
  // Returns the watched copy.
  Catalog WaitForNodes(EtcdRevision revision,
                       absl::FunctionRef<bool(const pb::NodeRecord&)> condition);

  // Returns ABORTED if a condition of `transaction` does not hold.
  absl::StatusOr<EtcdRevision> Commit(EtcdTransaction transaction);

  // Replaces `entry` with `record`, unless they are equal, and returns the resulting entry. Returns
  // ABORTED if the key has changed since `entry` was read.
  absl::StatusOr<CatalogEntry<pb::IndexRecord>> WriteIndex(
      const CatalogEntry<pb::IndexRecord>& entry, pb::IndexRecord record);

  // Reads an index, applies `edit` and writes the result, starting again after a conflict. Returns
  // NOT_FOUND for a missing or dropped index, unless `may_create` is set.
  absl::StatusOr<CatalogEntry<pb::IndexRecord>> EditIndex(
      std::string_view name, absl::FunctionRef<absl::Status(pb::IndexRecord&)> edit,
      bool may_create = false);

 private:
  // Returns whether etcd has lost data during this term, which then ends.
  bool DetectRegression(const Catalog& earlier, const Catalog& later);

  EtcdClient& etcd_;
  const LeaderFence fence_;

  std::mutex mutex_;
  SteadyConditionVariable catalog_changed_;
  Catalog catalog_;
  bool is_stopped_ = false;

  std::unique_ptr<EtcdWatcher> watcher_;
};

// Returns INVALID_ARGUMENT for an invalid `name`, and NOT_FOUND for a missing or dropped index.
absl::StatusOr<const pb::IndexRecord*> GetExistingIndex(const Catalog& catalog,
                                                        std::string_view name);

}  // namespace flashvec
