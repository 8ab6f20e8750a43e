// The file descriptors of this process. Every connection has one.
#pragma once

#include <absl/status/status.h>

namespace flashvec {

// Raises the soft limit, which is commonly 1,024, to the hard limit.
absl::Status RaiseOpenFileLimit();

}  // namespace flashvec
