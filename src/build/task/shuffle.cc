#include "build/task/shuffle.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "build/task/record_format.h"
#include "build/task/task_limits.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A reader holds whole segments.
constexpr size_t kMaxSegmentBytes = 8 << 20;
// A request for less than this costs more in latency than in bandwidth.
constexpr uint64_t kSmallSegmentBytes = 1 << 20;
constexpr uint64_t kShuffleTaskBytes = 128 << 20;

// Removes the first group from the non-empty `blobs` and returns it.
BlobSpan ConsumeGroup(BlobSpan& blobs) {
  const auto end = std::ranges::upper_bound(blobs, GetBlobGroup(blobs[0]), {}, GetBlobGroup);
  const BlobSpan group(blobs.begin(), end);
  blobs = blobs.subspan(group.size());
  return group;
}

bool IsSmallSegment(const pb::Blob& blob) {
  return blob.record_count() > 0 && blob.size() < kSmallSegmentBytes;
}

// The bytes that take as long to process as `segments`. F requests weigh as much as a full task.
uint64_t GetCost(BlobSpan segments, size_t fan_out) {
  uint64_t cost = 0;
  for (const pb::Blob& blob : segments) cost += std::max(blob.size(), kShuffleTaskBytes / fan_out);
  return cost;
}

// Divides `segments` into tasks. A group is cut only if it exceeds one task.
std::vector<std::vector<pb::Blob>> DivideSegments(BlobSpan segments, size_t fan_out) {
  // Two consecutive tasks together exceed the limit, hence the factor.
  const uint64_t cost_limit =
      std::max(kShuffleTaskBytes, GetCost(segments, fan_out) / (kMaxStageTaskCount / 2 - 1));
  std::vector<std::vector<pb::Blob>> tasks;
  uint64_t task_cost = cost_limit;
  while (!segments.empty()) {
    const BlobSpan group = ConsumeGroup(segments);
    if (task_cost + GetCost(group, fan_out) > cost_limit) task_cost = cost_limit;
    for (const pb::Blob& segment : group) {
      const uint64_t cost = GetCost({&segment, 1}, fan_out);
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

}  // namespace

ShuffleWriter::ShuffleWriter(TaskContext& context, pb::BlobKind kind)
    : context_(context), kind_(kind), buffer_limit_(GetShuffleBufferBytes(context.spec())) {
  // Pages that are never written take no memory, and growth would need twice the limit.
  buffer_.reserve(buffer_limit_);
}

absl::Status ShuffleWriter::Add(uint32_t key, std::string_view payload) {
  if (buffer_.size() + (records_.size() + 1) * sizeof(BufferedRecord) + payload.size() >
      buffer_limit_) {
    RETURN_IF_ERROR(Flush());
  }
  records_.push_back(
      {key, static_cast<uint32_t>(buffer_.size()), static_cast<uint32_t>(payload.size())});
  buffer_.append(payload);
  return absl::OkStatus();
}

absl::Status ShuffleWriter::Flush() {
  std::ranges::stable_sort(records_, {}, &BufferedRecord::key);
  const uint32_t key_shift = ChooseKeyShift();
  for (std::span<const BufferedRecord> rest = records_; !rest.empty();) {
    ASSIGN_OR_RETURN(rest, WriteSegment(rest, key_shift));
  }
  buffer_.clear();
  records_.clear();
  return absl::OkStatus();
}

uint32_t ShuffleWriter::ChooseKeyShift() const {
  std::vector<uint32_t> ranges;
  for (const BufferedRecord& record : records_) {
    if (ranges.empty() || ranges.back() != record.key) ranges.push_back(record.key);
  }
  uint32_t key_shift = 0;
  for (; ranges.size() > context_.spec().shuffle_fan_out(); ++key_shift) {
    for (uint32_t& range : ranges) range >>= 1;
    ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  }
  return key_shift;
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
  pb::Blob blob;
  blob.set_kind(kind_);
  blob.set_key(has_one_key ? records[0].key : range << key_shift);
  blob.set_key_shift(has_one_key ? 0 : key_shift);
  blob.set_record_count(count);
  RETURN_IF_ERROR(context_.WriteBlob(std::move(blob), segment));
  return records.subspan(count);
}

ShufflePass PlanShufflePass(const BlobSet& blobs, size_t fan_out) {
  ShufflePass pass;
  std::vector<pb::Blob> segments;
  for (BlobSpan rest = blobs.GetAll(); !rest.empty();) {
    const BlobSpan group = ConsumeGroup(rest);
    const bool is_fragmented =
        std::cmp_greater(std::ranges::count_if(group, IsSmallSegment), fan_out);
    std::ranges::partition_copy(
        group, std::back_inserter(segments), std::back_inserter(pass.remaining_blobs),
        [&](const pb::Blob& blob) {
          return blob.key_shift() > 0 || (is_fragmented && IsSmallSegment(blob));
        });
  }
  pass.task_inputs = DivideSegments(segments, fan_out);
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
