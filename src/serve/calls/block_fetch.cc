#include "serve/calls/block_fetch.h"

#include <utility>

#include <absl/strings/str_format.h>

#include "index/encoding/list_format.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status BlockFetch::Start(const ShardScope& scope, BlockKind kind,
                               std::span<const uint64_t> block_ids, Callback on_done) {
  version_ = scope.pinned.version->data;
  kind_ = kind;
  block_ids_.assign(block_ids.begin(), block_ids.end());

  const pb::NodeMethod method =
      kind == BlockKind::kList ? pb::NODE_METHOD_FETCH_LISTS : pb::NODE_METHOD_FETCH_GROUPS;
  call_.Prepare(scope, method).mutable_block_ids()->Assign(block_ids.begin(), block_ids.end());
  RETURN_IF_ERROR(call_.ChooseReplica(LocalExecution::kNever, {}, Clock::now()).status());
  call_.Start([this,
               on_done = std::move(on_done)](absl::StatusOr<pb::ShardResponse*> response) mutable {
    absl::Status status = response.ok() ? AcceptBlocks((*response)->blocks()) : response.status();
    if (!status.ok()) return on_done(std::move(status));
    on_done(&(*response)->blocks());
  });
  return absl::OkStatus();
}

absl::Status BlockFetch::AcceptBlocks(const Blocks& blocks) {
  if (std::cmp_not_equal(blocks.size(), block_ids_.size())) {
    return absl::DataLossError(absl::StrFormat("a replica returned %d blocks instead of %d",
                                               blocks.size(), block_ids_.size()));
  }
  const TimePoint now = Clock::now();
  for (int i = 0; i < blocks.size(); ++i) {
    if (kind_ == BlockKind::kList) {
      RETURN_IF_ERROR(VerifyList(version_->codec(), version_->list_set_id(),
                                 ListId::Unpack(block_ids_[i]), blocks[i]));
      if (context_.cache != nullptr) {
        context_.cache->Insert(MakeCacheKey(*version_, kind_, block_ids_[i]), blocks[i], now);
      }
    } else if (context_.group_cache != nullptr) {
      ASSIGN_OR_RETURN(GroupBlock block,
                       GroupBlock::Parse(version_->codec().dimension(), blocks[i]));
      context_.group_cache->Insert(version_->list_set_id(), GroupId::Unpack(block_ids_[i]),
                                   std::move(block), now);
    }
  }
  context_.counters.RecordEvent(Event::kBlockFetched, blocks.size());
  return absl::OkStatus();
}

}  // namespace flashvec
