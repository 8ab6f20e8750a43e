// A blocking client of etcd's v3 gRPC API. See also etcd_lease.h and etcd_watcher.h.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_cat.h>

#include "catalog/revision_tracker.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

class EtcdEndpoints;

struct EtcdOptions {
  // "host:port" of the members' client listeners.
  std::vector<std::string> endpoints;
  // Prepended to every key and removed from every result, so that clusters can share one etcd.
  std::string key_prefix = "/flashvec/";
  // Limit for one request to one member. A call tries each member at most once.
  Duration request_timeout = std::chrono::seconds(3);
  // For etcd's own authentication; sent only once a member asks for it.
  std::string user;
  std::string password;
};

using EtcdLeaseId = int64_t;

struct EtcdEntry {
  std::string key;
  std::string value;
  EtcdRevision create_revision = 0;
  EtcdRevision mod_revision = 0;
};

// Parses the value of `entry` as a protobuf `Message`. Returns DATA_LOSS if it is not one.
template <typename Message>
absl::StatusOr<Message> ParseEtcdValue(const EtcdEntry& entry) {
  Message message;
  if (message.ParseFromString(entry.value)) return message;
  return absl::DataLossError(
      absl::StrCat("etcd key ", entry.key, " does not hold a ", message.GetTypeName()));
}

// The entries of a key range as of one revision, sorted by key.
struct EtcdRange {
  EtcdRevision revision = 0;
  std::vector<EtcdEntry> entries;
};

// Identifies one term of leadership: it lasts while `key` exists with this `create_revision` and
// EtcdClient::GetRegressionCount returns `regression_count`. The key alone is insufficient, because
// a snapshot of etcd may contain it.
struct LeaderFence {
  std::string key;
  EtcdRevision create_revision = 0;
  uint64_t regression_count = 0;
};

// Writes that are applied atomically if all conditions hold. etcd's default limits are 128
// conditions, 128 writes and 1.5 MiB, and a key may be written only once.
class EtcdTransaction {
 public:
  // `mod_revision` 0 requires that `key` does not exist.
  EtcdTransaction& IfModRevision(std::string key, EtcdRevision mod_revision);
  EtcdTransaction& IfAbsent(std::string key) { return IfModRevision(std::move(key), 0); }
  // Makes Commit fail with PERMISSION_DENIED once the term of `fence` has ended.
  EtcdTransaction& IfLeader(LeaderFence fence);

  // A key with a nonzero `lease` is deleted when that lease ends.
  EtcdTransaction& Put(std::string key, std::string value, EtcdLeaseId lease = 0);
  EtcdTransaction& Delete(std::string key);
  EtcdTransaction& DeletePrefix(std::string prefix);

 private:
  friend class EtcdClient;

  struct Condition {
    std::string key;
    EtcdRevision mod_revision = 0;
  };
  struct Write {
    enum class Kind { kPut, kDelete, kDeletePrefix };
    Kind kind = Kind::kPut;
    std::string key;
    std::string value;
    EtcdLeaseId lease = 0;
  };

  std::optional<LeaderFence> fence_;
  std::vector<Condition> conditions_;
  std::vector<Write> writes_;
};

// Thread-safe. Reads are linearizable. Every call fails with UNAVAILABLE if no member with a
// quorum answers in time.
class EtcdClient {
 public:
  // Does not contact etcd. TLS, including the client certificate, follows `security`. Fails if
  // there is no endpoint or Security::CheckConnectAddress rejects one.
  static absl::StatusOr<std::unique_ptr<EtcdClient>> Create(const EtcdOptions& options,
                                                            const Security& security);
  ~EtcdClient();

  // Returns nullopt if `key` does not exist.
  absl::StatusOr<std::optional<EtcdEntry>> Get(std::string_view key);

  // Returns every key that starts with `prefix`, read in pages at one revision.
  absl::StatusOr<EtcdRange> GetPrefix(std::string_view prefix);

  // Returns the revision of the writes, which is the mod_revision of each key put. Errors:
  //   ABORTED            a condition does not hold; nothing was written
  //   PERMISSION_DENIED  the term given to IfLeader has ended; nothing was written
  //   NOT_FOUND          a lease given to Put has ended; nothing was written
  //   RESOURCE_EXHAUSTED the transaction exceeds 1.5 MiB; nothing was written
  //   UNAVAILABLE        the outcome is unknown, and the writes may still be applied later
  // A transaction is never sent twice, so the first four are definite. After UNAVAILABLE the
  // next call goes to another member.
  absl::StatusOr<EtcdRevision> Commit(const EtcdTransaction& transaction);

  // etcd rounds `ttl` up to its minimum, which is 2 s with default election settings.
  absl::StatusOr<EtcdLeaseId> GrantLease(std::chrono::seconds ttl);
  // Restarts the lease's TTL. NOT_FOUND if the lease has ended. `member_timeout` replaces a longer
  // `request_timeout`.
  absl::Status RefreshLease(EtcdLeaseId lease, Duration member_timeout = Duration::max());
  absl::Status RevokeLease(EtcdLeaseId lease);

  // Unlike a transaction, this succeeds while etcd is full.
  absl::Status DeleteKey(const std::string& key);

  // Returns the current revision, or OUT_OF_RANGE unless `revision` is 0 or in etcd's history.
  absl::StatusOr<EtcdRevision> ReadAtRevision(EtcdRevision revision);

  // Returns the release of each member that answers, by its endpoint.
  std::map<std::string, std::string> ReadMemberVersions() const;

  // How often a read or a commit has found etcd at a lower revision than this client or one of its
  // watchers had seen, which means that etcd restarted empty or from a snapshot.
  uint64_t GetRegressionCount() const { return revisions_.GetState().regression_count; }
  bool HasRegressedSince(const LeaderFence& fence) const {
    return GetRegressionCount() != fence.regression_count;
  }
  // Invalidates every fence. For a caller that finds a record older than one that it read before.
  void ReportRegression() { revisions_.RecordRegression(); }

 private:
  friend class EtcdWatcher;

  EtcdClient(std::string key_prefix, std::unique_ptr<EtcdEndpoints> endpoints);

  const std::string key_prefix_;
  const std::unique_ptr<EtcdEndpoints> endpoints_;
  RevisionTracker revisions_;
};

// Whether a write failed with `status` because etcd has exhausted its space quota.
bool IsEtcdFull(const absl::Status& status);

}  // namespace flashvec
