// The effect of writes on one row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "writelog/write_record.h"

namespace flashvec {

// The net effect of a sequence of writes on one id. The default has none. An existing row is the
// upsert that would create it.
struct RowChange {
  // That of the last upsert or delete, if there is one.
  pb::WriteKind kind = pb::WRITE_KIND_UPDATE;
  // Bit i is set if a write has set attribute i.
  uint32_t column_mask = 0;
  // One key for every attribute of the version; null for those that are not set.
  std::string tuple;
  // Only for an upsert. Not canonical.
  std::vector<float> vector;
  // Whether any of the writes is an upsert.
  bool has_upsert = false;
  // That of the first upsert for another model since the last delete, or 0; see ReplayRecord.
  uint64_t recreation_revision = 0;

  bool IsRecreated() const { return kind == pb::WRITE_KIND_DELETE && recreation_revision != 0; }
};

// Makes `row` the effect of itself followed by `change`. This is associative, so the parts of a log
// can be combined separately.
void ApplyChange(const RowChange& change, RowChange& row);

// Removes one key for each bit of `column_mask` from `keys`, and returns them as RowChange::tuple.
std::string ConsumeSetKeys(uint32_t column_mask, size_t column_count, std::string_view& keys);

// `column_count` is the number of attributes in the schema of `write`.
void ForEachRowChange(const ProjectedWrite& write, size_t column_count,
                      absl::FunctionRef<void(uint64_t id, RowChange&)> consume);

}  // namespace flashvec
