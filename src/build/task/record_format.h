// The records that build stages exchange. A segment is a sequence of
//
//   varint key, varint size, `size` bytes of payload
//
// Segments are checksummed, so a malformed one is a bug. Those of vectors are part of the stored
// format; see docs/format.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "dataset/vector_reader.h"
#include "index/metric.h"
#include "util/byte_io.h"

namespace flashvec {

void AppendVarint(uint64_t value, std::string& output);

// Every Consume function removes what it returns from the front of `input`.
uint64_t ConsumeVarint(std::string_view& input);
std::string_view ConsumeBytes(size_t size, std::string_view& input);

// The inverse of AppendValue.
template <typename T>
  requires std::is_arithmetic_v<T>
T ConsumeValue(std::string_view& input) {
  T value;
  std::memcpy(&value, &ConsumeBytes(sizeof(value), input).front(), sizeof(value));
  return value;
}

struct Record {
  uint32_t key = 0;
  std::string_view payload;
};

void AppendRecord(Record record, std::string& segment);
Record ConsumeRecord(std::string_view& segment);

// The payload of a vector: its 8-byte id and its components as the input stores them, so that 8-bit
// and 16-bit vectors stay narrow under every metric.
class VectorFormat {
 public:
  VectorFormat(Metric metric, size_t dimension, ElementType element_type);

  size_t dimension() const { return dimension_; }
  size_t payload_bytes() const { return sizeof(uint64_t) + dimension_ * element_bytes_; }

  // `stored` has the values of the input file and must be accepted by CanonicalizeVector.
  void Append(uint64_t id, std::span<const float> stored, std::string& output) const;

  // Returns the id.
  uint64_t Consume(std::string_view& input, std::span<float> canonical) const;

 private:
  Metric metric_;
  size_t dimension_;
  ElementType element_type_;
  size_t element_bytes_;
};

}  // namespace flashvec
