// Delivers keyed records from the tasks of one stage to those of a later one, as a most significant
// digit first radix distribution with a bounded fan-out F (BuildSpec.shuffle_fan_out).
//
// A writer flushes its buffer as one segment for each of up to 2F keys with a large share of it,
// and those of at most F aligned key ranges for the rest. Shuffle passes then split segments that
// span several keys, and concatenate those of a key that has more than F small ones, until neither
// is left. So a task writes a few objects, a pass takes about F requests for each buffer of data,
// there are about log_F of the key count passes, and memory is one buffer however the keys are
// distributed. Records with few distinct keys, such as those of neighboring partitions, need no
// pass at all.
//
// The planner sees one blob for all transient segments that a writer has written for the same keys:
// an index of them. Its memory therefore depends on the number of tasks and not on their size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include "build/task/blob_set.h"
#include "build/task/task_context.h"

namespace flashvec {

class ShuffleWriter {
 public:
  // `context` must outlive the writer.
  ShuffleWriter(TaskContext& context, pb::BlobKind kind);

  // Copies `payload`, and flushes first if the buffer is full.
  absl::Status Add(uint32_t key, std::string_view payload);

  // Must be called once, after the last Add.
  absl::Status Flush();

 private:
  struct BufferedRecord {
    uint32_t key;
    uint32_t offset;
    uint32_t size;
  };

  absl::Status WriteBuffer();
  // Moves the records of the keys that get their own segments to the front, and counts them.
  size_t SeparateFrequentKeys();
  // In these three, `records` are sorted by key.
  uint32_t ChooseKeyShift(std::span<const BufferedRecord> records);
  absl::Status WriteSegments(std::span<const BufferedRecord> records, uint32_t key_shift);
  // Writes a prefix of `records` as one segment and returns the rest.
  absl::StatusOr<std::span<const BufferedRecord>> WriteSegment(
      std::span<const BufferedRecord> records, uint32_t key_shift);

  TaskContext& context_;
  const pb::BlobKind kind_;
  const size_t buffer_limit_;
  std::string buffer_;
  std::vector<BufferedRecord> records_;
  std::vector<pb::Blob> segments_;
  // Of all buffers so far, which bounds the number of groups.
  absl::flat_hash_set<uint32_t> frequent_keys_;
  absl::flat_hash_set<uint32_t> other_keys_;
};

// Points into the BlobSet that it was planned for.
struct ShufflePass {
  // The inputs of each task. Empty if the shuffle is finished.
  std::vector<std::vector<const pb::Blob*>> task_inputs;
  // The blobs that the pass does not replace.
  std::vector<const pb::Blob*> remaining_blobs;
};

// Plans at most `max_task_count` tasks, each with at most twice its share of a large input.
// `blobs` may have any kinds; only segments are shuffled.
ShufflePass PlanShufflePass(const BlobSet& blobs, size_t fan_out, size_t max_task_count);

absl::Status RunShuffleTask(TaskContext& context);

}  // namespace flashvec
