#include "serve/threads/cpu_affinity.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using CpuLists = std::vector<CpuList>;

TEST(CpuAffinityTest, DividesThreadsAmongNumaNodesUnlessTheyAreFew) {
  const CpuLists numa_nodes = {{0, 2, 4}, {1, 3, 5}};
  EXPECT_EQ(AssignCpusToThreads(numa_nodes, 4),
            (CpuLists{numa_nodes[0], numa_nodes[0], numa_nodes[1], numa_nodes[1]}));
  EXPECT_EQ(AssignCpusToThreads(numa_nodes, 2), CpuLists(2));
}

TEST(CpuAffinityTest, RestoresThePreviousCpus) {
  const CpuLists numa_nodes = GetAllowedCpusByNumaNode();
  const CpuList last_cpu = {numa_nodes.back().back()};
  {
    const ScopedCpuAffinity affinity(last_cpu);
    EXPECT_EQ(GetAllowedCpusByNumaNode().back(), last_cpu);
  }
  EXPECT_EQ(GetAllowedCpusByNumaNode(), numa_nodes);
}

}  // namespace
}  // namespace flashvec
