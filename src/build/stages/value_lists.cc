#include "build/stages/value_lists.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"

namespace flashvec {
namespace {

using Rows = std::vector<uint32_t>;

// Appends the fewest lists that hold `rows`, of equal size, by recursive bisection.
void AppendClusters(MatrixView vectors, std::span<uint32_t> rows, size_t capacity,
                    std::vector<Rows>& lists) {
  const size_t list_count = (rows.size() + capacity - 1) / capacity;
  if (list_count == 1) {
    lists.emplace_back(rows.begin(), rows.end());
    return;
  }
  const Matrix centroids = RunKMeans(GatherRows(vectors, rows), 2, /*seed=*/0).centroids;
  std::vector<std::pair<float, uint32_t>> order;
  for (const uint32_t row : rows) {
    order.emplace_back(ComputeDistance(kL2, vectors.row(row), centroids.row(0)) -
                           ComputeDistance(kL2, vectors.row(row), centroids.row(1)),
                       row);
  }
  std::ranges::sort(order);
  std::ranges::copy(std::views::values(order), rows.begin());
  const size_t middle = rows.size() * (list_count / 2) / list_count;
  AppendClusters(vectors, rows.first(middle), capacity, lists);
  AppendClusters(vectors, rows.subspan(middle), capacity, lists);
}

// A value with more rows than a list holds is clustered. Smaller, adjacent values share a list.
std::vector<Rows> SplitIntoLists(MatrixView vectors, std::map<uint64_t, Rows>& rows_by_code,
                                 size_t capacity) {
  std::vector<Rows> lists;
  for (auto& [code, rows] : rows_by_code) {
    if (!lists.empty() && lists.back().size() + rows.size() <= capacity) {
      lists.back().insert(lists.back().end(), rows.begin(), rows.end());
    } else {
      AppendClusters(vectors, rows, capacity, lists);
    }
  }
  return lists;
}

}  // namespace

void AppendValueLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                      std::span<const uint64_t> attribute_codes,
                      std::vector<EntryProposal>& proposals, PartitionLayout& layout) {
  const auto& columns = codec.ToProto().attributes();
  const auto column = std::ranges::find_if(columns, &pb::AttributeColumn::has_value_lists);
  if (column == columns.end() || layout.list_members.empty()) return;

  // In the order of their primary lists, so that consecutive rows are near each other.
  std::map<uint64_t, Rows> rows_by_code;
  for (const Rows& members : layout.list_members) {
    for (const uint32_t member : members) {
      if (!proposals[member].is_primary) continue;
      const size_t row = proposals[member].row;
      rows_by_code[attribute_codes[row * columns.size() + (column - columns.begin())]].push_back(
          row);
    }
  }
  const std::vector<Rows> lists = SplitIntoLists(vectors, rows_by_code, codec.list_capacity());

  const Cells cells = MakeColdListCells(codec.metric(), vectors, lists, lists);
  const GroupBlock block({partition, static_cast<uint32_t>(layout.list_members.size())},
                         CentroidBlock(GetPairFunction(codec.metric()), cells),
                         std::vector<uint16_t>(lists.size()));
  layout.group_blocks.push_back(block.Serialize());
  for (const Rows& rows : lists) {
    Rows& members = layout.list_members.emplace_back();
    for (const uint32_t row : rows) {
      members.push_back(proposals.size());
      proposals.push_back({.row = row, .is_primary = false});
    }
  }
}

}  // namespace flashvec
