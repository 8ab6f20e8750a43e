// The number types of input files, and their conversion to components and ids.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include <absl/numeric/int128.h>
#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"

namespace flashvec {

struct ScalarType {
  enum class Kind { kFloat, kSigned, kUnsigned };

  Kind kind = Kind::kFloat;
  size_t byte_count = sizeof(float);

  bool operator==(const ScalarType&) const = default;
};

// For example "float32" or "uint8".
std::string GetScalarTypeName(ScalarType type);

// Returns INVALID_ARGUMENT if components cannot have `type`.
absl::StatusOr<ElementType> GetElementType(ScalarType type);

// Returns INVALID_ARGUMENT if ids cannot have `type`.
absl::Status ValidateIdType(ScalarType type);

// Both read output.size() little-endian values from `bytes`, which need no alignment. A float64
// beyond the range of float32 becomes infinite, and signed ids are sign-extended.
void DecodeComponents(ElementType type, const char* bytes, std::span<float> output);
void DecodeIds(ScalarType type, const char* bytes, std::span<uint64_t> output);

// The value of the one id at `bytes`; see id_value.h.
absl::int128 DecodeIdValue(ScalarType type, const char* bytes);

}  // namespace flashvec
