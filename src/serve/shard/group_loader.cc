#include "serve/shard/group_loader.h"

#include <utility>

#include "serve/state/local_shard.h"

namespace flashvec {

GroupLoader::Groups GroupLoader::FindGroups(const ShardScope& scope,
                                            std::span<const GroupId> ids) const {
  Groups groups{.cached_blocks = {cache_, scope.data().list_set_id(), loop_.GetTime()}};
  groups.blocks.reserve(ids.size());
  for (const GroupId id : ids) {
    const GroupBlock* block = scope.FindLocalBlock(&LocalShard::FindGroupBlock, id);
    if (block == nullptr) block = groups.cached_blocks.FindGroup(id);
    if (block != nullptr) {
      groups.blocks.push_back(block);
    } else {
      groups.missing_ids.push_back(id);
    }
  }
  return groups;
}

Task<absl::Status> GroupLoader::FetchGroups(ShardScope scope, std::span<const GroupId> ids,
                                            Groups& groups) {
  CO_ASSIGN_OR_RETURN(const pb::ShardResponse response,
                      co_await peers_.FetchBlocks(scope, pb::NODE_METHOD_FETCH_GROUPS,
                                                  CreateShardRequest(scope, ids)));
  for (size_t i = 0; i < ids.size(); ++i) {
    CO_ASSIGN_OR_RETURN(GroupBlock block,
                        GroupBlock::Parse(scope.data().codec().dimension(), response.blocks(i)));
    if (cache_ != nullptr) {
      cache_->Insert(scope.data().list_set_id(), ids[i], block, loop_.GetTime());
    }
    groups.fetched_blocks.push_back(std::make_unique<GroupBlock>(std::move(block)));
    groups.blocks.push_back(groups.fetched_blocks.back().get());
  }
  counters_.RecordEvent(Event::kBlockFetched, ids.size());
  co_return absl::OkStatus();
}

}  // namespace flashvec
