#include "storage/drives/drive_limiter.h"

#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::seconds;

constexpr TimePoint kStart{seconds(100)};
constexpr Duration kBaseLatency = kReferenceDriveProfile.base_latency;

// Returns when the last of `count` simultaneous transfers completes.
TimePoint ReserveMany(DriveLimiter& limiter, size_t count, size_t byte_count) {
  TimePoint completion;
  for (size_t i = 0; i < count; ++i) completion = limiter.Reserve(kStart, byte_count);
  return completion;
}

TEST(DriveLimiterTest, LargeTransfersAreLimitedByBytes) {
  DriveLimiter limiter(kReferenceDriveProfile);
  EXPECT_EQ(ReserveMany(limiter, 1000, 125'000), kStart + seconds(1) + kBaseLatency);
}

TEST(DriveLimiterTest, SmallTransfersAreLimitedByOperations) {
  DriveLimiter limiter(kReferenceDriveProfile);
  EXPECT_NEAR(ToSeconds(ReserveMany(limiter, 26'000, 4096) - kStart - kBaseLatency), 1, 2e-5);
}

TEST(DriveLimiterTest, QueuesInOrderAndOverlapsTheBaseLatency) {
  DriveLimiter limiter(kReferenceDriveProfile);
  EXPECT_EQ(limiter.Reserve(kStart, 125'000), kStart + microseconds(1080));
  EXPECT_EQ(limiter.GetBacklog(kStart + microseconds(400)), microseconds(600));
  EXPECT_EQ(limiter.Reserve(kStart + microseconds(400), 12'500), kStart + microseconds(1180));
}

TEST(DriveLimiterTest, IdleTimeEarnsNoCredit) {
  DriveLimiter limiter(kReferenceDriveProfile);
  limiter.Reserve(kStart - seconds(50), 125'000);
  EXPECT_EQ(limiter.GetBacklog(kStart), Duration::zero());
  EXPECT_EQ(ReserveMany(limiter, 2, 125'000), kStart + microseconds(2080));
}

TEST(DriveLimiterTest, ThreadsShareTheLimits) {
  DriveLimiter limiter(kReferenceDriveProfile);
  {
    std::vector<std::jthread> threads(4);
    for (auto& thread : threads) {
      thread = std::jthread([&] { ReserveMany(limiter, 10'000, 12'500); });
    }
  }
  EXPECT_EQ(limiter.GetBacklog(kStart), seconds(4));
}

TEST(DriveLimiterTest, UnlimitedProfileAddsNoDelay) {
  DriveLimiter limiter(DriveProfile{});
  EXPECT_EQ(ReserveMany(limiter, 1000, 1 << 20), kStart);
}

}  // namespace
}  // namespace flashvec
