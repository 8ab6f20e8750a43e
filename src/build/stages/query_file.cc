#include "build/stages/query_file.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/stages/parallel_decoding.h"
#include "build/task/task_limits.h"
#include "dataset/input_selection.h"
#include "dataset/vector_reader.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kSampledRangeCount = 1024;
// The threads mostly wait for the store.
constexpr size_t kReadThreadCount = 8;
// The pin task holds the sample as read, and its own copy twice while that grows. It also has a
// weight, hashes and indices for each row.
constexpr uint64_t kSampleCopyCount = 3;
constexpr uint64_t kRowOverheadBytes = 32;
constexpr uint64_t kProcessBytes = 64 * kMebibyte;

struct FileRange {
  const InputFile* file;
  RowRange rows;
  size_t output_row = 0;
};

absl::StatusOr<std::unique_ptr<VectorReader>> OpenQueryFile(const InputFile& file,
                                                            const VectorReaderOptions& options,
                                                            size_t input_dimension) {
  ASSIGN_OR_RETURN(auto reader, VectorReader::Open(file, options));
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

absl::Status ReadRanges(std::span<const FileRange> ranges, const VectorReaderOptions& options,
                        Matrix& queries) {
  std::unique_ptr<VectorReader> reader;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const FileRange& range = ranges[index];
    if (index == 0 || range.file != ranges[index - 1].file) {
      ASSIGN_OR_RETURN(reader, OpenQueryFile(*range.file, options, queries.dimension()));
    }
    ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range.rows));
    std::copy_n(batch.vectors.data(), range.rows.row_count * queries.dimension(),
                queries.data() + range.output_row * queries.dimension());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Matrix> ReadQueryFiles(const InputFile& pattern, Metric metric, size_t dimension,
                                      size_t max_value_count, const pb::BuildSpec& spec) {
  const size_t max_row_count = max_value_count / dimension;
  const auto& globs = spec.input_options().exclude_globs();
  ASSIGN_OR_RETURN(const std::vector<InputFile> files,
                   ExpandInputPattern(pattern, {globs.begin(), globs.end()}));
  const VectorReaderOptions options{.metric = metric,
                                    .preferred_embedding_column = spec.embedding_column(),
                                    .is_query_log = true,
                                    .ignores_ids = true};
  std::vector<FileRange> ranges;
  for (const InputFile& file : files) {
    ASSIGN_OR_RETURN(const auto reader, OpenQueryFile(file, options, dimension));
    ASSIGN_OR_RETURN(const auto file_ranges,
                     reader->SplitRows(std::max<size_t>(1, max_row_count / kSampledRangeCount)));
    for (const RowRange& rows : file_ranges) ranges.push_back({&file, rows});
  }
  ranges = SelectRanges(ranges, max_row_count);

  const size_t row_count =
      ranges.empty() ? 0 : ranges.back().output_row + ranges.back().rows.row_count;
  if (spec.worker_memory_bytes() > 0) {
    RETURN_IF_ERROR(RequireWorkerMemory(
        spec, /*thread_count=*/1,
        kProcessBytes + kSampleCopyCount * row_count * dimension * sizeof(float) +
            row_count * kRowOverheadBytes,
        absl::StrCat(row_count, " queries of --queries")));
  }
  Matrix queries(row_count, dimension);
  RETURN_IF_ERROR(DecodeInParallel(
      kReadThreadCount, kReadThreadCount, spec.worker_memory_bytes(),
      [&](size_t part, int64_t max_decoder_bytes) {
        const size_t begin = ranges.size() * part / kReadThreadCount;
        const size_t end = ranges.size() * (part + 1) / kReadThreadCount;
        VectorReaderOptions part_options = options;
        part_options.max_decoder_bytes = max_decoder_bytes;
        return ReadRanges(std::span(ranges).subspan(begin, end - begin), part_options, queries);
      }));
  return queries;
}

absl::Status ReadQueryLog(const pb::BuildSpec& spec, ObjectStore& store, size_t dimension,
                          absl::FunctionRef<void(std::span<const float>)> consume) {
  ASSIGN_OR_RETURN(const InputFile pattern, store.ResolveInput(spec.queries_file()));
  ASSIGN_OR_RETURN(const Matrix queries, ReadQueryFiles(pattern, spec.metric(), dimension,
                                                        kMaxQuerySampleValueCount, spec));
  for (size_t row = 0; row < queries.row_count(); ++row) consume(queries.row(row));
  return absl::OkStatus();
}

}  // namespace flashvec
