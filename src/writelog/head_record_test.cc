#include "writelog/head_record.h"

#include <absl/strings/str_cat.h>
#include <absl/synchronization/notification.h>
#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(HeadRecordTest, StoresEveryHeadUntilTheBurstIsExhausted) {
  pb::LogHeads stored;
  size_t byte_count = 0;
  HeadRecord record([] { return pb::LogHeads(); },
                    [&](const pb::LogHeads& heads) {
                      stored = heads;
                      byte_count += heads.ByteSizeLong();
                      return absl::OkStatus();
                    });
  for (int i = 0; i < 1000; ++i) record.RaiseHead(absl::StrCat("ads", i), 1);
  for (uint64_t revision = 1; revision <= 2000; ++revision) {
    record.RaiseHead("items", revision);
    ASSERT_OK(record.StoreHeadsIfDue());
    if (revision <= 300) {
      ASSERT_EQ(FindLogHead(stored, "items"), revision);
    }
  }
  EXPECT_LT(byte_count, 10'000'000);
  ASSERT_OK(record.StoreHeads());
  EXPECT_EQ(FindLogHead(stored, "items"), 2000);
}

TEST(HeadRecordTest, AStalledWriteBlocksNoCallAndALaterOneHasItsHead) {
  absl::Notification is_resumed;
  pb::LogHeads stored;
  HeadRecord record([] { return pb::LogHeads(); },
                    [&](const pb::LogHeads& heads) {
                      is_resumed.WaitForNotification();
                      stored = heads;
                      return absl::OkStatus();
                    });
  for (uint64_t revision = 1; revision <= 10'000; ++revision) {
    record.RaiseHead("items", revision);
    record.WaitUntilStored();
  }
  is_resumed.Notify();
  ASSERT_OK(record.StoreHeads());
  EXPECT_EQ(FindLogHead(stored, "items"), 10'000);
}

}  // namespace
}  // namespace flashvec
