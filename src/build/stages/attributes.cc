#include "build/stages/attributes.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include <absl/strings/str_format.h>

#include "build/stages/attribute_types.h"
#include "build/stages/input_attributes.h"
#include "build/task/task_limits.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/group_summary.h"
#include "index/attributes/value_groups.h"
#include "index/encoding/attribute_layout.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kQuantileCount = 128;
// The sample and every codec that the train task tries hold the values; 11 copies were measured.
constexpr uint64_t kDictionaryCopyCount = 12;

// `codes` are those of a random sample of rows.
void SetQuantiles(std::span<const uint64_t> codes, AttributeColumns& columns) {
  const size_t codes_per_row = CountCodesPerRow(columns);
  for (int index = 0; index < columns.size() && !codes.empty(); ++index) {
    pb::AttributeColumn& column = columns[index];
    std::vector<std::span<const uint64_t>> rows;
    for (size_t i = GetFirstCodeIndex(columns, index); i < codes.size(); i += codes_per_row) {
      rows.push_back(codes.subspan(i, 1 + column.list_values().slot_count()));
    }
    std::ranges::sort(rows, std::ranges::lexicographical_compare);
    for (size_t i = 0; i < kQuantileCount; ++i) {
      const auto row = rows[(2 * i + 1) * rows.size() / (2 * kQuantileCount)];
      column.mutable_quantiles()->Add(row.begin(), row.end());
    }
  }
}

// Returns some value of `type`.
std::string MakeKeyOfType(KeyType type) {
  if (IsListType(type)) {
    const std::string element =
        MakeKeyOfType(type == KeyType::kStringList ? KeyType::kString : KeyType::kInteger);
    return MakeListKey({&element, 1}).value_or("");
  }
  if (type == KeyType::kBoolean) return MakeBooleanKey(false);
  if (type == KeyType::kString) return MakeStringKey("");
  if (type == KeyType::kFloat) return MakeFloatKey(0);
  return type == KeyType::kNull ? "" : MakeIntegerKey(0, type);
}

}  // namespace

AttributeCollector::AttributeCollector(const pb::BuildSpec& spec) {
  for (const std::string& name : spec.input_options().attribute_columns()) {
    builders_.emplace_back(name, /*limits_strings=*/!MayHaveWrittenValues(spec));
  }
}

absl::Status AttributeCollector::AddBatch(const InputBatch& batch) {
  for (std::string_view tuple : batch.attribute_tuples) {
    ASSIGN_OR_RETURN(std::string_view keys, ConsumeAttributeTuple(builders_.size(), tuple));
    for (DictionaryBuilder& builder : builders_) RETURN_IF_ERROR(builder.AddKey(ConsumeKey(keys)));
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

absl::StatusOr<AttributeColumns> AttributeCollector::BuildColumns(const TaskContext& context,
                                                                  const VectorRecords& sample) {
  const auto import_keys = [&](const pb::Blob& blob, const std::string& bytes) {
    pb::AttributeColumn exported;
    RETURN_IF_ERROR(ParseTaskMessage(bytes, exported));
    if (blob.key() >= builders_.size()) return MakeMalformedRecordError("unknown attribute column");
    RETURN_IF_ERROR(builders_[blob.key()].ImportKeys(exported));
    // A compaction that fails would stop all writes, so it may exceed the limit.
    if (context.spec().has_rebuilt_manifest()) return absl::OkStatus();
    uint64_t dictionary_bytes = 0;
    for (const DictionaryBuilder& builder : builders_) dictionary_bytes += builder.string_bytes();
    // So may an export of the values that the served version has.
    if (dictionary_bytes <= context.spec().served_manifest().size()) return absl::OkStatus();
    return RequireWorkerMemory(context.spec(), /*thread_count=*/1,
                               kDictionaryCopyCount * dictionary_bytes,
                               "the distinct values of --attribute-columns");
  };
  RETURN_IF_ERROR(context.ReadBlobs(context.blobs().Find(pb::BLOB_ATTRIBUTE_KEYS), import_keys));
  AttributeColumns columns;
  ASSIGN_OR_RETURN(const auto declared_types, ParseAttributeTypes(context.spec().input_options()));
  for (DictionaryBuilder& builder : builders_) {
    // A column keeps its type if writes have removed all of its values.
    if (columns.size() < context.layout().attribute_type_keys_size()) {
      RETURN_IF_ERROR(builder.AddTypeKey(context.layout().attribute_type_keys(columns.size())));
    }
    if (!builder.HasValues()) {
      const KeyType type = GetDefaultAttributeType(context.layout(), columns.size());
      RETURN_IF_ERROR(builder.AddTypeKey(MakeKeyOfType(type)));
    }
    pb::AttributeColumn& column = *columns.Add();
    ASSIGN_OR_RETURN(column, builder.BuildColumn(context.layout().vector_count()));
    if (const auto type = declared_types.find(column.name());
        type != declared_types.end() && type->second != GetColumnType(column)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "attribute '%s' has %s values that do not convert to the type %s of --attribute-types",
          column.name(), GetTypeName(GetColumnType(column)), GetTypeName(type->second)));
    }
  }
  SetQuantiles(EncodeAttributes(columns, context.GetVectorFormat(), sample), columns);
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
  const AttributeColumns& columns = codec.ToProto().attributes();
  if (columns.empty()) return absl::OkStatus();
  // The last groups are those of the value lists, in the order of their columns, and then that of
  // the precise lists.
  int column = columns.size();
  for (std::string& bytes : std::views::reverse(group_blocks)) {
    std::optional<int> value_column;
    const bool is_precise =
        codec.GetPreciseListCodec() != nullptr && &bytes == &group_blocks.back();
    while (!is_precise && !value_column && column > 0) {
      if (StartsValueGroup(columns, --column)) value_column = column;
    }
    ASSIGN_OR_RETURN(GroupBlock block, GroupBlock::Parse(codec.dimension(), bytes));
    const std::string_view group_lists = lists.substr(block.first_list().index * codec.list_bytes(),
                                                      block.list_count() * codec.list_bytes());
    block.set_attribute_summary(
        SummarizeAttributes(codec, group_lists, value_column, block.attribute_summary()));
    bytes = block.Serialize();
  }
  return absl::OkStatus();
}

VectorBatch SelectEligibleRows(const InputBatch& batch, std::span<const uint64_t> codes,
                               const CodeFilter& filter,
                               absl::FunctionRef<bool(uint64_t)> is_denied) {
  VectorBatch rows{Matrix(0, batch.canonical_vectors.dimension())};
  for (size_t row = 0; row < batch.ids.size(); ++row) {
    const size_t codes_per_row = codes.size() / batch.ids.size();
    if (!filter.MatchesRow(codes.subspan(row * codes_per_row, codes_per_row))) continue;
    if (is_denied(batch.ids[row])) continue;
    rows.vectors.AppendRow(batch.canonical_vectors.row(row));
    rows.ids.push_back(batch.ids[row]);
  }
  return rows;
}

}  // namespace flashvec
