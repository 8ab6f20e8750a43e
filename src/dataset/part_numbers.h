// Finds missing files from the numbers in the names of the others.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace flashvec {

struct PartFile {
  enum class Kind {
    kSelected,
    // A vector file that the input leaves out on purpose. It fills a gap.
    kUnselected,
    // A hidden or temporary file, or one of another format. It is evidence of a part.
    kUnreadable,
  };

  std::string directory;
  std::string name;
  Kind kind = Kind::kSelected;
  // Whether a _SUCCESS marker covers the file. Spark writes no file for an empty partition, so a
  // committed export may have gaps, unless its names state the part count.
  bool is_committed = false;
  // A directory is a part only if its name states the part count.
  bool is_directory = false;
};

// Whether the last component of `directory` has the form column=value.
bool IsPartitionDirectory(const std::string& directory);

// Polars names its parts 00000009.parquet, 0000000a.parquet and so on. Returns the digits of such a
// file name, which may also be decimal, and an empty string for another name.
std::string_view GetHexadecimalStem(std::string_view name);

// Describes a part that is missing from a numbered series with a selected file. Dates, row offsets
// and hashes are not such series. `has_empty_partition` is true if a partition directory is empty.
std::optional<std::string> FindMissingPart(std::span<const PartFile> files,
                                           bool has_empty_partition);

}  // namespace flashvec
