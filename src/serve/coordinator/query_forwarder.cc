#include "serve/coordinator/query_forwarder.h"

#include <vector>

#include <absl/algorithm/container.h>

#include "serve/state/node_key.h"
#include "util/hash.h"

namespace flashvec {
namespace {

v1::SearchRequest CreateForwardedRequest(const Query& query, size_t candidate_node_count) {
  v1::SearchRequest request = query.request;
  // Normalizing a vector twice may change its last bits, and so the answer.
  if (const std::vector<float>& vector = query.original_vector; !vector.empty()) {
    request.mutable_query()->Assign(vector.begin(), vector.end());
  }
  request.set_min_epoch(query.pinned.index->epoch);
  request.set_priority(query.priority == Priority::kBatch ? v1::PRIORITY_BATCH
                                                          : v1::PRIORITY_INTERACTIVE);
  request.set_candidate_node_count(candidate_node_count);
  return request;
}

void AppendDistinct(std::span<const MemberIndex> source, std::vector<MemberIndex>& members) {
  for (const MemberIndex member : source) {
    if (!absl::c_contains(members, member)) members.push_back(member);
  }
}

void AppendMembers(const ServingView& view, const NodeKeys& keys,
                   std::vector<MemberIndex>& members) {
  for (MemberIndex member = 0; !keys.empty() && member < view.members.size(); ++member) {
    if (absl::c_contains(keys, ComputeNodeKey(view.members[member])) &&
        !absl::c_contains(members, member)) {
      members.push_back(member);
    }
  }
}

}  // namespace

Task<std::optional<absl::Status>> QueryForwarder::TryForward(Query& query, ShardList homes) {
  const VersionData& version = query.pinned.data();
  const QueryLocation location =
      version.shard_map().LocateQuery(version.router(), query.request.query(), query.request.k());
  std::vector<MemberIndex> members;
  std::vector<MemberIndex> fallback_members;
  for (const uint32_t home : homes.empty() ? location.homes : homes) {
    const ShardRoute& route = query.pinned.version->shards[home];
    if (route.local != nullptr) co_return std::nullopt;
    AppendDistinct(route.replicas, members);
    AppendDistinct(route.fallback_replicas, fallback_members);
  }

  const uint64_t region = CombineHashes(version.shard_ids().front(), location.region);
  NodeKeys cache_replica_keys;
  cache_replicas_.AppendReplicas(region, loop_.GetTime(), cache_replica_keys);
  AppendMembers(*peers_.view(), cache_replica_keys, members);
  if (!peers_.IsAnyResponsive(members)) co_return std::nullopt;

  counters_.RecordEvent(Event::kForwardedQuery);
  v1::SearchRequest request = CreateForwardedRequest(query, members.size());
  v1::SearchResponse response;
  const CallResult result =
      co_await peers_.dispatcher().Call({.method = pb::NODE_METHOD_FORWARDED_SEARCH,
                                         .replicas = members,
                                         .fallback_nodes = fallback_members,
                                         .deadline = query.CreateScope(0).deadline},
                                        request, response);
  if (absl::IsUnavailable(result.status)) co_return std::nullopt;
  if (result.status.ok()) {
    if (!response.cache_replica_keys().empty()) {
      cache_replicas_.RecordReplicas(region, response.cache_replica_keys(), loop_.GetTime());
    }
    response.mutable_cost()->set_node_count(response.cost().node_count() + 1);
    query.response = std::move(response);
  }
  co_return result.status;
}

}  // namespace flashvec
