// Reads the files of `flashvec upsert` and `update` as one sequence of rows with the schema of an
// index.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/index_columns.h"
#include "dataset/vector_reader.h"

namespace flashvec {

// A WriteInputOptions::dimension that stands for that of the first file with rows.
inline constexpr size_t kAnyDimension = SIZE_MAX;

struct WriteInputOptions {
  struct Attribute {
    std::string name;
    // A result of GetKeyTypeName. Empty accepts every type.
    std::string type_name;
  };

  std::vector<InputFile> files;
  // The files, directories and globs that selected `files`.
  std::vector<std::string> input_paths;
  // The ids come from the first of these that is set, or else from the id column.
  std::optional<InputFile> ids_file;
  std::optional<uint64_t> first_row_id;
  // If empty, those of `index_columns` apply.
  std::string id_column;
  std::string embedding_column;
  IndexColumns index_columns;

  Metric metric = kL2;
  // 0 reads no vectors, as for an update.
  size_t dimension = 0;
  // Those of the index.
  std::vector<Attribute> attributes;
  // The attributes to read. By default they are those that a file has, or a directory below
  // `input_paths`. The file is then refused if a column could be a misspelled attribute.
  std::optional<std::vector<std::string>> attribute_columns;
};

// Errors are those of VectorReader. A row that contradicts the schema is INVALID_ARGUMENT.
class WriteInput {
 public:
  // Opens every file to check its columns and count its rows.
  static absl::StatusOr<WriteInput> Open(WriteInputOptions options);

  uint64_t row_count() const { return row_count_; }
  // The columns of each attribute tuple. With vectors, one that a file lacks is null.
  const std::vector<std::string>& attribute_names() const { return attribute_names_; }

  // Returns the next `max_row_count` rows, or fewer if the input ends or the next row would exceed
  // the bytes of one v1.WriteRequest. Vectors are valid for the metric, and have the values of the
  // file. Returns ABORTED instead of rows that differ from those before SeekToStart.
  absl::StatusOr<VectorBatch> ReadRows(size_t max_row_count);
  void SeekToStart();

  // Returns the file of `row`, and its index there.
  std::string DescribeRow(uint64_t row) const;

 private:
  struct File {
    InputFile input;
    VectorReaderOptions reader_options;
    uint64_t first_row = 0;
    // The column that the reader has selected.
    std::string embedding_column;
    std::vector<RowRange> ranges;
    // Of the rows of each range that has been read.
    std::vector<uint64_t> range_hashes;
  };

  explicit WriteInput(WriteInputOptions options) : options_(std::move(options)) {}

  absl::Status AddFile(const InputFile& input);
  // Removes the attribute `name` from the files whose directory is no partition for it.
  absl::Status IgnoreContradictedDirectories(const std::string& name);
  absl::StatusOr<VectorBatch> ReadNextRange();
  absl::Status LoadNextRange();
  // The most bytes that a row with the attributes `tuple` adds to a v1.WriteRequest.
  size_t CountRequestBytes(std::string_view tuple) const;
  // Returns `tuple`, which has the attribute columns of `file`, with those of `attribute_names_`.
  absl::StatusOr<std::string> ExpandTuple(const File& file, std::string_view tuple) const;

  WriteInputOptions options_;
  // Each has rows.
  std::vector<File> files_;
  uint64_t row_count_ = 0;
  std::vector<std::string> attribute_names_;

  // The next range to load, and the reader of its file, if that is open.
  size_t file_index_ = 0;
  size_t range_index_ = 0;
  std::unique_ptr<VectorReader> reader_;
  // The last loaded range, and the next of its rows to return.
  VectorBatch range_rows_;
  size_t range_offset_ = 0;
};

}  // namespace flashvec
