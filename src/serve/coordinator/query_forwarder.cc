#include "serve/coordinator/query_forwarder.h"

#include <vector>

#include <absl/algorithm/container.h>

#include "rpc/query_vectors.h"
#include "util/hash.h"

namespace flashvec {
namespace {

v1::SearchRequest CreateForwardedRequest(const Query& query, size_t candidate_node_count) {
  v1::SearchRequest request = query.request;
  // Normalizing a vector twice may change its last bits, and so the answer.
  *request.mutable_query() = query.original_vector;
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

}  // namespace

Task<std::optional<absl::Status>> TryForward(ThreadContext& context,
                                             CacheReplicaTable& cache_replicas, Query& query,
                                             bool is_busy) {
  const VersionData& version = query.pinned.data();
  const std::vector<ShardRoute>& shards = query.pinned.version->shards;
  const QueryLocation location =
      shards.size() == 1
          ? QueryLocation{.homes = {0}}
          : version.shard_map().LocateQuery(version.router(), GetQueryVector(query.request, 0),
                                            query.request.k());
  std::vector<MemberIndex> members;
  std::vector<MemberIndex> fallback_members;
  bool holds_home = false;
  for (const uint32_t home : location.homes) {
    holds_home |= shards[home].local != nullptr;
    if (holds_home && !is_busy) co_return std::nullopt;
    AppendDistinct(shards[home].replicas, members);
    AppendDistinct(shards[home].fallback_replicas, fallback_members);
  }

  const uint64_t region = CombineHashes(version.shard_ids().front(), location.region);
  NodeKeys cache_replica_keys;
  cache_replicas.AppendReplicas(region, context.loop.GetTime(), cache_replica_keys);
  const std::vector<Member>& all_members = context.peers.view()->members;
  for (MemberIndex i = 0; !cache_replica_keys.empty() && i < all_members.size(); ++i) {
    if (absl::c_contains(cache_replica_keys, ComputeNodeKey(all_members[i]))) {
      AppendDistinct({&i, 1}, members);
    }
  }
  if (!context.peers.IsAnyResponsive(members)) co_return std::nullopt;

  context.counters.RecordEvent(Event::kForwardedQuery);
  v1::SearchRequest request = CreateForwardedRequest(query, members.size());
  v1::SearchResponse response;
  const CallResult result =
      co_await context.peers.dispatcher().Call({.method = pb::NODE_METHOD_FORWARDED_SEARCH,
                                                .replicas = members,
                                                .fallback_nodes = fallback_members,
                                                .deadline = query.CreateScope(0).deadline},
                                               request, response);
  if (absl::IsUnavailable(result.status)) co_return std::nullopt;
  if (holds_home && absl::IsResourceExhausted(result.status)) co_return std::nullopt;
  if (result.status.ok()) {
    cache_replicas.RecordReplicas(region, response.cache_replica_keys(), context.loop.GetTime());
    response.mutable_cost()->set_node_count(response.cost().node_count() + 1);
    query.response = std::move(response);
  }
  co_return result.status;
}

}  // namespace flashvec
