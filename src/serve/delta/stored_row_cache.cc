#include "serve/delta/stored_row_cache.h"

#include <algorithm>
#include <new>
#include <utility>

namespace flashvec {

std::vector<uint64_t> StoredRowTable::FindRows(std::span<const uint64_t> ids,
                                               std::vector<const CachedRow*>& rows) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const ConcurrentIdMap::Table> handles = handles_.ShareTable();
  lock.unlock();
  std::vector<ConcurrentIdMap::Match> matches;
  handles->FindValues(ids, matches);
  std::vector<bool> is_found(ids.size());
  for (const auto [index, handle] : matches) {
    is_found[index] = true;
    rows.push_back(GetRow(handle));
  }
  std::vector<uint64_t> missing_ids;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (!is_found[i]) missing_ids.push_back(ids[i]);
  }
  return missing_ids;
}

const CachedRow* StoredRowTable::AddRow(uint64_t id, std::span<const float> vector,
                                        std::string_view tuple) {
  const std::lock_guard lock(mutex_);
  if (const RecordHandle handle = handles_.table().FindValue(id)) return GetRow(handle);
  const RecordHandle handle =
      rows_.AllocateRecord(sizeof(CachedRow) + vector.size_bytes() + tuple.size());
  auto* row = new (rows_.GetRecord(handle))
      CachedRow{id, static_cast<uint32_t>(vector.size()), static_cast<uint32_t>(tuple.size())};
  float* vector_end = std::ranges::copy(vector, reinterpret_cast<float*>(row + 1)).out;
  std::ranges::copy(tuple, reinterpret_cast<char*>(vector_end));
  handles_.SetValue(id, handle);
  return row;
}

size_t StoredRowTable::GetMemoryBytes() const {
  const std::lock_guard lock(mutex_);
  return handles_.GetMemoryBytes() + rows_.GetMemoryBytes();
}

std::shared_ptr<StoredRowTable> StoredRowCache::GetTable() {
  if (GetMemoryBytes() > RecordArena::kMaxBytes / 4) Clear();
  const std::lock_guard lock(mutex_);
  if (table_ == nullptr) table_ = std::make_shared<StoredRowTable>();
  return table_;
}

void StoredRowCache::Clear() {
  // It is freed without the lock.
  std::shared_ptr<StoredRowTable> table;
  const std::lock_guard lock(mutex_);
  table.swap(table_);
}

size_t StoredRowCache::GetMemoryBytes() const {
  const std::lock_guard lock(mutex_);
  return table_ != nullptr ? table_->GetMemoryBytes() : 0;
}

}  // namespace flashvec
