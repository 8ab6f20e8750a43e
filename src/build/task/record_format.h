// The records that build stages exchange. A segment is a sequence of
//
//   varint key, varint size, `size` bytes of payload
//
// Segments are checksummed, so only a faulty writer causes a malformed one. Those of vectors are
// part of the stored format; see docs/internals/format.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"
#include "index/metric.h"
#include "util/byte_io.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status MakeMalformedRecordError(std::string_view problem);

void AppendVarint(uint64_t value, std::string& output);

// Every Consume function removes what it returns from the front of `input`. Malformed input is
// FAILED_PRECONDITION.
absl::StatusOr<uint64_t> ConsumeVarint(std::string_view& input);
absl::StatusOr<std::string_view> ConsumeBytes(size_t size, std::string_view& input);

// The inverse of AppendValue.
template <typename T>
  requires std::is_arithmetic_v<T>
absl::StatusOr<T> ConsumeValue(std::string_view& input) {
  ASSIGN_OR_RETURN(const std::string_view bytes, ConsumeBytes(sizeof(T), input));
  T value;
  std::memcpy(&value, &bytes.front(), sizeof(value));
  return value;
}

struct Record {
  uint32_t key = 0;
  std::string_view payload;
};

void AppendRecord(Record record, std::string& segment);
absl::StatusOr<Record> ConsumeRecord(std::string_view& segment);

// See index/attributes/attribute_tuple.h.
absl::StatusOr<std::string_view> ConsumeAttributeTuple(size_t column_count,
                                                       std::string_view& input);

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
  absl::StatusOr<uint64_t> Consume(std::string_view& input, std::span<float> canonical) const;

 private:
  Metric metric_;
  size_t dimension_;
  ElementType element_type_;
  size_t element_bytes_;
};

}  // namespace flashvec
