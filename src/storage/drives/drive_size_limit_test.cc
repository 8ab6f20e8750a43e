#include "storage/drives/drive_size_limit.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include <gtest/gtest.h>

#include "util/random.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

class DriveSizeLimitTest : public ::testing::Test {
 protected:
  uint64_t UpdateLimit(const std::vector<uint64_t>& sizes) {
    return UpdateDriveSizeLimit(sizes, record_path_);
  }

  TemporaryDirectory directory_;
  std::filesystem::path record_path_ = directory_.path() / "limit";
};

TEST_F(DriveSizeLimitTest, NeverFallsWhenADriveIsAddedOrEnlarged) {
  Random random(1);
  for (int trial = 0; trial < 50; ++trial) {
    std::filesystem::remove(record_path_);
    std::vector<uint64_t> sizes;
    uint64_t expected_limit = 0;
    for (int step = 0; step < 12; ++step) {
      const auto index = static_cast<ptrdiff_t>(random.NextBelow(sizes.size() + 1));
      sizes.insert(sizes.begin() + index, uint64_t{1} << random.NextBelow(10));
      sizes[random.NextBelow(sizes.size())] += random.NextBelow(3);
      expected_limit = std::max(expected_limit, ComputeDriveSizeLimit(sizes));
      ASSERT_EQ(UpdateLimit(sizes), expected_limit);
    }
  }
}

TEST_F(DriveSizeLimitTest, ReturnsToTheMedianOnceTooFewDrivesReachIt) {
  EXPECT_EQ(UpdateLimit({64, 64, 4, 4}), 64);
  EXPECT_EQ(UpdateLimit({64, 64, 4, 4, 4, 4}), 64);
  EXPECT_EQ(UpdateLimit({64, 64, 4, 4, 4}), 64);
  EXPECT_EQ(UpdateLimit({64, 4, 4, 4, 4}), 4);
}

TEST_F(DriveSizeLimitTest, UsesTheMedianWithoutAValidRecord) {
  for (const char* contents : {"", "64", "64 x", "64 -1", "-1 1"}) {
    std::ofstream(record_path_) << contents;
    EXPECT_EQ(UpdateLimit({64, 4, 4}), 4) << contents;
  }
  record_path_ = directory_.path();
  EXPECT_EQ(UpdateLimit({64, 4, 4}), 4);
}

}  // namespace
}  // namespace flashvec
