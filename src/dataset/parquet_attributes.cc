#include "dataset/parquet_attributes.h"

#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <arrow/array.h>
#include <arrow/scalar.h>
#include <arrow/type_traits.h>

#include "dataset/arrow_status.h"
#include "index/attributes/attribute_tuple.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

template <typename Array>
auto GetCellValue(const ArrowCell& cell) {
  return static_cast<const Array&>(*cell.array).GetView(cell.index);
}

// For the integer and decimal types that are too rare for a case of their own.
absl::StatusOr<std::string> DecodeIntegerText(const ArrowCell& cell) {
  ASSIGN_OR_RETURN(const auto scalar, FromArrow(cell.array->GetScalar(cell.index)));
  const std::string text = scalar->ToString();
  if (int64_t value = 0; absl::SimpleAtoi(text, &value)) return MakeIntegerKey(value);
  return absl::InvalidArgumentError(absl::StrCat(text, " is not a signed 64-bit integer"));
}

}  // namespace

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
      return MakeNumberKey(GetCellValue<arrow::FloatArray>(cell));
    case arrow::Type::DOUBLE:
      return MakeNumberKey(GetCellValue<arrow::DoubleArray>(cell));
    default:
      if (arrow::is_integer(type) || arrow::is_decimal(type)) return DecodeIntegerText(cell);
      return absl::InvalidArgumentError(
          absl::StrCat("the type is ", cell.array->type()->ToString(),
                       "; expected a string, an integer or a boolean"));
  }
}

}  // namespace flashvec
