#include "bench/row_writer.h"

#include <utility>

#include "client/write_messages.h"
#include "index/attributes/attribute_tuple.h"

namespace flashvec {
namespace {

// An empty list has the type of integers, which every list attribute accepts.
std::optional<AttributeValue> DecodeKey(std::string_view key) {
  std::vector<int64_t> integers;
  std::vector<std::string> strings;
  switch (GetKeyType(key)) {
    case KeyType::kNull:
      return std::nullopt;
    case KeyType::kBoolean:
      return key == MakeBooleanKey(true);
    case KeyType::kInteger:
      return DecodeIntegerKey(key);
    case KeyType::kFloat:
      return DecodeFloatKey(key);
    case KeyType::kDate:
      return Date(std::chrono::days(DecodeIntegerKey(key)));
    case KeyType::kTimestamp:
      return Timestamp(std::chrono::microseconds(DecodeIntegerKey(key)));
    case KeyType::kString:
      return std::string(key.substr(1));
    case KeyType::kStringList:
      VisitScalarKeys(key, [&](auto element) { strings.emplace_back(element.substr(1)); });
      return strings;
    default:
      VisitScalarKeys(key, [&](auto element) { integers.push_back(DecodeIntegerKey(element)); });
      return integers;
  }
}

// Sets the rows of `batch`, which then refers to `rows` and to the result.
std::vector<AttributeArray> SetRows(std::span<const std::string> attribute_names,
                                    const VectorBatch& rows, WriteBatch& batch) {
  std::vector<AttributeArray> attributes;
  for (const std::string& name : attribute_names) {
    attributes.emplace_back(name).values.reserve(rows.ids.size());
  }
  for (std::string_view tuple : rows.attribute_tuples) {
    for (AttributeArray& attribute : attributes) {
      attribute.values.push_back(DecodeKey(ConsumeKey(tuple)));
    }
  }
  batch.ids = rows.ids;
  batch.vectors = {rows.vectors.data(), rows.vectors.row_count() * rows.vectors.dimension()};
  batch.attributes = attributes;
  batch.has_signed_ids = rows.id_range.min_id < 0;
  return attributes;
}

}  // namespace

absl::StatusOr<v1::WriteRequest> ConvertRowsToRequest(std::span<const std::string> attribute_names,
                                                      const VectorBatch& rows) {
  WriteBatch batch;
  const std::vector<AttributeArray> attributes = SetRows(attribute_names, rows, batch);
  return CreateWriteRequest(batch);
}

void SendRows(Client& client, WriteOperation operation, WriteBatch batch,
              std::span<const std::string> attribute_names, const VectorBatch& rows,
              std::function<void(WriteResult)> on_result) {
  const std::vector<AttributeArray> attributes = SetRows(attribute_names, rows, batch);
  client.WriteAsync(operation, batch, std::move(on_result));
}

}  // namespace flashvec
