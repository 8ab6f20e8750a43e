#include "control/builds/build_revisions.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<uint64_t> GetExportRevision(const v1::StartBuildRequest& request,
                                           const pb::IndexRecord& index, LogRange log) {
  const uint64_t min_revision = std::max(log.start_revision, index.trimmed_revision());
  if (!request.has_as_of_revision()) {
    if (index.trimmed_revision() == 0) return min_revision;
    return absl::FailedPreconditionError(absl::StrFormat(
        "index %s no longer has its writes up to revision %d, which the input may lack; pass "
        "--as-of-revision with the revision at which the export began",
        index.name(), min_revision));
  }
  const uint64_t revision = request.as_of_revision();
  if (revision > log.head_revision) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--as-of-revision is %d, but index %s is only at revision %d", revision,
                        index.name(), log.head_revision));
  }
  // Untrimmed revisions before the log's start are those of a dropped index or a lost history.
  if (revision >= index.trimmed_revision()) return std::max(revision, min_revision);
  return absl::FailedPreconditionError(absl::StrFormat(
      "--as-of-revision is %d, but index %s has only the writes after revision %d; use a newer "
      "export, and consider a longer controller.write_retention_s",
      revision, index.name(), min_revision));
}

}  // namespace

absl::Status ChooseRevisions(const v1::StartBuildRequest& request, const pb::IndexRecord& index,
                             LogRange log, pb::BuildRecord& record) {
  if (!request.recalibrate() && !request.rebuild()) {
    ASSIGN_OR_RETURN(const uint64_t revision, GetExportRevision(request, index, log));
    record.set_input_revision(revision);
  } else if (request.has_as_of_revision()) {
    return absl::InvalidArgumentError(
        "as_of_revision is set, but only a build from files takes it");
  }
  // Without a log, the revisions up to the head have no writes.
  if (!index.has_writes() && !request.recalibrate()) record.set_input_revision(log.head_revision);
  record.set_base_revision(request.recalibrate()
                               ? record.input_revision()
                               : std::max(record.input_revision(), log.head_revision));
  return absl::OkStatus();
}

}  // namespace flashvec
