#include "build/compaction/candidate_lists.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using CountsByList = absl::flat_hash_map<ListId, uint32_t>;

CountsByList CountRetainedCopies(std::span<const RowEntries> rows) {
  CountsByList counts;
  for (const RowEntries& row : rows) {
    if (row.origin != EntryOrigin::kRetained) continue;
    for (const EntryProposal& entry : row.entries) counts[entry.list] += entry.is_primary ? 0 : 1;
  }
  return counts;
}

// Appends the lists of `group` that are in `counts`, or all if it `is_own`.
void AppendGroup(Metric metric, const ScoreSpace& space, const GroupBlock& group, bool is_own,
                 const CountsByList& counts, CandidateLists& lists) {
  const uint32_t group_index = lists.ids.empty() ? 0 : lists.group_indices.back() + 1;
  std::vector<uint32_t> cells;
  for (uint32_t cell = 0; cell < group.list_count(); ++cell) {
    const ListId id{group.first_list().partition, group.first_list().index + cell};
    const auto entry = counts.find(id);
    if (entry == counts.end() && !is_own) continue;
    cells.push_back(cell);
    lists.ids.push_back(id);
    lists.group_indices.push_back(group_index);
    lists.copy_counts.push_back(entry == counts.end() ? 0 : entry->second);
  }
  if (cells.empty()) return;
  size_t list = lists.vectors.size();
  space.AppendTargets(GatherRows(group.centroids().DecodeCentroids(), cells), lists.vectors);
  const std::vector<float> biases = group.centroids().DecodeBiases(GetPairFunction(metric));
  for (const uint32_t cell : cells) lists.vectors.constants[list++] += biases[cell];
}

}  // namespace

absl::StatusOr<CandidateLists> FindCandidateLists(const pb::VersionManifest& base,
                                                  const ScoreSpace& space, uint32_t partition,
                                                  ListChooser& chooser,
                                                  std::span<const RowEntries> rows) {
  const CountsByList counts = CountRetainedCopies(rows);
  std::vector<uint32_t> partitions = {partition};
  for (const auto& [list, count] : counts) {
    if (std::cmp_greater_equal(list.partition, base.partitions_size())) {
      return MakeMalformedRecordError("an entry has an unknown partition");
    }
    partitions.push_back(list.partition);
  }
  std::ranges::sort(partitions, {},
                    [&](uint32_t other) { return std::pair(other != partition, other); });
  partitions.erase(std::ranges::unique(partitions).begin(), partitions.end());

  CandidateLists lists;
  for (const uint32_t other : partitions) {
    ASSIGN_OR_RETURN(const RoutedGroups* routed, chooser.GetGroups(other));
    const size_t first_list = lists.ids.size();
    for (const GroupBlock& group : routed->groups) {
      AppendGroup(base.metric(), space, group, other == partition, counts, lists);
    }
    for (size_t list = first_list; list < lists.ids.size() && !routed->list_prices.empty();
         ++list) {
      lists.stored_prices.push_back(routed->list_prices[lists.ids[list].index]);
    }
  }
  if (lists.stored_prices.size() < lists.ids.size()) lists.stored_prices.clear();
  return lists;
}

}  // namespace flashvec
