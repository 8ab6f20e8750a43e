#include "control/fleet/missing_upserts.h"

#include <algorithm>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "storage/objects/version_files.h"
#include "util/clock.h"
#include "util/hash.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

// About 200 MB. With more, the ids are divided by their hashes, and each part reads the log.
constexpr size_t kMaxEntryCount = 4'000'000;
constexpr uint64_t kPartGrowthFactor = 8;
constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kPairingTimeout = std::chrono::seconds(3);

// A served tag whose upserts need one for the version, before or after them.
struct OtherTag {
  std::string name;
  // Until the tag's first upsert in the log, only the version's upserts above this revision await a
  // pair. Earlier ones may precede the tag.
  uint64_t export_revision = 0;
};

// What to look for in the log.
struct Scope {
  WriteSchema schema;
  // The log is read above it.
  uint64_t revision = 0;
  // The build kept the export's value of an attribute that an upsert up to this revision lacked.
  uint64_t merged_revision = 0;
  std::vector<OtherTag> other_tags;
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
    if (record.kind() == pb::WRITE_KIND_UPSERT) {
      for (const uint64_t id : record.ids()) {
        if (IsInPart(id)) ExpectVector(id, record.model_tag());
      }
    }
    const ProjectedWrite write = ProjectRecord(record, scope_.schema);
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
      if (write.kind == pb::WRITE_KIND_UPDATE) continue;
      for (size_t tag = 0; tag < balances_.size(); ++tag) {
        const bool has_pair =
            has_seen_tag_[tag] || record.revision() > scope_.other_tags[tag].export_revision;
        if (write.kind == pb::WRITE_KIND_DELETE || (has_pair && ++balances_[tag][id] == 0)) {
          balances_[tag].erase(id);
        }
      }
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

  void ExpectVector(uint64_t id, const std::string& model_tag) {
    // An upsert of the version's own space then clears it.
    if (model_tag == scope_.schema.model_tag) missing_masks_[id] |= kVectorBit;
    const auto tag = std::ranges::find(scope_.other_tags, model_tag, &OtherTag::name);
    if (tag == scope_.other_tags.end()) return;
    has_seen_tag_[tag - scope_.other_tags.begin()] = true;
    auto& balances = balances_[tag - scope_.other_tags.begin()];
    int64_t& balance = balances[id];
    balance = std::max<int64_t>(balance - 1, -1);
    if (balance == 0) balances.erase(id);
  }

  const Scope& scope_;
  const uint64_t part_;
  const uint64_t part_count_;
  // By id: the attributes that an upsert could not name, and kVectorBit.
  absl::flat_hash_map<uint64_t, uint32_t> missing_masks_;
  // By other tag and id: the version's upserts that await their pair, or -1 if it lacks one.
  std::vector<absl::flat_hash_map<uint64_t, int64_t>> balances_;
  std::vector<bool> has_seen_tag_;
};

// Returns the ids that are missing at the current head, and are still so after kPairingTimeout.
// Stops with an error if `finder` becomes full.
absl::StatusOr<absl::flat_hash_set<uint64_t>> FindMissingIds(ObjectStore& store,
                                                             const std::string& index,
                                                             uint64_t revision,
                                                             MissingRowFinder& finder) {
  const auto read_to_head = [&](absl::FunctionRef<absl::Status(const pb::WriteRecord&)> consume) {
    ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index));
    const uint64_t head_revision = std::max(revision, log.head_revision);
    return ReadLogRecords(store, index, std::exchange(revision, head_revision), head_revision,
                          consume);
  };
  RETURN_IF_ERROR(read_to_head([&](const pb::WriteRecord& record) {
    finder.AddRecord(record);
    return finder.IsFull() ? absl::ResourceExhaustedError("too many ids") : absl::OkStatus();
  }));
  absl::flat_hash_set<uint64_t> ids = finder.ListMissingIds();
  const TimePoint deadline = Clock::now() + kPairingTimeout;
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

