#include "storage/drives/extent_allocator.h"

#include <set>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint64_t kPage = kDrivePageBytes;
constexpr uint64_t kCapacities[] = {100 * kPage, 100 * kPage, 100 * kPage};

TEST(ExtentAllocatorTest, LiveExtentsNeverOverlapAndFreedSpaceMerges) {
  ExtentAllocator allocator(kCapacities);
  Random random(1);
  std::vector<StripedExtent> extents(12);
  for (int step = 0; step < 2000; ++step) {
    auto extent = allocator.Allocate(random.NextBelow(25), (1 + random.NextBelow(3)) * kPage);
    extents[random.NextBelow(extents.size())] = std::move(extent).value_or(StripedExtent());

    std::set<std::pair<uint32_t, uint64_t>> pages;
    for (const StripedExtent& live : extents) {
      for (const auto [drive, offset] : live.LocateRange(0, live.block_count())) {
        ASSERT_LE(offset + live.block_bytes(), kCapacities[drive]);
        for (uint64_t byte = 0; byte < live.block_bytes(); byte += kPage) {
          ASSERT_TRUE(pages.emplace(drive, offset + byte).second);
        }
      }
    }
    ASSERT_EQ(allocator.GetFreeBytes(), (300 - pages.size()) * kPage);
  }
  extents.clear();
  EXPECT_OK(allocator.Allocate(300, kPage));
}

TEST(ExtentAllocatorTest, StripesConsecutiveUnitsOverEnabledDrives) {
  constexpr uint64_t kUnit = kStripeUnitBlocks;
  ExtentAllocator allocator(kCapacities);
  allocator.SetDriveEnabled(1, false);
  ASSERT_OK_AND_ASSIGN(const StripedExtent extent, allocator.Allocate(2 * kUnit + 1, kPage));
  EXPECT_EQ(extent.Locate(kUnit - 1), (DriveLocation{0, (kUnit - 1) * kPage}));
  EXPECT_EQ(extent.Locate(kUnit), (DriveLocation{2, 0}));
  EXPECT_EQ(extent.Locate(2 * kUnit), (DriveLocation{0, kUnit * kPage}));
  EXPECT_FALSE(extent.UsesDrive(1));
  EXPECT_EQ(allocator.GetFreeBytes(), (199 - 2 * kUnit) * kPage);
}

TEST(ExtentAllocatorTest, CountsAStripeUntilItsLastExtentIsDestroyed) {
  using testing::ElementsAre;
  using testing::FieldsAre;
  constexpr uint64_t kUnitBytes = kStripeUnitBlocks * kPage;
  ExtentAllocator allocator(kCapacities);
  ASSERT_OK_AND_ASSIGN(StripedExtent extent, allocator.Allocate(kStripeUnitBlocks + 1, kPage));
  allocator.SetDriveEnabled(1, false);
  ASSERT_OK_AND_ASSIGN(StripedExtent relocated, allocator.Relocate(extent));
  EXPECT_THAT(allocator.GetAllocations(),
              ElementsAre(FieldsAre(kUnitBytes, 1), FieldsAre(kPage, 1), FieldsAre(kPage, 1)));
  extent = {};
  EXPECT_THAT(allocator.GetAllocations(),
              ElementsAre(FieldsAre(kUnitBytes, 1), FieldsAre(0, 0), FieldsAre(kPage, 1)));
  relocated = {};
  EXPECT_THAT(allocator.GetAllocations(), testing::Each(FieldsAre(0, 0)));
}

TEST(ExtentAllocatorTest, FailedAllocationChangesNothing) {
  ExtentAllocator allocator(kCapacities);
  EXPECT_THAT(allocator.Allocate(301, kPage),
              IsError(absl::StatusCode::kResourceExhausted, "not enough drive space"));
  EXPECT_EQ(allocator.GetFreeBytes(), 300 * kPage);
}

TEST(ExtentAllocatorTest, RelocatesOnlyTheStripeOfADisabledDrive) {
  constexpr uint64_t kBlockCount = 3 * kStripeUnitBlocks;
  ExtentAllocator allocator(kCapacities);
  StripedExtent extent = allocator.Allocate(kBlockCount, kPage).value();
  allocator.SetDriveEnabled(1, false);
  ASSERT_OK_AND_ASSIGN(const StripedExtent relocated, allocator.Relocate(extent));
  EXPECT_FALSE(relocated.UsesDrive(1));
  EXPECT_EQ(relocated.stripes()[0], extent.stripes()[0]);
  EXPECT_EQ(relocated.stripes()[2], extent.stripes()[2]);

  extent = {};
  allocator.SetDriveEnabled(1, true);
  EXPECT_EQ(allocator.GetFreeBytes(), (300 - kBlockCount) * kPage);
  EXPECT_OK(ExtentAllocator(kCapacities).Reserve(relocated.stripes(), kBlockCount, kPage));
}

TEST(ExtentAllocatorTest, ReservesTheStripesOfAnEarlierProcess) {
  ExtentAllocator earlier_allocator(kCapacities);
  const StripedExtent padding = earlier_allocator.Allocate(7, kPage).value();
  const StripedExtent earlier = earlier_allocator.Allocate(20, kPage).value();

  ExtentAllocator allocator(kCapacities);
  ASSERT_OK_AND_ASSIGN(const StripedExtent extent, allocator.Reserve(earlier.stripes(), 20, kPage));
  EXPECT_EQ(extent.LocateRange(0, 20), earlier.LocateRange(0, 20));
  EXPECT_FALSE(allocator.Reserve(earlier.stripes(), 20, kPage).ok());
  EXPECT_EQ(allocator.GetFreeBytes(), 280 * kPage);
}

TEST(ExtentAllocatorTest, RefusesInvalidReservations) {
  ExtentAllocator allocator(kCapacities);
  using Stripes = std::vector<DriveLocation>;
  for (const Stripes& stripes :
       {Stripes{}, Stripes{{3, 0}}, Stripes{{0, 1}}, Stripes{{0, 0}, {0, 0}},
        Stripes{{1, 0}, {0, 99 * kPage}}, Stripes{{0, -kPage}}}) {
    EXPECT_FALSE(allocator.Reserve(stripes, 4, kPage).ok());
  }
  EXPECT_FALSE(allocator.Reserve(Stripes{{0, 0}}, uint64_t{1} << 52, kPage).ok());
  EXPECT_FALSE(allocator.Reserve(Stripes{{0, 0}}, 1, 0).ok());
  EXPECT_EQ(allocator.GetFreeBytes(), 300 * kPage);
}

TEST(ExtentAllocatorTest, FillsDrivesOfUnequalSizes) {
  constexpr uint64_t kUnequalCapacities[] = {16 * kPage, 400 * kPage, 96 * kPage, 128 * kPage};
  for (const uint64_t block_count : {16, 64, 320, 640}) {
    ExtentAllocator allocator(kUnequalCapacities);
    ExtentAllocator restarted_allocator(kUnequalCapacities);
    std::vector<StripedExtent> extents;
    while (allocator.GetFreeBytes() > 0) {
      ASSERT_OK_AND_ASSIGN(const StripedExtent extent, allocator.Allocate(block_count, kPage));
      ASSERT_OK_AND_ASSIGN(const StripedExtent reserved,
                           restarted_allocator.Reserve(extent.stripes(), block_count, kPage));
      extents.insert(extents.end(), {extent, reserved});
    }
  }
}

}  // namespace
}  // namespace flashvec
