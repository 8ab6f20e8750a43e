#include "dataset/parquet_attributes.h"

#include <bit>
#include <utility>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/time/time.h>
#include <arrow/array.h>
#include <arrow/scalar.h>
#include <arrow/type_traits.h>

#include "dataset/arrow_status.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/key_conversion.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

template <typename Array>
auto GetCellValue(const ArrowCell& cell) {
  return static_cast<const Array&>(*cell.array).GetView(cell.index);
}

// For the integer and decimal types that are too rare for a case of their own.
absl::StatusOr<std::string> DecodeNumberText(const ArrowCell& cell) {
  ASSIGN_OR_RETURN(const auto scalar, FromArrow(cell.array->GetScalar(cell.index)));
  const std::string text = scalar->ToString();
  const bool has_fraction = arrow::is_decimal(scalar->type->id()) &&
                            static_cast<const arrow::DecimalType&>(*scalar->type).scale() > 0;
  if (has_fraction) return ParseDecimalKey(text);
  if (int64_t value = 0; absl::SimpleAtoi(text, &value)) return MakeIntegerKey(value);
  return absl::InvalidArgumentError(absl::StrCat(text, " is not a signed 64-bit integer"));
}

absl::StatusOr<std::string> DecodeTimestamp(const ArrowCell& cell) {
  constexpr absl::Duration kUnits[] = {absl::Seconds(1), absl::Milliseconds(1),
                                       absl::Microseconds(1), absl::Nanoseconds(1)};
  const auto unit = static_cast<const arrow::TimestampType&>(*cell.array->type()).unit();
  const absl::Time time =
      absl::UnixEpoch() + kUnits[unit] * GetCellValue<arrow::TimestampArray>(cell);
  return MakeTimestampKey(time);
}

absl::StatusOr<std::string> DecodeList(const ListRow& list) {
  std::vector<std::string> elements(list.length);
  for (int64_t i = 0; i < list.length; ++i) {
    ASSIGN_OR_RETURN(elements[i], DecodeAttributeKey({list.values, list.offset + i}));
  }
  return MakeListKey(elements);
}

}  // namespace

ListRow GetListRow(const arrow::Array& lists, int64_t row) {
  const auto get_row = [row](const auto& typed_lists) {
    return ListRow{typed_lists.values().get(), typed_lists.value_offset(row),
                   typed_lists.value_length(row)};
  };
  switch (lists.type_id()) {
    case arrow::Type::LIST:
    case arrow::Type::MAP:
      return get_row(static_cast<const arrow::ListArray&>(lists));
    case arrow::Type::LARGE_LIST:
      return get_row(static_cast<const arrow::LargeListArray&>(lists));
    default:
      return get_row(static_cast<const arrow::FixedSizeListArray&>(lists));
  }
}

KeyType GetAttributeType(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  if (id == arrow::Type::DICTIONARY) {
    return GetAttributeType(*static_cast<const arrow::DictionaryType&>(type).value_type());
  }
  if (arrow::is_list(id)) {
    const KeyType element_type = GetAttributeType(*type.field(0)->type());
    if (element_type == KeyType::kString) return KeyType::kStringList;
    return element_type == KeyType::kInteger ? KeyType::kIntegerList : KeyType::kNull;
  }
  if (arrow::is_decimal(id)) {
    const bool has_fraction = static_cast<const arrow::DecimalType&>(type).scale() > 0;
    return has_fraction ? KeyType::kFloat : KeyType::kInteger;
  }
  if (arrow::is_integer(id)) return KeyType::kInteger;
  if (arrow::is_floating(id)) return KeyType::kFloat;
  if (arrow::is_base_binary_like(id) || id == arrow::Type::STRING_VIEW) return KeyType::kString;
  if (id == arrow::Type::BOOL) return KeyType::kBoolean;
  if (id == arrow::Type::DATE32) return KeyType::kDate;
  return id == arrow::Type::TIMESTAMP ? KeyType::kTimestamp : KeyType::kNull;
}

absl::StatusOr<std::string> DecodeAttributeKey(const ArrowCell& cell) {
  if (cell.array->IsNull(cell.index)) return std::string();
  switch (const arrow::Type::type type = cell.array->type_id()) {
    case arrow::Type::DICTIONARY: {
      const auto& encoded = static_cast<const arrow::DictionaryArray&>(*cell.array);
      return DecodeAttributeKey({encoded.dictionary().get(), encoded.GetValueIndex(cell.index)});
    }
    case arrow::Type::BOOL:
      return MakeBooleanKey(GetCellValue<arrow::BooleanArray>(cell));
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return MakeStringKey(GetCellValue<arrow::BinaryArray>(cell));
    case arrow::Type::LARGE_STRING:
      return MakeStringKey(GetCellValue<arrow::LargeStringArray>(cell));
    case arrow::Type::STRING_VIEW:
      return MakeStringKey(GetCellValue<arrow::StringViewArray>(cell));
    case arrow::Type::INT32:
      return MakeIntegerKey(GetCellValue<arrow::Int32Array>(cell));
    case arrow::Type::INT64:
      return MakeIntegerKey(GetCellValue<arrow::Int64Array>(cell));
    case arrow::Type::FLOAT:
      return MakeFloatKey(GetCellValue<arrow::FloatArray>(cell));
    case arrow::Type::DOUBLE:
      return MakeFloatKey(GetCellValue<arrow::DoubleArray>(cell));
    case arrow::Type::HALF_FLOAT:
      return MakeFloatKey(std::bit_cast<_Float16>(GetCellValue<arrow::HalfFloatArray>(cell)));
    case arrow::Type::DATE32:
      return MakeIntegerKey(GetCellValue<arrow::Date32Array>(cell), KeyType::kDate);
    case arrow::Type::TIMESTAMP:
      return DecodeTimestamp(cell);
    case arrow::Type::LIST:
    case arrow::Type::LARGE_LIST:
    case arrow::Type::FIXED_SIZE_LIST:
      return DecodeList(GetListRow(*cell.array, cell.index));
    default:
      if (arrow::is_integer(type) || arrow::is_decimal(type)) return DecodeNumberText(cell);
      return absl::InvalidArgumentError(
          absl::StrCat("the type is ", cell.array->type()->ToString(),
                       "; expected a string, a number, a boolean, a date, a timestamp or a list"));
  }
}

}  // namespace flashvec
