#include "storage/objects/paged_router.h"

#include <string>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/objects/object_ref.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 8;
constexpr uint32_t kPartitionCount = 203;
constexpr size_t kSmallCacheBytes = 2'000;

class PagedRouterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    PagedRouterWriter writer(kL2, kDimension, kPartitionCount);
    for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const Matrix centroids = MakeGaussianMatrix(partition % 5, kDimension, partition);
      Cells groups(kDimension);
      for (size_t row = 0; row < centroids.row_count(); ++row) {
        groups.Append(centroids.row(row), 1, 0);
      }
      sections_.push_back(EncodeRouterSection(kL2, groups, std::vector(groups.size(), partition)));
      ASSERT_OK(writer.AddSection(sections_.back(), [&](std::string_view part) {
        bytes_ += part;
        return absl::OkStatus();
      }));
    }
    ASSERT_OK_AND_ASSIGN(const pb::RouterDirectory directory, std::move(writer).Finish());
    ASSERT_OK_AND_ASSIGN(*manifest_.mutable_router(), WriteObject(*store_, "router", bytes_));
    ASSERT_OK_AND_ASSIGN(*manifest_.mutable_router_directory(),
                         WriteObject(*store_, "directory", directory.SerializeAsString()));
  }

  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  std::vector<std::string> sections_;
  std::string bytes_;
  pb::VersionManifest manifest_;
};

TEST_F(PagedRouterTest, EqualsTheWholeRouterWithAnyCacheSize) {
  ASSERT_OK_AND_ASSIGN(const Router expected, Router::Build(kL2, kDimension, sections_));
  EXPECT_EQ(bytes_, expected.Serialize());
  const Matrix queries = MakeGaussianMatrix(40, kDimension);
  for (const size_t cache_bytes : {kSmallCacheBytes, bytes_.size(), 2 * bytes_.size()}) {
    ASSERT_OK_AND_ASSIGN(const auto paged, PagedRouter::Open(*store_, manifest_, cache_bytes));
    for (size_t row = 0; row < queries.row_count(); ++row) {
      std::vector<ScoredGroup> groups;
      std::vector<ScoredGroup> expected_groups;
      paged->router().FindGroups(queries.row(row), 1 + row % 7, 1000 * row, groups);
      expected.FindGroups(queries.row(row), 1 + row % 7, 1000 * row, expected_groups);
      EXPECT_EQ(groups, expected_groups);
    }
    EXPECT_OK(paged->status());
  }
}

TEST_F(PagedRouterTest, ReportsACorruptPageWithItsObject) {
  ASSERT_OK_AND_ASSIGN(const auto paged, PagedRouter::Open(*store_, manifest_, kSmallCacheBytes));
  bytes_[100] ^= 1;
  ASSERT_OK(store_->Write("router", bytes_));
  std::vector<ScoredGroup> groups;
  paged->router().FindGroups(std::vector<float>(kDimension), 1000, 0, groups);
  EXPECT_EQ(GetDamagedObjectKey(paged->status()), "router");
}

}  // namespace
}  // namespace flashvec
