#include "build/task/shuffle.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "build/task/record_format.h"
#include "build/task/task_limits.h"
#include "build/task/task_objects.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A reader holds whole segments.
constexpr size_t kMaxSegmentBytes = 8 << 20;
// A request for less than this costs more in latency than in bandwidth.
constexpr uint64_t kSmallSegmentBytes = 1 << 20;
constexpr uint64_t kShuffleTaskBytes = 128 << 20;
// Below this size, a key's own segment would cost more than the pass that it saves.
constexpr size_t kMinFrequentKeyBytes = 128 << 10;

bool IsSmallSegment(const pb::Blob& blob) {
  return blob.record_count() > 0 && GetBlobBytes(blob) < kSmallSegmentBytes;
}

// The bytes that take as long to process as `segment`. F requests weigh as much as a full task.
uint64_t GetCost(const pb::Blob& segment, size_t fan_out) {
  return std::max(GetBlobBytes(segment), kShuffleTaskBytes / fan_out);
}

// The segments of one group that a pass reads.
struct PassGroup {
  std::vector<const pb::Blob*> segments;
  uint64_t cost = 0;
};

// A group is cut only if it exceeds one task.
std::vector<std::vector<const pb::Blob*>> DivideIntoTasks(std::span<const PassGroup> groups,
                                                          size_t fan_out, size_t max_task_count) {
  uint64_t total_cost = 0;
  for (const PassGroup& group : groups) total_cost += group.cost;
  // Two consecutive tasks together exceed the limit, hence the factor.
  const uint64_t cost_limit = std::max(kShuffleTaskBytes, total_cost / (max_task_count / 2 - 1));
  std::vector<std::vector<const pb::Blob*>> tasks;
  uint64_t task_cost = cost_limit;
  for (const PassGroup& group : groups) {
    if (task_cost + group.cost > cost_limit) task_cost = cost_limit;
    for (const pb::Blob* segment : group.segments) {
      const uint64_t cost = GetCost(*segment, fan_out);
      if (task_cost + cost > cost_limit) {
        tasks.emplace_back();
        task_cost = 0;
      }
      tasks.back().push_back(segment);
      task_cost += cost;
    }
  }
  return tasks;
}

absl::Status WriteSegmentIndex(BlobSpan group, TaskContext& context) {
  pb::BlobList list;
  list.mutable_blobs()->Assign(group.begin(), group.end());
  pb::Blob& index = *context.summary().add_blobs() = group[0];
  index.set_record_count(SumRecordCounts(group));
  index.set_indexed_size(SumBlobBytes(group));
  return context.WriteUnlistedBlob(list.SerializeAsString(), index);
}

}  // namespace

ShuffleWriter::ShuffleWriter(TaskContext& context, pb::BlobKind kind)
    : context_(context), kind_(kind), buffer_limit_(GetShuffleBufferBytes(context.spec())) {
  // Pages that are never written take no memory, and growth would need twice the limit.
  buffer_.reserve(buffer_limit_);
}

absl::Status ShuffleWriter::Add(uint32_t key, std::string_view payload) {
  if (buffer_.size() + (records_.size() + 1) * sizeof(BufferedRecord) + payload.size() >
      buffer_limit_) {
    RETURN_IF_ERROR(WriteBuffer());
  }
  records_.push_back(
      {key, static_cast<uint32_t>(buffer_.size()), static_cast<uint32_t>(payload.size())});
  buffer_.append(payload);
  return absl::OkStatus();
}

absl::Status ShuffleWriter::Flush() {
  RETURN_IF_ERROR(WriteBuffer());
  const BlobSet segments(std::exchange(segments_, {}));
  for (BlobSpan rest = segments.GetAll(); !rest.empty();) {
    const BlobSpan group = ConsumeGroup(rest);
    if (group.size() > 1 && IsTransient(group[0])) {
      RETURN_IF_ERROR(WriteSegmentIndex(group, context_));
    } else {
      context_.summary().mutable_blobs()->Add(group.begin(), group.end());
    }
  }
  return absl::OkStatus();
}

absl::Status ShuffleWriter::WriteBuffer() {
  std::ranges::stable_sort(records_, {}, &BufferedRecord::key);
  const size_t frequent_count = SeparateFrequentKeys();
  RETURN_IF_ERROR(WriteSegments(std::span(records_).first(frequent_count), /*key_shift=*/0));
  const auto other_records = std::span(records_).subspan(frequent_count);
  RETURN_IF_ERROR(WriteSegments(other_records, ChooseKeyShift(other_records)));
  buffer_.clear();
  records_.clear();
  return absl::OkStatus();
}

