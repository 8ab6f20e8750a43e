#include "serve/hot_spots/cache_replica_set.h"

#include <algorithm>
#include <chrono>

#include <absl/algorithm/container.h>

#include "serve/state/node_key.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kCopyTimeout = milliseconds(500);
constexpr Duration kBusyRetryDelay = milliseconds(5);
constexpr Duration kFailureRetryDelay = milliseconds(1000);
// A repeated copy follows the region as it drifts, and restores evicted blocks.
constexpr Duration kRefreshInterval = milliseconds(2000);

}  // namespace

CacheReplicaSet::CacheReplicaSet(EventLoop& loop, PeerClient& peers, uint32_t home)
    : loop_(loop), peers_(peers), home_(home) {
  const std::vector<Member>& members = peers.view()->members;
  for (MemberIndex member = kLocalMember + 1; member < members.size(); ++member) {
    candidates_.push_back({.member = member, .node_key = ComputeNodeKey(members[member])});
  }
  std::ranges::sort(candidates_, {}, [&](const Candidate& candidate) {
    return CombineHashes(home, candidate.node_key);
  });
}

bool CacheReplicaSet::IsUsable(const Candidate& candidate, TimePoint now) const {
  return peers_.IsAnyResponsive({&candidate.member, 1}) && now >= candidate.excluded_until;
}

void CacheReplicaSet::Update(const PinnedVersion& pinned, const RegionQuery& query,
                             size_t node_count, TimePoint now, std::vector<uint64_t>& node_keys) {
  const std::vector<MemberIndex>& home_replicas = pinned.version->shards[home_].replicas;
  bool has_idle_source = true;
  for (Candidate& candidate : candidates_) {
    if (!IsUsable(candidate, now) || absl::c_contains(home_replicas, candidate.member)) {
      candidate.source.reset();
      continue;
    }
    if (node_count-- == 0) return;
    bool starts_copy = !candidate.copy.IsRunning() && now >= candidate.next_copy_time;
    if (candidate.IsReady(now)) {
      node_keys.push_back(candidate.node_key);
    } else if (starts_copy) {
      if (has_idle_source) candidate.source = FindIdleSource(home_replicas.size(), now);
      starts_copy = has_idle_source = candidate.source.has_value();
    }
    if (starts_copy) candidate.copy = RequestCopy(pinned, query, candidate);
  }
}

std::optional<MemberIndex> CacheReplicaSet::FindIdleSource(size_t home_replica_count,
                                                           TimePoint now) const {
  const auto count_copies = [&](MemberIndex source) -> size_t {
    return std::ranges::count(candidates_, source, &Candidate::source);
  };
  // The home's replicas come last, because they are the busiest.
  for (const Candidate& candidate : candidates_) {
    if (candidate.IsReady(now) && IsUsable(candidate, now) && count_copies(candidate.member) == 0) {
      return candidate.member;
    }
  }
  if (count_copies(kLocalMember) < home_replica_count) return kLocalMember;
  return std::nullopt;
}

Task<> CacheReplicaSet::RequestCopy(const PinnedVersion& pinned, const RegionQuery& query,
                                    Candidate& candidate) {
  pb::ShardRequest request = CreateShardRequest({.pinned = pinned, .shard = home_});
  request.mutable_query()->Assign(query.vector.begin(), query.vector.end());
  request.set_limit(query.k);
  if (const MemberIndex source = candidate.source.value_or(kLocalMember); source != kLocalMember) {
    request.set_source_node_id(peers_.view()->members[source].id);
  }
  pb::ShardResponse response;
  const CallResult result =
      co_await peers_.dispatcher().Call({.method = pb::NODE_METHOD_COPY_REGION,
                                         .replicas = {&candidate.member, 1},
                                         .deadline = loop_.GetTime() + kCopyTimeout},
                                        request, response);
  const TimePoint now = loop_.GetTime();
  candidate.source.reset();
  candidate.next_copy_time = now + (result.status.ok() ? kRefreshInterval : kBusyRetryDelay);
  if (result.status.ok()) {
    candidate.ready_until = candidate.next_copy_time + kCopyTimeout;
  } else if (!absl::IsAborted(result.status)) {
    candidate.excluded_until = now + kFailureRetryDelay;
  }
}

}  // namespace flashvec
