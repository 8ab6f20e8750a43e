// Identifiers and results shared by the build and the query path.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace flashvec {

inline constexpr size_t kMaxDimension = 4096;
inline constexpr uint32_t kMaxK = 100'000;

// Names one list of a version. Lists are numbered from 0 within their partition.
struct ListId {
  uint32_t partition = 0;
  uint32_t index = 0;

  static ListId Unpack(uint64_t packed) {
    return {static_cast<uint32_t>(packed >> 32), static_cast<uint32_t>(packed)};
  }
  // Preserves the order.
  uint64_t Pack() const { return uint64_t{partition} << 32 | index; }

  auto operator<=>(const ListId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, ListId id) {
    return State::combine(std::move(state), id.Pack());
  }
};

// One search result. Results are ordered by distance, then by id.
struct Neighbor {
  float distance = 0;
  uint64_t id = 0;

  auto operator<=>(const Neighbor&) const = default;
};

}  // namespace flashvec
