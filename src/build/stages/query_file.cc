#include "build/stages/query_file.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/strings/str_cat.h>

#include "dataset/vector_reader.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kSampledRangeCount = 1024;
// The threads mostly wait for the store.
constexpr size_t kReadThreadCount = 8;

struct FileRange {
  const InputFile* file;
  RowRange rows;
  size_t output_row = 0;
};

absl::StatusOr<std::unique_ptr<VectorReader>> OpenQueryFile(const InputFile& file, Metric metric,
                                                            size_t input_dimension) {
  ASSIGN_OR_RETURN(auto reader, VectorReader::Open(file, {.metric = metric, .ignores_ids = true}));
  const size_t dimension = reader->schema().dimension;
  if (dimension == 0 || dimension == input_dimension) return reader;
  return absl::InvalidArgumentError(absl::StrCat("query file ", file.path, " has dimension ",
                                                 dimension, ", but the input has dimension ",
                                                 input_dimension));
}

// Returns evenly spaced `ranges` with about `max_row_count` rows, or all, and sets their
// `output_row`.
std::vector<FileRange> SelectRanges(std::span<const FileRange> ranges, uint64_t max_row_count) {
  uint64_t total_count = 0;
  for (const FileRange& range : ranges) total_count += range.rows.row_count;
  std::vector<FileRange> selected;
  uint64_t passed_count = 0;
  uint64_t selected_count = 0;
  for (const FileRange& range : ranges) {
    if (selected_count * total_count <= passed_count * max_row_count) {
      selected.push_back({range.file, range.rows, selected_count});
      selected_count += range.rows.row_count;
    }
    passed_count += range.rows.row_count;
  }
  return selected;
}

absl::Status ReadRanges(std::span<const FileRange> ranges, Metric metric, Matrix& queries) {
  std::unique_ptr<VectorReader> reader;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const FileRange& range = ranges[index];
    if (index == 0 || range.file != ranges[index - 1].file) {
      ASSIGN_OR_RETURN(reader, OpenQueryFile(*range.file, metric, queries.dimension()));
    }
    ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range.rows));
    std::copy_n(batch.vectors.data(), range.rows.row_count * queries.dimension(),
                queries.data() + range.output_row * queries.dimension());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Matrix> ReadQueryFiles(const InputFile& pattern, Metric metric, size_t dimension,
                                      size_t max_value_count) {
  const size_t max_row_count = max_value_count / dimension;
  ASSIGN_OR_RETURN(const std::vector<InputFile> files, ExpandInputPattern(pattern));
  std::vector<FileRange> ranges;
  for (const InputFile& file : files) {
    ASSIGN_OR_RETURN(const auto reader, OpenQueryFile(file, metric, dimension));
    ASSIGN_OR_RETURN(const auto file_ranges,
                     reader->SplitRows(std::max<size_t>(1, max_row_count / kSampledRangeCount)));
    for (const RowRange& rows : file_ranges) ranges.push_back({&file, rows});
  }
  ranges = SelectRanges(ranges, max_row_count);

  Matrix queries(ranges.empty() ? 0 : ranges.back().output_row + ranges.back().rows.row_count,
                 dimension);
  std::vector<absl::Status> statuses(kReadThreadCount);
  RunInParallel(kReadThreadCount, kReadThreadCount, [&](size_t part) {
    const size_t begin = ranges.size() * part / kReadThreadCount;
    const size_t end = ranges.size() * (part + 1) / kReadThreadCount;
    statuses[part] = ReadRanges(std::span(ranges).subspan(begin, end - begin), metric, queries);
  });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return queries;
}

}  // namespace flashvec
