#include "serve/coordinator/phase_timer.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <utility>

namespace flashvec {

Duration PhaseTimer::TakeElapsedTime() {
  const TimePoint now = Clock::now();
  return now - std::exchange(last_time_, now);
}

void PhaseTimer::EndPhase(v1::SearchPhase phase) { phase_times_[phase] += TakeElapsedTime(); }

void PhaseTimer::StartLocalScans() {
  EndPhase(v1::SEARCH_PHASE_ROUTING);
  start_cpu_time_ = ReadCpuClock(CLOCK_THREAD_CPUTIME_ID);
}

void PhaseTimer::EndLocalScans() {
  const Duration elapsed_time = TakeElapsedTime();
  const Duration busy_time =
      std::min(ReadCpuClock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_, elapsed_time);
  const Duration scan_time = std::min(std::exchange(scan_time_, {}), busy_time);
  phase_times_[v1::SEARCH_PHASE_SCAN] += scan_time;
  phase_times_[v1::SEARCH_PHASE_THREAD_BUSY] += busy_time - scan_time;
  phase_times_[v1::SEARCH_PHASE_DRIVE_WAIT] += elapsed_time - busy_time;
}

void PhaseTimer::WritePhaseTimes(v1::SearchCost& cost) const {
  cost.mutable_phase_times_us()->Reserve(v1::SearchPhase_ARRAYSIZE);
  for (const Duration time : phase_times_) {
    cost.add_phase_times_us(time / std::chrono::microseconds(1));
  }
}

}  // namespace flashvec
