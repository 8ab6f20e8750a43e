#include "control/fleet/missing_upserts.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "control/fleet/build_log.h"
#include "control/fleet/publication.h"
#include "control/fleet/unexported_rows.h"
#include "index/attributes/attribute_tuple.h"
#include "storage/objects/version_files.h"
#include "util/clock.h"
#include "util/hash.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/pending_schemas.h"
#include "writelog/write_guard.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

// About 200 MB. With more, the ids are divided by their hashes, and each part reads the log.
constexpr size_t kMaxEntryCount = 4'000'000;
constexpr uint64_t kPartGrowthFactor = 8;
constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kPairingTimeout = std::chrono::seconds(3);

// A tag that is or was served, whose upserts need one for the version, before or after them.
struct OtherTag {
  std::string name;
  // Until the tag's first upsert in the log, only the version's upserts above this revision await a
  // pair. Earlier ones may precede the tag. It is that of the tag's oldest version.
  uint64_t export_revision = 0;
};

// The revisions above `begin`, up to `end`.
struct RevisionRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool IsEmpty() const { return begin >= end; }
  bool Contains(uint64_t revision) const { return revision > begin && revision <= end; }
};

// What to look for in the log.
struct Scope {
  WriteSchema schema;
  // The log is read above it.
  uint64_t revision = 0;
  // The build kept the export's value of an attribute that an upsert up to this revision lacked.
  uint64_t merged_revision = 0;
  // Only the vectors of later upserts are expected.
  uint64_t vector_revision = 0;
  // The attributes of `schema` whose values were accepted while their type was unknown.
  uint32_t unvalidated_mask = 0;
  Duration pairing_timeout = kPairingTimeout;
  std::vector<OtherTag> other_tags;
  // Only the upserts of `other_tags` with these revisions need a pair.
  RevisionRange paired_revisions;
  // The version's unpaired upserts above it, up to `revision`, are pairs for those too.
  uint64_t lookback_revision = UINT64_MAX;
};

// Finds the rows that a version lacks, among the ids whose hash is `part` modulo `part_count`.
class MissingRowFinder {
 public:
  // `scope` must outlive the finder.
  MissingRowFinder(const Scope& scope, uint64_t part, uint64_t part_count)
      : scope_(scope),
        part_(part),
        part_count_(part_count),
        balances_(scope.other_tags.size()),
        has_seen_tag_(scope.other_tags.size()) {}

  void AddRecord(const pb::WriteRecord& record) {
    if (record.kind() == pb::WRITE_KIND_UPSERT && record.revision() > scope_.vector_revision) {
      for (const uint64_t id : record.ids()) {
        // An upsert of the version's own space then clears it.
        if (IsInPart(id) && record.model_tag() == scope_.schema.model_tag) {
          missing_masks_[id] |= kVectorBit;
        }
      }
    }
    const ProjectedWrite write = ProjectRecord(record, scope_.schema);
    UpdateBalances(record, write, scope_.paired_revisions.Contains(record.revision()));
    uint32_t set_mask = 0;
    uint32_t erased_mask = 0;
    for (const uint32_t column : write.columns) {
      const std::string& name = scope_.schema.attributes[column].name;
      (std::ranges::count(record.attribute_names(), name) > 0 ? set_mask : erased_mask) |=
          1U << column;
    }
    if (record.revision() <= scope_.merged_revision) erased_mask = 0;
    for (const uint64_t id : write.ids) {
      if (!IsInPart(id)) continue;
      uint32_t& mask = missing_masks_[id];
      mask = write.kind == pb::WRITE_KIND_UPDATE ? mask & ~set_mask : erased_mask;
      if (mask == 0) missing_masks_.erase(id);
    }
    VisitInvalidValues(record, scope_.schema, scope_.unvalidated_mask,
                       [&](uint64_t id, size_t column) {
                         if (IsInPart(id)) missing_masks_[id] |= 1U << column;
                       });
  }

  // For the records up to Scope::revision. They precede EndLookback, and that precedes AddRecord.
  void AddLookbackRecord(const pb::WriteRecord& record) {
    UpdateBalances(record, ProjectRecord(record, scope_.schema), /*is_paired=*/true);
  }

