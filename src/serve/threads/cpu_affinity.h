// Which CPUs each serving thread runs on; see journal/thread-balancing.md.
#pragma once

#include <cstddef>
#include <vector>

namespace flashvec {

using CpuList = std::vector<int>;

// Returns the CPUs that the calling thread may use, grouped by NUMA node.
std::vector<CpuList> GetAllowedCpusByNumaNode();

// Returns the CPUs of each thread. With at least half as many threads as CPUs, they are those of
// one NUMA node. Fewer threads probably share the machine with other processes,
// and their lists are empty, which leaves the placement to the kernel.
std::vector<CpuList> AssignCpusToThreads(const std::vector<CpuList>& numa_nodes,
                                         size_t thread_count);

// Restricts the calling thread to `cpus`, unless that is empty, until its destruction. Meanwhile,
// the memory that the thread touches first is local to them, and new threads inherit them.
class ScopedCpuAffinity {
 public:
  explicit ScopedCpuAffinity(const CpuList& cpus);
  ScopedCpuAffinity(const ScopedCpuAffinity&) = delete;
  ScopedCpuAffinity& operator=(const ScopedCpuAffinity&) = delete;
  ~ScopedCpuAffinity();

 private:
  const CpuList previous_cpus_;
};

}  // namespace flashvec
