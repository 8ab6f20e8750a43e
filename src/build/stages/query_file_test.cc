#include "build/stages/query_file.h"

#include <algorithm>
#include <numeric>
#include <span>

#include <gtest/gtest.h>

#include "dataset/testing/dataset_files.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

TEST(QueryFileTest, ReadsASmallLogWholeAndALargeOneEvenly) {
  constexpr size_t kRowCount = 100'000;
  Matrix rows(kRowCount, 1);
  std::iota(rows.data(), rows.data() + kRowCount, 0.0F);
  const TemporaryDirectory directory;
  const InputFile file = WriteInputFile(directory.path() / "queries.fbin", "");
  ASSERT_OK(WriteVectors(file.path, rows));

  ASSERT_OK_AND_ASSIGN(const Matrix all, ReadQueryFiles(file, kL2, 1, kRowCount));
  EXPECT_TRUE(std::ranges::equal(std::span(all.data(), all.row_count()),
                                 std::span(rows.data(), kRowCount)));

  ASSERT_OK_AND_ASSIGN(const Matrix sample, ReadQueryFiles(file, kL2, 1, kRowCount / 10));
  ASSERT_NEAR(sample.row_count(), 10'000, 10);
  for (size_t row = 0; row < sample.row_count(); ++row) {
    ASSERT_NEAR(sample.row(row)[0], 10.0 * row, 100);
  }
}

}  // namespace
}  // namespace flashvec