  // The export has the rows of the other tags' earlier upserts.
  void EndLookback() {
    for (auto& balances : balances_) {
      absl::erase_if(balances, [](const auto& entry) { return entry.second < 0; });
    }
  }

  bool IsFull() const {
    size_t entry_count = missing_masks_.size();
    for (const auto& balances : balances_) entry_count += balances.size();
    return entry_count > kMaxEntryCount;
  }

  bool IsMissing(uint64_t id) const {
    return missing_masks_.contains(id) || std::ranges::any_of(balances_, [&](const auto& balances) {
             return balances.contains(id) && balances.at(id) < 0;
           });
  }

  absl::flat_hash_set<uint64_t> ListMissingIds() const {
    absl::flat_hash_set<uint64_t> ids;
    for (const auto [id, mask] : missing_masks_) ids.insert(id);
    for (const auto& balances : balances_) {
      for (const auto [id, balance] : balances) {
        if (balance < 0) ids.insert(id);
      }
    }
    return ids;
  }

 private:
  static constexpr uint32_t kVectorBit = 1U << kMaxAttributeColumnCount;

  bool IsInPart(uint64_t id) const { return MixBits(id) % part_count_ == part_; }

  // `write` is the projection of `record`. Unless `is_paired`, a record only clears balances.
  void UpdateBalances(const pb::WriteRecord& record, const ProjectedWrite& write, bool is_paired) {
    for (size_t tag = 0; tag < balances_.size(); ++tag) {
      auto& balances = balances_[tag];
      const OtherTag& other_tag = scope_.other_tags[tag];
      if (write.kind == pb::WRITE_KIND_UPSERT || write.kind == pb::WRITE_KIND_DELETE) {
        const bool clears_balance = write.kind == pb::WRITE_KIND_DELETE || !is_paired;
        const bool has_pair = has_seen_tag_[tag] || record.revision() > other_tag.export_revision;
        for (const uint64_t id : write.ids) {
          if (!IsInPart(id)) continue;
          if (clears_balance || (has_pair && ++balances[id] == 0)) balances.erase(id);
        }
      } else if (is_paired && record.kind() == pb::WRITE_KIND_UPSERT &&
                 record.model_tag() == other_tag.name) {
        has_seen_tag_[tag] = true;
        for (const uint64_t id : record.ids()) {
          if (!IsInPart(id)) continue;
          int64_t& balance = balances[id];
          balance = std::max<int64_t>(balance - 1, -1);
          if (balance == 0) balances.erase(id);
        }
      }
    }
  }

  const Scope& scope_;
  const uint64_t part_;
  const uint64_t part_count_;
  // By id: the attributes that an upsert could not name or that got an invalid value, and
  // kVectorBit.
  absl::flat_hash_map<uint64_t, uint32_t> missing_masks_;
  // By other tag and id: the version's upserts that await their pair, or -1 if it lacks one.
  std::vector<absl::flat_hash_map<uint64_t, int64_t>> balances_;
  std::vector<bool> has_seen_tag_;
};

// Returns the ids that are missing at the current head, and are still so after the pairing timeout.
// Stops with an error if `finder` becomes full.
absl::StatusOr<absl::flat_hash_set<uint64_t>> FindMissingIds(ObjectStore& store,
                                                             const std::string& index,
                                                             const Scope& scope,
                                                             MissingRowFinder& finder) {
  uint64_t revision = scope.revision;
  const auto read_to_head = [&](absl::FunctionRef<absl::Status(const pb::WriteRecord&)> consume) {
    ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index));
    const uint64_t head_revision = std::max(revision, log.head_revision);
    return ReadLogRecords(store, index, std::exchange(revision, head_revision), head_revision,
                          consume);
  };
  const auto check_capacity = [&] {
    return finder.IsFull() ? absl::ResourceExhaustedError("too many ids") : absl::OkStatus();
  };
  RETURN_IF_ERROR(ReadLogRecords(store, index, std::min(scope.lookback_revision, revision),
                                 revision, [&](const pb::WriteRecord& record) {
                                   finder.AddLookbackRecord(record);
                                   return check_capacity();
                                 }));
  finder.EndLookback();
  RETURN_IF_ERROR(read_to_head([&](const pb::WriteRecord& record) {
    finder.AddRecord(record);
    return check_capacity();
  }));
  absl::flat_hash_set<uint64_t> ids = finder.ListMissingIds();
  const TimePoint deadline = Clock::now() + scope.pairing_timeout;
  while (!ids.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    RETURN_IF_ERROR(read_to_head([&](const pb::WriteRecord& record) {
      finder.AddRecord(record);
      for (const uint64_t id : record.ids()) {
        if (!finder.IsMissing(id)) ids.erase(id);
      }
      return absl::OkStatus();
    }));
  }
  return ids;
}

