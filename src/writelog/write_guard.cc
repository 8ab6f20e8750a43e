#include "writelog/write_guard.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_dictionary.h"
#include "util/status_macros.h"
#include "writelog/pending_schemas.h"

namespace flashvec {

void VisitInvalidValues(const pb::WriteRecord& record, const WriteSchema& schema,
                        uint32_t attribute_mask,
                        absl::FunctionRef<void(uint64_t id, size_t column)> visit) {
  const auto& attributes = schema.attributes;
  // For each attribute of `record`. kNull accepts every value.
  std::vector<std::pair<KeyType, size_t>> types_and_columns;
  for (const std::string& name : record.attribute_names()) {
    const size_t column =
        std::ranges::find(attributes, name, &WriteSchema::Attribute::name) - attributes.begin();
    const bool is_checked = column < attributes.size() && (attribute_mask >> column & 1) != 0;
    types_and_columns.emplace_back(
        is_checked ? ParseTypeName(attributes[column].type_name) : KeyType::kNull, column);
  }
  const auto is_unchecked = [](const auto& entry) { return entry.first == KeyType::kNull; };
  if (std::ranges::all_of(types_and_columns, is_unchecked)) return;
  std::string_view keys = record.attribute_tuples();
  for (const uint64_t id : record.ids()) {
    for (const auto& [type, column] : types_and_columns) {
      if (!ProjectKey(ConsumeKey(keys), type)) visit(id, column);
    }
  }
}

absl::Status CheckWriteGuard(const pb::IndexRecord& index, const pb::WriteGuard& guard,
                             const pb::WriteRecord& record) {
  const WriteSchema schema = GetWriteSchema(index.versions().at(guard.version()));
  std::string problem;
  if (record.kind() == pb::WRITE_KIND_UPSERT && record.model_tag() == schema.model_tag) {
    const ProjectedWrite write = ProjectRecord(record, schema);
    if (write.kind != pb::WRITE_KIND_UPSERT) {
      problem = "its vectors, which are for another embedding space";
    } else if (std::cmp_less(write.ids.size(), record.ids_size())) {
      problem = "a zero vector under the metric cosine";
    }
  }
  VisitInvalidValues(record, schema, guard.attribute_mask(), [&](uint64_t /*id*/, size_t column) {
    if (!problem.empty()) return;
    problem = absl::StrFormat("a value of attribute '%s', which has the type %s",
                              schema.attributes[column].name, schema.attributes[column].type_name);
  });
  if (problem.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "index \"%s\" is switching to version %d, which cannot hold this write: %s; write the rows "
      "for that version once it is served",
      index.name(), guard.version(), problem));
}

absl::Status CheckWriteGuards(const pb::IndexRecord& index, const pb::AppendRequest& request) {
  for (const auto& [model_tag, tag] : index.tags()) {
    const uint64_t version = tag.write_guard().version();
    if (version == 0) continue;
    const auto validating_version = index.versions().find(request.version());
    const bool is_pending = version == tag.pending_version() && !tag.is_pending_canary();
    const bool has_replaced = version == tag.current_version() && version != request.version() &&
                              validating_version != index.versions().end() &&
                              validating_version->second.summary().model_tag() == model_tag;
    if (is_pending || has_replaced) {
      RETURN_IF_ERROR(CheckWriteGuard(index, tag.write_guard(), request.record()));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
