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

CacheReplicaSet::CacheReplicaSet(ThreadContext& context, const ServingView& view, uint32_t home)
    : context_(context), home_(home) {
  for (MemberIndex member = kLocalMember + 1; member < view.members.size(); ++member) {
    candidates_.push_back(std::make_shared<Candidate>(member));
  }
  std::ranges::sort(candidates_, {}, [&](const std::shared_ptr<Candidate>& candidate) {
    return CombineHashes(home, ComputeNodeKey(view.members[candidate->member]));
  });
}

bool CacheReplicaSet::IsUsable(const Candidate& candidate, TimePoint now) const {
  const Peer* peer = context_.peers[candidate.member].get();
  return peer != nullptr && peer->IsResponsive() && now >= candidate.excluded_until;
}

void CacheReplicaSet::Update(const PinnedVersion& pinned, const RegionQuery& query,
                             size_t node_count, TimePoint now, std::vector<uint64_t>& node_keys) {
  const std::vector<MemberIndex>& home_replicas = pinned.version->shards[home_].replicas;
  // The pinned view may be older than a candidate's membership.
  const std::vector<Member>& members = context_.view->members;
  bool has_idle_source = true;
  for (const std::shared_ptr<Candidate>& candidate : candidates_) {
    if (candidate->source && now >= candidate->next_copy_time) {
      candidate->source.reset();
      candidate->excluded_until = now + kFailureRetryDelay;
    }
    if (!IsUsable(*candidate, now) || absl::c_contains(home_replicas, candidate->member)) continue;
    if (node_count-- == 0) return;
    if (candidate->IsReady(now)) {
      node_keys.push_back(ComputeNodeKey(members[candidate->member]));
      if (now >= candidate->next_copy_time) StartCopy(pinned, query, candidate, now);
    } else if (now >= candidate->next_copy_time && has_idle_source) {
      candidate->source = FindIdleSource(home_replicas.size(), now);
      has_idle_source = candidate->source.has_value();
      if (has_idle_source) StartCopy(pinned, query, candidate, now);
    }
  }
}

std::optional<MemberIndex> CacheReplicaSet::FindIdleSource(size_t home_replica_count,
                                                           TimePoint now) const {
  const auto count_copies = [&](MemberIndex source) -> size_t {
    return std::ranges::count(candidates_, source, &Candidate::source);
  };
  // The home's replicas come last, because they are the busiest.
  for (const std::shared_ptr<Candidate>& candidate : candidates_) {
    if (candidate->IsReady(now) && IsUsable(*candidate, now) &&
        count_copies(candidate->member) == 0) {
      return candidate->member;
    }
  }
  if (count_copies(kLocalMember) < home_replica_count) return kLocalMember;
  return std::nullopt;
}

void CacheReplicaSet::StartCopy(const PinnedVersion& pinned, const RegionQuery& query,
                                const std::shared_ptr<Candidate>& candidate, TimePoint now) {
  pb::ShardRequest request;
  request.set_index(pinned.index->name);
  request.set_version(pinned.data().version());
  request.set_list_set_id(pinned.data().list_set_id());
  request.set_shard(home_);
  request.set_timeout_us(kCopyTimeout / std::chrono::microseconds(1));
  request.mutable_query()->Assign(query.vector.begin(), query.vector.end());
  request.set_limit(query.k);
  if (const MemberIndex source = candidate->source.value_or(kLocalMember); source != kLocalMember) {
    request.set_source_node_id(context_.view->members[source].id);
  }
  candidate->next_copy_time = now + kCopyTimeout;
  context_.peers[candidate->member]->Send(
      pb::NODE_METHOD_COPY_REGION, request, [candidate](const auto& response) {
        const TimePoint end_time = Clock::now();
        candidate->source.reset();
        candidate->next_copy_time = end_time + (response.ok() ? kRefreshInterval : kBusyRetryDelay);
        if (response.ok()) {
          candidate->ready_until = candidate->next_copy_time + kCopyTimeout;
        } else if (!absl::IsAborted(response.status())) {
          candidate->excluded_until = end_time + kFailureRetryDelay;
        }
      });
}

}  // namespace flashvec