std::string FormatId(uint64_t id, bool has_signed_ids) {
  return has_signed_ids ? std::to_string(static_cast<int64_t>(id)) : std::to_string(id);
}

// Returns their count with an example, or an empty string.
absl::StatusOr<std::string> DescribeMissingRows(ObjectStore& store, const std::string& index,
                                                const Scope& scope, bool has_signed_ids) {
  for (uint64_t part = 0, part_count = 1; part < part_count;) {
    MissingRowFinder finder(scope, part, part_count);
    const auto ids = FindMissingIds(store, index, scope, finder);
    if (finder.IsFull()) {
      part = 0;
      part_count *= kPartGrowthFactor;
      continue;
    }
    RETURN_IF_ERROR(ids.status());
    ++part;
    if (ids->empty()) continue;
    return absl::StrFormat("lacks %s%d rows, such as id %s, as they were written after revision %d",
                           part_count > 1 ? "about " : "", ids->size() * part_count,
                           FormatId(std::ranges::min(*ids), has_signed_ids), scope.revision);
  }
  return "";
}

// Whether `record` can hold the vector of every upsert that reaches `served`.
bool HasVectorsOf(const pb::VersionRecord& record, const pb::VersionRecord& served) {
  // A zero vector has no cosine.
  return SharesUpserts(record, served) &&
         std::ranges::includes(record.joined_space_ids(), served.joined_space_ids()) &&
         (record.summary().metric() != kCosine || served.summary().metric() == kCosine);
}

bool AddsAttribute(const pb::VersionRecord& record, const pb::VersionRecord& served) {
  return std::ranges::any_of(record.summary().attributes(), [&](const auto& attribute) {
    return std::ranges::count(served.summary().attributes(), attribute.name(),
                              &v1::AttributeSchema::name) == 0;
  });
}

// Whether every upsert that reaches `served` can set the vector and all attributes of `record`.
bool HasUpsertsOf(const pb::VersionRecord& record, const pb::VersionRecord& served) {
  return HasVectorsOf(record, served) && !AddsAttribute(record, served);
}

// Returns the mask of the attributes of `schema` that `served` has with another type.
uint32_t FindRetypedAttributes(const WriteSchema& schema, const pb::VersionRecord& served) {
  uint32_t mask = 0;
  for (const auto& other : served.summary().attributes()) {
    const auto attribute =
        std::ranges::find(schema.attributes, other.name(), &WriteSchema::Attribute::name);
    if (attribute != schema.attributes.end() && !attribute->type_name.empty() &&
        attribute->type_name != other.type()) {
      mask |= 1U << (attribute - schema.attributes.begin());
    }
  }
  return mask;
}

// Whether `served_version` was published without a comparison, although `version` gets its upserts.
// No build has separated the two if they are from release 0.5.0, or from concurrent first builds.
bool MayMixSpaces(const pb::IndexRecord& index, uint64_t version, uint64_t served_version) {
  const pb::VersionRecord& served = index.versions().at(served_version);
  return SharesUpserts(index.versions().at(version), served) &&
         served.same_space_build_version() == 0 &&
         !HaveSameKnownSpace(index, version, served_version);
}

bool WasExportPublished(const pb::IndexRecord& index, const pb::VersionRecord& record) {
  const pb::BuildLogEntry* build = FindBuildLogEntry(index, GetInputVersion(record));
  return build == nullptr || build->state() == pb::BuildLogEntry::STATE_PUBLISHED;
}

