#include "build/stages/routed_writes.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/space/export_space.h"
#include "build/space/space_change.h"
#include "build/stages/attribute_types.h"
#include "build/stages/merge_writes.h"
#include "build/task/shuffle.h"
#include "build/task/task_limits.h"
#include "build/verification/multiset_digest.h"
#include "storage/objects/row_records.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

// A write takes about this much in a task, besides its values.
constexpr uint64_t kLoadedWriteBytes = 200;
constexpr size_t kMaxCombinedIdCount = 100'000;

bool CanRepresent(ElementType type, float value) {
  constexpr float kMaxFloat16 = 65'504;
  // The digest of a row depends on the sign of a zero.
  const bool is_integer = value == std::trunc(value) && (value != 0 || !std::signbit(value));
  switch (type) {
    case ElementType::kUint8:
      return value >= 0 && value <= UINT8_MAX && is_integer;
    case ElementType::kInt8:
      return value >= INT8_MIN && value <= INT8_MAX && is_integer;
    case ElementType::kFloat16:
      return std::abs(value) <= kMaxFloat16 &&
             static_cast<float>(static_cast<_Float16>(value)) == value;
    default:
      return true;
  }
}

// A BLOB_ROUTED_WRITES payload has the varints of the last revision, the kind, the column mask,
// `has_upsert` and the recreation revision, then the tuple, and the id with any float32 components.
VectorFormat GetChangeFormat(const RowChange& change) {
  return {kL2, change.vector.size(), ElementType::kFloat32};
}

std::string EncodeChange(uint64_t revision, uint64_t id, const RowChange& change) {
  std::string payload;
  AppendVarint(revision, payload);
  AppendVarint(change.kind, payload);
  AppendVarint(change.column_mask, payload);
  AppendVarint(change.has_upsert ? 1 : 0, payload);
  AppendVarint(change.recreation_revision, payload);
  payload += change.tuple;
  GetChangeFormat(change).Append(id, change.vector, payload);
  return payload;
}

// `payload` lacks its revision. Returns the id.
absl::StatusOr<uint64_t> DecodeChange(const pb::BuildLayout& layout, std::string_view payload,
                                      RowChange& change) {
  ASSIGN_OR_RETURN(const uint64_t kind, ConsumeVarint(payload));
  change.kind = static_cast<pb::WriteKind>(kind);
  ASSIGN_OR_RETURN(change.column_mask, ConsumeVarint(payload));
  ASSIGN_OR_RETURN(change.has_upsert, ConsumeVarint(payload));
  ASSIGN_OR_RETURN(change.recreation_revision, ConsumeVarint(payload));
  ASSIGN_OR_RETURN(change.tuple, ConsumeAttributeTuple(layout.attribute_type_keys_size(), payload));
  if (change.kind != pb::WRITE_KIND_UPSERT) return ConsumeValue<uint64_t>(payload);
  change.vector.resize(layout.dimension());
  return GetChangeFormat(change).Consume(payload, change.vector);
}

// The attribute types of an export are known only after all of its rows have been routed.
absl::StatusOr<WriteSchema> ReadWriteSchema(const TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.has_rebuilt_manifest()) {
    ASSIGN_OR_RETURN(const auto base, ReadManifest(context.store(), spec.rebuilt_manifest()));
    return GetWriteSchema(base);
  }
  WriteSchema schema{spec.model_tag(), spec.metric(), context.layout().dimension()};
  schema.space_id = context.layout().space_id();
  schema.joined_space_ids = ListJoinedSpaceIds(spec, context.layout());
  for (const std::string& name : spec.input_options().attribute_columns()) {
    schema.attributes.push_back({name});
  }
  return schema;
}

