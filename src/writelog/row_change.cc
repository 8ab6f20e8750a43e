#include "writelog/row_change.h"

#include <span>
#include <utility>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

static_assert(kMaxAttributeColumnCount <= 32);

void ApplyChange(const RowChange& change, RowChange& row) {
  if (change.kind != pb::WRITE_KIND_UPDATE) {
    row.kind = change.kind;
    row.vector = change.vector;
    row.recreation_revision = 0;
  }
  row.has_upsert |= change.has_upsert;
  if (row.recreation_revision == 0) row.recreation_revision = change.recreation_revision;
  // The attributes of an absent row are invisible, and the upsert that creates it sets all of them.
  row.column_mask |= change.column_mask;
  if (row.tuple.empty()) {
    row.tuple = change.tuple;
    return;
  }
  if (change.column_mask == 0) return;
  std::string tuple;
  std::string_view keys = row.tuple;
  std::string_view new_keys = change.tuple;
  for (uint32_t mask = change.column_mask; !keys.empty(); mask >>= 1) {
    const std::string_view key = ConsumeKey(keys);
    const std::string_view new_key = ConsumeKey(new_keys);
    AppendKey((mask & 1) != 0 ? new_key : key, tuple).IgnoreError();
  }
  row.tuple = std::move(tuple);
}

std::string ConsumeSetKeys(uint32_t column_mask, size_t column_count, std::string_view& keys) {
  std::string tuple;
  for (size_t column = 0; column < column_count; ++column) {
    AppendKey((column_mask >> column & 1) != 0 ? ConsumeKey(keys) : "", tuple).IgnoreError();
  }
  return tuple;
}

void ForEachRowChange(const ProjectedWrite& write, size_t column_count,
                      absl::FunctionRef<void(uint64_t, RowChange&)> consume) {
  uint32_t column_mask = 0;
  for (const uint32_t column : write.columns) column_mask |= 1U << column;
  std::string_view keys = write.tuples;
  for (size_t row = 0; row < write.ids.size(); ++row) {
    const size_t dimension = write.vectors.size() / write.ids.size();
    const auto vector = std::span(write.vectors).subspan(row * dimension, dimension);
    RowChange change{write.kind,
                     column_mask,
                     ConsumeSetKeys(column_mask, column_count, keys),
                     {vector.begin(), vector.end()},
                     /*has_upsert=*/write.kind == pb::WRITE_KIND_UPSERT};
    consume(write.ids[row], change);
  }
}

}  // namespace flashvec