// Returns the problem, or an empty string.
absl::StatusOr<std::string> DescribeMissingRows(ObjectStore& store, const std::string& index,
                                                const Scope& scope, bool has_signed_ids) {
  for (uint64_t part = 0, part_count = 1; part < part_count;) {
    MissingRowFinder finder(scope, part, part_count);
    const auto ids = FindMissingIds(store, index, scope.revision, finder);
    if (finder.IsFull()) {
      part = 0;
      part_count *= kPartGrowthFactor;
      continue;
    }
    RETURN_IF_ERROR(ids.status());
    ++part;
    if (ids->empty()) continue;
    const uint64_t id = std::ranges::min(*ids);
    return absl::StrFormat(
        "lacks %s%d rows, such as id %s, as they were upserted after revision %d: only for another "
        "model, or without an attribute that it adds; write them for it, build a newer export with "
        "its --as-of-revision",
        part_count > 1 ? "about " : "", ids->size() * part_count,
        has_signed_ids ? std::to_string(static_cast<int64_t>(id)) : std::to_string(id),
        scope.revision);
  }
  return "";
}

bool AddsAttribute(const pb::VersionRecord& record, const pb::VersionRecord& served) {
  return std::ranges::any_of(record.summary().attributes(), [&](const auto& attribute) {
    return std::ranges::count(served.summary().attributes(), attribute.name(),
                              &v1::AttributeSchema::name) == 0;
  });
}

bool WasServed(const pb::IndexRecord& index, const std::string& model_tag, uint64_t version) {
  const auto tag = index.tags().find(model_tag);
  const auto unpublished = index.unpublished_tags().find(model_tag);
  return (tag != index.tags().end() && tag->second.previous_version() == version) ||
         (unpublished != index.unpublished_tags().end() &&
          unpublished->second.last_served_version() == version);
}

// Returns the problem, or an empty string.
absl::StatusOr<std::string> DescribeMissingUpserts(ObjectStore& store, const pb::IndexRecord& index,
                                                   uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  const uint64_t served_version = FindCurrentVersion(index, model_tag);
  const pb::VersionRecord* served =
      served_version != 0 ? &index.versions().at(served_version) : nullptr;
  const bool has_every_vector = served != nullptr && SharesUpserts(record, *served);
  if (has_every_vector && !AddsAttribute(record, *served)) return "";

  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(record)));
  const uint64_t export_revision =
      manifest.has_export_revision() ? manifest.export_revision() : manifest.base_revision();
  const auto input = index.versions().find(GetInputVersion(record));
  Scope scope{.schema = GetWriteSchema(manifest),
              .merged_revision = input != index.versions().end()
                                     ? input->second.summary().base_revision()
                                     : export_revision};
  scope.revision = has_every_vector ? scope.merged_revision : export_revision;
  if (scope.revision < index.trimmed_revision() && !WasServed(index, model_tag, version)) {
    return absl::StrFormat(
        "may lack upserted rows or values, which cannot be counted without the trimmed writes "
        "after revision %d; build a newer export",
        scope.revision);
  }
  scope.revision = std::max(scope.revision, index.trimmed_revision());
  for (const auto& [other_tag, tag] : index.tags()) {
    if (served != nullptr || tag.current_version() == 0) continue;
    ASSIGN_OR_RETURN(
        const auto other_manifest,
        ReadManifest(store, GetManifestRef(index.versions().at(tag.current_version()))));
    scope.other_tags.push_back({other_tag, other_manifest.export_revision()});
  }
  return DescribeMissingRows(store, index.name(), scope, manifest.has_signed_ids());
}

}  // namespace

absl::Status CheckMissingUpserts(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                                 absl::Status& refusal) {
  if (!index.has_writes()) return absl::OkStatus();
  absl::StatusOr<std::string> problem = DescribeMissingUpserts(store, index, version);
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
