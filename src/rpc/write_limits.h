// The limits of one call of v1.WriteService.
#pragma once

#include <cstddef>

namespace flashvec {

inline constexpr size_t kMaxWriteRowCount = 10'000;
inline constexpr size_t kMaxWriteRequestBytes = size_t{64} << 20;

}  // namespace flashvec
