#pragma once

#include <string>
#include <string_view>

namespace flashvec {

// The keys of objects that stand for a value which simdjson refuses. The first is that of MongoDB
// Extended JSON, and has the number's text.
inline constexpr char kJsonNumberKey[] = "$numberDecimal";
// Has an array of strings: valid parts, which alternate with the decimal codes of the surrogates.
inline constexpr char kJsonInvalidStringKey[] = "$invalidString";

// Rewrites what Python and JavaScript write but simdjson refuses: NaN as null, infinite numbers and
// integers beyond 64 bits with kJsonNumberKey, a value that has an unpaired surrogate with
// kJsonInvalidStringKey, and one in a key as U+FFFD.
std::string ReplaceNonFiniteNumbers(std::string_view json);

// Removes a leading byte order mark and whitespace, which the parser ignores.
std::string_view StripJsonPreamble(std::string_view json);

}  // namespace flashvec
