#include "client/routing_table.h"

#include <vector>

#include "flashvec/internal/client_routing.pb.h"
#include "index/metric.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::shared_ptr<const RoutingTable>> RoutingTable::Parse(std::string_view bytes) {
  pb::RoutingTable table;
  if (!table.ParseFromString(bytes)) return absl::DataLossError("the routing table is malformed");
  ASSIGN_OR_RETURN(Router router, Router::Parse(table.router()));
  ASSIGN_OR_RETURN(ShardMap shard_map, ShardMap::Create(table.shards(), router.partition_count()));
  return std::make_shared<const RoutingTable>(std::move(router), std::move(shard_map));
}

std::optional<QueryLocation> RoutingTable::LocateQuery(std::span<const float> query,
                                                       size_t k) const {
  if (query.size() != router_.dimension()) return std::nullopt;
  std::vector<float> canonical_query(query.begin(), query.end());
  if (!CanonicalizeVector(router_.metric(), canonical_query).ok()) return std::nullopt;
  const HomeKey key = HomeKey::FromQuery(router_, canonical_query, k);
  const uint32_t home = shard_map_.FindHome(key);
  const GroupId best = key.groups.empty() ? GroupId() : key.groups[0];
  return QueryLocation{.home = home,
                       .region = CombineHashes(CombineHashes(best.partition, best.index), home)};
}

}  // namespace flashvec
