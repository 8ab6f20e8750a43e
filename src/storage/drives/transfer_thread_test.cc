#include "storage/drives/transfer_thread.h"

#include <cerrno>
#include <future>

#include <gtest/gtest.h>

#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kTimeout(40);

std::function<int64_t()> CreateBlockingCall(std::promise<int64_t>& result) {
  return [future = result.get_future().share()] { return future.get(); };
}

TEST(TransferThreadTest, AbandonsAHungCallAndRefusesOthersUntilItReturns) {
  TransferThread thread(kTimeout);
  std::promise<int64_t> hung_result;
  EXPECT_FALSE(thread.RunCall(CreateBlockingCall(hung_result)));
  EXPECT_TRUE(thread.HasOverdueCall());
  const auto fail_call = [] {
    errno = EIO;
    return -1;
  };
  EXPECT_FALSE(thread.RunCall(fail_call));

  hung_result.set_value(0);
  std::optional<TransferThread::Result> result;
  ASSERT_TRUE(WaitUntil([&] { return (result = thread.RunCall(fail_call)).has_value(); }));
  EXPECT_EQ(result->value, -EIO);
  EXPECT_FALSE(thread.HasOverdueCall());
}

TEST(TransferThreadTest, DestructorDoesNotWaitForAHungCall) {
  std::promise<int64_t> hung_result;
  EXPECT_FALSE(TransferThread(kTimeout).RunCall(CreateBlockingCall(hung_result)));
  hung_result.set_value(0);
}

}  // namespace
}  // namespace flashvec
