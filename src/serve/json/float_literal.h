// JavaScript and Go print a float from 2^53 to 1e21 as an integer: its shortest digits, and zeros.
#pragma once

#include <optional>

#include "serve/json/json_document.h"

namespace flashvec {

// Returns the float that `value` stands for, if that is an integer literal from 2^53 in magnitude
// with the shortest digits of a float.
std::optional<double> ParseLargeFloatLiteral(JsonValue value);

}  // namespace flashvec
