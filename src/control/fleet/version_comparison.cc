#include "control/fleet/version_comparison.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_cat.h>

#include "build/space/live_rows.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "catalog/records.h"
#include "catalog/version_schema.h"
#include "control/fleet/missing_upserts.h"
#include "control/fleet/stale_export.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status CompareSpaces(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                           VersionComparison& comparison) {
  const uint64_t served_version = comparison.replaced_version;
  if (HaveSameKnownSpace(index, version, served_version)) return absl::OkStatus();
  const absl::StatusOr<std::string> difference =
      FindSpaceChange(store, index.versions().at(served_version), index.versions().at(version));
  if (IsMissingOrDamaged(difference.status())) {
    comparison.refusal = absl::FailedPreconditionError(
        absl::StrCat("the embedding spaces of version ", version, " and the served version ",
                     served_version, " cannot be compared: ", difference.status().message(),
                     "; see `flashvec verify`, or pass --allow-space-change"));
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(difference.status());
  comparison.has_same_space = difference->empty();
  if (!difference->empty()) comparison.refusal = MakeSpaceChangeError(served_version, *difference);
  return absl::OkStatus();
}

// A build separates the upserts of two spaces only if it compared them.
absl::Status CheckUpsertsAreSeparate(ObjectStore& store, const pb::IndexRecord& index,
                                     uint64_t version, VersionComparison& comparison) {
  const uint64_t served_version = comparison.replaced_version;
  const pb::VersionRecord& served = index.versions().at(served_version);
  const pb::VersionRecord& candidate = index.versions().at(version);
  if (!index.has_writes() || !SharesUpserts(served, candidate) ||
      HaveSameKnownSpace(index, version, served_version)) {
    return absl::OkStatus();
  }
  const absl::StatusOr<std::string> difference = FindSpaceChange(store, served, candidate);
  // --allow-space-change is also how a version with lost objects is replaced.
  if (IsMissingOrDamaged(difference.status())) return absl::OkStatus();
  RETURN_IF_ERROR(difference.status());
  const uint64_t row_count =
      std::min(served.summary().vector_count(), candidate.summary().vector_count());
  comparison.has_same_space = difference->empty() && row_count >= kMinDistributionRowCount;
  if (comparison.has_same_space) return absl::OkStatus();
  comparison.refusal = absl::FailedPreconditionError(
      absl::StrCat("version ", version, " receives the upserts of the served version ",
                   served_version, ", but may be in another embedding space: ",
                   difference->empty() ? "one has too few rows for a comparison" : *difference,
                   "; build its input again with --allow-space-change, or with a new --model-tag"));
  return absl::OkStatus();
}

absl::Status CountLiveRows(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                           VersionComparison& comparison) {
  const pb::VersionRecord& candidate = index.versions().at(version);
  const uint64_t served_version = FindCountedVersion(index, candidate.summary().model_tag());
  if (served_version == 0) return absl::OkStatus();
  const pb::VersionRecord& served = index.versions().at(served_version);
  if (served.summary().base_revision() == candidate.summary().base_revision()) {
    return absl::OkStatus();
  }
  const uint64_t revision =
      std::max(served.summary().base_revision(), candidate.summary().base_revision());
  const auto estimate_rows = [&](const pb::VersionRecord& record) -> absl::StatusOr<LiveRows> {
    ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
    return EstimateLiveRows(store, manifest, revision);
  };
  ASSIGN_OR_RETURN(const LiveRows served_rows, estimate_rows(served));
  ASSIGN_OR_RETURN(const LiveRows rows, estimate_rows(candidate));
  comparison.counted_version = served_version;
  comparison.counted_row_count = served_rows.min_count;
  comparison.row_count = rows.max_count;
  return absl::OkStatus();
}

// If the manifest of an earlier format is lost, only the part in `record` is known.
absl::StatusOr<v1::VersionSummary> ReadSchema(ObjectStore& store, const pb::VersionRecord& record) {
  v1::VersionSummary summary = record.summary();
  if (record.format_version() >= kFirstFormatWithSchema) return summary;
  const absl::StatusOr<pb::VersionManifest> manifest = ReadManifest(store, GetManifestRef(record));
  if (IsMissingOrDamaged(manifest.status())) return summary;
  RETURN_IF_ERROR(manifest.status());
  DescribeSchema(*manifest, summary);
  return summary;
}

absl::Status CompareSchemas(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                            bool allows_dimension_change, VersionComparison& comparison) {
  const uint64_t served_version = comparison.replaced_version;
  if (version == served_version) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto served, ReadSchema(store, index.versions().at(served_version)));
  ASSIGN_OR_RETURN(auto candidate, ReadSchema(store, index.versions().at(version)));
  if (allows_dimension_change) candidate.clear_dimension();
  comparison.refusal.Update(CheckSchemaCompatibility(served_version, served, candidate));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<VersionComparison> CompareWithReplacedVersion(ObjectStore& store,
                                                             const pb::IndexRecord& index,
                                                             const v1::PublishRequest& request) {
  const uint64_t version = request.version();
  VersionComparison comparison;
  if (request.mode() == v1::PUBLISH_MODE_UNLOAD || !index.versions().contains(version)) {
    return comparison;
  }
  if (!request.allow_shrink() && request.mode() != v1::PUBLISH_MODE_LOAD) {
    // Without the log, the counts of the versions themselves are compared.
    const absl::Status status = CountLiveRows(store, index, version, comparison);
    if (!IsMissingOrDamaged(status)) RETURN_IF_ERROR(status);
  }
  comparison.replaced_version =
      FindReplacedVersion(index, index.versions().at(version).summary().model_tag());
  if (comparison.replaced_version != 0) {
    RETURN_IF_ERROR(request.allow_space_change()
                        ? CheckUpsertsAreSeparate(store, index, version, comparison)
                        : CompareSpaces(store, index, version, comparison));
  }
  if (comparison.replaced_version != 0 && !request.allow_schema_change()) {
    RETURN_IF_ERROR(
        CompareSchemas(store, index, version, request.allow_space_change(), comparison));
  }
  if (comparison.refusal.ok() && !request.allow_missing_upserts() &&
      request.mode() != v1::PUBLISH_MODE_LOAD) {
    RETURN_IF_ERROR(CheckMissingUpserts(store, index, version, comparison.refusal));
  }
  if (comparison.refusal.ok() && !request.allow_stale_export() &&
      request.mode() != v1::PUBLISH_MODE_LOAD) {
    RETURN_IF_ERROR(CheckExportHasWrites(store, index, version, comparison.refusal));
  }
  return comparison;
}

absl::StatusOr<VersionComparison> CompareWithDefaultVersion(
    ObjectStore& store, const pb::IndexRecord& index, const v1::SetDefaultTagRequest& request) {
  const uint64_t version = FindCurrentVersion(index, request.model_tag());
  VersionComparison comparison = {.replaced_version = FindLastDefaultVersion(index)};
  if (version != 0 && comparison.replaced_version != 0 && !request.allow_schema_change()) {
    RETURN_IF_ERROR(
        CompareSchemas(store, index, version, /*allows_dimension_change=*/false, comparison));
  }
  return comparison;
}

}  // namespace flashvec
