#include "util/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include <absl/log/check.h>

namespace flashvec {

size_t GetAvailableCpuCount() {
  cpu_set_t cpus;
  PCHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);
  return CPU_COUNT(&cpus);
}

void RunInParallel(size_t count, size_t thread_count, absl::FunctionRef<void(size_t)> body) {
  std::atomic<size_t> next_index = 0;
  const auto run_until_done = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) body(index);
  };
  std::vector<std::jthread> threads;
  for (size_t i = 1; i < std::min(count, thread_count); ++i) threads.emplace_back(run_until_done);
  run_until_done();
}

}  // namespace flashvec
