#include "serve/threads/cpu_affinity.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using ::testing::ElementsAre;

TEST(CpuAffinityTest, DividesThreadsAmongNumaNodesUnlessTheyAreFew) {
  const std::multimap<int, int> cpus = {{0, 0}, {1, 1}, {0, 2}, {1, 3}, {0, 4}, {1, 5}};
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(ChooseCpus(cpus, index, /*thread_count=*/4), ElementsAre(0, 2, 4));
  }
  for (const size_t index : {2, 3}) {
    EXPECT_THAT(ChooseCpus(cpus, index, /*thread_count=*/4), ElementsAre(1, 3, 5));
  }
  EXPECT_THAT(ChooseCpus(cpus, /*thread_index=*/1, /*thread_count=*/2),
              ElementsAre(0, 2, 4, 1, 3, 5));
}

}  // namespace
}  // namespace flashvec
