#include "control/fleet/stale_export.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/key_conversion.h"
#include "index/id_index/row_record.h"
#include "storage/objects/row_records.h"
#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/row_change.h"
#include "writelog/stored_log.h"

namespace flashvec {
namespace {

// The ids of the last writes are compared until this many rows show whether the export has them.
// The limits grow by kGrowthFactor in each round; the last has 65,536 ids and 1 GiB of the log.
// A further round adds a uniform sample of as many older ids.
constexpr size_t kSufficientRowCount = 256;
constexpr size_t kFirstIdCount = 1024;
constexpr size_t kFirstSegmentCount = 1024;
constexpr uint64_t kFirstLogBytes = uint64_t{16} << 20;
constexpr size_t kGrowthFactor = 8;
constexpr size_t kMaxScale = kGrowthFactor * kGrowthFactor;
// Four times the squared relative error of float16, which the id index may store.
constexpr double kMaxSquaredRoundingError = 0x1p-20;
constexpr double kMaxFalseRefusalProbability = 1e-3;

// The values that a write sets, or that a version stores.
struct RowValues {
  // A stored row is an upsert, and an absent one a delete.
  pb::WriteKind kind = pb::WRITE_KIND_DELETE;
  std::vector<float> vector;
  absl::flat_hash_map<std::string, std::string> keys_by_attribute;
};

RowValues CreateRowValues(const pb::VersionManifest& manifest, pb::WriteKind kind,
                          std::vector<float> vector, std::string_view tuple, uint32_t column_mask) {
  RowValues values{.kind = kind, .vector = std::move(vector)};
  for (int column = 0; column < manifest.codec().attributes_size() && !tuple.empty(); ++column) {
    const std::string_view key = ConsumeKey(tuple);
    if ((column_mask >> column & 1) == 0) continue;
    // The stored rows of a float attribute may have integers.
    const pb::AttributeColumn& attribute = manifest.codec().attributes(column);
    std::string& value = values.keys_by_attribute[attribute.name()];
    value = ConvertKey(key, GetColumnType(attribute)).value_or("");
    // An export may have the float32 of a written float64.
    if (GetKeyType(value) == KeyType::kFloat) {
      value = MakeFloatKey(static_cast<float>(DecodeFloatKey(value)));
    }
  }
  return values;
}

bool AreVectorsEqual(std::span<const float> left, std::span<const float> right) {
  if (left.size() != right.size()) return false;
  double squared_distance = 0;
  double squared_norm = 0;
  for (size_t i = 0; i < left.size(); ++i) {
    const double difference = static_cast<double>(left[i]) - right[i];
    squared_distance += difference * difference;
    squared_norm += static_cast<double>(left[i]) * left[i];
  }
  return squared_distance <= kMaxSquaredRoundingError * squared_norm;
}

// At which revisions the fields of one id agreed with its exported row. The fields are the
// existence of the row, its vector and each attribute.
class RowHistory {
 public:
  explicit RowHistory(RowValues exported_row) : exported_row_(std::move(exported_row)) {}

  // The revisions of the calls ascend.
  void AddWrite(uint64_t revision, const RowValues& values) {
    CompareFields(values, [&](const std::string& name, bool agrees) {
      // An upsert sets null for an attribute that only the export supplies.
      const auto key = values.keys_by_attribute.find(name);
      if (!agrees && values.kind == pb::WRITE_KIND_UPSERT &&
          key != values.keys_by_attribute.end() && key->second.empty()) {
        fields_.erase(name);
        return;
      }
      Field& field = fields_[name];
      if (field.states.empty() || field.states.back().agrees != agrees) {
        field.states.push_back({revision, agrees});
      }
    });
    is_deleted_ = values.kind == pb::WRITE_KIND_DELETE ||
                  (is_deleted_ && values.kind == pb::WRITE_KIND_UPDATE);
  }

  // The export may already include a write after its revision, and the build has applied it.
  void AddLaterWrite(const RowValues& values) {
    if (values.kind != pb::WRITE_KIND_UPDATE) return fields_.clear();
    for (const auto& [name, key] : values.keys_by_attribute) fields_.erase(name);
  }

