#include "build/running_attempts.h"

#include "util/clock.h"

namespace flashvec {

std::optional<std::stop_source> RunningAttempts::Add(uint64_t attempt_id) {
  const std::lock_guard lock(mutex_);
  DistributeCpuTime();
  const auto [attempt, is_new] = attempts_.try_emplace(attempt_id);
  if (!is_new) return std::nullopt;
  return attempt->second.stop_source;
}

void RunningAttempts::Remove(uint64_t attempt_id) {
  const std::lock_guard lock(mutex_);
  DistributeCpuTime();
  attempts_.erase(attempt_id);
}

void RunningAttempts::Stop(uint64_t attempt_id) {
  const std::lock_guard lock(mutex_);
  const auto attempt = attempts_.find(attempt_id);
  if (attempt != attempts_.end()) attempt->second.stop_source.request_stop();
}

double RunningAttempts::GetCpuSeconds(uint64_t attempt_id) {
  const std::lock_guard lock(mutex_);
  DistributeCpuTime();
  return attempts_.at(attempt_id).cpu_seconds;
}

pb::HeartbeatRequest RunningAttempts::CreateHeartbeat() {
  const std::lock_guard lock(mutex_);
  DistributeCpuTime();
  pb::HeartbeatRequest request;
  for (const auto& [attempt_id, attempt] : attempts_) {
    pb::HeartbeatRequest::Attempt& entry = *request.add_attempts();
    entry.set_attempt_id(attempt_id);
    entry.set_cpu_seconds(attempt.cpu_seconds);
  }
  return request;
}

void RunningAttempts::DistributeCpuTime() {
  const double process_cpu_seconds = GetProcessCpuSeconds();
  for (auto& [attempt_id, attempt] : attempts_) {
    attempt.cpu_seconds += (process_cpu_seconds - distributed_cpu_seconds_) / attempts_.size();
  }
  distributed_cpu_seconds_ = process_cpu_seconds;
}

}  // namespace flashvec
