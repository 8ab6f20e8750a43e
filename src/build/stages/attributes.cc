#include "build/stages/attributes.h"

#include <algorithm>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/group_summary.h"
#include "util/status_macros.h"

namespace flashvec {

AttributeCollector::AttributeCollector(const pb::BuildSpec& spec) {
  for (const std::string& name : spec.input_options().attribute_columns()) {
    builders_.emplace_back(name);
  }
}

absl::Status AttributeCollector::AddBatch(const InputBatch& batch) {
  for (std::string_view tuple : batch.attribute_tuples) {
    for (DictionaryBuilder& builder : builders_) RETURN_IF_ERROR(builder.AddKey(ConsumeKey(tuple)));
  }
  return absl::OkStatus();
}

absl::Status AttributeCollector::WriteKeys(TaskContext& context) const {
  for (uint32_t column = 0; column < builders_.size(); ++column) {
    RETURN_IF_ERROR(
        context.WriteMessage(pb::BLOB_ATTRIBUTE_KEYS, column, builders_[column].ExportKeys()));
  }
  return absl::OkStatus();
}

absl::StatusOr<AttributeColumns> AttributeCollector::BuildColumns(const TaskContext& context) {
  const auto import_keys = [this](const pb::Blob& blob, const std::string& bytes) {
    pb::AttributeColumn exported;
    CHECK(exported.ParseFromString(bytes));
    return builders_.at(blob.key()).ImportKeys(exported);
  };
  RETURN_IF_ERROR(context.ReadBlobs(context.blobs().Find(pb::BLOB_ATTRIBUTE_KEYS), import_keys));
  AttributeColumns columns;
  for (const DictionaryBuilder& builder : builders_) {
    pb::AttributeColumn& column = *columns.Add();
    ASSIGN_OR_RETURN(column, builder.BuildColumn());
    column.set_has_value_lists(column.name() ==
                               context.spec().input_options().selective_attribute());
  }
  return columns;
}

std::vector<uint64_t> EncodeAttributes(const AttributeColumns& columns, const InputBatch& batch) {
  std::vector<uint64_t> codes;
  for (const auto& tuple : batch.attribute_tuples) AppendAttributeCodes(columns, tuple, codes);
  return codes;
}

std::vector<uint64_t> EncodeAttributes(const AttributeColumns& columns, const VectorFormat& format,
                                       const VectorRecords& records) {
  std::vector<uint64_t> codes;
  for (const std::string_view payload : records.payloads) {
    AppendAttributeCodes(columns, payload.substr(format.payload_bytes()), codes);
  }
  return codes;
}

absl::Status AddAttributeSummaries(const Codec& codec, std::string_view lists,
                                   std::span<std::string> group_blocks) {
  if (codec.ToProto().attributes().empty()) return absl::OkStatus();
  const bool has_value_lists =
      std::ranges::any_of(codec.ToProto().attributes(), &pb::AttributeColumn::has_value_lists);
  for (std::string& bytes : group_blocks) {
    ASSIGN_OR_RETURN(GroupBlock block, GroupBlock::Parse(codec.dimension(), bytes));
    block.set_attribute_summary(
        SummarizeAttributes(codec,
                            lists.substr(block.first_list().index * codec.list_bytes(),
                                         block.list_count() * codec.list_bytes()),
                            has_value_lists && &bytes == &group_blocks.back()));
    bytes = block.Serialize();
  }
  return absl::OkStatus();
}

VectorBatch SelectEligibleRows(const InputBatch& batch, std::span<const uint64_t> codes,
                               const CodeFilter& filter,
                               absl::FunctionRef<bool(uint64_t)> is_denied) {
  VectorBatch rows{Matrix(0, batch.canonical_vectors.dimension())};
  for (size_t row = 0; row < batch.ids.size(); ++row) {
    const size_t column_count = codes.size() / batch.ids.size();
    if (!filter.MatchesRow(codes.subspan(row * column_count, column_count))) continue;
    if (is_denied(batch.ids[row])) continue;
    rows.vectors.AppendRow(batch.canonical_vectors.row(row));
    rows.ids.push_back(batch.ids[row]);
  }
  return rows;
}

}  // namespace flashvec
