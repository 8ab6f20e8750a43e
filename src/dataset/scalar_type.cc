#include "dataset/scalar_type.h"

#include <bit>
#include <cstring>

#include <absl/strings/str_cat.h>

#include "util/float16.h"

namespace flashvec {
namespace {

static_assert(std::endian::native == std::endian::little);

using Kind = ScalarType::Kind;

template <typename Stored, typename Output, typename Convert>
void DecodeValues(const char* bytes, std::span<Output> output, Convert convert) {
  for (size_t i = 0; i < output.size(); ++i) {
    Stored value;
    std::memcpy(&value, bytes + i * sizeof(Stored), sizeof(Stored));
    output[i] = convert(value);
  }
}

template <typename Stored, typename Output>
void DecodeValues(const char* bytes, std::span<Output> output) {
  DecodeValues<Stored>(bytes, output, [](Stored value) { return static_cast<Output>(value); });
}

}  // namespace

std::string GetScalarTypeName(ScalarType type) {
  const char* prefix = type.kind == Kind::kFloat    ? "float"
                       : type.kind == Kind::kSigned ? "int"
                                                    : "uint";
  return absl::StrCat(prefix, 8 * type.byte_count);
}

absl::StatusOr<ElementType> GetElementType(ScalarType type) {
  if (type == ScalarType{Kind::kFloat, 2}) return ElementType::kFloat16;
  if (type == ScalarType{Kind::kFloat, 4}) return ElementType::kFloat32;
  if (type == ScalarType{Kind::kFloat, 8}) return ElementType::kFloat64;
  if (type == ScalarType{Kind::kUnsigned, 1}) return ElementType::kUint8;
  if (type == ScalarType{Kind::kSigned, 1}) return ElementType::kInt8;
  return absl::InvalidArgumentError(
      absl::StrCat("components have type ", GetScalarTypeName(type),
                   "; expected float16, float32, float64, uint8 or int8"));
}

absl::Status ValidateIdType(ScalarType type) {
  if (type.kind != Kind::kFloat && (type.byte_count == 4 || type.byte_count == 8)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("ids have type ", GetScalarTypeName(type), "; expected 32- or 64-bit integers"));
}

void DecodeComponents(ElementType type, const char* bytes, std::span<float> output) {
  switch (type) {
    case ElementType::kFloat16:
      return DecodeValues<uint16_t>(bytes, output,
                                    [](uint16_t half) { return ConvertHalfToFloat(half); });
    case ElementType::kFloat32:
      return DecodeValues<float>(bytes, output);
    case ElementType::kFloat64:
      return DecodeValues<double>(bytes, output);
    case ElementType::kUint8:
      return DecodeValues<uint8_t>(bytes, output);
    case ElementType::kInt8:
      return DecodeValues<int8_t>(bytes, output);
  }
}

void DecodeIds(ScalarType type, const char* bytes, std::span<uint64_t> output) {
  if (type.byte_count == sizeof(uint64_t)) return DecodeValues<uint64_t>(bytes, output);
  if (type.kind == Kind::kSigned) return DecodeValues<int32_t>(bytes, output);
  DecodeValues<uint32_t>(bytes, output);
}

absl::int128 DecodeIdValue(ScalarType type, const char* bytes) {
  uint64_t id = 0;
  DecodeIds(type, bytes, {&id, 1});
  return type.kind == Kind::kSigned ? absl::int128(static_cast<int64_t>(id)) : absl::int128(id);
}

}  // namespace flashvec
