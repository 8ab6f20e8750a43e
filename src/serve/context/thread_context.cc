#include "serve/context/thread_context.h"

#include <functional>

namespace flashvec {
namespace {

// Returns the first result of `find` that is not empty, among the local shards with `id`'s
// partition.
template <typename Id, typename Result>
Result FindInLocalShards(const PinnedVersion& pinned, Result (LocalShard::*find)(Id) const, Id id) {
  const ShardMap& map = pinned.data().shard_map();
  if (id.partition >= map.partition_count()) return {};
  for (const PartitionCopy& copy : map.GetCopies(id.partition)) {
    const LocalShard* shard = pinned.version->shards[copy.shard].local.get();
    if (shard == nullptr) continue;
    if (const Result result = std::invoke(find, shard, id)) return result;
  }
  return {};
}

}  // namespace

const GroupBlock* PinnedVersion::FindLocalGroup(GroupId id) const {
  return FindInLocalShards(*this, &LocalShard::FindGroupBlock, id);
}

std::optional<DriveLocation> PinnedVersion::FindLocalList(ListId id) const {
  return FindInLocalShards(*this, &LocalShard::FindList, id);
}

const GroupBlock* ShardScope::FindLocalGroup(GroupId id) const {
  return route().local != nullptr ? route().local->FindGroupBlock(id) : pinned.FindLocalGroup(id);
}

std::optional<DriveLocation> ShardScope::FindLocalList(ListId id) const {
  return route().local != nullptr ? route().local->FindList(id) : pinned.FindLocalList(id);
}

}  // namespace flashvec
