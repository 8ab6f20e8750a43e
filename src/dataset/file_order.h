// The order of input files, on which ids depend unless they are in the files.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include <absl/status/status.h>

namespace flashvec {

// Sorting by this key compares the numbers in paths by value: part-2 precedes part-10.
std::string MakeNumericSortKey(std::string_view path);

// Returns INVALID_ARGUMENT if a number decreases between consecutive `paths` because they were
// sorted as text, here or by a shell. The ids may have been written in either order.
absl::Status CheckFileOrderIsUnambiguous(std::span<const std::string> paths);

// For an input whose ids depend on the positions of its rows. Refuses a file that `paths` name
// twice, and unless the command `has_file_order`, an ambiguous order.
absl::Status CheckRowPositions(std::span<const std::string> paths, bool has_file_order);

}  // namespace flashvec
