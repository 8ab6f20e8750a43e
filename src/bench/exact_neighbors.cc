#include "bench/exact_neighbors.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/strings/str_cat.h>

#include "dataset/file_order.h"
#include "dataset/id_reader.h"
#include "index/kernels/exact_search.h"
#include "util/parallel.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kBlockRowCount = 65'536;

absl::StatusOr<std::vector<InputFile>> ListFiles(const BaseVectors& base) {
  std::vector<InputFile> files;
  for (const InputFile& pattern : base.patterns) {
    ASSIGN_OR_RETURN(const std::vector<InputFile> matches, ExpandInputPattern(pattern));
    for (const InputFile& file : matches) {
      if (!base.ids_file || file.path != base.ids_file->path) files.push_back(file);
    }
  }
  if (base.has_numeric_file_order) {
    std::ranges::stable_sort(files, {},
                             [](const InputFile& file) { return MakeNumericSortKey(file.path); });
  }
  return files;
}

// Calls `consume` with consecutive blocks of `base`, each with its ids.
absl::Status ReadBlocks(const BaseVectors& base, size_t dimension,
                        absl::FunctionRef<void(const VectorBatch&)> consume) {
  ASSIGN_OR_RETURN(const std::vector<InputFile> files, ListFiles(base));
  uint64_t first_row = 0;
  for (const InputFile& file : files) {
    ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(file, base.reader_options));
    ASSIGN_OR_RETURN(const std::vector<RowRange> ranges, reader->SplitRows(kBlockRowCount));
    if (!ranges.empty() && reader->schema().dimension != dimension) {
      return absl::InvalidArgumentError(absl::StrCat(file.path, " has dimension ",
                                                     reader->schema().dimension,
                                                     ", but the queries have ", dimension));
    }
    for (const RowRange& range : ranges) {
      ASSIGN_OR_RETURN(VectorBatch block, reader->ReadRows(range));
      if (base.ids_file) {
        ASSIGN_OR_RETURN(block.ids, ReadIds(*base.ids_file, first_row, range.row_count));
      } else if (block.ids.empty()) {
        block.ids.resize(range.row_count);
        std::iota(block.ids.begin(), block.ids.end(), first_row);
      }
      consume(block);
      first_row += range.row_count;
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<GroundTruth> ComputeExactNeighbors(const BaseVectors& base, MatrixView queries,
                                                  size_t k, size_t thread_count) {
  const Metric metric = base.reader_options.metric;
  Matrix canonical_queries(queries);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    RETURN_IF_ERROR(AddContext(CanonicalizeVector(metric, canonical_queries.row(row)),
                               absl::StrCat("query ", row)));
  }

  std::vector<ExactSearch> searches;
  const size_t slice_size = (queries.row_count() + thread_count - 1) / thread_count;
  for (size_t first = 0; first < queries.row_count(); first += slice_size) {
    const size_t row_count = std::min(slice_size, queries.row_count() - first);
    searches.emplace_back(metric, canonical_queries.view().SliceRows(first, row_count), k,
                          kMaxTieCount);
  }
  RETURN_IF_ERROR(ReadBlocks(base, queries.dimension(), [&](const VectorBatch& block) {
    RunInParallel(searches.size(), thread_count,
                  [&](size_t index) { searches[index].AddVectors(block.vectors, block.ids); });
  }));

  GroundTruth ground_truth;
  for (ExactSearch& search : searches) {
    std::ranges::move(std::move(search).Finish(), std::back_inserter(ground_truth));
  }
  return ground_truth;
}

}  // namespace flashvec
