#include "control/fleet/unexported_rows.h"

#include <algorithm>
#include <functional>
#include <mutex>
#include <ranges>
#include <span>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "build/space/space_change.h"
#include "storage/objects/row_records.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

// Each costs up to one read of the store. An older export lacks the latest rows first.
constexpr size_t kMaxCandidateCount = 10'000;
// About 40 MB.
constexpr size_t kMaxReceivedIdCount = 3'000'000;

using RevisionById = absl::flat_hash_map<uint64_t, uint64_t>;

void KeepLatestCandidates(RevisionById& candidates) {
  std::vector<std::pair<uint64_t, uint64_t>> entries;
  for (const auto [id, revision] : candidates) entries.emplace_back(revision, id);
  std::ranges::sort(entries, std::greater<>());
  for (const auto [revision, id] : entries | std::views::drop(kMaxCandidateCount)) {
    candidates.erase(id);
  }
}

// Returns the latest undeleted ids with an upsert up to `max_revision`, and none for `schema`.
absl::StatusOr<std::vector<uint64_t>> ListCandidateIds(ObjectStore& store,
                                                       const pb::IndexRecord& index,
                                                       const WriteSchema& schema,
                                                       uint64_t max_revision) {
  RevisionById candidates;
  // Recently upserted for `schema`. An id that is cleared from it only costs a lookup.
  absl::flat_hash_set<uint64_t> received_ids;
  const auto add_record = [&](const pb::WriteRecord& record) {
    if (record.kind() == pb::WRITE_KIND_UPDATE) return absl::OkStatus();
    for (const uint64_t id : record.ids()) {
      if (record.kind() == pb::WRITE_KIND_DELETE) {
        candidates.erase(id);
        received_ids.erase(id);
      } else if (record.model_tag() == schema.model_tag &&
                 schema.ContainsSpace(record.space_id())) {
        candidates.erase(id);
        received_ids.insert(id);
      } else if (record.revision() <= max_revision && !received_ids.contains(id)) {
        candidates[id] = record.revision();
      }
    }
    if (received_ids.size() > kMaxReceivedIdCount) received_ids.clear();
    // The excess allows for the upserts whose pairs are still to follow.
    if (candidates.size() > 100 * kMaxCandidateCount) KeepLatestCandidates(candidates);
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index.name()));
  const uint64_t revision = std::max(index.trimmed_revision(), log.start_revision);
  if (revision >= max_revision) return std::vector<uint64_t>();
  RETURN_IF_ERROR(ReadLogRecords(store, index.name(), revision,
                                 std::max(revision, log.head_revision), add_record));
  KeepLatestCandidates(candidates);
  const auto ids = std::views::keys(candidates);
  return std::vector<uint64_t>(ids.begin(), ids.end());
}

absl::StatusOr<absl::flat_hash_set<uint64_t>> FindStoredIds(ObjectStore& store,
                                                            const pb::VersionManifest& manifest,
                                                            std::span<const uint64_t> ids) {
  std::mutex mutex;
  absl::flat_hash_set<uint64_t> stored_ids;
  RETURN_IF_ERROR(ReadRowRecords(store, manifest, ids, [&](uint64_t id, std::string_view) {
    const std::scoped_lock lock(mutex);
    stored_ids.insert(id);
    return absl::OkStatus();
  }));
  return stored_ids;
}

}  // namespace

absl::StatusOr<std::vector<uint64_t>> FindUnexportedRows(ObjectStore& store,
                                                         const pb::IndexRecord& index,
                                                         const pb::VersionManifest& manifest,
                                                         const pb::ObjectRef& served_ref) {
  const auto served = ReadManifest(store, served_ref);
  // A build must be able to replace a version with lost objects.
  if (IsMissingOrDamaged(served.status()) || manifest.id_index().buckets().empty()) {
    return std::vector<uint64_t>();
  }
  RETURN_IF_ERROR(served.status());
  // The id index of `served` does not reflect a delete after its base revision.
  const uint64_t max_revision =
      std::min(manifest.unknown_revision().max_revision(), served->base_revision());
  ASSIGN_OR_RETURN(std::vector<uint64_t> ids,
                   ListCandidateIds(store, index, GetWriteSchema(manifest), max_revision));
  ASSIGN_OR_RETURN(const auto exported_ids, FindStoredIds(store, manifest, ids));
  std::erase_if(ids, [&](uint64_t id) { return exported_ids.contains(id); });
  const auto served_ids = FindStoredIds(store, *served, ids);
  if (IsMissingOrDamaged(served_ids.status())) return std::vector<uint64_t>();
  RETURN_IF_ERROR(served_ids.status());
  return std::vector<uint64_t>(served_ids->begin(), served_ids->end());
}

}  // namespace flashvec
