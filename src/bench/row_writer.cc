#include "bench/row_writer.h"

#include <algorithm>
#include <utility>

#include "index/attributes/attribute_tuple.h"
#include "rpc/write_limits.h"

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

}  // namespace

size_t GetMaxRowsPerWrite(size_t dimension, size_t value_count) {
  constexpr size_t kMaxHeaderBytes = size_t{1} << 20;
  constexpr size_t kMaxValueBytes = sizeof(bool) + sizeof(uint32_t) + kMaxAttributeStringBytes;
  const size_t row_bytes =
      sizeof(uint64_t) + dimension * sizeof(float) + value_count * kMaxValueBytes;
  return std::min(kMaxWriteRowCount, (kMaxWriteRequestBytes - kMaxHeaderBytes) / row_bytes);
}

void SendRows(Client& client, WriteOperation operation, WriteBatch batch,
              std::span<const std::string> attribute_names, const VectorBatch& rows,
              std::function<void(WriteResult)> on_result) {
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
  client.WriteAsync(operation, batch, std::move(on_result));
}

}  // namespace flashvec
