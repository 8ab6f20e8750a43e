// Builds the id index of index/id_index/id_pages.h in three stages that also do other work: the
// pack stage sends the stored rows to their buckets, the verify stage encodes those, and a later
// stage reads them back.
#pragma once

#include <string>
#include <vector>

#include <absl/status/status.h>

#include "build/planning/stage_builder.h"
#include "build/task/task_context.h"

namespace flashvec {

uint32_t CountIdIndexBuckets(const pb::BuildLayout& layout);

absl::Status AddRouteIdRowsTasks(BuildHistory& history, StageBuilder& stage);
absl::Status AddPackIdBucketsTasks(BuildHistory& history, StageBuilder& stage);
absl::Status AddVerifyIdBucketsTasks(BuildHistory& history, StageBuilder& stage);

// Sets `manifest.id_index.buckets` after the verify stage.
absl::Status SetIdBuckets(BuildHistory& history, pb::VersionManifest& manifest);
// Sets `manifest.id_index.is_on_drives` if the version then takes at most half of its drive space,
// even beyond the flash budget. `manifest` has its shards.
void ChooseIdIndexLocation(const pb::BuildSpec& spec, pb::VersionManifest& manifest);
// Appends a warning if lookups by id depend on the store.
void AddIdIndexWarning(const pb::VersionManifest& manifest, std::vector<std::string>& warnings);
// Returns FAILED_PRECONDITION unless the tasks of AddVerifyIdBucketsTasks, whose stage has the
// output `read_back`, have found exactly the stored rows of `manifest`.
absl::Status CheckIdBuckets(BuildHistory& history, const StageOutput& read_back,
                            const pb::VersionManifest& manifest);

absl::Status RunRouteIdRowsTask(TaskContext& context);
absl::Status RunPackIdBucketsTask(TaskContext& context);
absl::Status RunVerifyIdBucketsTask(TaskContext& context);

}  // namespace flashvec
