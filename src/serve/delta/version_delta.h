// The *delta* of a version: the writes after its base revision, in a node's RAM.
//
// Every node has all hidden ids and all attribute updates. A written row belongs to one shard,
// chosen by its id, and only the replicas of that shard have its vector. The first rows of a
// version with several shards are *common* instead: every node has them, so that a few writes do
// not make each query ask all shards. So are the rows of a shard without lists, which has no
// replica. See also DeltaAssignment::unavailable_shards.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "index/attributes/column_updates.h"
#include "index/attributes/group_counter.h"
#include "index/delta/row_index.h"
#include "index/encoding/codec.h"
#include "serve/delta/stored_row_cache.h"
#include "util/clock.h"
#include "writelog/write_record.h"

namespace flashvec {

inline uint32_t GetWrittenRowShard(uint64_t id, uint32_t shard_count) {
  return MixBits(id) % shard_count;
}

// A delta at one revision. Thread-safe, and takes no lock.
struct DeltaSnapshot {
  // Returns, in any order, those that an upsert or a delete has named. Their entries in the lists
  // are obsolete.
  std::vector<uint64_t> SelectHiddenIds(std::span<const uint64_t> ids) const;
  bool IsHidden(uint64_t id) const;

  // `last_revision` is at most `revision` in both. The first returns `tuple` with the id's updates
  // in that range. The second returns the row record of `id` in `rows`, or nothing if it is absent.
  std::string ApplyUpdates(uint64_t id, std::string_view tuple, uint64_t after_revision,
                           uint64_t last_revision) const;
  std::string EncodeWrittenRow(const Codec& codec, const RowSnapshot& rows, uint64_t id,
                               uint64_t last_revision) const;

  uint64_t revision = 0;
  bool has_signed_ids = false;
  // For the n-th hidden id, 2 * n, plus 1 while the writer has a row with that id.
  std::shared_ptr<const ConcurrentIdMap::Table> id_states;
  uint64_t hidden_count = 0;
  // The live written rows of all shards.
  uint64_t written_count = 0;
  // Both by attribute.
  std::vector<ColumnUpdates> updates;
  std::vector<uint64_t> max_group_counts;
  // The same in all snapshots. `memory_bytes` omits it.
  std::shared_ptr<StoredRowCache> row_cache = std::make_shared<StoredRowCache>();

  // All vectors are relative to pb.Codec.center, if that is set.
  RowSnapshot common_rows;
  // By shard of the version: whether a row that is not common was written to it.
  std::vector<bool> has_sharded_rows;
  // By shard of this node.
  std::map<uint32_t, RowSnapshot> shard_rows;
  size_t memory_bytes = 0;
};

// One thread at a time may call the methods from ApplyWrite to revision. The others are
// thread-safe.
class VersionDelta {
 public:
  static constexpr uint64_t kCommonRowCount = 16'384;
  // How long GetSnapshot and FindShardRows provide what a later write has replaced.
  static constexpr Duration kSnapshotRetention = std::chrono::milliseconds(200);
  static constexpr Duration kShardRowRetention = std::chrono::seconds(5);

  // `local_shards` and `empty_shards` are below `shard_count`. The latter have no replica. A delta
  // that `has_only_shard_rows` serves no query, and is only a source for AdoptShards.
  VersionDelta(Codec codec, uint64_t base_revision, uint32_t shard_count,
               std::span<const uint32_t> local_shards, std::span<const uint32_t> empty_shards = {},
               bool has_only_shard_rows = false);

  // Revisions ascend. Readers see the write after the next Publish. Its rows are applied at idle
  // priority until `low_priority_deadline`.
  void ApplyWrite(ProjectedWrite write, TimePoint now,
                  TimePoint low_priority_deadline = TimePoint::min());
  // The default `time` withdraws all earlier snapshots.
  void Publish(TimePoint time = TimePoint::min());
  // Both publish. The first takes all shards from `source`, which has applied the same writes. The
  // second frees the shards that are not among the ascending `shards`.
  void AdoptShards(VersionDelta& source);
  void RetainShards(std::span<const uint32_t> shards);
  // Of the last ApplyWrite.
  uint64_t revision() const { return state_.revision; }

  // Returns the snapshot that was the latest at `time`, or the first later one that reaches
  // `min_revision`, or else the latest.
  std::shared_ptr<const DeltaSnapshot> GetSnapshot(TimePoint time = TimePoint::max(),
                                                   uint64_t min_revision = 0) const;

  // Returns a snapshot of exactly `revision` that is valid only for lookups by id, or null if that
  // precedes the base revision. `revision` is at most that of GetSnapshot.
  std::shared_ptr<const DeltaSnapshot> FindLookupSnapshot(uint64_t revision) const;

  // For the query of another node. `revision` is at most that of GetSnapshot. Returns UNAVAILABLE
  // if `shard` is not local or `revision` has expired.
  absl::StatusOr<RowSnapshot> FindShardRows(uint32_t shard, uint64_t revision) const;
  // Frees the snapshots and the revisions whose retention has ended.
  void ExpireRevisions(TimePoint now);

 private:
  struct Publication {
    TimePoint time;
    std::shared_ptr<const DeltaSnapshot> snapshot;
  };
  struct PastRows {
    uint64_t first_revision = 0;
    TimePoint time;
    RowSnapshot rows;
  };
  struct Shard {
    RowIndex rows;
    // Ascending, and never empty. Guarded by `mutex_`.
    std::deque<PastRows> history;
    // Whether the present write has changed `rows`.
    bool is_changed = false;
  };

  void ApplyUpdate(const ProjectedWrite& write, TimePoint low_priority_deadline);
  void ApplyUpsert(ProjectedWrite& write, TimePoint low_priority_deadline);
  // Removes the row of `id`, whether it is in the lists or written.
  void HideId(uint64_t id, bool gets_new_row);
  Shard* FindLocalShard(uint64_t id);
  // Calls `change` under both mutexes, and publishes.
  void ChangeShards(absl::FunctionRef<void()> change);

  const Codec codec_;
  const uint32_t shard_count_;
  const bool has_only_shard_rows_;
  std::vector<bool> is_shard_empty_;
  // Only its scalars are current.
  DeltaSnapshot state_;
  uint64_t common_row_room_;
  ConcurrentIdMap id_states_;
  std::vector<std::unique_ptr<ColumnUpdateWriter>> updates_;
  std::vector<GroupCounter> group_counters_;
  RowIndex common_rows_;
  // Adding or removing one takes both mutexes, this one first.
  std::map<uint32_t, Shard> shards_;
  std::mutex shards_mutex_;

  // Held only to copy pointers.
  mutable std::mutex mutex_;
  // Ascending, and never empty.
  std::deque<Publication> publications_;
  // DeltaSnapshot::hidden_count at the base revision, and after each write that has changed it.
  absl::btree_map<uint64_t, uint64_t> hidden_counts_ = {{state_.revision, 0}};
};

}  // namespace flashvec