  // It recreates a deleted row in the source, even if it sets no attribute.
  void AddUpsertOfOtherModel() {
    if (std::exchange(is_deleted_, false)) fields_.clear();
  }

  // After all writes. `row` is that of a version with `base_revision`.
  void AddEarlierRow(uint64_t base_revision, const RowValues& row) {
    CompareFields(row, [&](const std::string& name, bool agrees) {
      const auto field = fields_.find(name);
      if (field == fields_.end() || field->second.states.front().revision <= base_revision) return;
      field->second.agreed_before = agrees;
    });
  }

  // Calls `consume` for the revisions that have changed the row's agreement, newest first. `change`
  // is positive if the export resembles the row before that revision more, and negative if less.
  void ForEachChange(absl::FunctionRef<void(uint64_t revision, int change)> consume) const {
    std::map<uint64_t, int, std::greater<>> mismatch_changes;
    for (const auto& [name, field] : fields_) {
      std::optional<bool> agreed = field.agreed_before;
      // Without an earlier state, an upsert is assumed to have created its row. A deleted row
      // existed before, even if only in the source.
      const bool first_agrees = field.states.front().agrees;
      if (name == kExistence && (!agreed || (IsExported() && !first_agrees))) {
        agreed = !first_agrees;
      }
      for (const auto [revision, agrees] : field.states) {
        if (agreed && *agreed != agrees) mismatch_changes[revision] += agrees ? -1 : 1;
        agreed = agrees;
      }
    }
    // A row counts once, however many of its fields differ.
    int total = 0;
    for (const auto [revision, change] : mismatch_changes) {
      const int old_sign = std::clamp(total, -1, 1);
      total += change;
      const int sign = std::clamp(total, -1, 1);
      if (sign != old_sign) consume(revision, sign - old_sign);
    }
  }

 private:
  // No attribute has these names.
  static constexpr char kExistence[] = "/existence";
  static constexpr char kVector[] = "/vector";

  struct State {
    uint64_t revision = 0;
    bool agrees = false;
  };

  struct Field {
    std::optional<bool> agreed_before;
    // Not empty. A write that leaves the agreement unchanged adds none.
    std::vector<State> states;
  };

  bool IsExported() const { return exported_row_.kind == pb::WRITE_KIND_UPSERT; }

  void CompareFields(const RowValues& values,
                     absl::FunctionRef<void(const std::string& name, bool agrees)> consume) const {
    if (values.kind != pb::WRITE_KIND_UPDATE) {
      consume(kExistence, values.kind == exported_row_.kind);
    }
    if (!IsExported()) return;
    if (values.kind == pb::WRITE_KIND_UPSERT) {
      consume(kVector, AreVectorsEqual(values.vector, exported_row_.vector));
    }
    for (const auto& [name, key] : values.keys_by_attribute) {
      const auto exported = exported_row_.keys_by_attribute.find(name);
      if (exported != exported_row_.keys_by_attribute.end()) consume(name, key == exported->second);
    }
  }

