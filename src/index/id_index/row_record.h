// One row, as the id index stores it and as nodes exchange it; see docs/internals/format.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

namespace flashvec {

// A record starts with its id, and its whole size as uint32.
inline constexpr size_t kRowHeaderBytes = sizeof(uint64_t) + sizeof(uint32_t);

// The values are the sizes in bytes.
enum class ComponentType : uint8_t { kFloat16 = 2, kFloat32 = 4 };

// Returns kFloat16 if its rounding error is negligible beside both the norm of `vector` and its
// distance from `mean`. An empty `mean` allows no error.
ComponentType ChooseComponentType(std::span<const float> vector, std::span<const float> mean);

// See attribute_tuple.h for `tuple`.
std::string EncodeRowRecord(uint64_t id, std::span<const float> vector, ComponentType type,
                            std::string_view tuple);

struct DecodedRow {
  std::vector<float> vector;
  std::string tuple;
};

// Returns DATA_LOSS if `record` is too short for `dimension`.
absl::StatusOr<DecodedRow> DecodeRowRecord(std::string_view record, size_t dimension);

}  // namespace flashvec
