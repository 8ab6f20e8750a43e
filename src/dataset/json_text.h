#pragma once

#include <string>
#include <string_view>

namespace flashvec {

// Stands for an infinite number, which simdjson cannot represent.
inline constexpr double kJsonInfinity = 1e308;

// Rewrites what Python and JavaScript write but simdjson refuses: NaN as null, infinite numbers as
// kJsonInfinity, integers beyond 64 bits as fractions, and unpaired surrogates as U+FFFD.
std::string ReplaceNonFiniteNumbers(std::string_view json);

// Removes a leading byte order mark and whitespace, which the parser ignores.
std::string_view StripJsonPreamble(std::string_view json);

}  // namespace flashvec
