#include "control/builds/repeated_request.h"

#include <ranges>

#include <absl/strings/str_format.h>

#include "util/hash.h"

namespace flashvec {
namespace {

v1::BuildInfo DescribeLostBuild(const v1::StartBuildRequest& request,
                                const v1::VersionInfo& version) {
  v1::BuildInfo build;
  build.set_index(request.index());
  build.set_version(version.version());
  build.set_model_tag(version.summary().model_tag());
  build.set_input(version.summary().input());
  build.set_vector_count(version.summary().vector_count());
  build.set_progress(1);
  const bool was_published = version.state() == v1::VERSION_STATE_SERVING ||
                             version.state() == v1::VERSION_STATE_STANDBY ||
                             version.state() == v1::VERSION_STATE_ROLLED_BACK;
  build.set_state(was_published ? v1::BUILD_STATE_PUBLISHED : v1::BUILD_STATE_STORED);
  return build;
}

}  // namespace

uint64_t HashRequest(const v1::StartBuildRequest& request) {
  return HashBytes(request.SerializeAsString());
}

absl::StatusOr<std::optional<v1::BuildInfo>> FindBuildOfRequest(
    const v1::StartBuildRequest& request, std::span<const StoredBuild> builds,
    const v1::IndexInfo& index) {
  for (const auto& [record, revision] : std::views::reverse(builds)) {
    if (record.request_id() != request.request_id()) continue;
    if (record.info().state() == v1::BUILD_STATE_FAILED) break;
    if (record.request_hash() == 0 || record.request_hash() == HashRequest(request)) {
      return record.info();
    }
    return absl::InvalidArgumentError(
        absl::StrFormat("request_id \"%s\" started build %d of index %s with other arguments",
                        request.request_id(), record.info().version(), request.index()));
  }
  for (const v1::VersionInfo& version : index.versions()) {
    if (version.summary().request_id() != request.request_id()) continue;
    v1::BuildInfo build = DescribeLostBuild(request, version);
    if (build.state() == v1::BUILD_STATE_PUBLISHED || request.no_publish()) return build;
    return absl::FailedPreconditionError(
        absl::StrFormat("request_id \"%s\" built version %d of index %s, which is not served; see "
                        "`flashvec publish`",
                        request.request_id(), version.version(), request.index()));
  }
  return std::nullopt;
}

}  // namespace flashvec
