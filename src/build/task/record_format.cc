#include "build/task/record_format.h"

#include <absl/log/check.h>

#include "dataset/scalar_type.h"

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

void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

uint64_t ConsumeVarint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = ConsumeValue<uint8_t>(input);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
}

std::string_view ConsumeBytes(size_t size, std::string_view& input) {
  CHECK_LE(size, input.size());
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

void AppendRecord(Record record, std::string& segment) {
  AppendVarint(record.key, segment);
  AppendVarint(record.payload.size(), segment);
  segment.append(record.payload);
}

Record ConsumeRecord(std::string_view& segment) {
  const auto key = static_cast<uint32_t>(ConsumeVarint(segment));
  const size_t size = ConsumeVarint(segment);
  return {key, ConsumeBytes(size, segment)};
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

uint64_t VectorFormat::Consume(std::string_view& input, std::span<float> canonical) const {
  const auto id = ConsumeValue<uint64_t>(input);
  const std::string_view components = ConsumeBytes(dimension_ * element_bytes_, input);
  DecodeComponents(element_type_, &components.front(), canonical);
  // Under the other metrics, a valid vector is already canonical.
  if (metric_ == kCosine) CHECK_OK(CanonicalizeVector(metric_, canonical));
  return id;
}

}  // namespace flashvec
