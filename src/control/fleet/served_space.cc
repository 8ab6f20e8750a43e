#include "control/fleet/served_space.h"

#include <absl/strings/str_cat.h>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<std::string> CompareVersions(ObjectStore& store, const pb::VersionRecord& served,
                                            const pb::VersionRecord& candidate) {
  ASSIGN_OR_RETURN(const auto served_manifest, ReadManifest(store, GetManifestRef(served)));
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(candidate)));
  return FindSpaceChange(store, served_manifest, manifest);
}

absl::Status CreateComparisonError(uint64_t served_version, uint64_t version,
                                   const absl::Status& cause) {
  return absl::FailedPreconditionError(
      absl::StrCat("the embedding spaces of version ", version, " and the served version ",
                   served_version, " cannot be compared: ", cause.message(),
                   "; see `flashvec verify`, or pass --allow-space-change"));
}

}  // namespace

absl::StatusOr<std::optional<SpaceComparison>> CompareWithServedSpace(
    ObjectStore& store, const Catalog& catalog, const v1::PublishRequest& request) {
  if (request.allow_space_change() || request.mode() == v1::PUBLISH_MODE_UNLOAD) {
    return std::nullopt;
  }
  const pb::IndexRecord* index = catalog.FindIndex(request.index());
  const uint64_t served_version =
      index == nullptr ? 0 : FindComparedVersion(*index, request.version());
  if (served_version == 0) return SpaceComparison();
  const absl::StatusOr<std::string> difference = CompareVersions(
      store, index->versions().at(served_version), index->versions().at(request.version()));
  if (IsMissingOrDamaged(difference.status())) {
    return SpaceComparison{served_version, CreateComparisonError(served_version, request.version(),
                                                                 difference.status())};
  }
  RETURN_IF_ERROR(difference.status());
  if (difference->empty()) return SpaceComparison{served_version};
  return SpaceComparison{served_version, MakeSpaceChangeError(served_version, *difference)};
}

absl::StatusOr<SpaceMatches> CompareWithFormerSpaces(ObjectStore& store, const Catalog& catalog,
                                                     const v1::PublishRequest& request) {
  SpaceMatches matches;
  const pb::IndexRecord* index = catalog.FindIndex(request.index());
  if (request.mode() != v1::PUBLISH_MODE_SERVE || index == nullptr ||
      !index->versions().contains(request.version())) {
    return matches;
  }
  const auto compare_spaces = [&](uint64_t left, uint64_t right) -> absl::StatusOr<bool> {
    const absl::StatusOr<std::string> difference =
        CompareVersions(store, index->versions().at(left), index->versions().at(right));
    if (difference.ok()) return matches[{left, right}] = difference->empty();
    if (!IsMissingOrDamaged(difference.status())) return difference.status();
    // Requests that stay refused get no wrong answer.
    if (request.allow_space_change() || FindServedVersion(*index, "") == 0) {
      return matches[{left, right}] = false;
    }
    return CreateComparisonError(left, right, difference.status());
  };
  RETURN_IF_ERROR(RestoresDefaultTag(*index, request, compare_spaces).status());
  return matches;
}

absl::Status CheckSameSpace(ObjectStore& store, const pb::IndexRecord& index,
                            const DefaultVersionChange& change) {
  if (!index.versions().contains(change.old_version)) {
    return absl::NotFoundError("the version that they last reached has been deleted");
  }
  ASSIGN_OR_RETURN(const std::string difference,
                   CompareVersions(store, index.versions().at(change.old_version),
                                   index.versions().at(change.new_version)));
  return difference.empty() ? absl::OkStatus() : absl::FailedPreconditionError(difference);
}

}  // namespace flashvec
