// Decides whether a directory NAME=VALUE supplies an attribute to the files that lack it. Builds
// and writes share this rule.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"

namespace flashvec {

// Compares the stored values of an attribute with the value of a directory. Thread-safe.
class DirectoryComparison {
 public:
  explicit DirectoryComparison(std::string directory_key)
      : directory_key_(std::move(directory_key)) {}

  // Reads attribute `column_index` of `range`, unless the result is already final.
  absl::Status CompareRows(VectorReader& reader, const RowRange& range, size_t column_index);

  // Further rows cannot change the result once this is true.
  bool has_same_value() const { return has_same_value_; }
  // Whether no row has the directory's value, but one has another value of its type. Different
  // types, as of 9 and month=09, may denote one value.
  bool is_contradicted() const { return has_other_value_ && !has_same_value_; }

 private:
  const std::string directory_key_;
  std::atomic<bool> has_same_value_ = false;
  std::atomic<bool> has_other_value_ = false;
};

struct PartitionedFile {
  std::string_view path;
  bool stores_attribute = false;
};

// A directory such as country=all is not a partition if its files store only other values. Returns
// the indices of the `files` in such directories that lack the attribute `column`. `compare_files`
// must pass the rows of the files at the given indices to the comparison.
absl::StatusOr<std::vector<size_t>> ListFilesInContradictedDirectories(
    std::span<const PartitionedFile> files, std::string_view column,
    const VectorReaderOptions& options,
    absl::FunctionRef<absl::Status(std::span<const size_t>, DirectoryComparison&)> compare_files);

}  // namespace flashvec
