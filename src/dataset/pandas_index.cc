#include "dataset/pandas_index.h"

#include <absl/numeric/int128.h>
#include <simdjson.h>

#include "dataset/json_text.h"

namespace flashvec {

uint64_t PandasRangeIndex::CountValues() const {
  const absl::int128 count = (absl::int128(stop) - start + step - (step > 0 ? 1 : -1)) / step;
  return count > 0 ? static_cast<uint64_t>(count) : 0;
}

std::optional<PandasRangeIndex> ParsePandasRangeIndex(const std::string& metadata) {
  using simdjson::SUCCESS;
  const simdjson::padded_string json(ReplaceNonFiniteNumbers(metadata));
  simdjson::dom::parser parser;
  simdjson::dom::object range;
  PandasRangeIndex index;
  if (parser.parse(json).at_pointer("/index_columns/0").get(range) != SUCCESS ||
      range["start"].get(index.start) != SUCCESS || range["stop"].get(index.stop) != SUCCESS ||
      range["step"].get(index.step) != SUCCESS || index.step == 0) {
    return std::nullopt;
  }
  if (std::string_view name; range["name"].get(name) == SUCCESS) index.name = name;
  return index;
}

}  // namespace flashvec
