#include "build/stages/value_lists.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "index/attributes/group_summary.h"
#include "index/attributes/value_frequencies.h"
#include "index/attributes/value_groups.h"
#include "index/kernels/cluster_refinement.h"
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
  if (list_count <= 1) {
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

// Like AppendClusters, given the `centroids` of its result for similar rows, of which consecutive
// ones are near each other.
std::vector<Rows> DivideByCentroids(MatrixView vectors, const Rows& rows, size_t capacity,
                                    MatrixView centroids) {
  const Rows nearest = FindNearestColumns(GatherRows(vectors, rows), PackedVectors(centroids));
  std::vector<Rows> lists((rows.size() + capacity - 1) / capacity);
  size_t position = 0;
  for (const Rows& members : ListClusterMembers(nearest, centroids.row_count())) {
    for (const uint32_t member : members) {
      lists[position++ * lists.size() / rows.size()].push_back(rows[member]);
    }
  }
  return lists;
}

// The distinct rows of adjacent values.
struct Band {
  uint64_t min_code = 0;
  uint64_t max_code = 0;
  Rows rows;
};

// A value that fills a list is a band of its own.
std::vector<Band> SplitIntoBands(const std::map<uint64_t, Rows>& rows_by_code, size_t capacity,
                                 size_t lists_per_band) {
  std::vector<Band> bands;
  absl::flat_hash_set<uint32_t> band_rows;
  size_t free_count = 0;
  for (const auto& [code, rows] : rows_by_code) {
    if (rows.size() > free_count || rows.size() >= capacity) {
      bands.push_back({.min_code = code});
      band_rows.clear();
      free_count = rows.size() >= capacity ? rows.size() : capacity * lists_per_band;
    }
    bands.back().max_code = code;
    for (const uint32_t row : rows) {
      if (band_rows.insert(row).second) bands.back().rows.push_back(row);
    }
    free_count -= rows.size();
  }
  return bands;
}

void AppendGroup(const Codec& codec, uint32_t partition, MatrixView vectors,
                 std::vector<Rows>& lists, std::vector<EntryProposal>& proposals,
                 PartitionLayout& layout, std::string_view packed_code_bounds = {}) {
  // A group must have a list, even if the partition has no row for it.
  if (lists.empty()) lists.emplace_back();
  const Cells cells = MakeColdListCells(codec.metric(), vectors, lists, lists);
  GroupBlock block({partition, static_cast<uint32_t>(layout.list_members.size())},
                   CentroidBlock(GetPairFunction(codec.metric()), cells),
                   std::vector<uint16_t>(lists.size()));
  if (!packed_code_bounds.empty()) block.set_attribute_summary(packed_code_bounds);
  layout.group_blocks.push_back(block.Serialize());
  for (const Rows& rows : lists) {
    Rows& members = layout.list_members.emplace_back();
    for (const uint32_t row : rows) {
      members.push_back(proposals.size());
      proposals.push_back({.row = row, .is_primary = false});
    }
  }
}

// The codes of one attribute for the rows of a partition.
struct ColumnCodes {
  ColumnCodes(const AttributeColumns& columns, int index, std::span<const uint64_t> attribute_codes)
      : column(columns[index]),
        frequencies(column),
        all_codes(attribute_codes),
        codes_per_row(CountCodesPerRow(columns)),
        first_index(GetFirstCodeIndex(columns, index)) {}

  std::span<const uint64_t> GetCodes(uint32_t row) const {
    return GetScalarCodes(column, all_codes.subspan(row * codes_per_row + first_index));
  }
  bool IsListed(uint64_t code) const { return !frequencies.frequent_shares.contains(code); }

  const pb::AttributeColumn& column;
  ValueFrequencies frequencies;
  std::span<const uint64_t> all_codes;
  size_t codes_per_row;
  size_t first_index;
};

// Returns the smallest and the largest code in `band` that one of `rows` has.
std::array<uint64_t, 2> FindCodeBounds(const Band& band, const Rows& rows,
                                       const ColumnCodes& codes) {
  std::array<uint64_t, 2> bounds = {band.max_code, band.min_code};
  for (const uint32_t row : rows) {
    for (const uint64_t code : codes.GetCodes(row)) {
      if (code < band.min_code || code > band.max_code) continue;
      bounds = {std::min(bounds[0], code), std::max(bounds[1], code)};
    }
  }
  return bounds;
}

// Fills `lists` with those of one attribute, and returns their packed code bounds.
std::string DivideIntoBands(const ColumnCodes& codes, MatrixView vectors, const Rows& primaries,
                            size_t capacity, std::vector<Rows>& lists) {
  std::map<uint64_t, Rows> rows_by_code;
  for (const uint32_t row : primaries) {
    for (const uint64_t code : codes.GetCodes(row)) {
      if (codes.IsListed(code)) rows_by_code[code].push_back(row);
    }
  }
  std::vector<uint64_t> code_bounds;
  for (Band& band : SplitIntoBands(rows_by_code, capacity, codes.column.lists_per_band())) {
    AppendClusters(vectors, band.rows, capacity, lists);
    for (const Rows& rows : std::span(lists).subspan(code_bounds.size() / 2)) {
      std::ranges::copy(FindCodeBounds(band, rows, codes), std::back_inserter(code_bounds));
    }
  }
  return PackCodeBounds(codes.column, code_bounds);
}

// Cuts `rows` into slices along the first of `columns`, and each of those along the others, with
// about equally many slices for each column.
void AppendGridCells(std::span<const ColumnCodes> columns, std::span<uint32_t> rows,
                     size_t capacity, std::vector<Rows>& lists) {
  const size_t list_count = (rows.size() + capacity - 1) / capacity;
  if (list_count <= 1) {
    lists.emplace_back(rows.begin(), rows.end());
    return;
  }
  for (const ColumnCodes& codes : std::views::reverse(columns)) {
    std::ranges::stable_sort(rows, std::ranges::lexicographical_compare,
                             [&codes](uint32_t row) { return codes.GetCodes(row); });
  }
  const auto count_cells = [&columns](size_t slice_count) {
    size_t count = 1;
    for (size_t i = 0; i < columns.size(); ++i) count *= slice_count;
    return count;
  };
  size_t slice_count = 2;
  while (count_cells(slice_count) < list_count) ++slice_count;
  const auto get_start = [&](size_t slice) {
    return rows.size() * (list_count * slice / slice_count) / list_count;
  };
  for (size_t slice = 0; slice < slice_count; ++slice) {
    AppendGridCells(columns.subspan(1), rows.first(get_start(slice + 1)).subspan(get_start(slice)),
                    capacity, lists);
  }
}

// The same for a shared group. Its lists are not divided by position.
std::string DivideIntoGrid(std::span<const ColumnCodes> columns, Rows rows, size_t capacity,
                           std::vector<Rows>& lists) {
  std::erase_if(rows, [columns](uint32_t row) {
    return std::ranges::none_of(columns, [row](const ColumnCodes& codes) {
      return std::ranges::any_of(codes.GetCodes(row),
                                 [&](uint64_t code) { return codes.IsListed(code); });
    });
  });
  AppendGridCells(columns, rows, capacity, lists);
  std::string packed_bounds;
  for (const ColumnCodes& codes : columns) {
    const Band all_codes = {.min_code = 1, .max_code = codes.column.max_code()};
    std::vector<uint64_t> bounds;
    for (const Rows& members : lists) {
      std::ranges::copy(FindCodeBounds(all_codes, members, codes), std::back_inserter(bounds));
    }
    packed_bounds += PackCodeBounds(codes.column, bounds);
  }
  return packed_bounds;
}

Rows ListPrimaryRows(std::span<const EntryProposal> proposals) {
  Rows rows;
  for (const EntryProposal& entry : proposals) {
    if (entry.is_primary) rows.push_back(entry.row);
  }
  return rows;
}

}  // namespace

void AppendValueLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                      std::span<const uint64_t> attribute_codes,
                      std::vector<EntryProposal>& proposals, PartitionLayout& layout) {
  const AttributeColumns& columns = codec.ToProto().attributes();
  const size_t capacity = codec.GetValueListCodec().list_capacity();
  for (int column = 0; column < columns.size(); ++column) {
    if (!StartsValueGroup(columns, column) || layout.list_members.empty()) continue;
    std::vector<ColumnCodes> codes;
    for (const int index : ListGroupColumns(columns, column)) {
      codes.emplace_back(columns, index, attribute_codes);
    }
    const Rows primaries = ListPrimaryRows(proposals);
    std::vector<Rows> lists;
    const std::string code_bounds =
        SharesValueLists(columns[column])
            ? DivideIntoGrid(codes, primaries, capacity, lists)
            : DivideIntoBands(codes.front(), vectors, primaries, capacity, lists);
    AppendGroup(codec, partition, vectors, lists, proposals, layout, code_bounds);
  }
}

void AppendPreciseLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                        std::vector<EntryProposal>& proposals, PartitionLayout& layout,
                        MatrixView previous_centroids) {
  if (codec.GetPreciseListCodec() == nullptr || layout.list_members.empty()) return;
  Rows rows = ListPrimaryRows(proposals);
  std::vector<Rows> lists;
  const size_t capacity = codec.GetPreciseListCodec()->list_capacity();
  // A precise tier is read often enough to be worth better clusters, which need free entries.
  const bool is_refined = codec.ToProto().has_precise_tier();
  const size_t size = is_refined ? capacity - capacity / 32 : capacity;
  if (previous_centroids.row_count() > 0 && !rows.empty()) {
    lists = DivideByCentroids(vectors, rows, size, previous_centroids);
  } else {
    AppendClusters(vectors, rows, size, lists);
  }
  if (is_refined) RefineClusters(vectors, capacity, lists);
  AppendGroup(codec, partition, vectors, lists, proposals, layout);
}

}  // namespace flashvec
