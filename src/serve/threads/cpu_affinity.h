// Which CPUs each serving thread runs on; see journal/thread-balancing.md.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

namespace flashvec {

// Returns the CPUs of one NUMA node, so that each gets threads in proportion to its CPUs. Fewer
// threads than half of the CPUs probably share the machine with other processes, and get all CPUs.
std::vector<int> ChooseCpus(const std::multimap<int, int>& cpus_by_numa_node, size_t thread_index,
                            size_t thread_count);

// Restricts the calling thread, and those that it starts, to ChooseCpus of its allowed CPUs. The
// memory that they touch first is then local to those CPUs.
void BindToNumaNode(size_t thread_index, size_t thread_count);

}  // namespace flashvec
