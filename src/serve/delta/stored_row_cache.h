// The rows of a version that queries have looked up because an update made them match a filter; see
// journal/attribute-updates.md. Those rows never change, so no answer depends on the contents.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "util/concurrent_id_map.h"
#include "util/record_arena.h"

namespace flashvec {

// Followed by its vector, and then by its attribute tuple.
struct CachedRow {
  std::span<const float> GetVector() const {
    return {reinterpret_cast<const float*>(this + 1), dimension};
  }
  std::string_view GetTuple() const {
    return {reinterpret_cast<const char*>(this + 1) + dimension * sizeof(float), tuple_size};
  }

  uint64_t id = 0;
  // 0 if the version has no such row.
  uint32_t dimension = 0;
  uint32_t tuple_size = 0;
};

// Only grows, and a row lives as long as its table. Thread-safe.
class StoredRowTable {
 public:
  // Appends the rows of `ids` that it has to `rows`, in any order, and returns the other ids.
  std::vector<uint64_t> FindRows(std::span<const uint64_t> ids,
                                 std::vector<const CachedRow*>& rows) const;
  // Has no effect if the table has `id`. An empty `vector` stands for an absent row.
  const CachedRow* AddRow(uint64_t id, std::span<const float> vector, std::string_view tuple);

  size_t GetMemoryBytes() const;

 private:
  const CachedRow* GetRow(RecordHandle handle) const {
    return reinterpret_cast<const CachedRow*>(rows_.GetRecord(handle));
  }

  mutable std::mutex mutex_;
  ConcurrentIdMap handles_;
  RecordArena rows_;
};

// Thread-safe.
class StoredRowCache {
 public:
  // The same table until the next Clear, which happens by itself long before RecordArena's limit.
  std::shared_ptr<StoredRowTable> GetTable();
  // The memory is freed once no query uses the table.
  void Clear();

  size_t GetMemoryBytes() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<StoredRowTable> table_;
};

}  // namespace flashvec