// Returns the tags besides `model_tag` that have been served since `min_version` was reserved.
std::set<std::string> ListOtherTags(const pb::IndexRecord& index, const std::string& model_tag,
                                    uint64_t min_version = 0) {
  std::set<std::string> names;
  for (const auto& [name, tag] : index.tags()) {
    if (tag.current_version() != 0) names.insert(name);
  }
  for (const auto& [name, tag] : index.unpublished_tags()) {
    if (tag.last_reserved_version() >= min_version) names.insert(name);
  }
  names.erase(model_tag);
  return names;
}

// Whether the log can have upserts of another tag, or of a former embedding space of the same tag.
bool MayHaveOtherModels(const pb::IndexRecord& index, const pb::VersionRecord& record) {
  return GetWriteSchema(record).space_id != 0 ||
         !ListOtherTags(index, record.summary().model_tag()).empty();
}

bool WasServed(const pb::IndexRecord& index, const std::string& model_tag, uint64_t version) {
  const auto tag = index.tags().find(model_tag);
  const auto unpublished = index.unpublished_tags().find(model_tag);
  return (tag != index.tags().end() && tag->second.previous_version() == version) ||
         (unpublished != index.unpublished_tags().end() &&
          unpublished->second.last_served_version() == version);
}

uint64_t GetExportRevision(const pb::VersionManifest& manifest) {
  return manifest.has_export_revision() ? manifest.export_revision() : manifest.base_revision();
}

absl::StatusOr<uint64_t> ReadExportRevision(ObjectStore& store, const pb::VersionRecord& record) {
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  return GetExportRevision(manifest);
}

// The export revision of the oldest intact version of `model_tag`, or 0 if it has none.
absl::StatusOr<uint64_t> ReadFirstExportRevision(ObjectStore& store, const pb::IndexRecord& index,
                                                 const std::string& model_tag) {
  std::map<uint64_t, const pb::VersionRecord*> records;
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().model_tag() == model_tag) records[version] = &record;
  }
  for (const auto& [version, record] : records) {
    const auto manifest = ReadManifest(store, GetManifestRef(*record));
    if (IsMissingOrDamaged(manifest.status())) continue;
    RETURN_IF_ERROR(manifest.status());
    return manifest->export_revision();
  }
  return 0;
}

// Returns the revisions whose rows the export of `record` may lack, although callers can see them:
// all later ones if `served` is null, and otherwise those that the export of `served` may have.
absl::StatusOr<RevisionRange> FindRevisionsAfterExport(ObjectStore& store,
                                                       const pb::IndexRecord& index,
                                                       const pb::VersionRecord& record,
                                                       const pb::VersionManifest& manifest,
                                                       const pb::VersionRecord* served) {
  RevisionRange range = {GetExportRevision(manifest), UINT64_MAX};
  if (served == nullptr) return range;
  if (GetInputVersion(record) == GetInputVersion(*served)) return RevisionRange();
  const bool is_later_build = GetInputVersion(record) > GetInputVersion(*served);
  if (manifest.has_unknown_revision() && (is_later_build || WasExportPublished(index, record))) {
    // A job that states no revision would otherwise be refused for every row that precedes the tag.
    range.begin = manifest.unknown_revision().max_revision();
  }
  if (!is_later_build) {
    // An export can have any write from before the start of its build.
    const auto input = index.versions().find(GetInputVersion(*served));
    range.end =
        (input != index.versions().end() ? input->second : *served).summary().base_revision();
    return range;
  }
  const auto served_manifest = ReadManifest(store, GetManifestRef(*served));
  // A build must be able to replace a version with lost objects.
  if (IsMissingOrDamaged(served_manifest.status())) return RevisionRange();
  RETURN_IF_ERROR(served_manifest.status());
  range.end = std::max(GetExportRevision(*served_manifest),
                       served_manifest->unknown_revision().max_revision());
  return range;
}

// Whether the trimmed writes after the export of `version` can have upserts for only another tag.
// Those are not held against the previous version, which a rollback would serve too.
bool MayLackTrimmedUpserts(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  const uint64_t min_version = WasExportPublished(index, record) ? GetInputVersion(record) : 0;
  return !WasServed(index, model_tag, version) &&
         !ListOtherTags(index, model_tag, min_version).empty();
}

