#pragma once

#include <string_view>
#include <vector>

#include <absl/status/statusor.h>
#include <gtest/gtest.h>

#include "dataset/testing/dataset_files.h"
#include "dataset/vector_reader.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

inline std::vector<float> GetValues(MatrixView matrix) {
  return {matrix.data(), matrix.data() + matrix.row_count() * matrix.dimension()};
}

class ReaderFixture : public testing::Test {
 protected:
  InputFile WriteFile(std::string_view name, std::string_view bytes) const {
    return WriteInputFile(directory_.path() / name, bytes);
  }

  absl::StatusOr<VectorBatch> ReadBytes(std::string_view name, std::string_view bytes,
                                        const VectorReaderOptions& options = {}) const {
    return ReadVectors(WriteFile(name, bytes), options);
  }

  // Reads each range with a new reader, as build tasks do, and concatenates the rows.
  static absl::StatusOr<VectorBatch> ReadInRanges(const InputFile& file, uint64_t max_row_count) {
    ASSIGN_OR_RETURN(const auto splitter, VectorReader::Open(file, {}));
    ASSIGN_OR_RETURN(const std::vector<RowRange> ranges, splitter->SplitRows(max_row_count));
    VectorBatch result{Matrix(0, splitter->schema().dimension)};
    for (const RowRange& range : ranges) {
      EXPECT_EQ(range.first_row, result.vectors.row_count());
      EXPECT_LE(range.row_count, max_row_count);
      ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(file, {}));
      ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range));
      result.vectors.AppendRows(batch.vectors);
      result.ids.insert(result.ids.end(), batch.ids.begin(), batch.ids.end());
    }
    return result;
  }

  TemporaryDirectory directory_;
};

}  // namespace flashvec
