#include "client/node_link.h"

#include <algorithm>
#include <cmath>

#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/load_word.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// Another node may take over an address.
constexpr Duration kNodeKeyLifetime = std::chrono::seconds(5);
constexpr Duration kNodeKeyRetryDelay = milliseconds(100);

constexpr Duration kMinSilenceBeforePing = milliseconds(2);
constexpr Duration kMaxSilenceBeforePing = milliseconds(7);
constexpr Duration kMinPingTimeout = milliseconds(2);
constexpr Duration kPingAgeOfSilentNode = milliseconds(30);

constexpr Duration kUnavailableAvoidanceTime = milliseconds(100);
constexpr Duration kOverloadAvoidanceTime = milliseconds(20);

// The time constants with which old observations lose their weight. Without that, a node that was
// slow once would never be asked again.
constexpr Duration kLoadDecayTime = milliseconds(20);
constexpr Duration kLatencyDecayTime = milliseconds(500);
constexpr double kLatencySampleWeight = 0.25;

double GetDecayFactor(Duration age, Duration time_constant) {
  return std::exp(-ToSeconds(age) / ToSeconds(time_constant));
}

}  // namespace

void NodeLink::RefreshNodeKey(TimePoint now) {
  if (now < next_key_request_time_) return;
  next_key_request_time_ = TimePoint::max();
  channel_->Call(pb::NODE_METHOD_GET_NODE_KEY, pb::GetNodeKeyRequest(),
                 [this](const absl::StatusOr<std::string_view>& reply) {
                   pb::GetNodeKeyResponse response;
                   if (reply.ok() && response.ParseFromString(*reply)) {
                     node_key_ = response.node_key();
                   }
                   const bool is_transient = absl::IsUnavailable(reply.status());
                   next_key_request_time_ =
                       Clock::now() + (is_transient ? kNodeKeyRetryDelay : kNodeKeyLifetime);
                 });
}

bool NodeLink::IsPingOverdue() const {
  return is_ping_overdue_ && channel_->GetLastReceiveTime() < *ping_time_;
}

NodeHealth NodeLink::GetHealth(TimePoint now) const {
  if (!channel_->IsConnected()) return NodeHealth::kDisconnected;
  if (IsPingOverdue()) {
    return now - *ping_time_ < kPingAgeOfSilentNode ? NodeHealth::kLate : NodeHealth::kSilent;
  }
  const bool are_drives_stalled = HasStalledDrivesFlag(channel_->GetLoad());
  const TimePoint refusal_time =
      are_drives_stalled ? channel_->GetLastReceiveTime() : unavailable_time_;
  return now < refusal_time + kUnavailableAvoidanceTime ? NodeHealth::kRefusing
                                                        : NodeHealth::kHealthy;
}

Duration NodeLink::GetReportedLoad(TimePoint now) const {
  const double load_seconds = ToSeconds(DecodeLoad(channel_->GetLoad()));
  return FromSeconds(load_seconds *
                     GetDecayFactor(now - channel_->GetLastReceiveTime(), kLoadDecayTime));
}

bool NodeLink::CanAnswerWithin(Duration duration, Duration typical_latency, TimePoint now) const {
  return now >= overload_time_ + kOverloadAvoidanceTime && GetReportedLoad(now) <= duration / 2 &&
         GetLatencySeconds(typical_latency, now) <= ToSeconds(duration);
}

double NodeLink::GetLatencySeconds(Duration typical_latency, TimePoint now) const {
  return std::lerp(ToSeconds(typical_latency), latency_seconds_,
                   GetDecayFactor(now - latency_time_, kLatencyDecayTime));
}

// The latency and the load word reflect all clients, but lag; the pending calls are immediate.
double NodeLink::EstimateCost(Duration typical_latency, TimePoint now) const {
  const double seconds = GetLatencySeconds(typical_latency, now) + ToSeconds(GetReportedLoad(now));
  return seconds * static_cast<double>(1 + channel_->GetPendingCallCount());
}

void NodeLink::RecordLatency(Duration latency, bool is_lower_bound, Duration typical_latency,
                             TimePoint now) {
  const double estimate = GetLatencySeconds(typical_latency, now);
  if (is_lower_bound && ToSeconds(latency) < estimate) return;
  latency_seconds_ = std::lerp(estimate, ToSeconds(latency), kLatencySampleWeight);
  latency_time_ = now;
}

void NodeLink::DetectSilence(Duration typical_latency, TimePoint now) {
  const Duration ping_timeout = std::max(kMinPingTimeout, mean_ping_latency_ * 3 / 2);
  const TimePoint receive_time = channel_->GetLastReceiveTime();
  if (ping_time_ && receive_time >= *ping_time_) {
    // The cap keeps one long pause from slowing the detection of the next.
    const Duration latency = std::min(receive_time - *ping_time_, 2 * ping_timeout);
    mean_ping_latency_ += (latency - mean_ping_latency_) / 8;
    ping_time_.reset();
  }
  const Duration max_silence =
      std::clamp(typical_latency * 3 / 2, kMinSilenceBeforePing, kMaxSilenceBeforePing);
  if (!ping_time_ && channel_->GetSilenceDuration(now) >= max_silence) {
    channel_->Ping();
    ping_time_ = now;
  }
  is_ping_overdue_ = ping_time_ && now - *ping_time_ >= ping_timeout;
}

}  // namespace flashvec