// Omits an attribute that a served version has with another type, whose values are meant for that.
uint32_t FindUnvalidatedAttributes(const pb::IndexRecord& index, const WriteSchema& schema) {
  uint32_t mask = (1U << schema.attributes.size()) - 1;
  for (const auto& [model_tag, tag] : index.tags()) {
    if (tag.current_version() == 0) continue;
    for (const auto& served : index.versions().at(tag.current_version()).summary().attributes()) {
      const auto attribute =
          std::ranges::find(schema.attributes, served.name(), &WriteSchema::Attribute::name);
      if (attribute == schema.attributes.end()) continue;
      if (!served.type().empty() &&
          (model_tag == schema.model_tag || served.type() != attribute->type_name)) {
        mask &= ~(1U << (attribute - schema.attributes.begin()));
      }
    }
  }
  return mask;
}

// Returns the scope of the writes since the export of `record`, which has `manifest`.
Scope CreateScope(const pb::IndexRecord& index, const pb::VersionRecord& record,
                  const pb::VersionManifest& manifest, bool has_every_vector) {
  const uint64_t export_revision = GetExportRevision(manifest);
  const auto input = index.versions().find(GetInputVersion(record));
  Scope scope{.schema = GetWriteSchema(manifest),
              .revision = std::max(export_revision, index.trimmed_revision()),
              .merged_revision = input != index.versions().end()
                                     ? input->second.summary().base_revision()
                                     : export_revision};
  scope.vector_revision = has_every_vector ? scope.merged_revision : export_revision;
  scope.unvalidated_mask = FindUnvalidatedAttributes(index, scope.schema);
  return scope;
}

std::string DescribeTrimmedWrites(uint64_t revision) {
  return absl::StrFormat(
      "may lack upserted rows or values, which cannot be counted without the trimmed writes after "
      "revision %d",
      revision);
}

// Returns the problem, or an empty string.
absl::StatusOr<std::string> DescribeMissingUpserts(ObjectStore& store, const pb::IndexRecord& index,
                                                   uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  const uint64_t served_version = FindCurrentVersion(index, model_tag);
  const pb::VersionRecord* served =
      served_version != 0 ? &index.versions().at(served_version) : nullptr;
  const bool has_served_upserts = served != nullptr && HasUpsertsOf(record, *served);
  const std::set<std::string> other_tags = ListOtherTags(index, model_tag);
  if (has_served_upserts && !MayHaveOtherModels(index, record)) return "";
  const bool has_every_vector = served != nullptr && HasVectorsOf(record, *served);

  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  RevisionRange range;
  if (has_served_upserts || !other_tags.empty()) {
    ASSIGN_OR_RETURN(range, FindRevisionsAfterExport(store, index, record, manifest, served));
  }
  if (has_served_upserts && range.IsEmpty()) return "";
  Scope scope = CreateScope(index, record, manifest, has_every_vector);
  uint64_t needed_revision = scope.vector_revision;
  if (needed_revision < index.trimmed_revision() && WasServed(index, model_tag, version)) {
    // It has the upserts from before its replacement.
    needed_revision = index.trimmed_revision();
    if (served != nullptr) {
      ASSIGN_OR_RETURN(needed_revision, ReadExportRevision(store, *served));
    }
  }
  if (needed_revision < index.trimmed_revision() && !has_served_upserts) {
    return DescribeTrimmedWrites(needed_revision) + "; build a newer export";
  }
  if (!range.IsEmpty()) {
    if (range.begin < index.trimmed_revision() && MayLackTrimmedUpserts(index, version)) {
      return DescribeTrimmedWrites(range.begin) + "; build a newer export";
    }
    if (has_served_upserts) scope.revision = std::max(scope.revision, range.begin);
    scope.vector_revision = std::min(scope.vector_revision, range.begin);
    scope.paired_revisions = range;
    for (const std::string& other_tag : other_tags) {
      ASSIGN_OR_RETURN(const uint64_t revision, ReadFirstExportRevision(store, index, other_tag));
      scope.other_tags.push_back({other_tag, revision});
    }
  }
  ASSIGN_OR_RETURN(std::string rows,
                   DescribeMissingRows(store, index.name(), scope, manifest.has_signed_ids()));
  if (!rows.empty() && !range.IsEmpty() && scope.revision > index.trimmed_revision() &&
      (has_served_upserts || WasServed(index, model_tag, version))) {
    // The export may have begun between the two upserts of a row. For a new tag, an earlier upsert
    // is more likely a backfill.
    ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index.name()));
    // The log of an index that was created again starts above 0 without being trimmed.
    scope.lookback_revision = std::max(index.trimmed_revision(), log.start_revision);
    ASSIGN_OR_RETURN(rows,
                     DescribeMissingRows(store, index.name(), scope, manifest.has_signed_ids()));
  }
  if (rows.empty()) return "";
  const PendingSchemas pending_schemas = ListPendingSchemas(index);
  if (const auto pending = pending_schemas.find(model_tag);
      served == nullptr && pending != pending_schemas.end() &&
      !scope.schema.ContainsSpace(pending->second.space_id)) {
    return rows +
           ", and the upserts of its tag go to a later build, which may have another model; "
           "build a newer export with its --as-of-revision";
  }
  return rows +
         ": only for another model, as a zero vector under cosine, or without a valid value for an "
         "attribute that it adds; write them for it, build a newer export with its "
         "--as-of-revision";
}

