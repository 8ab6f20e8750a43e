#pragma once

#include <memory>
#include <optional>

#include "rpc/native/load_word.h"
#include "rpc/native/rpc_channel.h"
#include "serve/peers/shard_endpoint.h"
#include "util/clock.h"

namespace flashvec {

// One serving thread's connection to another node, and what the thread has learned from it about
// that node's latency, load and health. Not thread-safe.
class Peer final : public ShardEndpoint {
 public:
  explicit Peer(std::unique_ptr<RpcChannel> channel) : channel_(std::move(channel)) {}

  RequestId Send(pb::NodeMethod method, const pb::ShardRequest& request,
                 Callback on_response) override;
  void Cancel(RequestId id) override { channel_->Cancel(id); }

  const std::string& address() const { return channel_->address(); }

  // The peer's last Backlog::GetReportedLoad, discounted for the age of the report.
  Duration EstimateLoad(TimePoint now) const;
  bool AreDrivesStalled() const { return HasStalledDrivesFlag(channel_->GetLoad()); }

  Duration mean_round_trip() const { return mean_round_trip_; }

  // The time in which a request that reads no list is nearly always answered.
  Duration GetRoundTripBound() const { return mean_round_trip_ + 4 * round_trip_deviation_; }

  bool HasSentSince(TimePoint time) const { return channel_->GetLastReceiveTime() >= time; }

  // Pings the peer and regards it as unresponsive until it sends anything.
  void Suspect(TimePoint now);
  bool IsResponsive() const { return channel_->IsConnected() && HasSentSince(suspicion_time_); }

  // Whether the peer is unresponsive and has owed an answer for longer than `duration`.
  bool IsSilentFor(Duration duration, TimePoint now) const {
    return !IsResponsive() && channel_->GetSilenceDuration(now) > duration;
  }

 private:
  void RecordRoundTrip(Duration round_trip);

  std::unique_ptr<RpcChannel> channel_;
  pb::ShardResponse response_;
  // Smoothed as TCP does (RFC 6298).
  Duration mean_round_trip_ = std::chrono::milliseconds(1);
  Duration round_trip_deviation_ = std::chrono::microseconds(250);
  TimePoint suspicion_time_;
};

}  // namespace flashvec
