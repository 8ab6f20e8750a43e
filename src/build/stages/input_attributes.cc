#include "build/stages/input_attributes.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <span>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/stages/input_reader.h"
#include "build/stages/parallel_decoding.h"
#include "dataset/format_reader.h"
#include "index/attributes/attribute_tuple.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

std::string_view GetKey(std::string_view tuple, int column_index) {
  for (int i = 0; i < column_index; ++i) ConsumeKey(tuple);
  return ConsumeKey(tuple);
}

// Whether attribute `column_index` is never `directory_key` in `files`, but is another value of its
// type. Different types, as of 9 and month=09, may denote one value.
absl::StatusOr<bool> ContradictsDirectory(const pb::Snapshot& snapshot,
                                          std::span<pb::SnapshotFile* const> files,
                                          int column_index, std::string_view directory_key,
                                          ObjectStore& store, uint64_t memory_bytes) {
  std::atomic<bool> has_same_value = false;
  std::atomic<bool> has_other_value = false;
  const auto scan_file = [&](size_t index, int64_t max_decoder_bytes) -> absl::Status {
    if (has_same_value) return absl::OkStatus();
    const pb::PinnedFile& file = files[index]->file();
    ASSIGN_OR_RETURN(const auto reader,
                     OpenReader(snapshot, file.uri(), store, max_decoder_bytes, file.size()));
    for (const pb::SnapshotRange& range : files[index]->ranges()) {
      if (has_same_value) break;
      ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(MakeRowRange(range)));
      for (const std::string& tuple : batch.attribute_tuples) {
        const std::string_view key = GetKey(tuple, column_index);
        if (key == directory_key) {
          has_same_value = true;
        } else if (!key.empty() && GetKeyTypeName(key) == GetKeyTypeName(directory_key)) {
          has_other_value = true;
        }
      }
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(DecodeInParallel(files.size(), kFileThreadCount, memory_bytes, scan_file));
  return has_other_value && !has_same_value;
}

}  // namespace

absl::Status IgnoreContradictedDirectories(ObjectStore& store, uint64_t memory_bytes,
                                           pb::Snapshot& snapshot,
                                           std::vector<std::string>& warnings) {
  struct DirectoryFiles {
    std::string key;
    std::vector<pb::SnapshotFile*> with_attribute;
    std::vector<pb::SnapshotFile*> without_attribute;
  };
  const VectorReaderOptions options = MakeReaderOptions(snapshot);
  for (int column_index = 0; column_index < snapshot.attribute_columns_size(); ++column_index) {
    const std::string& column = snapshot.attribute_columns(column_index);
    const uint32_t bit = 1U << column_index;
    std::map<std::string, DirectoryFiles> files_by_directory;
    for (pb::SnapshotFile& file : *snapshot.mutable_files()) {
      const std::optional<std::string> key = FindPartitionKey(file.file().uri(), column, options);
      if (!key || key->empty()) continue;
      const bool is_stored = (file.ranges(0).stored_attribute_mask() & bit) != 0;
      DirectoryFiles& files =
          files_by_directory[std::string(FindPartitionDirectory(file.file().uri(), column))];
      files.key = *key;
      (is_stored ? files.with_attribute : files.without_attribute).push_back(&file);
    }
    bool has_warning = false;
    for (const auto& [directory, files] : files_by_directory) {
      if (files.with_attribute.empty() || files.without_attribute.empty()) continue;
      ASSIGN_OR_RETURN(const bool is_contradicted,
                       ContradictsDirectory(snapshot, files.with_attribute, column_index, files.key,
                                            store, memory_bytes));
      if (!is_contradicted) continue;
      if (!std::exchange(has_warning, true)) {
        warnings.push_back(absl::StrCat(
            "attribute '", column, "' is null in ", files.without_attribute[0]->file().uri(),
            ", since no file that stores it has the value of ", directory));
      }
      for (pb::SnapshotFile* file : files.without_attribute) {
        for (pb::SnapshotRange& range : *file->mutable_ranges()) {
          range.set_stored_attribute_mask(range.stored_attribute_mask() | bit);
        }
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
