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

#include <absl/base/prefetch.h>

#include "index/attributes/key_range.h"
#include "util/concurrent_id_map.h"
#include "util/record_arena.h"

namespace flashvec {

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
  uint64_t null_count() const { return histogram_->back(); }
  uint64_t CountRowsInRanges(const pb::AttributeColumn& column,
                             std::span<const KeyRange> ranges) const;

 private:
  friend class ColumnUpdateWriter;
  // Counts each element of a list. The nulls follow the buckets.
  using Histogram = std::array<uint32_t, kBucketCount + 1>;

  std::shared_ptr<const ConcurrentIdMap::Table> latest_updates_;
  std::shared_ptr<const RecordArena> records_;
  std::shared_ptr<const Histogram> histogram_;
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
    return sizeof(*this) + latest_updates_.GetMemoryBytes() + records_->GetMemoryBytes();
  }

 private:
  // Adds `change` to the buckets of `key`. Returns an UpdateRecord::bucket.
  uint32_t CountKey(std::string_view key, int change);

  const pb::AttributeColumn& column_;
  ConcurrentIdMap latest_updates_;
  std::shared_ptr<RecordArena> records_ = std::make_shared<RecordArena>();
  ColumnUpdates::Histogram histogram_ = {};
  uint64_t updated_row_count_ = 0;
};

}  // namespace flashvec
