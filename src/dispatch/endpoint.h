// One thread's connection to a node, and the only failure detector on the query path. See
// journal/failure-detection.md.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "rpc/native/channel.h"
#include "util/clock.h"

namespace flashvec {

// Best first.
enum class Health {
  kHealthy,
  // A ping is overdue. Usually the node is only descheduled for a moment.
  kSuspected,
  // The node responds, but has just answered UNAVAILABLE or reported stalled drives.
  kDegraded,
  // A ping has been unanswered for kFailureTimeout.
  kSilent,
  kDisconnected,
};

inline constexpr Duration kFailureTimeout = std::chrono::milliseconds(30);

// Confined to the thread of its channel.
class Endpoint {
 public:
  explicit Endpoint(std::unique_ptr<Channel> channel) : channel_(std::move(channel)) {}

  Channel& channel() const { return *channel_; }

  // Pings a node that owes an answer and has sent nothing for `max_silence`. Any byte from the node
  // answers the ping.
  void PingIfSilent(Duration max_silence, TimePoint now);
  Health GetHealth(TimePoint now) const;

  // The node's AdmissionQueue::GetLoad, discounted for the age of the report.
  Duration GetLoad(TimePoint now) const;
  // The node's recent latency as a multiple of that of all nodes.
  double GetSlowdown(TimePoint now) const;

  void RecordSlowdown(double slowdown, TimePoint now);

  // A circuit breaker for each method. A reply of UNAVAILABLE opens it, and any other closes it.
  void RecordReply(MethodNumber method, const absl::Status& status, TimePoint now);
  bool IsCircuitOpen(MethodNumber method) const { return open_circuits_.contains(method); }
  // An open circuit admits one request in each period of an exponential backoff.
  bool IsBackingOff(MethodNumber method, TimePoint now) const;
  void RecordRequest(MethodNumber method, TimePoint now);

  // Returns the time of the first failure since the node last sent a byte.
  TimePoint RecordConnectionFailure(TimePoint now);

 private:
  struct OpenCircuit {
    TimePoint next_probe_time;
    uint64_t probe_count = 0;
  };

  Duration GetPingTimeout() const;

  std::unique_ptr<Channel> channel_;
  // Set until PingIfSilent has seen the answer.
  std::optional<TimePoint> ping_time_;
  Duration mean_ping_latency_{0};
  // A moving average, which decays toward 1 from `slowdown_time_`.
  double slowdown_ = 1;
  TimePoint slowdown_time_;
  TimePoint unavailable_time_;
  absl::flat_hash_map<MethodNumber, OpenCircuit> open_circuits_;
  TimePoint connection_failure_time_;
};

}  // namespace flashvec
