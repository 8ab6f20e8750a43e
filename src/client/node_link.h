// One client thread's connection to a node, and what the thread knows about that node.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "client/cache_replica_table.h"
#include "rpc/native/rpc_channel.h"
#include "util/clock.h"

namespace flashvec {

// Best first.
enum class NodeHealth {
  kHealthy,
  // A ping is overdue. Usually the node is only busy or descheduled for a moment.
  kLate,
  // It answered UNAVAILABLE, or its drives are stalled.
  kRefusing,
  // A ping is long overdue.
  kSilent,
  kDisconnected,
};

// Confined to the thread of its channel.
class NodeLink {
 public:
  explicit NodeLink(std::unique_ptr<RpcChannel> channel) : channel_(std::move(channel)) {}

  RpcChannel& channel() const { return *channel_; }

  // The node that last answered at this address, if one has.
  std::optional<NodeKey> node_key() const { return node_key_; }
  // Asks the node for its key, unless a recent answer or request exists.
  void RefreshNodeKey(TimePoint now);

  NodeHealth GetHealth(TimePoint now) const;
  bool IsPingOverdue() const;

  // Whether a query would probably be answered within `duration`: the node has not just refused one
  // for overload, and both its latency and its backlog are low enough.
  bool CanAnswerWithin(Duration duration, Duration typical_latency, TimePoint now) const;

  // A relative measure of how slow the next query would be; lower is better. `typical_latency` is
  // assumed for a node without recent samples.
  double EstimateCost(Duration typical_latency, TimePoint now) const;

  // `is_lower_bound` is for an attempt that was cancelled after `latency`.
  void RecordLatency(Duration latency, bool is_lower_bound, Duration typical_latency,
                     TimePoint now);
  void RecordOverload(TimePoint now) { overload_time_ = now; }
  void RecordUnavailable(TimePoint now) { unavailable_time_ = now; }

  // To be called about once a millisecond while calls are pending. Pings a node that owes an answer
  // and has sent nothing for longer than a query takes. The ping is overdue from its timeout
  // until the node sends a byte.
  void DetectSilence(Duration typical_latency, TimePoint now);

 private:
  Duration GetReportedLoad(TimePoint now) const;
  double GetLatencySeconds(Duration typical_latency, TimePoint now) const;

  std::unique_ptr<RpcChannel> channel_;
  std::optional<NodeKey> node_key_;
  TimePoint next_key_request_time_;

  // A moving average, which decays toward the typical latency from `latency_time_`.
  double latency_seconds_ = 0;
  TimePoint latency_time_;

  TimePoint overload_time_;
  TimePoint unavailable_time_;

  // Set while DetectSilence waits for a ping's answer.
  std::optional<TimePoint> ping_time_;
  bool is_ping_overdue_ = false;
  Duration mean_ping_latency_{0};
};

}  // namespace flashvec
