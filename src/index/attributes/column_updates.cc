#include "index/attributes/column_updates.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/column_filter.h"

namespace flashvec {
namespace {

constexpr uint32_t kNullBucket = ColumnUpdates::kBucketCount;
constexpr uint32_t kElementBuckets = kNullBucket + 1;
constexpr uint32_t kNoBucket = kNullBucket + 2;

constexpr uint32_t kMinSpareCapacity = 8;
constexpr size_t kPrefetchDistance = 16;

// A tuple with the key follows at kKeyOffset, so that a record with an integer takes 32 bytes.
struct UpdateRecord {
  uint64_t id;
  uint64_t revision;
  RecordHandle previous_update;
  // The bucket that counts the update while it is the latest.
  uint16_t bucket;
};
constexpr size_t kKeyOffset = offsetof(UpdateRecord, bucket) + sizeof(uint16_t);

UpdateRecord ReadRecord(const RecordArena& records, RecordHandle handle) {
  UpdateRecord record;
  std::memcpy(&record, records.GetRecord(handle), kKeyOffset);
  return record;
}

std::string_view ReadKey(const RecordArena& records, RecordHandle handle) {
  return ReadFirstKey(records.GetRecord(handle) + kKeyOffset);
}

}  // namespace

std::optional<std::string_view> ColumnUpdates::FindKey(RecordHandle latest_update,
                                                       uint64_t after_revision,
                                                       uint64_t revision) const {
  for (RecordHandle handle = latest_update; handle != 0;) {
    const UpdateRecord record = ReadRecord(*records_, handle);
    if (record.revision <= after_revision) break;
    if (record.revision <= revision) return ReadKey(*records_, handle);
    handle = record.previous_update;
  }
  return std::nullopt;
}

uint64_t ColumnUpdates::CountRowsInRanges(const pb::AttributeColumn& column,
                                          std::span<const KeyRange> ranges) const {
  uint64_t count = 0;
  for (const size_t bucket : ListKeyBuckets(column, ranges, kBucketCount)) {
    count += (*buckets_)[bucket].row_count;
  }
  return count;
}

void ColumnUpdates::AppendMatchingIds(const pb::AttributeColumn& column,
                                      const ColumnFilter& condition,
                                      std::vector<uint64_t>& ids) const {
  std::vector<size_t> bucket_indices = ListKeyBuckets(column, condition.key_ranges, kBucketCount);
  if (condition.accepts_null) bucket_indices.push_back(kNullBucket);
  std::vector<RecordHandle> updates;
  for (const size_t index : bucket_indices) {
    const Bucket& bucket = (*buckets_)[index];
    updates.insert(updates.end(), bucket.updates.get(), bucket.updates.get() + bucket.size);
  }
  for (size_t i = 0; i < updates.size(); ++i) {
    PrefetchKey(updates[std::min(i + kPrefetchDistance, updates.size() - 1)]);
    if (!condition.MatchesKey(ReadKey(*records_, updates[i]))) continue;
    ids.push_back(ReadRecord(*records_, updates[i]).id);
  }
}

void ColumnUpdateWriter::SetKey(uint64_t id, std::string_view key, uint64_t revision,
                                bool is_hidden) {
  UpdateRecord record{.id = id,
                      .revision = revision,
                      .previous_update = latest_updates_.table().FindValue(id),
                      .bucket = kNoBucket};
  std::string tuple;
  AppendKey(key, tuple).IgnoreError();
  const RecordHandle handle = records_->AllocateRecord(kKeyOffset + tuple.size());
  char* bytes = records_->GetRecord(handle);
  std::memcpy(bytes, &record, kKeyOffset);
  tuple.copy(bytes + kKeyOffset, tuple.size());
  if (!is_hidden) record.bucket = AddToBuckets(key, handle);
  std::memcpy(bytes, &record, kKeyOffset);
  latest_updates_.SetValue(id, handle);

  if (record.previous_update == 0) {
    if (!is_hidden) ++updated_row_count_;
    return;
  }
  const uint16_t previous_bucket = ReadRecord(*records_, record.previous_update).bucket;
  if (previous_bucket <= kNullBucket) DecrementRowCount(previous_bucket);
  if (previous_bucket != kElementBuckets) return;
  VisitScalarKeys(ReadKey(*records_, record.previous_update), [this](std::string_view element) {
    DecrementRowCount(FindKeyBucket(column_, element, kNullBucket));
  });
}

uint32_t ColumnUpdateWriter::AddToBuckets(std::string_view key, RecordHandle update) {
  if (IsListKey(key)) {
    VisitScalarKeys(key, [&](std::string_view element) { AddToBuckets(element, update); });
    return kElementBuckets;
  }
  const uint32_t index = key.empty() ? kNullBucket : FindKeyBucket(column_, key, kNullBucket);
  ColumnUpdates::Bucket& bucket = buckets_[index];
  ++bucket.row_count;
  if (bucket.size > 0 && bucket.updates[bucket.size - 1] == update) return index;
  if (bucket.size == bucket.capacity) ReallocateBucket(bucket);
  bucket.updates[bucket.size++] = update;
  return index;
}

void ColumnUpdateWriter::DecrementRowCount(uint32_t bucket_index) {
  ColumnUpdates::Bucket& bucket = buckets_[bucket_index];
  if (bucket.size > 2 * --bucket.row_count + kMinSpareCapacity) ReallocateBucket(bucket);
}

void ColumnUpdateWriter::ReallocateBucket(ColumnUpdates::Bucket& bucket) {
  const std::span<const RecordHandle> updates(bucket.updates.get(), bucket.size);
  std::vector<uint64_t> ids(updates.size());
  std::ranges::transform(updates, ids.begin(),
                         [this](RecordHandle update) { return ReadRecord(*records_, update).id; });
  std::vector<ConcurrentIdMap::Match> matches;
  latest_updates_.table().FindValues(ids, matches);
  std::erase_if(matches, [updates](auto match) { return match.value != updates[match.index]; });

  const uint32_t capacity = 2 * matches.size() + kMinSpareCapacity;
  total_capacity_ += capacity;
  total_capacity_ -= std::exchange(bucket.capacity, capacity);
  bucket.size = matches.size();
  bucket.updates = std::make_shared<RecordHandle[]>(capacity);
  std::ranges::transform(matches, bucket.updates.get(), &ConcurrentIdMap::Match::value);
}

ColumnUpdates ColumnUpdateWriter::TakeSnapshot() const {
  ColumnUpdates updates;
  updates.latest_updates_ = latest_updates_.ShareTable();
  updates.records_ = records_;
  updates.buckets_ = std::make_shared<const ColumnUpdates::Buckets>(buckets_);
  updates.updated_row_count_ = updated_row_count_;
  return updates;
}

}  // namespace flashvec
