#include "util/process_memory.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include <gtest/gtest.h>

namespace {

constexpr int kCollapseAdvice = 25;
thread_local int collapse_count = 0;

}  // namespace

// Interposes the C library's function in this test binary.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int madvise(void* address, size_t size, int advice) noexcept {
  collapse_count += static_cast<int>(advice == kCollapseAdvice);
  return static_cast<int>(syscall(SYS_madvise, address, size, advice));
}

namespace flashvec {
namespace {

TEST(ProcessMemoryTest, AnIdlePriorityThreadCollapsesNoPages) {
  const auto count_collapses = [] {
    const sched_param parameters{};
    EXPECT_EQ(sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    UseHugePagesForThreadHeap();
    return collapse_count;
  };
  EXPECT_EQ(std::async(std::launch::async, count_collapses).get(), 0);
}

}  // namespace
}  // namespace flashvec
