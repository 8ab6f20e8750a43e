#include "build/task/record_format.h"

#include <absl/strings/str_cat.h>

#include "dataset/scalar_type.h"
#include "index/attributes/attribute_tuple.h"

namespace flashvec {
namespace {

size_t GetElementBytes(ElementType type) {
  if (type == ElementType::kUint8 || type == ElementType::kInt8) return 1;
  return type == ElementType::kFloat16 ? 2 : 4;
}

template <typename Element>
void NarrowComponents(std::span<const float> components, char* output) {
  for (size_t index = 0; index < components.size(); ++index) {
    const auto element = static_cast<Element>(components[index]);
    std::memcpy(output + index * sizeof(Element), &element, sizeof(Element));
  }
}

}  // namespace

absl::Status MakeMalformedRecordError(std::string_view problem) {
  return absl::FailedPreconditionError(
      absl::StrCat("malformed record under a valid checksum: ", problem));
}

void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

absl::StatusOr<uint64_t> ConsumeVarint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return MakeMalformedRecordError("a varint is truncated or exceeds 64 bits");
}

absl::StatusOr<std::string_view> ConsumeBytes(size_t size, std::string_view& input) {
  if (size > input.size()) {
    return MakeMalformedRecordError(
        absl::StrCat(input.size(), " bytes remain; expected at least ", size));
  }
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

void AppendRecord(Record record, std::string& segment) {
  AppendVarint(record.key, segment);
  AppendVarint(record.payload.size(), segment);
  segment.append(record.payload);
}

absl::StatusOr<Record> ConsumeRecord(std::string_view& segment) {
  ASSIGN_OR_RETURN(const uint64_t key, ConsumeVarint(segment));
  ASSIGN_OR_RETURN(const size_t size, ConsumeVarint(segment));
  ASSIGN_OR_RETURN(const std::string_view payload, ConsumeBytes(size, segment));
  return Record{static_cast<uint32_t>(key), payload};
}

absl::StatusOr<std::string_view> ConsumeAttributeTuple(size_t column_count,
                                                       std::string_view& input) {
  const std::string_view start = input;
  for (size_t column = 0; column < column_count; ++column) {
    if (!TryConsumeKey(input)) return MakeMalformedRecordError("truncated attribute tuple");
  }
  return start.substr(0, start.size() - input.size());
}

VectorFormat::VectorFormat(Metric metric, size_t dimension, ElementType element_type)
    : metric_(metric),
      dimension_(dimension),
      element_type_(element_type == ElementType::kFloat64 ? ElementType::kFloat32 : element_type),
      element_bytes_(GetElementBytes(element_type_)) {}

void VectorFormat::Append(uint64_t id, std::span<const float> stored, std::string& output) const {
  AppendValue(id, output);
  const size_t offset = output.size();
  output.resize(offset + dimension_ * element_bytes_);
  char* const components = output.data() + offset;
  switch (element_type_) {
    case ElementType::kUint8:
      return NarrowComponents<uint8_t>(stored, components);
    case ElementType::kInt8:
      return NarrowComponents<int8_t>(stored, components);
    case ElementType::kFloat16:
      return NarrowComponents<_Float16>(stored, components);
    default:
      return NarrowComponents<float>(stored, components);
  }
}

absl::StatusOr<uint64_t> VectorFormat::Consume(std::string_view& input,
                                               std::span<float> canonical) const {
  ASSIGN_OR_RETURN(const uint64_t id, ConsumeValue<uint64_t>(input));
  ASSIGN_OR_RETURN(const std::string_view components,
                   ConsumeBytes(dimension_ * element_bytes_, input));
  DecodeComponents(element_type_, &components.front(), canonical);
  // Under the other metrics, a valid vector is already canonical.
  if (metric_ != kCosine) return id;
  const absl::Status status = CanonicalizeVector(metric_, canonical);
  if (!status.ok()) return MakeMalformedRecordError(status.message());
  return id;
}

}  // namespace flashvec
