#pragma once

#include <string>
#include <string_view>

namespace flashvec {

// The version of this program, such as "0.4.0".
std::string_view GetRelease();

// For messages. `release` is what another process has reported, which is empty before 0.4.0.
std::string DescribeRelease(std::string_view release);

}  // namespace flashvec
