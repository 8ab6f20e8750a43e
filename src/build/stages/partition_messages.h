// How the tasks of the clustering stages exchange messages between partitions.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "build/task/shuffle.h"
#include "index/clustering/clustering_options.h"
#include "util/status_macros.h"

namespace flashvec {

// Adds those of `partitions` to `messages`, from the task's directory of `kind`. The others stay
// while they fit a share of the task's memory: consecutive partitions are close to each other, and
// need mostly the same.
template <typename Message>
absl::Status LoadMessages(TaskContext& context, pb::BlobKind kind,
                          std::span<const uint32_t> partitions, ByPartition<Message>& messages) {
  const absl::flat_hash_set<uint32_t> needed_partitions(partitions.begin(), partitions.end());
  uint64_t unneeded_bytes = 0;
  for (const auto& [partition, message] : messages) {
    if (needed_partitions.contains(partition)) continue;
    ASSIGN_OR_RETURN(const pb::Blob blob, context.FindBlob(kind, partition));
    unneeded_bytes += blob.size();
  }
  if (unneeded_bytes > context.spec().worker_memory_bytes() / 16) {
    std::erase_if(messages,
                  [&](const auto& entry) { return !needed_partitions.contains(entry.first); });
  }
  std::vector<pb::Blob> blobs;
  for (const uint32_t partition : partitions) {
    if (!messages.try_emplace(partition).second) continue;
    ASSIGN_OR_RETURN(blobs.emplace_back(), context.FindBlob(kind, partition));
  }
  std::ranges::sort(blobs, {}, &pb::Blob::key);
  return context.ReadBlobs(blobs, [&](const pb::Blob& blob, const std::string& bytes) {
    return context.ParseMessage(bytes, messages[blob.key()]);
  });
}

// Sends each of `messages` to its partition.
template <typename Message>
absl::Status SendMessages(const ByPartition<Message>& messages, ShuffleWriter& writer) {
  for (const auto& [partition, message] : messages) {
    RETURN_IF_ERROR(writer.Add(partition, message.SerializeAsString()));
  }
  return absl::OkStatus();
}

// Returns what was sent to `partition`, in an order that depends on the shuffle.
template <typename Message>
absl::StatusOr<std::vector<Message>> ReceiveMessages(const TaskContext& context, pb::BlobKind kind,
                                                     uint32_t partition) {
  std::vector<Message> messages;
  RETURN_IF_ERROR(context.ReadRecords(context.blobs().Find(kind, partition), [&](Record record) {
    return context.ParseMessage(record.payload, messages.emplace_back());
  }));
  return messages;
}

}  // namespace flashvec
