#pragma once

#include <cstddef>

#include <absl/functional/function_ref.h>

namespace flashvec {

// Generates rows with attributes of all types, updates and a nested filter, and CHECKs that every
// evaluation of the filter agrees with its documented meaning. `draw` returns a number below its
// argument.
void CheckRandomFilter(absl::FunctionRef<size_t(size_t bound)> draw);

}  // namespace flashvec
