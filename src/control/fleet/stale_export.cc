#include "control/fleet/stale_export.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>

#include "build/space/space_change.h"
#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/key_conversion.h"
#include "index/id_index/id_pages.h"
#include "index/id_index/row_record.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/row_change.h"
#include "writelog/stored_log.h"

namespace flashvec {
namespace {

// These bound the reads of the log, and the lookups in each version.
constexpr size_t kMaxSegmentCount = 256;
constexpr uint64_t kMaxLogBytes = uint64_t{128} << 20;
constexpr size_t kMaxSampleSize = 512;
constexpr size_t kMaxSampledIdsPerCall = 32;
constexpr size_t kLookupThreadCount = 16;
// Four times the squared relative error of float16, which the id index may store.
constexpr double kMaxSquaredRoundingError = 0x1p-20;
// A refusal needs this many more missing writes than present ones, since a source may undo any one.
constexpr int kMinMissingExcess = 2;
constexpr double kMaxFalseRefusalProbability = 1e-3;

// The values that a write sets, or that a version stores.
struct RowValues {
  // A stored row is an upsert, and an absent one a delete.
  pb::WriteKind kind = pb::WRITE_KIND_DELETE;
  std::vector<float> vector;
  absl::flat_hash_map<std::string, std::string> keys_by_attribute;
};

struct SampledWrite {
  uint64_t id = 0;
  // These two describe the last write of the id.
  uint64_t revision = 0;
  RowValues values{.kind = pb::WRITE_KIND_UPDATE};
  // Newest first.
  std::deque<RowValues> earlier_values;
};

// What a row of an export shows about a write. The largest value of the row's fields applies.
enum class Evidence : uint8_t { kNone, kMissing, kPresent };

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

absl::StatusOr<RowValues> ReadStoredRow(ObjectStore& store, const pb::VersionManifest& manifest,
                                        const Codec& codec, uint64_t id) {
  IdLookup lookup(id);
  for (ListId page_id = FindHomePage(manifest, id);; ++page_id.index) {
    if (page_id.index >= GetPartitionOrBucket(manifest, page_id.partition).list_count()) {
      return absl::DataLossError("the last page of a bucket of the id index is full");
    }
    ASSIGN_OR_RETURN(const std::string page,
                     ReadLists(store, manifest, codec, page_id, /*list_count=*/1));
    if (lookup.AddPage(page)) break;
  }
  const std::string record = lookup.TakeRecord();
  if (record.empty()) return RowValues();
  ASSIGN_OR_RETURN(DecodedRow row, DecodeRowRecord(record, manifest.dimension()));
  return CreateRowValues(manifest, pb::WRITE_KIND_UPSERT, std::move(row.vector), row.tuple,
                         UINT32_MAX);
}

// Returns the row of each of `writes`.
absl::StatusOr<std::vector<RowValues>> ReadStoredRows(ObjectStore& store,
                                                      const pb::VersionManifest& manifest,
                                                      std::span<const SampledWrite> writes) {
  std::vector<RowValues> rows(writes.size());
  if (manifest.id_index().buckets().empty()) return rows;
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(manifest.codec()));
  std::vector<absl::StatusOr<RowValues>> results(writes.size());
  RunInParallel(writes.size(), kLookupThreadCount, [&](size_t index) {
    results[index] = ReadStoredRow(store, manifest, codec, writes[index].id);
  });
  for (size_t index = 0; index < writes.size(); ++index) {
    ASSIGN_OR_RETURN(rows[index], std::move(results[index]));
  }
  return rows;
}

// Returns the revision, of at least `min_revision`, after which the writes are sampled.
absl::StatusOr<uint64_t> FindSampleStart(ObjectStore& store, const pb::VersionManifest& manifest,
                                         uint64_t min_revision) {
  uint64_t revision = manifest.export_revision();
  ASSIGN_OR_RETURN(const auto segments,
                   StoredLog(store, manifest.index()).ListSegments(revision - 1, kMaxSegmentCount));
  uint64_t byte_count = 0;
  for (const SegmentObject& segment : segments) {
    revision = segment.previous_revision;
    byte_count += segment.info.size;
    if (byte_count >= kMaxLogBytes) break;
  }
  return std::max(revision, min_revision);
}

// Returns ids whose last write is above `start_revision` and precedes the export, newest first.
absl::StatusOr<std::vector<SampledWrite>> SampleWrites(ObjectStore& store,
                                                       const pb::VersionManifest& manifest,
                                                       uint64_t start_revision) {
  std::deque<uint64_t> ids;
  const auto sample_ids = [&](const pb::WriteRecord& record) {
    const int step = 1 + (record.ids_size() - 1) / static_cast<int>(kMaxSampledIdsPerCall);
    for (int row = 0; row < record.ids_size(); row += step) ids.push_back(record.ids(row));
    while (ids.size() > kMaxSampleSize) ids.pop_front();
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ReadLogRecords(store, manifest.index(), start_revision,
                                 manifest.export_revision(), sample_ids));

  absl::flat_hash_map<uint64_t, SampledWrite> writes_by_id;
  for (const uint64_t id : ids) writes_by_id[id].id = id;
  const WriteSchema schema = GetWriteSchema(manifest);
  const auto add_record = [&](const pb::WriteRecord& record) {
    // The export may already include a later write, and the build has applied it.
    if (record.revision() > manifest.export_revision()) {
      for (const uint64_t id : record.ids()) writes_by_id.erase(id);
      return absl::OkStatus();
    }
    const auto add_values = [&](SampledWrite& write, RowValues values) {
      RowValues earlier = std::exchange(write.values, std::move(values));
      if (write.revision != 0) write.earlier_values.push_front(std::move(earlier));
      write.revision = record.revision();
    };
    const ProjectedWrite projected = ProjectRecord(record, schema);
    // An upsert for another model recreates a deleted row, even if it sets no attribute.
    if (record.kind() == pb::WRITE_KIND_UPSERT && projected.kind != pb::WRITE_KIND_UPSERT) {
      for (const uint64_t id : record.ids()) {
        const auto entry = writes_by_id.find(id);
        if (entry != writes_by_id.end() && entry->second.values.kind == pb::WRITE_KIND_DELETE) {
          add_values(entry->second, {.kind = pb::WRITE_KIND_UPDATE});
        }
      }
    }
    const auto add_change = [&](uint64_t id, RowChange& change) {
      const auto entry = writes_by_id.find(id);
      if (entry == writes_by_id.end()) return;
      add_values(entry->second, CreateRowValues(manifest, change.kind, std::move(change.vector),
                                                change.tuple, change.column_mask));
    };
    ForEachRowChange(projected, schema.attributes.size(), add_change);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ReadLogRecords(store, manifest.index(), start_revision, manifest.base_revision(),
                                 add_record));

  std::vector<SampledWrite> writes;
  for (auto& [id, write] : writes_by_id) {
    if (write.revision != 0) writes.push_back(std::move(write));
  }
  std::ranges::sort(writes, std::greater(),
                    [](const SampledWrite& write) { return std::pair(write.revision, write.id); });
  return writes;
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

// `matches` returns whether its argument agrees with the export in one field, or nothing if it
// lacks that field. A write is present if it changed the field to the exported value, and missing
// if the export has an earlier value instead.
template <typename Matcher>
Evidence CompareField(const SampledWrite& write, const Matcher& matches) {
  const std::optional<bool> has_written_value = matches(write.values);
  if (!has_written_value) return Evidence::kNone;
  for (const RowValues& earlier : write.earlier_values) {
    const std::optional<bool> has_earlier_value = matches(earlier);
    if (!has_earlier_value) continue;
    if (*has_written_value) return *has_earlier_value ? Evidence::kNone : Evidence::kPresent;
    if (*has_earlier_value) return Evidence::kMissing;
  }
  return Evidence::kNone;
}

Evidence CompareValues(const RowValues& row, const SampledWrite& write) {
  Evidence evidence = CompareField(write, [&](const RowValues& values) -> std::optional<bool> {
    if (values.kind != pb::WRITE_KIND_UPSERT) return std::nullopt;
    return AreVectorsEqual(values.vector, row.vector);
  });
  for (const auto& written : write.values.keys_by_attribute) {
    // An upsert sets null for an attribute that only the export supplies.
    if (written.second.empty() && write.values.kind == pb::WRITE_KIND_UPSERT) continue;
    const auto has_key = [&](const RowValues& values) -> std::optional<bool> {
      const auto entry = values.keys_by_attribute.find(written.first);
      if (entry == values.keys_by_attribute.end()) return std::nullopt;
      return entry->second == row.keys_by_attribute.at(written.first);
    };
    evidence = std::max(evidence, CompareField(write, has_key));
  }
  return evidence;
}

Evidence CompareRow(const RowValues& row, const SampledWrite& write) {
  const pb::WriteKind kind = write.values.kind;
  if (row.kind == pb::WRITE_KIND_UPSERT) {
    // The row existed before the delete, even if only in the source.
    if (kind == pb::WRITE_KIND_DELETE) return Evidence::kMissing;
    if (const Evidence evidence = CompareValues(row, write); evidence != Evidence::kNone) {
      return evidence;
    }
  }
  // Without an earlier state, an upsert is assumed to have created its row, and a delete to have
  // removed it.
  if (write.earlier_values.empty() && kind != pb::WRITE_KIND_UPDATE) {
    return kind == row.kind ? Evidence::kPresent : Evidence::kMissing;
  }
  return CompareField(write, [&](const RowValues& values) -> std::optional<bool> {
    if (values.kind == pb::WRITE_KIND_UPDATE) return std::nullopt;
    return values.kind == row.kind;
  });
}

// Whether a correct export rarely has `excess` more missing than present writes in a suffix, given
// the counts before that suffix. If its source undoes writes independently, that probability is
// (missing_count / present_count)^excess.
bool IsExcessSignificant(int excess, int64_t missing_count, int64_t present_count) {
  if (excess < kMinMissingExcess) return false;
  return missing_count == 0 ||
         (missing_count < present_count &&
          std::pow(static_cast<double>(missing_count) / static_cast<double>(present_count),
                   excess) <= kMaxFalseRefusalProbability);
}

// Returns an empty string unless a suffix of the writes is significantly missing from `rows`.
std::string DescribeMissingWrites(const pb::VersionManifest& manifest,
                                  std::span<const SampledWrite> writes,
                                  std::span<const RowValues> rows) {
  std::vector<Evidence> evidence(writes.size());
  std::ranges::transform(rows, writes, evidence.begin(), CompareRow);
  std::string description;
  int compared_count = 0;
  int missing_count = 0;
  int max_excess = 0;
  uint64_t missing_id = 0;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (evidence[index] != Evidence::kNone) ++compared_count;
    if (evidence[index] == Evidence::kMissing && ++missing_count == 1) {
      missing_id = writes[index].id;
    }
    const bool ends_call =
        index + 1 == writes.size() || writes[index + 1].revision != writes[index].revision;
    const int excess = 2 * missing_count - compared_count;
    const std::span older_evidence = std::span(evidence).subspan(index + 1);
    if (!ends_call || excess <= max_excess ||
        !IsExcessSignificant(excess, std::ranges::count(older_evidence, Evidence::kMissing),
                             std::ranges::count(older_evidence, Evidence::kPresent))) {
      continue;
    }
    max_excess = excess;
    description =
        absl::StrFormat("%d of %d sampled writes from revision %d on, such as that of id %s",
                        missing_count, compared_count, writes[index].revision,
                        manifest.has_signed_ids() ? std::to_string(static_cast<int64_t>(missing_id))
                                                  : std::to_string(missing_id));
  }
  return description;
}

absl::Status CompareExport(ObjectStore& store, const pb::IndexRecord& index,
                           const pb::VersionRecord& candidate, const pb::VersionRecord& served,
                           absl::Status& refusal) {
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store, GetManifestRef(candidate)));
  ASSIGN_OR_RETURN(const auto served_manifest, ReadManifest(store, GetManifestRef(served)));
  // Since the served export, its source may have undone any write that it had.
  const uint64_t min_revision =
      std::max(index.trimmed_revision(), served_manifest.export_revision());
  if (manifest.export_revision() <= min_revision) return absl::OkStatus();
  ASSIGN_OR_RETURN(const uint64_t start_revision, FindSampleStart(store, manifest, min_revision));
  ASSIGN_OR_RETURN(std::vector<SampledWrite> writes, SampleWrites(store, manifest, start_revision));

  const auto add_earlier_values = [&](const pb::VersionManifest& earlier) -> absl::Status {
    ASSIGN_OR_RETURN(std::vector<RowValues> rows, ReadStoredRows(store, earlier, writes));
    for (size_t row = 0; row < rows.size(); ++row) {
      if (earlier.base_revision() >= writes[row].revision) continue;
      writes[row].earlier_values.push_back(std::move(rows[row]));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(add_earlier_values(served_manifest));
  // A compaction may have merged the writes into the served version, but not into its predecessor.
  const auto previous =
      index.versions().find(index.tags().at(served.summary().model_tag()).previous_version());
  if (served_manifest.base_revision() > start_revision && previous != index.versions().end()) {
    const auto previous_manifest = ReadManifest(store, GetManifestRef(previous->second));
    const absl::Status status = previous_manifest.ok() ? add_earlier_values(*previous_manifest)
                                                       : previous_manifest.status();
    if (!IsMissingOrDamaged(status)) RETURN_IF_ERROR(status);
  }
  ASSIGN_OR_RETURN(const std::vector<RowValues> rows, ReadStoredRows(store, manifest, writes));
  const std::string description = DescribeMissingWrites(manifest, writes, rows);
  if (description.empty()) return absl::OkStatus();
  refusal = absl::FailedPreconditionError(absl::StrFormat(
      "the export of version %d lacks %s, although --as-of-revision is %d; build it with the "
      "revision at which the export began, or publish it with --allow-stale-export if the source "
      "of the export has undone them",
      manifest.version(), description, manifest.export_revision()));
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckExportHasWrites(ObjectStore& store, const pb::IndexRecord& index,
                                  uint64_t version, absl::Status& refusal) {
  const pb::VersionRecord& candidate = index.versions().at(version);
  // Deletes and updates apply to every tag, so another one has the earlier rows of a new tag.
  const uint64_t served_version = FindCountedVersion(index, candidate.summary().model_tag());
  if (!index.has_writes() || served_version == 0) return absl::OkStatus();
  const pb::VersionRecord& served = index.versions().at(served_version);
  if (GetInputVersion(candidate) == GetInputVersion(served)) {
    return absl::OkStatus();
  }
  const absl::Status status = CompareExport(store, index, candidate, served, refusal);
  return IsMissingOrDamaged(status) || absl::IsOutOfRange(status) ? absl::OkStatus() : status;
}

}  // namespace flashvec
