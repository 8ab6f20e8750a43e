#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "catalog/replication/lease_clock.h"
#include "catalog/replication/membership.h"
#include "catalog/replication/version_codec.h"

namespace flashvec {

// The recent grants of voting processes, by each incarnation for which they count.
struct VoteTimes {
  std::map<uint64_t, LeaseTime> all;
  // The subset that came from that incarnation itself, or from a successor in the same boot.
  std::map<uint64_t, LeaseTime> exclusive;
};

// What another participant of the catalog protocol has reported to a replica.
struct PeerReport {
  uint64_t incarnation = 0;
  int64_t send_time_ns = 0;
  // The times are on the replica's clock, and are the minimum if the event has not happened.
  LeaseTime receive_time = LeaseTime::min();
  // The peer created the report after this time.
  LeaseTime echoed_time = LeaseTime::min();
  // The replica has every record that the peer, which was established, had at this time.
  LeaseTime grant_time = LeaseTime::min();
  // The time of the first request since the last report, or the maximum.
  LeaseTime unanswered_time = LeaseTime::max();
  VoteTimes votes;
  // Those with SyncMessage.is_delegable.
  VoteTimes delegable_votes;
  // The replica had no leader at `receive_time`, so its own grants to the peer are delegable.
  bool may_delegate = false;
  pb::SyncMessage::Role role = pb::SyncMessage::ROLE_REGISTERING;
  uint64_t member_incarnation = 0;
  bool is_unfenced = false;
  // Since the replica started, it has had every record of the peer.
  bool was_read = false;
  bool has_newer_records = false;
  // The process that the cluster record named when a fenced process was last read.
  std::optional<uint64_t> fenced_read_incarnation;
  bool has_disk_copy = false;
  // Empty once a request has carried the records that the peer lacked.
  std::optional<SharedVersion> known_version;
  // The base of the next request. Empty for a release before 0.5.0, and once a request has relied
  // on it, in case the peer refuses that.
  SharedVersion base_version;
  // The replica's own version in its last request, which is the base of the response.
  SharedVersion requested_version;
  SharedVersion applied_version;
  SharedVersion unsaved_version;
  NodeIdSet silent_members;
  bool has_granted_to_unnamed_process = false;
};

}  // namespace flashvec