// Describes the UnknownRevision.omitted_ids of `version` that no later write has decided, or
// returns an empty string.
absl::StatusOr<std::string> DescribeOmittedRows(ObjectStore& store, const pb::IndexRecord& index,
                                                uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  if (WasExportPublished(index, record) ||
      ListOtherTags(index, record.summary().model_tag()).empty()) {
    return "";
  }
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  const pb::UnknownRevision& unknown = manifest.unknown_revision();
  std::set<uint64_t> ids(unknown.omitted_ids().begin(), unknown.omitted_ids().end());
  if (ids.empty()) return "";
  if (!unknown.has_more_omitted_ids()) {
    const WriteSchema schema = GetWriteSchema(manifest);
    const auto erase_written_ids = [&](const pb::WriteRecord& write_record) {
      const ProjectedWrite write = ProjectRecord(write_record, schema);
      if (write.kind == pb::WRITE_KIND_UPDATE) return absl::OkStatus();
      for (const uint64_t id : write.ids) ids.erase(id);
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index.name()));
    const uint64_t revision = std::max(unknown.max_revision(), index.trimmed_revision());
    RETURN_IF_ERROR(ReadLogRecords(store, index.name(), revision,
                                   std::max(revision, log.head_revision), erase_written_ids));
    if (ids.empty()) return "";
  }
  return absl::StrFormat(
      "lacks %s%d rows of its export, such as id %s, which were deleted and then upserted only for "
      "another model, because the export may precede the delete; upsert them for its tag, build "
      "the export with its --as-of-revision",
      unknown.has_more_omitted_ids() ? "over " : "", ids.size(),
      FormatId(*ids.begin(), manifest.has_signed_ids()));
}

// Describes the served rows that an export of unknown revision lacks, among those that were
// upserted only for another model before its build, or returns an empty string.
absl::StatusOr<std::string> DescribeUnexportedRows(ObjectStore& store, const pb::IndexRecord& index,
                                                   uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  const uint64_t served_version = FindCurrentVersion(index, model_tag);
  if (served_version == 0 || !MayHaveOtherModels(index, record)) return "";
  const pb::VersionRecord& served = index.versions().at(served_version);
  if (GetInputVersion(record) == GetInputVersion(served)) return "";
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  if (!manifest.has_unknown_revision()) return "";
  ASSIGN_OR_RETURN(const auto ids,
                   FindUnexportedRows(store, index, manifest, GetManifestRef(served)));
  if (ids.empty()) return "";
  return absl::StrFormat(
      "lacks %d rows of the served version, such as id %s, which were upserted only for another "
      "model; upsert them for its tag, delete them, build a newer export with its --as-of-revision",
      ids.size(), FormatId(std::ranges::min(ids), manifest.has_signed_ids()));
}

