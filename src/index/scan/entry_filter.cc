#include "index/scan/entry_filter.h"

#include <numeric>
#include <utility>

#include "index/attributes/code_filter.h"
#include "index/encoding/packed_ids.h"

namespace flashvec {
namespace {

// Has no branch on the outcome, which is unpredictable.
template <typename Predicate>
void KeepPositions(const char* codes, size_t code_bits, Predicate accepts_code,
                   std::vector<uint32_t>& positions) {
  uint32_t* end = positions.data();
  for (const uint32_t position : positions) {
    *end = position;
    end += accepts_code(ReadPackedId(codes, code_bits, position)) ? 1 : 0;
  }
  positions.resize(end - positions.data());
}

// Calls `visit` with the fastest equivalent of column.ContainsCode.
void VisitCodePredicate(const ColumnFilter& column, auto visit) {
  if (column.ranges.size() == 1) {
    visit([range = column.ranges[0]](uint64_t code) {
      return range.upper - code < range.upper - range.lower;
    });
  } else {
    visit([&column](uint64_t code) { return column.ContainsCode(code); });
  }
}

// The packed codes, and their width in bits.
std::pair<const char*, size_t> GetColumnCodes(const Codec& codec, const ColumnFilter& column,
                                              const char* list) {
  return {list + codec.layout().attribute_offsets[column.column_index],
          GetIdWidth(codec.ToProto().attributes(column.column_index).max_code())};
}

}  // namespace

size_t EntryFilter::FindEntries(const Codec& codec, const CodeFilter& filter, const char* list,
                                size_t entry_count) {
  entry_count_ = entry_count;
  positions_.resize(entry_count);
  std::iota(positions_.begin(), positions_.end(), 0);
  for (const ColumnFilter& column : filter.columns()) {
    if (column.has_matching_updates) continue;
    const auto [codes, bits] = GetColumnCodes(codec, column, list);
    VisitCodePredicate(
        column, [&](auto accepts_code) { KeepPositions(codes, bits, accepts_code, positions_); });
  }
  // Last, because a lookup costs more than the test of a code.
  for (const ColumnFilter& column : filter.columns()) {
    if (column.updates != nullptr) ApplyUpdatedColumn(codec, column, filter.revision(), list);
  }
  return positions_.size();
}

void EntryFilter::ApplyUpdatedColumn(const Codec& codec, const ColumnFilter& column,
                                     uint64_t revision, const char* list) {
  const size_t id_bits = codec.id_bits();
  const char* packed_ids = list + codec.layout().ids_offset;
  ids_.resize(positions_.size());
  std::ranges::transform(positions_, ids_.begin(), [=](uint32_t position) {
    return ReadPackedId(packed_ids, id_bits, position);
  });
  column.updates->latest_updates().FindValues(ids_, updates_);
  for (const auto [index, update] : updates_) column.updates->PrefetchKey(update);

  const auto [codes, bits] = GetColumnCodes(codec, column, list);
  is_accepted_.resize(positions_.size());
  VisitCodePredicate(column, [&](auto accepts_code) {
    std::ranges::transform(positions_, is_accepted_.begin(), [=](uint32_t position) {
      return accepts_code(ReadPackedId(codes, bits, position));
    });
  });
  for (const auto [index, update] : updates_) {
    const auto key = column.updates->FindKey(update, /*after_revision=*/0, revision);
    if (key) is_accepted_[index] = column.ContainsKey(*key) ? 1 : 0;
  }
  size_t count = 0;
  for (size_t i = 0; i < positions_.size(); count += is_accepted_[i++]) {
    positions_[count] = positions_[i];
  }
  positions_.resize(count);
}

const char* EntryFilter::CompactEntries(const Codec& codec, const char* list, float* distances) {
  const size_t id_bits = codec.id_bits();
  const char* ids = list + codec.layout().ids_offset;
  if (positions_.size() == entry_count_) return ids;
  // Whole words, since the overlapping stores of WritePackedId would stall each load.
  packed_ids_.assign(positions_.size() * id_bits / 64 + 2, 0);
  const float* all_distances = distances;
  uint64_t* words = packed_ids_.data();
  for (size_t bit = 0; const uint32_t position : positions_) {
    *distances++ = all_distances[position];
    const uint64_t id = ReadPackedId(ids, id_bits, position);
    words[bit / 64] |= id << bit % 64;
    words[bit / 64 + 1] = id >> 1 >> (63 - bit % 64);
    bit += id_bits;
  }
  return reinterpret_cast<const char*>(words);
}

}  // namespace flashvec
