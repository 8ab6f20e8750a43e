#include "build/stages/input_attributes.h"

#include <algorithm>
#include <map>
#include <span>

#include <absl/strings/str_cat.h>

#include "build/stages/input_reader.h"
#include "build/stages/parallel_decoding.h"
#include "dataset/format_reader.h"
#include "dataset/partition_directories.h"
#include "index/attributes/attribute_tuple.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status IgnoreContradictedDirectories(ObjectStore& store, uint64_t memory_bytes,
                                           pb::Snapshot& snapshot,
                                           std::vector<std::string>& warnings) {
  const VectorReaderOptions options = MakeReaderOptions(snapshot);
  for (int column_index = 0; column_index < snapshot.attribute_columns_size(); ++column_index) {
    const std::string& column = snapshot.attribute_columns(column_index);
    const uint32_t bit = 1U << column_index;
    std::vector<PartitionedFile> files;
    for (const pb::SnapshotFile& file : snapshot.files()) {
      files.push_back({file.file().uri(), (file.ranges(0).stored_attribute_mask() & bit) != 0});
    }
    const auto compare_files = [&](std::span<const size_t> indices,
                                   DirectoryComparison& comparison) {
      const auto compare_file = [&](size_t i, int64_t max_decoder_bytes) -> absl::Status {
        if (comparison.has_same_value()) return absl::OkStatus();
        const pb::SnapshotFile& file = snapshot.files(static_cast<int>(indices[i]));
        ASSIGN_OR_RETURN(const auto reader, OpenReader(snapshot, file.file().uri(), store,
                                                       max_decoder_bytes, file.file().size()));
        for (const pb::SnapshotRange& range : file.ranges()) {
          RETURN_IF_ERROR(comparison.CompareRows(*reader, MakeRowRange(range), column_index));
        }
        return absl::OkStatus();
      };
      return DecodeInParallel(indices.size(), kFileThreadCount, memory_bytes, compare_file);
    };
    ASSIGN_OR_RETURN(const std::vector<size_t> indices,
                     ListFilesInContradictedDirectories(files, column, options, compare_files));
    if (indices.empty()) continue;
    const std::string_view first_path = files[indices[0]].path;
    warnings.push_back(absl::StrCat("attribute '", column, "' is null in ", first_path,
                                    ", since no file that stores it has the value of ",
                                    FindPartitionDirectory(first_path, column)));
    for (const size_t index : indices) {
      for (auto& range : *snapshot.mutable_files(static_cast<int>(index))->mutable_ranges()) {
        range.set_stored_attribute_mask(range.stored_attribute_mask() | bit);
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::map<std::string, KeyType>> ParseAttributeTypes(
    const v1::InputOptions& options) {
  std::map<std::string, KeyType> types;
  for (const std::string& text : options.attribute_types()) {
    const size_t separator = text.rfind('=');
    const std::string name = text.substr(0, separator);
    const KeyType type = ParseTypeName(text.substr(separator + 1));
    if (type == KeyType::kNull || type == KeyType::kEmptyList ||
        std::ranges::count(options.attribute_columns(), name) == 0 ||
        !types.emplace(name, type).second) {
      return absl::InvalidArgumentError(absl::StrCat(
          "attribute_types has '", text,
          "'; expected NAME=TYPE, once for any of attribute_columns, with a type such as float, "
          "date or timestamp"));
    }
  }
  return types;
}

}  // namespace flashvec
