#include "index/scan/filtered_scanner.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include <hwy/contrib/sort/vqsort.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/encoding/raw_encoding.h"

namespace flashvec {

FilteredScanner::FilteredScanner(const Codec& codec, std::span<const float> query,
                                 const CodeFilter& filter, std::span<const ListId> lists)
    : codec_(codec),
      query_(query),
      filter_(filter),
      distances_(RoundUp(codec.list_capacity(), kMaxLaneCount)) {
  if (codec.encoding() == kResidualEncoding) residual_scorer_.Reset(codec, query);
  list_indices_.reserve(lists.size());
  for (uint32_t index = 0; index < lists.size(); ++index) list_indices_[lists[index]] = index;
}

void FilteredScanner::Scan(std::span<const char> list, std::span<const char> next_data) {
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const ListLayout& layout = codec_.layout();
  positions_.resize(header.entry_count);
  std::iota(positions_.begin(), positions_.end(), 0);
  for (const ColumnFilter& column : filter_.columns()) {
    const char* codes = &list[layout.attribute_offsets[column.column_index]];
    const size_t code_bits =
        GetIdWidth(codec_.ToProto().attributes(column.column_index).max_code());
    size_t match_count = 0;
    for (const uint32_t position : positions_) {
      positions_[match_count] = position;
      match_count += column.ContainsCode(ReadPackedId(codes, code_bits, position)) ? 1 : 0;
    }
    positions_.resize(match_count);
  }
  if (positions_.empty()) return;

  if (codec_.encoding() == kResidualEncoding) {
    residual_scorer_.ScoreList(header, list.data(), next_data, distances_.data());
  } else {
    ScoreRawEntries(codec_, query_, list.data(), header.entry_count, distances_.data());
  }
  const uint64_t list_index = list_indices_.at(ListId::Unpack(header.packed_list_id));
  const size_t id_bits = codec_.id_bits();
  for (const uint32_t position : positions_) {
    entries_.push_back({.lo = list_index << 32 | std::bit_cast<uint32_t>(distances_[position]),
                        .hi = ReadPackedId(&list[layout.ids_offset], id_bits, position)});
  }
}

void FilteredScanner::Finish(size_t limit, ShardResult& result, ResultSources& sources) {
  struct Row {
    Neighbor neighbor;
    uint32_t copy_count;
    uint32_t first_list_index;
  };
  hwy::VQSort(entries_.data(), entries_.size(), hwy::SortAscending());
  std::vector<Row> rows;
  for (size_t begin = 0, end = 0; begin < entries_.size(); begin = end) {
    double distance_sum = 0;
    for (; end < entries_.size() && entries_[end].hi == entries_[begin].hi; ++end) {
      distance_sum += std::bit_cast<float>(static_cast<uint32_t>(entries_[end].lo));
    }
    const auto copy_count = static_cast<uint32_t>(end - begin);
    rows.push_back({{static_cast<float>(distance_sum / copy_count), entries_[begin].hi},
                    copy_count,
                    static_cast<uint32_t>(entries_[begin].lo >> 32)});
  }
  result = {.is_truncated = rows.size() > limit};
  sources = {};
  if (result.is_truncated) {
    std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(limit), {},
                             &Row::neighbor);
    rows.resize(limit);
  }
  for (const Row& row : rows) {
    result.ids.push_back(row.neighbor.id);
    result.distances.push_back(row.neighbor.distance);
    sources.copy_counts.push_back(row.copy_count);
    sources.first_list_indices.push_back(row.first_list_index);
  }
}

}  // namespace flashvec
