// Moves parts of a scan that would finish late to other nodes that hold their lists. The result of
// the scan does not depend on the division. See journal/divided-scans.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/query/shard_task.h"
#include "serve/shard/thread_context.h"

namespace flashvec {

struct ScanPart {
  // Another node, and one of its shards that has all of `lists`.
  MemberIndex helper = 0;
  uint32_t shard = 0;
  std::vector<ListId> lists;
  // The results of the task that are expected in `lists`.
  size_t result_count = 0;
};

// Without `parts`, the scan is not divided, and the other fields are unused.
struct ScanDivision {
  // The lists that this node reads for `tasks`, which DivideScan was given.
  size_t CountLocalLists(std::span<ShardTask* const> tasks) const;

  std::vector<ListId> local_lists;
  std::vector<ScanPart> parts;
  // A helper refuses a part behind more work than this.
  Duration max_helper_wait{0};
};

// `tasks` are those of ShardSearcher::ScanLists, and would start after `wait`. Only a single
// interactive task is divided, and only if it has no outputs but ids and distances.
ScanDivision DivideScan(ThreadContext& context, const ShardScope& scope,
                        std::span<ShardTask* const> tasks, Duration wait);

}  // namespace flashvec
