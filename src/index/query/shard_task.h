// The work that one step of a query needs from one shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/routing/group_block.h"
#include "index/routing/shard_map.h"
#include "index/scan/merge.h"
#include "index/scan/tuple_vector.h"

namespace flashvec {

class Codec;
class CodeFilter;

// Selects the best lists of a shard, up to both limits.
struct ScoreThreshold {
  float max_score = 0;
  // Also the number of lists that the query expects to read in all shards.
  uint32_t max_list_count = 0;
};

// Each output is a function of the inputs and the version, so any node that has the shard's data
// may compute it, and may do so more than once.
struct ShardTask {
  // The `limit` of ScoreGroups.
  size_t GetCandidateLimit() const { return threshold ? threshold->max_list_count : limit; }
  // Sets `candidates` from the `blocks` of `groups`, with the probe model's `redundancy_penalty`.
  void ScoreBlocks(const Codec& codec, float redundancy_penalty, std::span<const float> query,
                   std::span<const GroupBlock* const> blocks);
  // Both clear `threshold`, and lower `limit` to the lists' share of the results.
  void SelectLists();
  void SetSelectedLists(std::vector<ListId> selected_lists);
  // Whether the scan must set `statistics`.
  bool NeedsStatistics() const { return filter != nullptr || estimates_errors; }
  // Whether `statistics` describes `result` and `lists`.
  bool HasStatistics() const;

  // See CoverPart.
  uint32_t shard = 0;
  bool is_home = false;
  // The sum of the rank weights of `groups` or `lists`.
  uint64_t weight = 0;

  // Step::kScoreGroups: `candidates` = ScoreGroups(`groups`, GetCandidateLimit()).
  std::vector<GroupId> groups;
  std::vector<ScoredList> candidates;

  // Step::kScanLists: `result` = the nearest `limit` ids of `lists`, from a ShardScanner.
  std::vector<ListId> lists;
  ShardResult result;
  // For each of `lists`, its position among all lists of the query. Empty with a `threshold`.
  std::vector<uint32_t> list_ranks;
  // See ShardScanner::Reset. The scan then also sets `statistics`.
  bool estimates_errors = false;

  size_t limit = 0;

  // Step::kScanLists: if set, the shard first has to choose its `lists`, by scoring `groups` and
  // calling SelectLists. A node that only receives that choice calls SetSelectedLists.
  std::optional<ScoreThreshold> threshold;

  // If set, the scan applies it and sets `statistics`, and ScoreBlocks also sets the
  // `eligible_shares` of `candidates`.
  const CodeFilter* filter = nullptr;
  std::vector<float> eligible_shares;
  ScanStatistics statistics;

  // Those of the QuerySpec. The scan sets one of `tuples` for each id of `result`, unless there are
  // no `attribute_columns`, and one of `distance_reductions`, unless there are no
  // `request_vectors`.
  std::span<const float> vector;
  std::span<const uint32_t> attribute_columns;
  std::span<const float> request_vectors;
  TupleVector tuples;
  std::vector<float> distance_reductions;
};

// The `limit` of a scan whose lists have `weight` of the `total_weight` of a query's lists.
size_t ComputeShardLimit(size_t result_count, uint64_t weight, uint64_t total_weight);

// A vector of tasks that keeps their buffers when it is cleared.
class ShardTaskVector {
 public:
  std::span<ShardTask> tasks() { return {tasks_.data(), size_}; }
  std::span<const ShardTask> tasks() const { return {tasks_.data(), size_}; }
  size_t size() const { return size_; }

  void Clear() { size_ = 0; }

  // Returns the task of `part` among those from `first_index` on, or else appends one without
  // inputs, which invalidates references to the others.
  ShardTask& FindOrAddTask(CoverPart part, size_t first_index = 0);

 private:
  std::vector<ShardTask> tasks_;
  size_t size_ = 0;
};

}  // namespace flashvec
