// The values that updates have given to one attribute since a version was built. They replace the
// codes in the lists, and the values of rows that were written earlier.
// See journal/attribute-updates.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/base/prefetch.h>

#include "index/attributes/key_range.h"
#include "util/concurrent_id_map.h"
#include "util/record_arena.h"

namespace flashvec {

struct ColumnFilter;

// The updates so far. Thread-safe, also while further ones are applied.
class ColumnUpdates {
 public:
  static constexpr size_t kBucketCount = 1024;

  bool IsEmpty() const { return latest_updates_ == nullptr; }

  // Maps an id to the argument of FindKey.
  const ConcurrentIdMap::Table& latest_updates() const { return *latest_updates_; }
  // Returns the id's last key after `after_revision` and up to `revision`.
  std::optional<std::string_view> FindKey(RecordHandle latest_update, uint64_t after_revision,
                                          uint64_t revision) const;
  void PrefetchKey(RecordHandle latest_update) const {
    absl::PrefetchToLocalCache(records_->GetRecord(latest_update));
  }

  // All three are upper bounds, and concern the rows of the version's lists.
  uint64_t updated_row_count() const { return updated_row_count_; }
  uint64_t null_count() const { return buckets_->back().row_count; }
  uint64_t CountRowsInRanges(const pb::AttributeColumn& column,
                             std::span<const KeyRange> ranges) const;

  // Appends the id of each row of the lists whose updated key meets `condition`, which is not
  // negated. Ids may repeat, and some may meet it only by an earlier update.
  void AppendMatchingIds(const pb::AttributeColumn& column, const ColumnFilter& condition,
                         std::vector<uint64_t>& ids) const;

 private:
  friend class ColumnUpdateWriter;
  // The updates with a key in one range. Counts each element of a list.
  struct Bucket {
    uint32_t row_count = 0;
    // The first `size` of `updates` include the latest update of each of those rows, and never
    // change.
    uint32_t size = 0;
    uint32_t capacity = 0;
    std::shared_ptr<RecordHandle[]> updates;
  };
  // The last one has the nulls.
  using Buckets = std::array<Bucket, kBucketCount + 1>;

  std::shared_ptr<const ConcurrentIdMap::Table> latest_updates_;
  std::shared_ptr<const RecordArena> records_;
  std::shared_ptr<const Buckets> buckets_;
  uint64_t updated_row_count_ = 0;
};

// Not thread-safe.
class ColumnUpdateWriter {
 public:
  // `column` must outlive the writer.
  explicit ColumnUpdateWriter(const pb::AttributeColumn& column) : column_(column) {}

  // `revision` never decreases. `is_hidden` states that the lists have no live row with `id`.
  void SetKey(uint64_t id, std::string_view key, uint64_t revision, bool is_hidden);

  ColumnUpdates TakeSnapshot() const;
  size_t GetMemoryBytes() const {
    return sizeof(*this) + latest_updates_.GetMemoryBytes() + records_->GetMemoryBytes() +
           total_capacity_ * sizeof(RecordHandle);
  }

 private:
  // Adds `update` to the buckets of `key`. Returns an UpdateRecord::bucket.
  uint32_t AddToBuckets(std::string_view key, RecordHandle update);
  void DecrementRowCount(uint32_t bucket_index);
  // Copies the updates that are still the latest of their rows to a new array with spare room.
  void ReallocateBucket(ColumnUpdates::Bucket& bucket);

  const pb::AttributeColumn& column_;
  ConcurrentIdMap latest_updates_;
  std::shared_ptr<RecordArena> records_ = std::make_shared<RecordArena>();
  ColumnUpdates::Buckets buckets_;
  size_t total_capacity_ = 0;
  uint64_t updated_row_count_ = 0;
};

}  // namespace flashvec
