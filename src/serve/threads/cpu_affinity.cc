#include "serve/threads/cpu_affinity.h"

#include <sched.h>

#include <filesystem>
#include <string>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

int FindNumaNode(int cpu) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(
           absl::StrCat("/sys/devices/system/cpu/cpu", cpu), error)) {
    const std::string name = entry.path().filename();
    if (int node = 0; name.starts_with("node") && absl::SimpleAtoi(name.substr(4), &node)) {
      return node;
    }
  }
  return 0;
}

}  // namespace

std::vector<int> ChooseCpus(const std::multimap<int, int>& cpus_by_numa_node, size_t thread_index,
                            size_t thread_count) {
  const auto first_cpu_index =
      static_cast<int>(thread_index * cpus_by_numa_node.size() / thread_count);
  const int chosen_node = std::next(cpus_by_numa_node.begin(), first_cpu_index)->first;
  std::vector<int> cpus;
  for (const auto& [node, cpu] : cpus_by_numa_node) {
    if (node == chosen_node || 2 * thread_count < cpus_by_numa_node.size()) cpus.push_back(cpu);
  }
  return cpus;
}

// A failure of either system call costs only locality.
void BindToNumaNode(size_t thread_index, size_t thread_count) {
  cpu_set_t cpu_set;
  if (sched_getaffinity(0, sizeof(cpu_set), &cpu_set) != 0) return;
  std::multimap<int, int> cpus_by_numa_node;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus_by_numa_node.emplace(FindNumaNode(cpu), cpu);
  }
  CPU_ZERO(&cpu_set);
  for (const int cpu : ChooseCpus(cpus_by_numa_node, thread_index, thread_count)) {
    CPU_SET(cpu, &cpu_set);
  }
  sched_setaffinity(0, sizeof(cpu_set), &cpu_set);
}

}  // namespace flashvec