// Returns the problem, or an empty string.
absl::StatusOr<std::string> DescribeRolledBackUpserts(ObjectStore& store,
                                                      const pb::IndexRecord& index,
                                                      uint64_t version, uint64_t served_version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const pb::VersionRecord& served = index.versions().at(served_version);
  std::string space_change;
  if (MayMixSpaces(index, version, served_version)) {
    ASSIGN_OR_RETURN(space_change, FindSpaceChange(store, served, record));
  }
  const uint32_t retyped_mask = FindRetypedAttributes(GetWriteSchema(record), served);
  if (space_change.empty() && retyped_mask == 0 && HasUpsertsOf(record, served)) return "";
  ASSIGN_OR_RETURN(const uint64_t revision, ReadExportRevision(store, served));
  if (revision < index.trimmed_revision()) return DescribeTrimmedWrites(revision);
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  Scope scope = CreateScope(index, record, manifest, HasVectorsOf(record, served));
  scope.revision = std::max(scope.revision, revision);
  scope.unvalidated_mask |= retyped_mask;
  scope.pairing_timeout = Duration::zero();
  if (!space_change.empty()) {
    // No upsert then counts as one for the version.
    scope.schema.space_id = kNewSpaceId;
    scope.vector_revision = revision;
  }
  ASSIGN_OR_RETURN(std::string rows,
                   DescribeMissingRows(store, index.name(), scope, manifest.has_signed_ids()));
  if (rows.empty() || space_change.empty()) return rows;
  return rows + ", and has the served model's vectors for them";
}

}  // namespace

absl::StatusOr<std::string> FindSpaceChange(ObjectStore& store, const pb::VersionRecord& served,
                                            const pb::VersionRecord& candidate) {
  ASSIGN_OR_RETURN(const auto served_manifest, ReadManifest(store, GetManifestRef(served)));
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(candidate)));
  return FindSpaceChange(store, served_manifest, manifest);
}

std::optional<pb::WriteGuard> CreateWriteGuard(const pb::IndexRecord& index, uint64_t version,
                                               bool is_rollback) {
  if (!index.versions().contains(version) || !ServesAnyTag(index)) return std::nullopt;
  const pb::VersionRecord& record = index.versions().at(version);
  const WriteSchema schema = GetWriteSchema(record);
  uint32_t retyped_mask = 0;
  if (const uint64_t served_version = FindCurrentVersion(index, schema.model_tag)) {
    const pb::VersionRecord& served = index.versions().at(served_version);
    // A publication needs --allow-schema-change for that.
    if (is_rollback) retyped_mask = FindRetypedAttributes(schema, served);
    const bool may_mix_spaces = is_rollback && MayMixSpaces(index, version, served_version);
    if (retyped_mask == 0 && !may_mix_spaces && HasUpsertsOf(record, served)) return std::nullopt;
  }
  pb::WriteGuard guard;
  guard.set_version(version);
  guard.set_attribute_mask(FindUnvalidatedAttributes(index, schema) | retyped_mask);
  return guard;
}

absl::Status CheckRollbackHasUpserts(ObjectStore& store, const pb::IndexRecord& index,
                                     uint64_t version, uint64_t served_version) {
  ASSIGN_OR_RETURN(const std::string problem,
                   DescribeRolledBackUpserts(store, index, version, served_version));
  if (problem.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat("version %d %s", version, problem));
}

absl::Status CheckMissingUpserts(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                                 absl::Status& refusal) {
  if (!index.has_writes()) return absl::OkStatus();
  absl::StatusOr<std::string> problem = DescribeMissingUpserts(store, index, version);
  if (problem.ok() && problem->empty()) problem = DescribeOmittedRows(store, index, version);
  if (problem.ok() && problem->empty()) problem = DescribeUnexportedRows(store, index, version);
  if (IsMissingOrDamaged(problem.status())) {
    problem = absl::StrFormat(
        "may lack upserted rows or values, which cannot be counted: %s; see `flashvec verify`",
        problem.status().message());
  }
  RETURN_IF_ERROR(problem.status());
  if (problem->empty()) return absl::OkStatus();
  refusal = absl::FailedPreconditionError(absl::StrFormat(
      "version %d %s, or publish it with --allow-missing-upserts", version, *problem));
  return absl::OkStatus();
}

}  // namespace flashvec
