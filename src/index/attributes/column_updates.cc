#include "index/attributes/column_updates.h"

#include <cstring>

namespace flashvec {
namespace {

constexpr uint16_t kNoBucket = UINT16_MAX;

// The key follows at kKeyOffset, so that a record with an integer takes 24 bytes.
struct UpdateRecord {
  uint64_t revision;
  RecordHandle previous_update;
  // Where the histogram counts the update while it is the latest.
  uint16_t bucket;
  uint8_t key_size;
};
constexpr size_t kKeyOffset = offsetof(UpdateRecord, key_size) + 1;

UpdateRecord ReadRecord(const RecordArena& records, RecordHandle handle) {
  UpdateRecord record;
  std::memcpy(&record, records.GetRecord(handle), kKeyOffset);
  return record;
}

}  // namespace

std::optional<std::string_view> ColumnUpdates::FindKey(RecordHandle latest_update,
                                                       uint64_t after_revision,
                                                       uint64_t revision) const {
  for (RecordHandle handle = latest_update; handle != 0;) {
    const UpdateRecord record = ReadRecord(*records_, handle);
    if (record.revision <= after_revision) break;
    if (record.revision <= revision) {
      return std::string_view(records_->GetRecord(handle) + kKeyOffset, record.key_size);
    }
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
                      .bucket = kNoBucket,
                      .key_size = static_cast<uint8_t>(key.size())};
  if (record.previous_update != 0) {
    const uint16_t previous_bucket = ReadRecord(*records_, record.previous_update).bucket;
    if (previous_bucket != kNoBucket) --histogram_[previous_bucket];
  } else if (!is_hidden) {
    ++updated_row_count_;
  }
  if (!is_hidden && !key.empty()) {
    record.bucket = FindKeyBucket(column_, key, histogram_.size());
    ++histogram_[record.bucket];
  }
  const RecordHandle handle = records_->AllocateRecord(kKeyOffset + key.size());
  std::memcpy(records_->GetRecord(handle), &record, kKeyOffset);
  key.copy(records_->GetRecord(handle) + kKeyOffset, key.size());
  latest_updates_.SetValue(id, handle);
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
