// Ids as files state them, from -2^63 to 2^64 - 1. An index stores the low 64 bits of each.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include <absl/numeric/int128.h>
#include <absl/status/statusor.h>

namespace flashvec {

enum class IdSyntax {
  kAny,
  // Only the text that an answer would return: no leading zero, '+' or space.
  kCanonical,
};

// Parses a signed or unsigned 64-bit decimal. The error quotes `text`.
absl::StatusOr<absl::int128> ParseIdValue(std::string_view text, IdSyntax syntax);

// Returns the stored form of an id in any syntax.
absl::StatusOr<uint64_t> ParseId(std::string_view text);

// The smallest interval that contains 0 and the values of some ids.
struct IdRange {
  int64_t min_id = 0;
  uint64_t max_id = 0;

  void AddValue(absl::int128 value);
  void AddRange(const IdRange& other);
  // `ids` are in the stored form.
  void AddIds(std::span<const uint64_t> ids, bool are_signed);

  // Returns INVALID_ARGUMENT unless int64 or uint64 can represent the whole range.
  absl::Status CheckFitsOneType() const;
};

}  // namespace flashvec
