#include "serve/shard/scan_division.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>

#include "index/query/shared_lists.h"
#include "serve/state/local_shard.h"

namespace flashvec {
namespace {

// Shares of the time until the deadline. A scan that would finish after the first is divided, so
// that its local lists finish by the second. Helpers accept parts behind as much work.
constexpr double kMaxUndividedShare = 0.4;
constexpr double kTargetShare = 0.25;
constexpr double kMaxPartShare = 0.125;
constexpr double kMaxPartCount = 5;
// A call and its reply take about a third of this in CPU time.
constexpr Duration kMinPartTime = std::chrono::microseconds(800);
// A shard with fewer of a part's lists is not worth one of the kMaxPartCount calls.
constexpr double kMinHeldShare = 0.3;

// The entries of more results would be too large a reply.
constexpr size_t kMaxResultCount = 32'768;

bool IsDivisible(const ShardScope& scope, std::span<ShardTask* const> tasks) {
  const ShardTask& task = *tasks.front();
  return scope.priority == Priority::kInteractive && scope.route().local != nullptr &&
         tasks.size() == 1 && !task.NeedsStatistics() && task.attribute_columns.empty() &&
         task.request_vectors.empty() && task.limit <= kMaxResultCount;
}

// For each shard, the ascending indices of those of `lists` that it holds.
using ListsByShard = absl::btree_map<uint32_t, std::vector<uint32_t>>;

ListsByShard FindListsByShard(const ShardScope& scope, std::span<const ListId> lists) {
  ListsByShard result;
  for (uint32_t index = 0; index < lists.size(); ++index) {
    const std::optional<GroupId> group = scope.route().local->FindGroupOfList(lists[index]);
    if (!group) continue;
    for (const PartitionCopy& copy : scope.data().shard_map().GetCopies(group->partition)) {
      if ((copy.groups & GetGroupBit(group->index)) != 0) result[copy.shard].push_back(index);
    }
  }
  return result;
}

// Returns a part without lists for the least loaded node that has one of `shards` and no part yet.
// A node whose round trip exceeds the part's `scan_time` would delay the scan more than it saves.
std::optional<ScanPart> ChooseHelper(Dispatcher& dispatcher, const ShardScope& scope,
                                     std::span<const uint32_t> shards, const ScanDivision& division,
                                     Duration scan_time) {
  const std::vector<ShardRoute>& routes = scope.pinned.version->shards;
  absl::InlinedVector<MemberIndex, 32> members;
  for (const uint32_t shard : shards) {
    for (const MemberIndex member : routes[shard].replicas) {
      if (std::ranges::count(division.parts, member, &ScanPart::helper) > 0) continue;
      members.push_back(member);
    }
  }
  const auto helper = dispatcher.FindLeastLoadedNode(members, division.max_helper_wait, scan_time);
  if (!helper) return std::nullopt;
  const auto has_helper = [&](uint32_t shard) {
    return absl::c_contains(routes[shard].replicas, *helper);
  };
  return ScanPart{*helper, *std::ranges::find_if(shards, has_helper)};
}

}  // namespace

size_t ScanDivision::CountLocalLists(std::span<ShardTask* const> tasks) const {
  if (!parts.empty()) return local_lists.size();
  // Finding the shared ones among more would block the thread.
  constexpr size_t kMaxSortedCount = 8192;
  size_t count = 0;
  for (const ShardTask* task : tasks) count += task->lists.size();
  return count > kMaxSortedCount ? count : SharedLists(tasks).ids().size();
}

ScanDivision DivideScan(ThreadContext& context, const ShardScope& scope,
                        std::span<ShardTask* const> tasks, Duration wait) {
  if (!IsDivisible(scope, tasks)) return {};
  const std::span<const ListId> lists = tasks.front()->lists;
  // These are in units of one list's service time.
  const double list_seconds =
      ToSeconds(context.admission.EstimateServiceTime(scope.data().codec().list_bytes()));
  const Duration timeout = scope.deadline - context.loop.GetTime();
  const double deadline = ToSeconds(timeout) / list_seconds;
  const double finish_time = ToSeconds(wait) / list_seconds + static_cast<double>(lists.size());
  const double min_part_size = std::max(1.0, ToSeconds(kMinPartTime) / list_seconds);
  double excess = std::min<double>(lists.size(), finish_time - kTargetShare * deadline);
  if (!(deadline > 0 && finish_time > kMaxUndividedShare * deadline && excess >= min_part_size)) {
    return {};
  }
  const double part_count = std::min(kMaxPartCount, std::ceil(excess / (kMaxPartShare * deadline)));
  const double part_size = std::max(min_part_size, std::ceil(excess / part_count));

  ScanDivision division{.max_helper_wait = FromSeconds(kTargetShare * ToSeconds(timeout))};
  ListsByShard lists_by_shard = FindListsByShard(scope, lists);
  std::vector<bool> is_moved(lists.size());
  uint64_t total_weight = 0;
  for (size_t i = 0; i < lists.size(); ++i) total_weight += GetRankWeight(i, lists.size());
  while (excess >= min_part_size && division.parts.size() < kMaxPartCount) {
    const double size = std::min(part_size, excess);
    ShardList shards;
    for (auto& [shard, indices] : lists_by_shard) {
      std::erase_if(indices, [&](uint32_t index) { return is_moved[index]; });
      if (indices.size() >= std::max(min_part_size, kMinHeldShare * size)) shards.push_back(shard);
    }
    auto part = ChooseHelper(context.peers.dispatcher(), scope, shards, division,
                             FromSeconds(size * list_seconds));
    if (!part) break;
    uint64_t weight = 0;
    // The last lists have the fewest near entries, and so the smallest reply.
    for (const uint32_t index : lists_by_shard[part->shard] | std::views::reverse |
                                    std::views::take(static_cast<ptrdiff_t>(std::ceil(size)))) {
      part->lists.push_back(lists[index]);
      is_moved[index] = true;
      weight += GetRankWeight(index, lists.size());
    }
    part->result_count = tasks.front()->limit * weight / total_weight;
    excess -= static_cast<double>(part->lists.size());
    division.parts.push_back(*std::move(part));
  }
  for (size_t i = 0; !division.parts.empty() && i < lists.size(); ++i) {
    if (!is_moved[i]) division.local_lists.push_back(lists[i]);
  }
  return division;
}

}  // namespace flashvec
