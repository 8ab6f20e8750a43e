#include "writelog/write_record.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <utility>

#include <absl/strings/str_cat.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/key_conversion.h"
#include "index/types.h"

namespace flashvec {
namespace {

bool HasWellFormedKeys(std::string_view tuples, size_t key_count) {
  for (; key_count > 0; --key_count) {
    const std::optional<std::string_view> key = TryConsumeKey(tuples);
    if (!key || !IsWellFormedKey(*key)) return false;
  }
  return tuples.empty();
}

// Fills `write.columns`. Returns for each its position in the record, if the record has it.
std::vector<std::optional<size_t>> MatchColumns(const pb::WriteRecord& record,
                                                const WriteSchema& schema, ProjectedWrite& write) {
  std::vector<std::optional<size_t>> positions;
  const auto& names = record.attribute_names();
  for (uint32_t column = 0; column < schema.attributes.size(); ++column) {
    auto name = std::ranges::find(names, schema.attributes[column].name);
    const size_t position = name - names.begin();
    if (record.model_tag() != schema.model_tag && position < kMaxAttributeColumnCount &&
        (record.omitted_attribute_mask() >> position & 1) != 0) {
      name = names.end();
    }
    if (name == names.end() && write.kind != pb::WRITE_KIND_UPSERT) continue;
    write.columns.push_back(column);
    positions.emplace_back();
    if (name != names.end()) positions.back() = position;
  }
  return positions;
}

}  // namespace

WriteSchema GetWriteSchema(const pb::VersionManifest& manifest) {
  WriteSchema schema = {manifest.model_tag(), manifest.metric(), manifest.dimension()};
  for (const pb::AttributeColumn& column : manifest.codec().attributes()) {
    schema.attributes.push_back(
        {column.name(),
         column.keys().empty() ? "" : std::string(GetTypeName(GetColumnType(column)))});
  }
  schema.space_id = manifest.space_id();
  schema.joined_space_ids.assign(manifest.joined_space_ids().begin(),
                                 manifest.joined_space_ids().end());
  schema.has_wide_ids = manifest.codec().id_bits() == 64;
  return schema;
}

std::optional<std::string> ProjectKey(std::string_view key, KeyType type) {
  if (type == KeyType::kNull || HasType(key, type)) return std::string(key);
  absl::StatusOr<std::string> converted_key = ConvertKey(key, type);
  return converted_key.ok() ? std::optional(*std::move(converted_key)) : std::nullopt;
}

ProjectedWrite ProjectRecord(const pb::WriteRecord& record, const WriteSchema& schema) {
  ProjectedWrite write = {.revision = record.revision(), .kind = record.kind()};
  if (write.kind == pb::WRITE_KIND_UPSERT &&
      (record.model_tag() != schema.model_tag || !schema.ContainsSpace(record.space_id()) ||
       record.dimension() != schema.dimension)) {
    write.kind = pb::WRITE_KIND_UPDATE;
  }
  const std::vector<std::optional<size_t>> positions = MatchColumns(record, schema, write);
  if (write.kind == pb::WRITE_KIND_UPDATE && positions.empty()) return {write.revision};

  const bool is_upsert = write.kind == pb::WRITE_KIND_UPSERT;
  write.has_signed_ids =
      is_upsert && record.has_signed_ids() && !schema.has_wide_ids &&
      std::ranges::any_of(record.ids(), [](uint64_t id) { return id > INT64_MAX; });
  write.ids.reserve(record.ids_size());
  if (is_upsert) write.vectors.reserve(record.vectors_size());
  std::vector<KeyType> types(write.columns.size());
  std::ranges::transform(write.columns, types.begin(), [&schema](uint32_t column) {
    return ParseTypeName(schema.attributes[column].type_name);
  });
  std::string_view tuples = record.attribute_tuples();
  std::vector<std::string_view> keys(record.attribute_names_size());
  for (size_t row = 0; std::cmp_less(row, record.ids_size()); ++row) {
    for (std::string_view& key : keys) key = ConsumeKey(tuples);
    if (is_upsert) {
      const std::span vector(record.vectors().data() + row * schema.dimension, schema.dimension);
      const auto is_zero = [](float value) { return value == 0; };
      if (schema.metric == kCosine && std::ranges::all_of(vector, is_zero)) continue;
      write.vectors.insert(write.vectors.end(), vector.begin(), vector.end());
    }
    write.ids.push_back(record.ids(static_cast<int>(row)));
    for (size_t i = 0; i < positions.size(); ++i) {
      const std::string_view key = positions[i] ? keys[*positions[i]] : std::string_view();
      AppendKey(ProjectKey(key, types[i]).value_or(""), write.tuples).IgnoreError();
    }
  }
  return write;
}

absl::Status CheckRecord(const pb::WriteRecord& record) {
  const auto create_error = [&](std::string_view field) {
    return absl::DataLossError(
        absl::StrCat("the record of revision ", record.revision(), " has invalid ", field));
  };
  const size_t row_count = record.ids_size();
  if (!pb::WriteKind_IsValid(record.kind()) ||
      (record.kind() == pb::WRITE_KIND_NONE) != (row_count == 0)) {
    return create_error("ids for its kind");
  }
  const auto is_in_range = [](float value) { return std::abs(value) <= kMaxComponentMagnitude; };
  if ((record.kind() == pb::WRITE_KIND_UPSERT) != (record.dimension() > 0) ||
      record.dimension() > kMaxDimension ||
      std::cmp_not_equal(record.vectors_size(), row_count * record.dimension()) ||
      !std::ranges::all_of(record.vectors(), is_in_range)) {
    return create_error("vectors");
  }
  if ((record.kind() == pb::WRITE_KIND_DELETE && !record.attribute_names().empty()) ||
      !HasWellFormedKeys(record.attribute_tuples(), row_count * record.attribute_names_size())) {
    return create_error("attributes");
  }
  return absl::OkStatus();
}

}  // namespace flashvec
