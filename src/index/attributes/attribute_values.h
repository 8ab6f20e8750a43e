// Converts between keys and the attribute values of the public messages.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

// A message without a value is a null.
std::string MakeValueKey(const v1::AttributeValue& value);
// Its inverse. `key` is not a list.
v1::AttributeValue MakeKeyValue(std::string_view key);

// Has the name and the type of `column`, and no rows.
v1::AttributeValues CreateAttributeValues(const pb::AttributeColumn& column);
// Appends a row to a result of CreateAttributeValues. `key` is null or a value of the column.
void AppendAttributeValue(std::string_view key, v1::AttributeValues& values);

// Returns INVALID_ARGUMENT unless the fields of `values` have the sizes for `row_count` rows.
absl::Status CheckAttributeSizes(const v1::AttributeValues& values, int row_count);

// Converts `values`, which has passed CheckAttributeSizes and must outlive the reader, row by row.
class AttributeValueReader {
 public:
  explicit AttributeValueReader(const v1::AttributeValues& values) : values_(&values) {}

  // Errors are those of MakeListKey.
  absl::StatusOr<std::string> ReadNextKey();

 private:
  std::string ReadNextScalarKey();

  const v1::AttributeValues* values_;
  int row_ = 0;
  int value_index_ = 0;
  size_t string_offset_ = 0;
};

}  // namespace flashvec