// An export of unknown revision may be newer than a delete and the upsert for another model that
// created the row again, and is then the only source of the row's vector. If the model is served,
// its version decides whether such a row exists, and otherwise the export does. Unless the served
// version has the row, the publication counts it as a missing upsert.
//
// Returns that version, if the revision is unknown.
absl::StatusOr<std::optional<pb::VersionManifest>> ReadServedVersionOfSpace(
    const TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  if (!spec.is_input_revision_unknown() || !spec.has_served_manifest()) return std::nullopt;
  absl::StatusOr<pb::VersionManifest> served =
      ReadManifest(context.store(), spec.served_manifest());
  if (IsMissingOrDamaged(served.status())) return std::nullopt;
  RETURN_IF_ERROR(served.status());
  if (served->model_tag() != spec.model_tag() ||
      served->space_id() != context.layout().space_id()) {
    return std::nullopt;
  }
  return *std::move(served);
}

// Cancels the deletes of the recreated rows that exist; see ReadServedVersionOfSpace.
absl::Status RetainRecreatedRows(const TaskContext& context, WriteOverlay& overlay) {
  std::vector<uint64_t> ids;
  for (const auto& [id, change] : overlay.changes()) {
    if (change.IsRecreated()) ids.push_back(id);
  }
  if (ids.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto served, ReadServedVersionOfSpace(context));
  // The id index of the served version does not reflect a later delete.
  std::erase_if(ids, [&](uint64_t id) {
    return served && overlay.changes().at(id).recreation_revision > served->base_revision();
  });
  const auto retain_row = [&](uint64_t id, std::string_view /*record*/) {
    overlay.changes().at(id).kind = pb::WRITE_KIND_UPDATE;
    return absl::OkStatus();
  };
  if (served && !served->id_index().buckets().empty()) {
    absl::Status status = ReadRowRecords(context.store(), *served, ids, retain_row);
    // A build must be able to replace a version with lost objects.
    if (!IsMissingOrDamaged(status)) return status;
  }
  for (const uint64_t id : ids) {
    // After an upsert for this model, only its served version can show that the export is newer.
    if (!overlay.changes().at(id).has_upsert) RETURN_IF_ERROR(retain_row(id, ""));
  }
  return absl::OkStatus();
}

// An export may have an attribute that the version of an upsert lacked, and keeps its values. An
// upsert for another model sets RowChange::recreation_revision.
void ReplayRecord(const pb::BuildSpec& spec, const pb::WriteRecord& record,
                  const WriteSchema& schema, const ProjectedWrite& write, WriteOverlay& overlay) {
  uint32_t kept_mask = 0;
  for (size_t column = 0; column < schema.attributes.size(); ++column) {
    if (std::ranges::count(record.attribute_names(), schema.attributes[column].name) == 0 &&
        !spec.has_rebuilt_manifest()) {
      kept_mask |= 1U << column;
    }
  }
  ForEachRowChange(write, schema.attributes.size(), [&](uint64_t id, RowChange& change) {
    change.column_mask &= ~kept_mask;
    overlay.AddChange(id, change);
  });
  if (spec.is_input_revision_unknown() && record.kind() == pb::WRITE_KIND_UPSERT &&
      write.kind != pb::WRITE_KIND_UPSERT) {
    std::string_view no_keys;
    const RowChange change{.tuple = ConsumeSetKeys(0, schema.attributes.size(), no_keys),
                           .recreation_revision = record.revision()};
    for (const uint64_t id : record.ids()) overlay.AddChange(id, change);
  }
}

