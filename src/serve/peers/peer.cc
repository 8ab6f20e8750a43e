#include "serve/peers/peer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/strings/str_cat.h>

namespace flashvec {

ShardEndpoint::RequestId Peer::Send(pb::NodeMethod method, const pb::ShardRequest& request,
                                    Callback on_response) {
  const bool measures_round_trip = method == pb::NODE_METHOD_SCORE_GROUPS;
  return channel_->Call(
      method, request,
      [this, measures_round_trip, start_time = Clock::now(),
       on_response = std::move(on_response)](absl::StatusOr<std::string_view> bytes) mutable {
        if (!bytes.ok()) return on_response(std::move(bytes).status());
        if (!response_.ParseFromString(*bytes)) {
          return on_response(
              absl::UnavailableError(absl::StrCat("invalid reply from ", address())));
        }
        if (measures_round_trip) RecordRoundTrip(Clock::now() - start_time);
        on_response(&response_);
      });
}

Duration Peer::EstimateLoad(TimePoint now) const {
  const Duration reported_load = DecodeLoad(channel_->GetLoad());
  // The peer also receives new work meanwhile, so its queue shrinks more slowly than time passes.
  return std::max(Duration::zero(), reported_load - (now - channel_->GetLastReceiveTime()) / 4);
}

void Peer::Suspect(TimePoint now) {
  suspicion_time_ = now;
  channel_->Ping();
}

void Peer::RecordRoundTrip(Duration round_trip) {
  // A pause of either process says nothing about the network.
  const Duration error = std::min(round_trip, 2 * GetRoundTripBound()) - mean_round_trip_;
  mean_round_trip_ += error / 8;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 4;
}

}  // namespace flashvec
