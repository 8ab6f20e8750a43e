#include "serve/threads/cpu_affinity.h"

#include <sched.h>

#include <filesystem>
#include <string>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

CpuList GetAllowedCpus() {
  cpu_set_t set = {};
  sched_getaffinity(0, sizeof(set), &set);
  CpuList cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

// A failure costs only locality.
void SetAllowedCpus(const CpuList& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set = {};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof(set), &set);
}

}  // namespace

std::vector<CpuList> GetAllowedCpusByNumaNode() {
  std::vector<CpuList> numa_nodes;
  for (const int cpu : GetAllowedCpus()) {
    size_t node = 0;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(
             absl::StrCat("/sys/devices/system/cpu/cpu", cpu), error)) {
      const std::string name = entry.path().filename();
      if (name.starts_with("node") && absl::SimpleAtoi(name.substr(4), &node)) break;
    }
    if (node >= numa_nodes.size()) numa_nodes.resize(node + 1);
    numa_nodes[node].push_back(cpu);
  }
  return numa_nodes;
}

std::vector<CpuList> AssignCpusToThreads(const std::vector<CpuList>& numa_nodes,
                                         size_t thread_count) {
  std::vector<const CpuList*> node_by_cpu;
  for (const CpuList& node : numa_nodes) node_by_cpu.insert(node_by_cpu.end(), node.size(), &node);
  std::vector<CpuList> assignment(thread_count);
  if (node_by_cpu.empty() || 2 * thread_count < node_by_cpu.size()) return assignment;
  for (size_t thread = 0; thread < thread_count; ++thread) {
    assignment[thread] = *node_by_cpu[thread * node_by_cpu.size() / thread_count];
  }
  return assignment;
}

ScopedCpuAffinity::ScopedCpuAffinity(const CpuList& cpus) : previous_cpus_(GetAllowedCpus()) {
  SetAllowedCpus(cpus);
}

ScopedCpuAffinity::~ScopedCpuAffinity() { SetAllowedCpus(previous_cpus_); }

}  // namespace flashvec
