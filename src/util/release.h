#pragma once

#include <string_view>

namespace flashvec {

// The version of this program, such as "0.4.0".
std::string_view GetRelease();

}  // namespace flashvec
