// The life cycle of an index's versions, as pure functions of catalog records. A function that
// returns an error may have changed `index`, which the caller must then discard.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>

#include "catalog/catalog.h"
#include "flashvec/internal/catalog.pb.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// A version that is smaller than the served one by more than this may be a partial export.
inline constexpr uint64_t kMaxShrinkPercent = 5;

inline uint64_t ComputeMinVectorCount(uint64_t served_count) {
  return served_count - served_count * kMaxShrinkPercent / 100;
}

// Returns RESOURCE_EXHAUSTED if a further version of `shard_count` shards and their placements
// could bring the record near the size at which etcd refuses every change, including a rollback.
absl::Status CheckRecordCapacity(const pb::IndexRecord& index, uint32_t shard_count);

// See VersionSummary. Only a rebuild or recalibration after 0.3.0 stores the field.
uint64_t GetInputVersion(const pb::VersionRecord& record);

// Does nothing if `version` is already recorded. Fails if the index was dropped after the number
// was reserved, if the rows that `record` recalibrates or compacts are in no version, or if
// CheckRecordCapacity does. A recalibration needs its build_version if its base may have expired.
absl::Status AddVersion(pb::IndexRecord& index, uint64_t version, pb::VersionRecord record);

// Lets commands that name the version which `compaction` compacts act on `compaction`. Does nothing
// if that version is loaded, or has been replaced.
void ReplaceStoredVersion(pb::IndexRecord& index, uint64_t compaction);

// The version whose callers the next version of `model_tag` takes over, or 0: the current one or,
// for an unpublished default tag, the one that it served last.
uint64_t FindReplacedVersion(const pb::IndexRecord& index, std::string_view model_tag);

// The version that requests without a tag reach or last reached, or 0.
uint64_t FindLastDefaultVersion(const pb::IndexRecord& index);

// The version whose row count a new one of `model_tag` must reach, or 0. For the first version of a
// tag, that is the newest served version of the index.
uint64_t FindCountedVersion(const pb::IndexRecord& index, const std::string& model_tag);

// Whether the records alone show that two existing versions are in one embedding space.
bool HaveSameKnownSpace(const pb::IndexRecord& index, uint64_t left, uint64_t right);

// The result of comparing a version with the one that it replaces. That may need the object store,
// and so precedes the edit.
struct VersionComparison {
  // The result of FindReplacedVersion. An edit returns UNAVAILABLE if that has changed since.
  uint64_t replaced_version = 0;
  // A change of the embedding space or the schema that the request does not allow, or OK.
  absl::Status refusal;
  // The row samples were compared, and are in one embedding space.
  bool has_same_space = false;
  // Unless 0, the result of FindCountedVersion, and the rows of that version and of the new one at
  // the later of their base revisions.
  uint64_t counted_version = 0;
  uint64_t counted_row_count = 0;
  uint64_t row_count = 0;
};

struct PublicationChecks {
  bool allow_shrink = false;
  bool allow_space_change = false;
  // Absent to skip the comparison.
  std::optional<VersionComparison> comparison;
};

// These two act on the result of FollowCompactions.
//
// Makes `version` pending or records why not, unless its publication was requested before.
absl::Status RequestAutomaticPublication(pb::IndexRecord& index, uint64_t version,
                                         const PublicationChecks& checks = {});

// Makes request.version() pending, unless it is current, or unloads it; see v1.PublishMode.
absl::Status RequestPublication(pb::IndexRecord& index, const v1::PublishRequest& request,
                                const std::optional<VersionComparison>& comparison = std::nullopt);

// These free drive space for the pending `version`: that of the rollback version if a request has
// discard_rollback_version, and that of the canary that `version` replaces, if there is one.
void UnloadDiscardedVersion(pb::IndexRecord& index, uint64_t version);
bool UnloadDisplacedCanary(pb::IndexRecord& index, uint64_t version);

// Ends the publication of the pending `version`. RefusePublication reloads a displaced canary.
void CompletePublication(pb::IndexRecord& index, uint64_t version);
void RefusePublication(pb::IndexRecord& index, uint64_t version, const absl::Status& reason);

bool IsPending(const pb::IndexRecord& index, uint64_t version);

// For a version that is no longer pending: OK if its publication completed, else the refusal.
absl::Status GetPublicationResult(const pb::IndexRecord& index, uint64_t version);

// For a request that has been applied to `index`: nullopt while its publication is in progress, and
// then its result, whatever later requests have done with the version.
std::optional<absl::Status> FindRequestResult(const pb::IndexRecord& index,
                                              const v1::PublishRequest& request);

struct LoadingProgress {
  // Not OK if waiting will not help.
  absl::Status failure;
  // Every shard has a ready replica on a node that has also loaded the manifest.
  bool has_every_shard = false;
  // Every available node has loaded its part or has failed persistently, or an earlier
  // publication has already waited for that.
  bool has_every_node = false;
  // The shards without such a replica.
  std::vector<uint64_t> missing_shard_ids;
  // The available nodes that have not loaded their part, each with its loading error or OK.
  std::map<std::string, absl::Status> unfinished_nodes;
  // `unfinished_nodes` are a minority, and either all report errors or another node has loaded
  // shards.
  bool has_finished_majority = false;
};

// Requires that the shards of `version` have placements.
LoadingProgress GetLoadingProgress(const pb::IndexRecord& index, uint64_t version,
                                   const Catalog& catalog);

// See AdminService. An empty `model_tag` selects the only tag in RollBackVersion, which does not
// replace a version whose shards are all available in `catalog` by one whose shards are not.
absl::Status RollBackVersion(pb::IndexRecord& index, std::string_view model_tag,
                             const Catalog& catalog);
void ReleaseHold(pb::IndexRecord& index, const v1::ReleaseRequest& request);
// `comparison` is that of `compared_version` with the version of the default tag. Returns
// UNAVAILABLE unless `compared_version` is still the current version of `model_tag`.
absl::Status ChangeDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                              uint64_t compared_version, const VersionComparison& comparison);
absl::Status UnpublishTag(pb::IndexRecord& index, std::string_view model_tag);
// Unpublishes the tag if it is served, and forgets its versions.
absl::Status DeleteTag(pb::IndexRecord& index, std::string_view model_tag);
void ClearIndex(pb::IndexRecord& index);

}  // namespace flashvec
