// The file descriptors of this process. Every connection has one.
#pragma once

#include <cstddef>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

namespace flashvec {

// Takes time in proportion to the result. Fails if the process is at its limit.
absl::StatusOr<size_t> CountOpenFiles();

// Raises the soft limit, which is commonly 1,024, to the hard limit.
absl::Status RaiseOpenFileLimit();

}  // namespace flashvec