  RowValues exported_row_;
  absl::flat_hash_map<std::string, Field> fields_;
  bool is_deleted_ = false;
};

// Has an entry for each of `ids`, which are distinct.
absl::StatusOr<absl::flat_hash_map<uint64_t, RowValues>> ReadStoredRows(
    ObjectStore& store, const pb::VersionManifest& manifest, std::span<const uint64_t> ids) {
  absl::flat_hash_map<uint64_t, RowValues> rows;
  for (const uint64_t id : ids) rows[id];
  const auto decode_row = [&](uint64_t id, std::string_view record) -> absl::Status {
    ASSIGN_OR_RETURN(DecodedRow row, DecodeRowRecord(record, manifest.dimension()));
    rows.at(id) = CreateRowValues(manifest, pb::WRITE_KIND_UPSERT, std::move(row.vector), row.tuple,
                                  UINT32_MAX);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ReadRowRecords(store, manifest, ids, decode_row));
  return rows;
}

// Returns the revision, of at least `min_revision`, after which `scale` allows the log to be read.
absl::StatusOr<uint64_t> FindLogStart(ObjectStore& store, const pb::VersionManifest& manifest,
                                      uint64_t min_revision, size_t scale) {
  uint64_t revision = manifest.export_revision();
  ASSIGN_OR_RETURN(
      const auto segments,
      StoredLog(store, manifest.index()).ListSegments(revision - 1, scale * kFirstSegmentCount));
  uint64_t byte_count = 0;
  for (const SegmentObject& segment : segments) {
    revision = segment.previous_revision;
    byte_count += segment.info.size;
    if (byte_count >= scale * kFirstLogBytes) break;
  }
  return std::max(revision, min_revision);
}

// The ids of the last writes that the export should include.
struct WrittenIds {
  // Distinct.
  std::vector<uint64_t> ids;
  // No other id was written between this revision and the export, unless older ids are sampled.
  uint64_t after_revision = 0;
  // That of the oldest of those writes, of which only some ids may be included.
  uint64_t first_revision = 0;
};

absl::StatusOr<WrittenIds> ListWrittenIds(ObjectStore& store, const pb::VersionManifest& manifest,
                                          uint64_t min_revision, size_t scale,
                                          bool samples_older_ids) {
  ASSIGN_OR_RETURN(const uint64_t start_revision,
                   FindLogStart(store, manifest, min_revision, scale));
  absl::flat_hash_map<uint64_t, uint64_t> revisions_by_id;
  WrittenIds written{.after_revision = start_revision, .first_revision = start_revision + 1};
  const size_t max_id_count = scale * kFirstIdCount;
  // Those with the lowest hashes, by hash.
  std::map<uint64_t, uint64_t> older_ids;
  const auto erase_oldest_ids = [&] {
    std::vector<std::pair<uint64_t, uint64_t>> entries;
    for (const auto [id, revision] : revisions_by_id) entries.emplace_back(revision, id);
    const auto first_kept = entries.end() - static_cast<ptrdiff_t>(max_id_count);
    std::ranges::nth_element(entries, first_kept);
    if (!samples_older_ids) written.first_revision = written.after_revision = first_kept->first;
    for (auto entry = entries.begin(); entry != first_kept; ++entry) {
      revisions_by_id.erase(entry->second);
      if (samples_older_ids) older_ids.emplace(MixBits(entry->second), entry->second);
      if (older_ids.size() > max_id_count) older_ids.erase(std::prev(older_ids.end()));
    }
  };
  const auto add_ids = [&](const pb::WriteRecord& record) {
    for (const uint64_t id : record.ids()) revisions_by_id[id] = record.revision();
    if (revisions_by_id.size() > 2 * max_id_count) erase_oldest_ids();
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(
      ReadLogRecords(store, manifest.index(), start_revision, manifest.export_revision(), add_ids));
  if (revisions_by_id.size() > max_id_count) erase_oldest_ids();
  for (const auto [id, revision] : revisions_by_id) written.ids.push_back(id);
  for (const auto [hash, id] : older_ids) {
    if (!revisions_by_id.contains(id)) written.ids.push_back(id);
  }
  return written;
}

using RowHistories = absl::flat_hash_map<uint64_t, RowHistory>;

absl::Status AddWrites(ObjectStore& store, const pb::VersionManifest& manifest,
                       uint64_t after_revision, RowHistories& histories) {
  const WriteSchema schema = GetWriteSchema(manifest);
  const auto add_record = [&](const pb::WriteRecord& record) {
    const ProjectedWrite projected = ProjectRecord(record, schema);
    if (record.kind() == pb::WRITE_KIND_UPSERT && projected.kind != pb::WRITE_KIND_UPSERT) {
      for (const uint64_t id : record.ids()) {
        if (histories.contains(id)) histories.at(id).AddUpsertOfOtherModel();
      }
    }
    ForEachRowChange(projected, schema.attributes.size(), [&](uint64_t id, RowChange& change) {
      const auto history = histories.find(id);
      if (history == histories.end()) return;
      const RowValues values = CreateRowValues(manifest, change.kind, std::move(change.vector),
                                               change.tuple, change.column_mask);
      if (record.revision() > manifest.export_revision()) {
        history->second.AddLaterWrite(values);
      } else {
        history->second.AddWrite(record.revision(), values);
      }
    });
    return absl::OkStatus();
  };
  return ReadLogRecords(store, manifest.index(), after_revision, manifest.base_revision(),
                        add_record);
}

// Returns the versions that have the rows of `reference` at some revision, by descending revision.
std::vector<const pb::VersionRecord*> ListEarlierVersions(const pb::IndexRecord& index,
                                                          const pb::VersionRecord& reference,
                                                          const pb::VersionRecord& candidate) {
  const auto tag = index.tags().find(reference.summary().model_tag());
  std::vector<const pb::VersionRecord*> records;
  for (const auto& [version, record] : index.versions()) {
    if (GetInputVersion(record) == GetInputVersion(candidate)) continue;
    if (GetInputVersion(record) == GetInputVersion(reference) ||
        (tag != index.tags().end() && tag->second.previous_version() == version)) {
      records.push_back(&record);
    }
  }
  std::ranges::sort(records, std::greater(), [](const pb::VersionRecord* record) {
    return std::pair(record->summary().base_revision(), record->summary().build_version());
  });
  return records;
}

// What the exported row of an id shows about one revision; see RowHistory::ForEachChange.
struct Evidence {
  uint64_t revision = 0;
  uint64_t id = 0;
  int change = 0;
  // Whether it is the newest of its id, so that `change` says whether the row lacks a write.
  bool is_last = false;
};

// The result is newest first.
absl::StatusOr<std::vector<Evidence>> CollectEvidence(
    ObjectStore& store, const pb::VersionManifest& manifest,
    std::span<const pb::VersionRecord* const> earlier_versions, const WrittenIds& written,
    uint64_t min_revision) {
  RowHistories histories;
  {
    ASSIGN_OR_RETURN(auto rows, ReadStoredRows(store, manifest, written.ids));
    for (auto& [id, row] : rows) histories.emplace(id, std::move(row));
  }
  // A compaction may have merged the writes into the served version, but not into an earlier one.
  uint64_t start_revision = written.first_revision - 1;
  const auto base = std::ranges::find_if(earlier_versions, [&](const pb::VersionRecord* record) {
    return record->summary().base_revision() <= start_revision;
  });
  if (base != earlier_versions.end()) {
    earlier_versions = {earlier_versions.begin(), base + 1};
    const uint64_t base_revision = std::max(min_revision, (*base)->summary().base_revision());
    ASSIGN_OR_RETURN(start_revision, FindLogStart(store, manifest, base_revision, kMaxScale));
  }
  RETURN_IF_ERROR(AddWrites(store, manifest, start_revision, histories));
  for (const pb::VersionRecord* record : std::views::reverse(earlier_versions)) {
    const auto earlier = ReadManifest(store, GetManifestRef(*record));
    const auto rows =
        earlier.ok() ? ReadStoredRows(store, *earlier, written.ids) : earlier.status();
    if (IsMissingOrDamaged(rows.status())) continue;
    RETURN_IF_ERROR(rows.status());
    for (const auto& [id, row] : *rows) {
      histories.at(id).AddEarlierRow(earlier->base_revision(), row);
    }
    break;
  }

  std::vector<Evidence> evidence;
  for (const auto& [id, history] : histories) {
    bool is_last = true;
    history.ForEachChange([&](uint64_t revision, int change) {
      if (revision < written.first_revision) return;
      evidence.push_back({revision, id, change, std::exchange(is_last, false)});
    });
  }
  std::ranges::sort(evidence, std::greater(),
                    [](const Evidence& each) { return std::pair(each.revision, each.id); });
  return evidence;
}

// Whether a correct export rarely has `excess` more missing than present writes in a suffix, given
// the counts before that suffix. If its source undoes writes independently, that probability is
// (missing_count / present_count)^excess.
bool IsExcessSignificant(int excess, int64_t missing_count, int64_t present_count) {
  return missing_count == 0 ||
         (missing_count < present_count &&
          std::pow(static_cast<double>(missing_count) / static_cast<double>(present_count),
                   excess) <= kMaxFalseRefusalProbability);
}

bool IsMissing(const Evidence& evidence) { return evidence.is_last && evidence.change > 0; }

// Returns an empty string unless an earlier revision explains significantly more exported rows. The
// source is known to have undone `undone_count` further writes.
std::string DescribeMissingWrites(const pb::VersionManifest& manifest,
                                  std::span<const Evidence> evidence, int64_t undone_count) {
  const int64_t total_missing_count = undone_count + std::ranges::count_if(evidence, IsMissing);
  const int64_t total_count = undone_count + std::ranges::count_if(evidence, &Evidence::is_last);
  std::string description;
  int compared_count = 0;
  int missing_count = 0;
  int excess = 0;
  int max_excess = 0;
  uint64_t missing_id = 0;
  for (size_t index = 0; index < evidence.size(); ++index) {
    const Evidence& each = evidence[index];
    if (each.is_last) ++compared_count;
    if (IsMissing(each) && ++missing_count == 1) missing_id = each.id;
    excess += each.change;
    const bool ends_call =
        index + 1 == evidence.size() || evidence[index + 1].revision != each.revision;
    const int64_t older_missing_count = total_missing_count - missing_count;
    if (!ends_call || excess <= max_excess || missing_count == 0 ||
        !IsExcessSignificant(excess, older_missing_count,
                             total_count - compared_count - older_missing_count)) {
      continue;
    }
    max_excess = excess;
    description =
        absl::StrFormat("%d of %d sampled writes from revision %d on, such as that of id %s",
                        missing_count, compared_count, each.revision,
                        manifest.has_signed_ids() ? std::to_string(static_cast<int64_t>(missing_id))
                                                  : std::to_string(missing_id));
  }
  return description;
}

// The last writes that an export should include, and what its rows show about them.
struct WriteSample {
  WrittenIds written;
  std::vector<Evidence> evidence;

  bool IsSufficient() const {
    return std::cmp_greater_equal(std::ranges::count_if(evidence, &Evidence::is_last),
                                  kSufficientRowCount);
  }
};

// Considers only the writes after `min_revision`.
absl::StatusOr<WriteSample> SampleWrites(ObjectStore& store, const pb::VersionManifest& manifest,
                                         std::span<const pb::VersionRecord* const> earlier_versions,
                                         uint64_t min_revision) {
  WriteSample sample{.written = {.after_revision = min_revision}};
  if (manifest.export_revision() <= min_revision) return sample;
  for (size_t scale = 1; scale <= kMaxScale * kGrowthFactor; scale *= kGrowthFactor) {
    ASSIGN_OR_RETURN(sample.written,
                     ListWrittenIds(store, manifest, min_revision, std::min(scale, kMaxScale),
                                    /*samples_older_ids=*/scale > kMaxScale));
    ASSIGN_OR_RETURN(sample.evidence, CollectEvidence(store, manifest, earlier_versions,
                                                      sample.written, min_revision));
    if (sample.written.after_revision == min_revision || sample.IsSufficient()) break;
  }
  return sample;
}

// DescribeMissingWrites for a sample that extends into the export of `served`. A write that this
// lacks too was undone by the source, and has been accepted as such.
absl::StatusOr<std::string> DescribeMissingServedWrites(
    ObjectStore& store, const pb::VersionManifest& manifest, const pb::VersionManifest& served,
    std::span<const pb::VersionRecord* const> earlier_versions, uint64_t min_revision) {
  ASSIGN_OR_RETURN(WriteSample sample,
                   SampleWrites(store, manifest, earlier_versions, min_revision));
  WrittenIds& written = sample.written;
  written.ids.clear();
  for (const Evidence& each : sample.evidence) {
    if (IsMissing(each) && each.revision <= served.export_revision()) {
      written.ids.push_back(each.id);
    }
  }
  if (written.ids.empty()) return "";
  ASSIGN_OR_RETURN(const std::vector<Evidence> served_evidence,
                   CollectEvidence(store, served, earlier_versions, written, min_revision));
  absl::flat_hash_set<uint64_t> undone_ids;
  for (const Evidence& each : served_evidence) {
    if (IsMissing(each)) undone_ids.insert(each.id);
  }
  std::erase_if(sample.evidence,
                [&](const Evidence& each) { return undone_ids.contains(each.id); });
  return DescribeMissingWrites(manifest, sample.evidence, std::ssize(undone_ids));
}

// `reference` may be null.
absl::Status CompareExport(ObjectStore& store, const pb::IndexRecord& index,
                           const pb::VersionRecord& candidate, const pb::VersionRecord* reference,
                           absl::Status& refusal) {
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(candidate)));
  ASSIGN_OR_RETURN(uint64_t log_revision, StoredLog(store, index.name()).FindStartRevision());
  log_revision = std::max(log_revision, index.trimmed_revision());
  pb::VersionManifest served;
  std::vector<const pb::VersionRecord*> earlier_versions;
  if (reference != nullptr) {
    ASSIGN_OR_RETURN(served, ReadManifest(store, GetManifestRef(*reference)));
    earlier_versions = ListEarlierVersions(index, *reference, candidate);
  }
  const uint64_t min_revision = std::max(log_revision, served.export_revision());
  ASSIGN_OR_RETURN(const WriteSample sample,
                   SampleWrites(store, manifest, earlier_versions, min_revision));
  std::string description = DescribeMissingWrites(manifest, sample.evidence, /*undone_count=*/0);
  // The writes since the served export are too few to show that this one is not older.
  if (description.empty() && min_revision > log_revision && !sample.IsSufficient() &&
      sample.written.after_revision == min_revision) {
    ASSIGN_OR_RETURN(description, DescribeMissingServedWrites(store, manifest, served,
                                                              earlier_versions, log_revision));
  }
  if (description.empty()) return absl::OkStatus();
  refusal = absl::FailedPreconditionError(absl::StrFormat(
      "the export of version %d lacks %s, although --as-of-revision is %d; build it with the "
      "revision at which the export began, or publish it with --allow-stale-export if the source "
      "of the export has undone them",
      manifest.version(), description, manifest.export_revision()));
  return absl::OkStatus();
}

// Returns a version that has been served, or null. Deletes and updates apply to every tag, so
// another one has the earlier rows of a new tag.
const pb::VersionRecord* FindReferenceVersion(const pb::IndexRecord& index,
                                              const std::string& model_tag) {
  uint64_t version = FindCountedVersion(index, model_tag);
  for (const auto& [name, tag] : index.unpublished_tags()) {
    if (ServesAnyTag(index) || !index.versions().contains(tag.last_served_version())) continue;
    if (name == model_tag) return &index.versions().at(tag.last_served_version());
    version = std::max(version, tag.last_served_version());
  }
  return version != 0 ? &index.versions().at(version) : nullptr;
}

}  // namespace

absl::Status CheckExportHasWrites(ObjectStore& store, const pb::IndexRecord& index,
                                  uint64_t version, absl::Status& refusal) {
  if (!index.has_writes()) return absl::OkStatus();
  const pb::VersionRecord& candidate = index.versions().at(version);
  const pb::VersionRecord* reference = FindReferenceVersion(index, candidate.summary().model_tag());
  if (reference != nullptr && GetInputVersion(candidate) == GetInputVersion(*reference)) {
    return absl::OkStatus();
  }
  const absl::Status status = CompareExport(store, index, candidate, reference, refusal);
  return IsMissingOrDamaged(status) || absl::IsOutOfRange(status) ? absl::OkStatus() : status;
}

}  // namespace flashvec
