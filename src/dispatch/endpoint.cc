#include "dispatch/endpoint.h"

#include <algorithm>
#include <cmath>

#include "rpc/native/load_word.h"
#include "util/backoff.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinPingTimeout = milliseconds(1);
constexpr Duration kDegradedAvoidanceTime = milliseconds(100);
constexpr Duration kMaxProbeInterval = milliseconds(2000);

// Old observations lose their weight, or a node that was slow once would never be asked again.
constexpr Duration kLoadDecayTime = milliseconds(20);
constexpr Duration kSlowdownDecayTime = milliseconds(2000);
constexpr double kSlowdownSampleWeight = 0.25;

double GetDecayFactor(Duration age, Duration time_constant) {
  return std::exp(-ToSeconds(age) / ToSeconds(time_constant));
}

}  // namespace

Duration Endpoint::GetPingTimeout() const { return kMinPingTimeout + mean_ping_latency_; }

void Endpoint::PingIfSilent(Duration max_silence, TimePoint now) {
  const TimePoint receive_time = channel_->GetLastReceiveTime();
  if (ping_time_ && receive_time > *ping_time_) {
    // The cap keeps one long pause from slowing the detection of the next.
    const Duration latency = std::min(receive_time - *ping_time_, GetPingTimeout());
    mean_ping_latency_ += (latency - mean_ping_latency_) / 4;
    ping_time_.reset();
  }
  if (!ping_time_ && channel_->GetSilenceDuration(now) >= max_silence) {
    channel_->Ping();
    ping_time_ = now;
  }
}

Health Endpoint::GetHealth(TimePoint now) const {
  if (!channel_->IsConnected()) return Health::kDisconnected;
  const TimePoint receive_time = channel_->GetLastReceiveTime();
  const Duration ping_age = ping_time_ >= receive_time ? now - *ping_time_ : Duration::zero();
  if (ping_age >= kFailureTimeout + mean_ping_latency_) return Health::kSilent;
  const TimePoint degraded_time =
      HasStalledDrivesFlag(channel_->GetLoad()) ? receive_time : unavailable_time_;
  if (now < degraded_time + kDegradedAvoidanceTime) return Health::kDegraded;
  return ping_age >= GetPingTimeout() ? Health::kSuspected : Health::kHealthy;
}

Duration Endpoint::GetLoad(TimePoint now) const {
  return FromSeconds(ToSeconds(DecodeLoad(channel_->GetLoad())) *
                     GetDecayFactor(now - channel_->GetLastReceiveTime(), kLoadDecayTime));
}

double Endpoint::GetSlowdown(TimePoint now) const {
  return std::lerp(1.0, slowdown_, GetDecayFactor(now - slowdown_time_, kSlowdownDecayTime));
}

void Endpoint::RecordSlowdown(double slowdown, TimePoint now) {
  slowdown_ = std::lerp(GetSlowdown(now), slowdown, kSlowdownSampleWeight);
  slowdown_time_ = now;
}

void Endpoint::RecordReply(MethodNumber method, const absl::Status& status, TimePoint now) {
  if (absl::IsUnavailable(status)) {
    unavailable_time_ = now;
    open_circuits_.try_emplace(method, OpenCircuit{now + kDegradedAvoidanceTime});
  } else {
    open_circuits_.erase(method);
  }
}

bool Endpoint::IsBackingOff(MethodNumber method, TimePoint now) const {
  const auto circuit = open_circuits_.find(method);
  return circuit != open_circuits_.end() && now < circuit->second.next_probe_time;
}

void Endpoint::RecordRequest(MethodNumber method, TimePoint now) {
  if (!IsCircuitOpen(method) || IsBackingOff(method, now)) return;
  OpenCircuit& circuit = open_circuits_[method];
  circuit.next_probe_time =
      now + ComputeBackoff(kDegradedAvoidanceTime, kMaxProbeInterval, ++circuit.probe_count);
}

TimePoint Endpoint::RecordConnectionFailure(TimePoint now) {
  if (connection_failure_time_ <= channel_->GetLastReceiveTime()) connection_failure_time_ = now;
  return connection_failure_time_;
}

}  // namespace flashvec
