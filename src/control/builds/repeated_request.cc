#include "control/builds/repeated_request.h"

#include <absl/strings/str_format.h>

#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/fleet/build_log.h"
#include "control/fleet/publication.h"
#include "util/hash.h"

namespace flashvec {
namespace {

struct EarlierBuild {
  uint64_t version = 0;
  bool has_same_arguments = true;
  // etcd has its record, in a state other than FAILED.
  bool has_valid_record = false;
};

// Builds that release 0.3.0 started are not in the build log, and only a part of their arguments is
// known from their versions.
bool MatchesSummary(const v1::StartBuildRequest& request, const v1::VersionSummary& summary) {
  return request.model_tag() == summary.model_tag() &&
         (request.inputs().empty() || DescribeInputs(request.inputs()) == summary.input());
}

EarlierBuild FindLatestBuild(const v1::StartBuildRequest& request,
                             std::span<const StoredBuild> builds, const pb::IndexRecord& index) {
  const uint64_t id_hash = HashBytes(request.request_id());
  const uint64_t request_hash = HashRequest(request);
  EarlierBuild latest;
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().request_id() != request.request_id() || version < latest.version) continue;
    latest = {version, MatchesSummary(request, record.summary())};
  }
  for (const pb::BuildLogEntry& entry : index.build_log()) {
    if (entry.id_hash() != id_hash || entry.version() < latest.version) continue;
    latest = {entry.version(), entry.request_hash() == request_hash};
  }
  for (const auto& [record, revision] : builds) {
    const v1::BuildInfo& info = record.info();
    if (record.request_id() != request.request_id() || info.version() < latest.version) continue;
    latest = {info.version(), record.request_hash() == 0 || record.request_hash() == request_hash,
              info.state() != v1::BUILD_STATE_FAILED};
  }
  return latest;
}

void SetResult(v1::BuildState state, const absl::Status& error, v1::BuildInfo& build) {
  build.set_state(state);
  build.set_error_code(error.raw_code());
  build.set_error(error.message());
}

// Substitutes for the missing log entry of a version that `index` has.
pb::BuildLogEntry InferBuildLogEntry(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  pb::BuildLogEntry entry;
  entry.set_should_publish(record.was_publication_requested());
  entry.set_state(entry.should_publish() && !record.has_refusal() && !IsPending(index, version)
                      ? pb::BuildLogEntry::STATE_PUBLISHED
                      : pb::BuildLogEntry::STATE_REGISTERED);
  return entry;
}

}  // namespace

uint64_t HashRequest(const v1::StartBuildRequest& request) {
  return HashBytes(request.SerializeAsString());
}

std::optional<v1::BuildInfo> DescribeLostBuild(const pb::IndexRecord& index, uint64_t version) {
  pb::BuildLogEntry entry;
  pb::VersionRecord record;
  if (index.versions().contains(version)) {
    entry = InferBuildLogEntry(index, version);
    record = index.versions().at(version);
  }
  if (const auto* logged_entry = FindBuildLogEntry(index, version)) entry = *logged_entry;
  if (entry.state() == pb::BuildLogEntry::STATE_STARTED) return std::nullopt;

  v1::BuildInfo build;
  build.set_index(index.name());
  build.set_version(version);
  if (entry.state() == pb::BuildLogEntry::STATE_CANCELLED) {
    SetResult(v1::BUILD_STATE_CANCELLED, CreateBuildCancelledError(), build);
    return build;
  }
  build.set_model_tag(record.summary().model_tag());
  build.set_input(record.summary().input());
  build.set_vector_count(record.summary().vector_count());
  build.set_start_unix_seconds(record.summary().creation_unix_seconds());
  build.set_progress(1);
  if (entry.state() == pb::BuildLogEntry::STATE_PUBLISHED) {
    build.set_state(v1::BUILD_STATE_PUBLISHED);
  } else if (!entry.should_publish()) {
    build.set_state(v1::BUILD_STATE_STORED);
  } else if (IsPending(index, FollowCompactions(index, version))) {
    build.set_state(v1::BUILD_STATE_PUBLISHING);
  } else if (record.has_refusal()) {
    SetResult(v1::BUILD_STATE_STORED, FromErrorRecord(record.refusal()), build);
  } else {
    SetResult(v1::BUILD_STATE_STORED,
              absl::FailedPreconditionError(absl::StrFormat(
                  "version %d of index %s was built but not published; see `flashvec publish`",
                  version, index.name())),
              build);
  }
  return build;
}

absl::StatusOr<uint64_t> FindBuildOfRequest(const v1::StartBuildRequest& request,
                                            std::span<const StoredBuild> builds,
                                            const pb::IndexRecord& index) {
  const EarlierBuild build = FindLatestBuild(request, builds, index);
  if (build.version == 0) return 0;
  const std::string description =
      absl::StrFormat("request_id \"%s\" started build %d of index %s", request.request_id(),
                      build.version, index.name());
  const std::optional<v1::BuildInfo> result = DescribeLostBuild(index, build.version);
  if (!build.has_valid_record && !result) {
    if (build.version > index.last_dropped_version()) return 0;
    return absl::FailedPreconditionError(
        description + ", and the index was then dropped; a new build needs another request_id");
  }
  if (!build.has_same_arguments) {
    return absl::InvalidArgumentError(description + " with other arguments");
  }
  if (!build.has_valid_record && result->state() == v1::BUILD_STATE_STORED &&
      result->error_code() == 0 && !request.no_publish()) {
    return absl::FailedPreconditionError(description +
                                         ", which is not served; see `flashvec publish`");
  }
  return build.version;
}

}  // namespace flashvec
