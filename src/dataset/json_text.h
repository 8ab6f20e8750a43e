#pragma once

#include <string>
#include <string_view>

namespace flashvec {

// Python's json module writes NaN, Infinity and -Infinity, which are not JSON. Returns `json` with
// null for each of them that is outside a string.
std::string ReplaceNonFiniteNumbers(std::string_view json);

}  // namespace flashvec
