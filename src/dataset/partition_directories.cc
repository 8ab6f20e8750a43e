#include "dataset/partition_directories.h"

#include <map>
#include <optional>

#include "dataset/format_reader.h"
#include "index/attributes/attribute_tuple.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status DirectoryComparison::CompareRows(VectorReader& reader, const RowRange& range,
                                              size_t column_index) {
  if (has_same_value_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const VectorBatch batch, reader.ReadRows(range));
  for (std::string_view tuple : batch.attribute_tuples) {
    for (size_t i = 0; i < column_index; ++i) ConsumeKey(tuple);
    const std::string_view key = ConsumeKey(tuple);
    if (key == directory_key_) {
      has_same_value_ = true;
    } else if (!key.empty() && GetKeyTypeName(key) == GetKeyTypeName(directory_key_)) {
      has_other_value_ = true;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<size_t>> ListFilesInContradictedDirectories(
    std::span<const PartitionedFile> files, std::string_view column,
    const VectorReaderOptions& options,
    absl::FunctionRef<absl::Status(std::span<const size_t>, DirectoryComparison&)> compare_files) {
  struct Directory {
    std::string key;
    std::vector<size_t> with_attribute;
    std::vector<size_t> without_attribute;
  };
  std::map<std::string_view, Directory> directories_by_path;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto& [path, stores_attribute] = files[index];
    const std::optional<std::string> key = FindPartitionKey(path, column, options);
    if (!key || key->empty()) continue;
    Directory& directory = directories_by_path[FindPartitionDirectory(path, column)];
    directory.key = *key;
    (stores_attribute ? directory.with_attribute : directory.without_attribute).push_back(index);
  }
  std::vector<size_t> indices;
  for (const auto& [path, directory] : directories_by_path) {
    if (directory.with_attribute.empty() || directory.without_attribute.empty()) continue;
    DirectoryComparison comparison(directory.key);
    RETURN_IF_ERROR(compare_files(directory.with_attribute, comparison));
    if (!comparison.is_contradicted()) continue;
    indices.insert(indices.end(), directory.without_attribute.begin(),
                   directory.without_attribute.end());
  }
  return indices;
}

}  // namespace flashvec
