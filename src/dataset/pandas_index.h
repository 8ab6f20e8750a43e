// pandas stores an index of evenly spaced integers in a Parquet file's metadata, not in a column.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace flashvec {

// The column name that pandas gives an index without a name.
inline constexpr char kUnnamedPandasIndex[] = "__index_level_0__";

// Python's range(start, stop, step).
struct PandasRangeIndex {
  std::string name = kUnnamedPandasIndex;
  int64_t start = 0;
  int64_t stop = 0;
  int64_t step = 1;  // Not 0.

  uint64_t CountValues() const;
  uint64_t GetValue(uint64_t row) const { return start + row * step; }
  // True of the default index, and of a slice of it.
  bool IsRowCounter() const { return name == kUnnamedPandasIndex && step == 1; }
};

// `metadata` is the JSON value of the key "pandas". Returns nothing if it has no valid RangeIndex.
std::optional<PandasRangeIndex> ParsePandasRangeIndex(const std::string& metadata);

}  // namespace flashvec