// Converts the written values to the types of an export, as ProjectRecord does for a version. An
// export of unknown revision that changes a type keeps its own value where that is impossible.
absl::Status ProjectOntoExport(const TaskContext& context, WriteOverlay& overlay) {
  const pb::BuildSpec& spec = context.spec();
  const auto& names = spec.input_options().attribute_columns();
  ASSIGN_OR_RETURN(auto served_types, ReadServedAttributeTypes(spec, context.store()));
  std::vector<KeyType> types;
  for (int column = 0; column < names.size(); ++column) {
    const KeyType type = GetKeyType(context.layout().attribute_type_keys(column));
    const bool has_values = type != KeyType::kNull && type != KeyType::kEmptyList;
    types.push_back(has_values ? type : GetDefaultAttributeType(context.layout(), column));
  }
  RETURN_IF_ERROR(RetainRecreatedRows(context, overlay));
  for (auto& [id, change] : overlay.changes()) {
    const std::string tuple = std::exchange(change.tuple, {});
    std::string_view keys = tuple;
    for (int column = 0; column < names.size(); ++column) {
      const std::optional<std::string> key = ProjectKey(ConsumeKey(keys), types[column]);
      RETURN_IF_ERROR(AppendKey(key.value_or(""), change.tuple));
      if (!key && spec.is_input_revision_unknown() &&
          types[column] != served_types[names[column]]) {
        change.column_mask &= ~(1U << column);
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RunRouteWritesTask(TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  const pb::BuildLayout& layout = context.layout();
  pb::TaskSummary& summary = context.summary();
  *summary.mutable_layout() = layout;
  ASSIGN_OR_RETURN(const WriteSchema schema, ReadWriteSchema(context));
  const auto fits_element_type = [&](float value) {
    return CanRepresent(static_cast<ElementType>(layout.element_type()), value);
  };
  ShuffleWriter writer(context, pb::BLOB_ROUTED_WRITES);
  WriteOverlay overlay(layout.dimension());
  const auto send_changes = [&](uint64_t revision) {
    std::vector<uint64_t> ids;
    for (const auto& [id, change] : overlay.changes()) ids.push_back(id);
    std::ranges::sort(ids);
    for (const uint64_t id : ids) {
      const RowChange change = std::move(overlay.changes().extract(id).mapped());
      if (!std::ranges::all_of(change.vector, fits_element_type)) {
        summary.mutable_layout()->set_element_type(static_cast<uint32_t>(ElementType::kFloat32));
      }
      const std::string payload = EncodeChange(revision, id, change);
      AddToDigest(HashBytes(payload), *summary.mutable_sent_row_digest());
      RETURN_IF_ERROR(writer.Add(GetMergeBucket(id, layout.merge_bucket_count()), payload));
    }
    return absl::OkStatus();
  };
  const auto route_record = [&](const pb::WriteRecord& record) {
    const ProjectedWrite write = ProjectRecord(record, schema);
    summary.set_has_signed_writes(summary.has_signed_writes() || write.has_signed_ids);
    ReplayRecord(spec, record, schema, write, overlay);
    if (overlay.changes().size() >= kMaxCombinedIdCount) {
      RETURN_IF_ERROR(send_changes(record.revision()));
    }
    return context.CheckCancelled();
  };
  RETURN_IF_ERROR(ReadLogRecords(context.store(), spec.index(), spec.input_revision(),
                                 spec.base_revision(), route_record));
  RETURN_IF_ERROR(send_changes(spec.base_revision()));
  return writer.Flush();
}

absl::StatusOr<WriteOverlay> ReadBucketWrites(TaskContext& context, uint32_t bucket) {
  const BlobSpan segments = context.blobs().Find(pb::BLOB_ROUTED_WRITES, bucket);
  const uint64_t write_count = SumRecordCounts(segments);
  RETURN_IF_ERROR(RequireWorkerMemory(context.spec(), /*thread_count=*/1,
                                      2 * SumBlobBytes(segments) + kLoadedWriteBytes * write_count,
                                      absl::StrCat(write_count, " writes")));
  std::vector<std::pair<uint64_t, std::string>> payloads_by_revision;
  RETURN_IF_ERROR(context.ReadRecords(segments, [&](Record record) {
    AddToDigest(HashBytes(record.payload), *context.summary().mutable_received_row_digest());
    ASSIGN_OR_RETURN(const uint64_t revision, ConsumeVarint(record.payload));
    payloads_by_revision.emplace_back(revision, record.payload);
    return absl::OkStatus();
  }));
  std::ranges::sort(payloads_by_revision);

  WriteOverlay overlay(context.layout().dimension());
  for (const auto& [revision, payload] : payloads_by_revision) {
    RowChange change;
    ASSIGN_OR_RETURN(const uint64_t id, DecodeChange(context.layout(), payload, change));
    overlay.AddChange(id, change);
  }
  if (!context.spec().has_rebuilt_manifest()) RETURN_IF_ERROR(ProjectOntoExport(context, overlay));
  return overlay;
}

}  // namespace flashvec
