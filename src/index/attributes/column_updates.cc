#include "index/attributes/column_updates.h"

#include <cstring>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {
namespace {

constexpr uint32_t kNullBucket = ColumnUpdates::kBucketCount;
constexpr uint32_t kElementBuckets = kNullBucket + 1;
constexpr uint32_t kNoBucket = kNullBucket + 2;

// A tuple with the key follows at kKeyOffset, so that a record with an integer takes 24 bytes.
struct UpdateRecord {
  uint64_t revision;
  RecordHandle previous_update;
  // Where the histogram counts the update while it is the latest.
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
    count += (*histogram_)[bucket];
  }
  return count;
}

void ColumnUpdateWriter::SetKey(uint64_t id, std::string_view key, uint64_t revision,
                                bool is_hidden) {
  UpdateRecord record{.revision = revision,
                      .previous_update = latest_updates_.table().FindValue(id),
                      .bucket = kNoBucket};
  if (record.previous_update != 0) {
    const uint16_t previous_bucket = ReadRecord(*records_, record.previous_update).bucket;
    if (previous_bucket <= kNullBucket) --histogram_[previous_bucket];
    if (previous_bucket == kElementBuckets) {
      CountKey(ReadKey(*records_, record.previous_update), -1);
    }
  } else if (!is_hidden) {
    ++updated_row_count_;
  }
  if (!is_hidden) record.bucket = CountKey(key, 1);
  std::string tuple;
  AppendKey(key, tuple).IgnoreError();
  const RecordHandle handle = records_->AllocateRecord(kKeyOffset + tuple.size());
  std::memcpy(records_->GetRecord(handle), &record, kKeyOffset);
  tuple.copy(records_->GetRecord(handle) + kKeyOffset, tuple.size());
  latest_updates_.SetValue(id, handle);
}

uint32_t ColumnUpdateWriter::CountKey(std::string_view key, int change) {
  if (IsListKey(key)) {
    VisitScalarKeys(key, [&](std::string_view element) { CountKey(element, change); });
    return kElementBuckets;
  }
  const uint32_t bucket = key.empty() ? kNullBucket : FindKeyBucket(column_, key, kNullBucket);
  histogram_[bucket] += change;
  return bucket;
}

ColumnUpdates ColumnUpdateWriter::TakeSnapshot() const {
  ColumnUpdates updates;
  updates.latest_updates_ = latest_updates_.ShareTable();
  updates.records_ = records_;
  updates.histogram_ = std::make_shared<const ColumnUpdates::Histogram>(histogram_);
  updates.updated_row_count_ = updated_row_count_;
  return updates;
}

}  // namespace flashvec
