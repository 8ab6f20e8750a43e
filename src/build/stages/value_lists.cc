#include "build/stages/value_lists.h"

#include <algorithm>
#include <map>

#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"

namespace flashvec {
namespace {

using Rows = std::vector<uint32_t>;

// A value with more rows than a list holds is split evenly. Smaller, adjacent values share a list.
std::vector<Rows> SplitIntoLists(const std::map<uint64_t, Rows>& rows_by_code, size_t capacity) {
  std::vector<Rows> lists;
  for (const auto& [code, rows] : rows_by_code) {
    if (!lists.empty() && lists.back().size() + rows.size() <= capacity) {
      lists.back().insert(lists.back().end(), rows.begin(), rows.end());
      continue;
    }
    const size_t first_list = lists.size();
    const size_t list_count = (rows.size() + capacity - 1) / capacity;
    lists.resize(first_list + list_count);
    for (size_t i = 0; i < rows.size(); ++i) {
      lists[first_list + i * list_count / rows.size()].push_back(rows[i]);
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
  const std::vector<Rows> lists = SplitIntoLists(rows_by_code, codec.list_capacity());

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
