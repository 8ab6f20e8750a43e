#include "serve/shard/region_copier.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

namespace flashvec {
namespace {

// Nearby queries need slightly different blocks, so a copy has this many times the blocks of the
// central one. See journal/hot-spots.md.
constexpr double kGroupMargin = 1.5;
constexpr double kListMargin = 1.75;

// A chunk does not delay the replies behind it, and two keep a link of 1 Gbit/s with a round trip
// of 2 ms busy.
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kMaxRunningChunkCount = 2;
// A group block is about a quarter of a list.
constexpr size_t kGroupsPerList = 4;

using TasksByShard = std::map<uint32_t, ShardTask>;

size_t ScaleCount(size_t count, double factor) {
  return static_cast<size_t>(static_cast<double>(count) * factor);
}

template <typename Id, typename FetchChunk>
Task<absl::Status> FetchInChunks(std::vector<Id> ids, size_t block_bytes, FetchChunk fetch_chunk) {
  const size_t chunk_size = kChunkBytes / block_bytes + 1;
  std::deque<Task<absl::Status>> fetches;
  for (size_t begin = 0; begin < ids.size() || !fetches.empty(); fetches.pop_front()) {
    for (; begin < ids.size() && fetches.size() < kMaxRunningChunkCount; begin += chunk_size) {
      fetches.push_back(
          fetch_chunk(std::span(ids).subspan(begin, std::min(chunk_size, ids.size() - begin))));
    }
    CO_RETURN_IF_ERROR(co_await fetches.front());
  }
  co_return absl::OkStatus();
}

TasksByShard ChooseGroups(const ShardScope& scope, std::span<const float> query, size_t k) {
  RoutingData routing = scope.data().GetRoutingData();
  const ProbeModel& model = *routing.probe_model;
  // Nearby queries may also need a shard that the central one narrowly skips.
  routing.skip_limits = {.max_skipped_share = routing.skip_limits.max_skipped_share / 2};
  std::vector<ScoredGroup> groups;
  FindNearestGroups(*routing.router, query, groups);
  // Nearby queries may be harder than an easy central one.
  const double difficulty = std::max(1.0, model.PredictDifficulty(groups));
  const ShardCover cover = FindCandidateGroups(
      routing, query, {scope.shard}, ScaleCount(model.GetGroupCount(k, difficulty), kGroupMargin),
      /*min_primary_count=*/0, groups);

  TasksByShard tasks;
  for (const ScoredGroup& group : groups) {
    ShardTask& task = tasks[routing.shard_map->FindShard(cover, group.id).value_or(scope.shard)];
    task.groups.push_back(group.id);
  }
  for (auto& [shard, task] : tasks) {
    task.limit = ScaleCount(model.GetCandidateLimit(k), kListMargin);
  }
  return tasks;
}

void ChooseLists(const ProbeModel& model, size_t k, TasksByShard& tasks) {
  std::vector<ScoredList> candidates;
  for (const auto& [shard, task] : tasks) {
    for (const ScoredList& list : task.candidates) candidates.emplace_back(list).shard = shard;
  }
  std::ranges::sort(candidates);
  const auto get_best = [&](size_t count) {
    return std::span(candidates).first(std::min(count, candidates.size()));
  };
  const size_t count = model.CountLists(k, get_best(model.GetCandidateLimit(k)));
  for (const ScoredList& list : get_best(ScaleCount(count, kListMargin))) {
    tasks[list.shard].lists.push_back(list.id);
  }
}

Task<absl::Status> CopyAndScoreGroups(ShardSearcher& searcher, ShardScope scope,
                                      std::span<const float> query, ShardTask& task) {
  GroupLoader::Groups groups = searcher.groups().FindGroups(scope, task.groups);
  const auto fetch_chunk = [&](auto ids) {
    return searcher.groups().FetchGroups(scope, ids, groups);
  };
  CO_RETURN_IF_ERROR(co_await FetchInChunks(
      groups.missing_ids, scope.data().codec().list_bytes() / kGroupsPerList, fetch_chunk));
  co_return co_await searcher.ScoreGroups(scope, query, task);
}

Task<absl::Status> CopyLists(ListLoader& lists, const ShardScope& scope, const ShardTask& task) {
  return FetchInChunks(
      lists.FindMissingLists(scope, task.lists), scope.data().codec().list_bytes(),
      [&lists, scope](auto ids) { return lists.FetchLists(scope, ids, [](auto...) {}); });
}

}  // namespace

Task<absl::Status> CopyRegion(ShardSearcher& searcher, ShardScope scope,
                              std::span<const float> query, size_t k) {
  TasksByShard tasks = ChooseGroups(scope, query, k);
  std::vector<Task<absl::Status>> group_copies;
  for (auto& [shard, task] : tasks) {
    scope.shard = shard;
    group_copies.push_back(CopyAndScoreGroups(searcher, scope, query, task));
  }
  CO_RETURN_IF_ERROR(co_await AwaitAll(std::move(group_copies)));

  ChooseLists(scope.data().probe_model(), k, tasks);
  std::vector<Task<absl::Status>> list_copies;
  for (const auto& [shard, task] : tasks) {
    scope.shard = shard;
    list_copies.push_back(CopyLists(searcher.lists(), scope, task));
  }
  co_return co_await AwaitAll(std::move(list_copies));
}

}  // namespace flashvec
