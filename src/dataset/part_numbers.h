// Finds missing files from the numbers in the names of the others.
#pragma once

#include <optional>
#include <span>
#include <string>

namespace flashvec {

// A vector file, or a directory with one, beside the files of the input.
struct PartFile {
  std::string directory;
  std::string name;
  // False if the input omits it on purpose. It then still fills a gap.
  bool is_selected = true;
  // Whether a _SUCCESS marker covers it. Spark writes no file for a task without rows, so a
  // committed export may have gaps, unless its names state the part count.
  bool is_committed = false;
  // A directory is a part only if its name states the part count.
  bool is_directory = false;
};

// Describes a part that is missing from a series with a selected file. The names of a series state
// the part count, as in a-1-of-3, or have a counter from 0 or 1 that is neither a date nor a key.
// `may_lack_task_zero` accepts Spark partitions without a marker and without that task.
std::optional<std::string> FindMissingPart(std::span<const PartFile> files,
                                           bool may_lack_task_zero = false);

}  // namespace flashvec
