#include "index/routing/group_block.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/routing/cell_geometry.h"
#include "util/byte_io.h"
#include "util/prefetch.h"
#include "util/radix_sort.h"
#include "util/status_macros.h"

namespace flashvec {

GroupBlock::GroupBlock(ListId first_list, CentroidBlock centroids,
                       std::vector<uint16_t> primary_counts)
    : first_list_(first_list),
      centroids_(std::move(centroids)),
      primary_counts_(std::move(primary_counts)),
      mean_primary_count_(std::accumulate(primary_counts_.begin(), primary_counts_.end(), 0.0) /
                          std::max<size_t>(1, primary_counts_.size())) {
  CHECK_EQ(centroids_.size(), primary_counts_.size());
}

absl::StatusOr<GroupBlock> GroupBlock::Parse(size_t dimension, std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const uint64_t packed_list, reader.ReadValue<uint64_t>());
  ASSIGN_OR_RETURN(CentroidBlock centroids, CentroidBlock::Read(dimension, reader));
  ASSIGN_OR_RETURN(auto primary_counts, reader.ReadArray<uint16_t>(centroids.size()));
  std::string_view summary;
  if (absl::Status end_status = reader.ExpectEnd(); !end_status.ok()) {
    summary = reader.ReadBytes(reader.ReadValue<uint32_t>().value_or(0)).value_or("");
    if (summary.empty()) return end_status;
  }
  RETURN_IF_ERROR(reader.ExpectEnd());
  const ListId first_list = ListId::Unpack(packed_list);
  if (centroids.size() == 0 ||
      centroids.size() > std::numeric_limits<uint32_t>::max() - first_list.index) {
    return absl::DataLossError(absl::StrFormat("group block has %d lists starting at index %d",
                                               centroids.size(), first_list.index));
  }
  GroupBlock block(first_list, std::move(centroids), std::move(primary_counts));
  if (!summary.empty()) block.set_attribute_summary(summary);
  return block;
}

std::string GroupBlock::Serialize() const {
  std::string bytes;
  AppendValue(first_list_.Pack(), bytes);
  centroids_.AppendTo(bytes);
  AppendArray(primary_counts_, bytes);
  if (attribute_summary_) {
    AppendValue(static_cast<uint32_t>(attribute_summary_->size()), bytes);
    bytes += *attribute_summary_;
  }
  return bytes;
}

size_t GroupBlock::GetMemoryBytes() const {
  return sizeof(*this) + centroids_.GetDataBytes() + std::span(primary_counts_).size_bytes() +
         attribute_summary().size();
}

void ScoreGroups(Metric metric, std::span<const float> query,
                 std::span<const GroupBlock* const> blocks, size_t limit,
                 std::vector<ScoredList>& lists, RedundancyPenalty penalty) {
  thread_local struct {
    std::vector<float> query;
    std::vector<std::pair<uint64_t, const GroupBlock*>> groups;  // With their first lists.
    std::vector<const CentroidBlock*> centroids;
    std::vector<float> spread_factors;
    BlockScanner scanner;
  } state;

  // The scanner breaks ties by position, which must therefore follow the list ids.
  state.groups.clear();
  for (const GroupBlock* group : blocks) {
    state.groups.emplace_back(group->first_list().Pack(), group);
  }
  RadixSort(std::span(state.groups), [](const auto& group) { return group.first; });
  state.centroids.clear();
  state.spread_factors.clear();
  for (const auto& [first_list, group] : state.groups) {
    state.centroids.push_back(&group->centroids());
    const std::span<const uint16_t> counts = group->primary_counts();
    Prefetch(counts.data(), counts.size_bytes() + kCacheLineBytes - 1);
    if (penalty.strength == 0) continue;
    const float copy_share =
        std::max(0.0F, 1 - group->mean_primary_count() / penalty.list_capacity);
    state.spread_factors.push_back(1 + penalty.strength * copy_share);
  }

  const std::span<const ScoredCell> cells = state.scanner.FindBestCells(
      GetPairFunction(metric), PrepareRoutingQuery(metric, query, state.query), state.centroids,
      limit, state.spread_factors);
  lists.resize(cells.size());
  std::ranges::transform(cells, lists.begin(), [groups = state.groups.data()](ScoredCell best) {
    const GroupBlock& group = *groups[best.block].second;
    const ListId id{group.first_list().partition, group.first_list().index + best.cell};
    return ScoredList{best.score, id, group.primary_counts()[best.cell]};
  });
}

}  // namespace flashvec
