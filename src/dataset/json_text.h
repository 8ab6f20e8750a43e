#pragma once

#include <string>
#include <string_view>

namespace flashvec {

// The keys of objects that stand for a value which simdjson refuses, and have its text as a string.
// The first is that of MongoDB Extended JSON.
inline constexpr char kJsonNumberKey[] = "$numberDecimal";
inline constexpr char kJsonInvalidStringKey[] = "$invalidString";

// Rewrites what Python and JavaScript write but simdjson refuses: NaN as null, infinite numbers and
// integers beyond 64 bits with kJsonNumberKey, unpaired surrogates as U+FFFD, and a value that has
// one with kJsonInvalidStringKey.
std::string ReplaceNonFiniteNumbers(std::string_view json);

// Removes a leading byte order mark and whitespace, which the parser ignores.
std::string_view StripJsonPreamble(std::string_view json);

}  // namespace flashvec
