#include "build/stages/value_lists.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "build/stages/stage_products.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/code_filter.h"
#include "index/codec_selection/codec_selection.h"
#include "index/kernels/cluster_refinement.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/group_block.h"

namespace flashvec {
namespace {

// Bounds the RAM for the lists' centroids and summaries.
constexpr size_t kMaxValueListColumnCount = 3;
// A range of integers covers many values, and needs fewer lists if these are divided by position.
constexpr uint32_t kListsPerIntegerBand = 6;

// Without these bits, far filters cannot reach the recall target; see journal/attribute-filters.md.
constexpr double kAddedBitsPerDimension = 1.5;

// Filters for at least this share of the rows cost little without value lists.
constexpr double kMaxValueListRowShare = 0.35;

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

// A value that fills a list is a band of its own.
std::vector<Rows> SplitIntoBands(const std::map<uint64_t, Rows>& rows_by_code, size_t capacity,
                                 size_t lists_per_band) {
  std::vector<Rows> bands;
  size_t free_count = 0;
  for (const auto& [code, rows] : rows_by_code) {
    if (rows.size() > free_count || rows.size() >= capacity) {
      bands.emplace_back();
      free_count = rows.size() >= capacity ? rows.size() : capacity * lists_per_band;
    }
    bands.back().insert(bands.back().end(), rows.begin(), rows.end());
    free_count -= rows.size();
  }
  return bands;
}

void AppendGroup(const Codec& codec, uint32_t partition, MatrixView vectors,
                 std::vector<Rows>& lists, std::vector<EntryProposal>& proposals,
                 PartitionLayout& layout) {
  // A group must have a list, even if a compaction has removed all rows of the partition.
  if (lists.empty()) lists.emplace_back();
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

// False if every filter on it would match too many rows, as for a boolean that is true for half.
bool CanUseValueLists(const pb::AttributeColumn& column) {
  if (IsListColumn(column)) return false;
  for (uint64_t code = 1; code <= column.max_code(); ++code) {
    const auto count = static_cast<double>(std::ranges::count(column.quantiles(), code));
    if (count < kMaxValueListRowShare * column.quantiles_size()) return true;
  }
  return false;
}

}  // namespace

void ChooseValueLists(const pb::BuildSpec& spec, pb::Codec& codec) {
  size_t column_count = 0;
  for (pb::AttributeColumn& column : *codec.mutable_attributes()) {
    if (column.name() != spec.input_options().selective_attribute()) continue;
    column.set_is_selective(true);
    column.set_lists_per_band(1);
    ++column_count;
  }
  const double spare_copies =
      ComputeAffordableCopies(codec) * 2 / std::max(2U, spec.replica_count()) -
      GetClusteringOptions(spec, codec).copies;
  for (pb::AttributeColumn& column : *codec.mutable_attributes()) {
    if (column.is_selective() || !CanUseValueLists(column)) continue;
    ++column_count;
    if (column_count > kMaxValueListColumnCount) break;
    if (kCopiesPerValueListColumn * column_count > spare_copies) break;
    column.set_lists_per_band(IsNumericType(GetColumnType(column)) ? kListsPerIntegerBand : 1);
  }
  if (std::ranges::any_of(codec.attributes(), HasValueLists)) {
    RaiseValueListPrecision(kAddedBitsPerDimension, codec);
  }
}

void AppendValueLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                      std::span<const uint64_t> attribute_codes,
                      std::vector<EntryProposal>& proposals, PartitionLayout& layout) {
  const AttributeColumns& columns = codec.ToProto().attributes();
  const size_t capacity = codec.GetValueListCodec().list_capacity();
  for (int column = 0; column < columns.size(); ++column) {
    if (!HasValueLists(columns[column]) || layout.list_members.empty()) continue;
    const size_t codes_per_row = CountCodesPerRow(columns);
    const size_t first_index = GetFirstCodeIndex(columns, column);
    std::map<uint64_t, Rows> rows_by_code;
    for (const EntryProposal& entry : proposals) {
      if (!entry.is_primary) continue;
      const uint64_t code = attribute_codes[entry.row * codes_per_row + first_index];
      // No filter matches a null, but a group must have a list.
      if (code > 0 || rows_by_code.empty()) rows_by_code[code].push_back(entry.row);
    }
    std::vector<Rows> lists;
    for (Rows& band : SplitIntoBands(rows_by_code, capacity, columns[column].lists_per_band())) {
      AppendClusters(vectors, band, capacity, lists);
    }
    AppendGroup(codec, partition, vectors, lists, proposals, layout);
  }
}

void AppendPreciseLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                        std::vector<EntryProposal>& proposals, PartitionLayout& layout,
                        MatrixView previous_centroids) {
  if (codec.GetPreciseListCodec() == nullptr || layout.list_members.empty()) return;
  Rows rows;
  for (const EntryProposal& entry : proposals) {
    if (entry.is_primary) rows.push_back(entry.row);
  }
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
