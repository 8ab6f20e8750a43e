#pragma once

#include <cstdint>
#include <string_view>

#include <absl/status/status.h>
#include <absl/strings/str_format.h>

namespace flashvec {

// Returns INVALID_ARGUMENT, naming the field `name` and `value`, unless min <= value <= max.
inline absl::Status CheckRange(std::string_view name, uint64_t value, uint64_t min, uint64_t max) {
  if (value >= min && value <= max) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s is %d; expected %d to %d", name, value, min, max));
}

}  // namespace flashvec
