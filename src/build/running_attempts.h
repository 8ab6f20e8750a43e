#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>

#include "flashvec/internal/worker_service.pb.h"

namespace flashvec {

// The attempts that one worker process is running. The CPU time of the whole process, which
// includes the threads of the object store client, is divided equally among them. Thread-safe.
class RunningAttempts {
 public:
  // Returns the source that Stop triggers, or nullopt if the attempt is already running.
  std::optional<std::stop_source> Add(uint64_t attempt_id);
  void Remove(uint64_t attempt_id);
  // Does nothing if the attempt has been removed.
  void Stop(uint64_t attempt_id);

  double GetCpuSeconds(uint64_t attempt_id);
  // Fills only the `attempts` field.
  pb::HeartbeatRequest CreateHeartbeat();

 private:
  struct Attempt {
    std::stop_source stop_source;
    double cpu_seconds = 0;
  };

  void DistributeCpuTime();

  std::mutex mutex_;
  std::map<uint64_t, Attempt> attempts_;
  double distributed_cpu_seconds_ = 0;
};

}  // namespace flashvec