size_t ShuffleWriter::SeparateFrequentKeys() {
  const size_t max_key_count = size_t{2} * context_.spec().shuffle_fan_out();
  const size_t min_bytes = std::max(kMinFrequentKeyBytes, buffer_.size() / max_key_count);
  for (auto record = records_.begin(); record != records_.end();) {
    const uint32_t key = record->key;
    size_t bytes = 0;
    for (; record != records_.end() && record->key == key; ++record) bytes += record->size;
    if (bytes >= min_bytes && frequent_keys_.size() < max_key_count) frequent_keys_.insert(key);
  }
  const auto other_records = std::ranges::stable_partition(
      records_, [&](const BufferedRecord& record) { return frequent_keys_.contains(record.key); });
  return records_.size() - other_records.size();
}

// A shift is a multiple of the bits that one pass resolves. A smaller one would save no pass, and
// would make the segments smaller and differ among the writers.
uint32_t ShuffleWriter::ChooseKeyShift(std::span<const BufferedRecord> records) {
  const uint32_t fan_out = context_.spec().shuffle_fan_out();
  const uint32_t bits_per_pass = std::bit_width(fan_out) - 1;
  for (const BufferedRecord& record : records) other_keys_.insert(record.key);
  std::vector<uint32_t> ranges(other_keys_.begin(), other_keys_.end());
  std::ranges::sort(ranges);
  uint32_t key_shift = 0;
  for (; ranges.size() > fan_out; key_shift += bits_per_pass) {
    for (uint32_t& range : ranges) range >>= bits_per_pass;
    ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  }
  return key_shift;
}

absl::Status ShuffleWriter::WriteSegments(std::span<const BufferedRecord> records,
                                          uint32_t key_shift) {
  while (!records.empty()) {
    ASSIGN_OR_RETURN(records, WriteSegment(records, key_shift));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::span<const ShuffleWriter::BufferedRecord>> ShuffleWriter::WriteSegment(
    std::span<const BufferedRecord> records, uint32_t key_shift) {
  const uint32_t range = records[0].key >> key_shift;
  std::string segment;
  size_t count = 0;
  for (; count < records.size() && records[count].key >> key_shift == range &&
         segment.size() < kMaxSegmentBytes;
       ++count) {
    const BufferedRecord& record = records[count];
    AppendRecord({record.key, std::string_view(buffer_).substr(record.offset, record.size)},
                 segment);
  }
  const bool has_one_key = records[0].key == records[count - 1].key;
  pb::Blob& blob = segments_.emplace_back();
  blob.set_kind(kind_);
  blob.set_key(has_one_key ? records[0].key : range << key_shift);
  blob.set_key_shift(has_one_key ? 0 : key_shift);
  blob.set_record_count(count);
  RETURN_IF_ERROR(context_.WriteUnlistedBlob(segment, blob));
  return records.subspan(count);
}

ShufflePass PlanShufflePass(const BlobSet& blobs, size_t fan_out, size_t max_task_count) {
  ShufflePass pass;
  std::vector<PassGroup> pass_groups;
  for (BlobSpan rest = blobs.GetAll(); !rest.empty();) {
    const BlobSpan group = ConsumeGroup(rest);
    const bool is_fragmented =
        std::cmp_greater(std::ranges::count_if(group, IsSmallSegment), fan_out);
    PassGroup pass_group;
    for (const pb::Blob& blob : group) {
      if (blob.key_shift() > 0 || (is_fragmented && IsSmallSegment(blob))) {
        pass_group.segments.push_back(&blob);
        pass_group.cost += GetCost(blob, fan_out);
      } else {
        pass.remaining_blobs.push_back(&blob);
      }
    }
    if (pass_group.cost > 0) pass_groups.push_back(std::move(pass_group));
  }
  pass.task_inputs = DivideIntoTasks(pass_groups, fan_out, max_task_count);
  return pass;
}

absl::Status RunShuffleTask(TaskContext& context) {
  // A flush that mixed groups might not narrow their key ranges.
  for (BlobSpan rest = context.blobs().GetAll(); !rest.empty();) {
    const BlobSpan group = ConsumeGroup(rest);
    ShuffleWriter writer(context, group[0].kind());
    RETURN_IF_ERROR(context.ReadRecords(
        group, [&](Record record) { return writer.Add(record.key, record.payload); }));
    RETURN_IF_ERROR(writer.Flush());
  }
  return absl::OkStatus();
}

}  // namespace flashvec
