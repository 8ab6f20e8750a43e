// The state that the components of one serving thread share. Only that thread may use it, except
// that any thread may post to `io` and read `counters`.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <asio/io_context.hpp>

#include "index/types.h"
#include "serve/context/backlog.h"
#include "serve/context/counters.h"
#include "serve/context/group_cache.h"
#include "serve/context/stall_detector.h"
#include "serve/context/ticker.h"
#include "serve/peers/hedge_budget.h"
#include "serve/peers/peer.h"
#include "serve/state/local_shard.h"
#include "serve/state/serving_view.h"
#include "serve/state/version_data.h"
#include "storage/drives/drive_reader.h"
#include "storage/list_cache.h"
#include "util/random.h"

namespace flashvec {

struct ThreadContext {
  bool AreDrivesStalled(TimePoint now) {
    return stall_detector.CheckForStall(drive_reader->GetOldestReadAge(), now);
  }

  asio::io_context io{/*concurrency_hint=*/1};
  Ticker ticker{io};
  std::unique_ptr<DriveReader> drive_reader;
  // Shared by all threads. Both are null if the cache is off.
  ListCache* cache = nullptr;
  GroupCache* group_cache = nullptr;

  std::shared_ptr<const ServingView> view = std::make_shared<ServingView>();
  // Indexed by MemberIndex. Null for kLocalMember and for a node without a usable address. A call
  // in progress shares ownership, because the node's address may change.
  std::vector<std::shared_ptr<Peer>> peers;
  ShardEndpoint* local_endpoint = nullptr;
  std::function<void(const VersionData&, ListId)> report_damaged_list;

  Backlog backlog;
  StallDetector stall_detector;
  HedgeBudget hedge_budget;
  ThreadCounters counters;
  Random random{0};
  bool is_copying_region = false;
};

// A version that stays loaded, drive extents included, for as long as this exists.
struct PinnedVersion {
  const VersionData& data() const { return *version->data; }

  // Both look in every shard on this node, since overlapping shards have identical blocks. They
  // accept any id, and return nothing if no shard holds it.
  const GroupBlock* FindLocalGroup(GroupId id) const;
  std::optional<DriveLocation> FindLocalList(ListId id) const;

  std::shared_ptr<const ServingView> view;
  const IndexView* index = nullptr;
  const LoadedVersion* version = nullptr;
};

// Where, and by when, work on one shard is done.
struct ShardScope {
  const ShardRoute& route() const { return pinned.version->shards[shard]; }
  const VersionData& data() const { return pinned.data(); }

  // Both look in this shard if it is local, and otherwise in any local shard.
  const GroupBlock* FindLocalGroup(GroupId id) const;
  std::optional<DriveLocation> FindLocalList(ListId id) const;

  PinnedVersion pinned;
  uint32_t shard = 0;
  // A peer that has cached the blocks, and is asked before the replicas.
  std::optional<MemberIndex> preferred_member;
  TimePoint deadline;
  // Of the lists that this node reads for it.
  Priority priority = Priority::kBulk;
};

}  // namespace flashvec
