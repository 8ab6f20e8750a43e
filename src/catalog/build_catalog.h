// The durable state of builds. For a build with the object prefix P, etcd holds:
//
//   P                        its BuildRecord
//   requests/P               its StartBuildRequest, which may be large and is written once
//   tasks/P/<stage>/<index>  the winning TaskResult of each task, while the build is running
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/build_record.pb.h"

namespace flashvec {

// Returns a prefix that no other build has had, even if a lost catalog repeats the version number.
std::string CreateObjectPrefix(std::string_view index, uint64_t version);
// The same with a given random `prefix_id`.
std::string FormatObjectPrefix(std::string_view index, uint64_t version, uint64_t prefix_id);

// Returns the object prefix of the build that wrote the object `key`, or "" if no build did.
std::string_view GetObjectPrefix(std::string_view key);

// The version that CreateObjectPrefix was given, or 0 if it did not create `object_prefix`.
uint64_t ParseBuildVersion(std::string_view object_prefix);

inline bool IsFinal(v1::BuildState state) { return state >= v1::BUILD_STATE_PUBLISHED; }

struct StoredBuild {
  pb::BuildRecord record;
  // The mod_revision of the record, or 0 before it is first written.
  EtcdRevision revision = 0;
};

inline constexpr size_t kMaxResultChangesPerWrite = 100;

// What is written together with a record. The two spans hold at most kMaxResultChangesPerWrite
// elements in total.
struct BuildChanges {
  const v1::StartBuildRequest* request = nullptr;
  std::span<const pb::TaskResult> added_results;
  std::span<const pb::TaskId> discarded_results;
  // All results of this stage are deleted.
  std::optional<uint32_t> discarded_stage;
};

// Every write is fenced by the leader's term, and fails with PERMISSION_DENIED after it. Other
// errors are those of EtcdClient. Thread-safe.
class BuildCatalog {
 public:
  // `etcd` must outlive the catalog.
  BuildCatalog(EtcdClient& etcd, LeaderFence fence) : etcd_(etcd), fence_(std::move(fence)) {}

  // The builds of `index`, or of all indexes if it is empty, in the order of their creation.
  absl::StatusOr<std::vector<StoredBuild>> ListBuilds(std::string_view index = "") const;

  // NOT_FOUND for an unknown build.
  absl::StatusOr<v1::StartBuildRequest> ReadRequest(const std::string& object_prefix) const;

  // In no particular order.
  absl::StatusOr<std::vector<pb::TaskResult>> ListResults(const std::string& object_prefix) const;

  // A compare-and-swap on the record, which updates `build.revision`. It deletes all results if
  // the build is no longer RUNNING. After UNAVAILABLE the same call must be repeated before any
  // other for this build; it then takes effect exactly once. ABORTED if the record has been
  // changed by someone else or an added result's task already has one.
  absl::Status WriteBuild(StoredBuild& build, const BuildChanges& changes = {}) const;

  absl::Status DeleteBuild(const std::string& object_prefix) const;

 private:
  EtcdClient& etcd_;
  const LeaderFence fence_;
};

}  // namespace flashvec
