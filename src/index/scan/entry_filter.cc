#include "index/scan/entry_filter.h"

#include <numeric>
#include <utility>

#include "index/attributes/code_filter.h"
#include "index/encoding/packed_ids.h"

namespace flashvec {
namespace {

// Has no branch on the outcome, which is unpredictable.
template <typename Predicate>
void KeepPositions(Predicate keeps_position, std::vector<uint32_t>& positions) {
  uint32_t* end = positions.data();
  for (const uint32_t position : positions) {
    *end = position;
    end += keeps_position(position) ? 1 : 0;
  }
  positions.resize(end - positions.data());
}

// Calls `visit` with the fastest equivalent of condition.MatchesEntry for the positions of `list`.
void VisitEntryPredicate(const Codec& codec, const char* list, const ColumnFilter& condition,
                         auto visit) {
  const AttributeLayout layout(codec.ToProto().attributes(condition.column_index),
                               codec.list_capacity());
  const char* bytes = list + codec.layout().attribute_offsets[condition.column_index];
  const bool tests_only_ranges = !condition.is_on_lists && !condition.accepts_null;
  if (tests_only_ranges && condition.ranges.size() == 1) {
    visit([layout, bytes, range = condition.ranges[0]](uint32_t position) {
      return range.upper - layout.ReadCode(bytes, position) < range.upper - range.lower;
    });
  } else if (tests_only_ranges && !condition.code_bitmap.empty()) {
    visit([layout, bytes, bitmap = std::span(condition.code_bitmap)](uint32_t position) {
      return ColumnFilter::TestBit(bitmap, layout.ReadCode(bytes, position));
    });
  } else {
    visit([layout, bytes, &condition](uint32_t position) {
      return condition.MatchesEntry(layout, bytes, position);
    });
  }
}

}  // namespace

size_t EntryFilter::FindEntries(const Codec& codec, const CodeFilter& filter, const char* list,
                                size_t entry_count) {
  entry_count_ = entry_count;
  lost_positions_.clear();
  gained_positions_.clear();
  positions_.resize(entry_count);
  std::iota(positions_.begin(), positions_.end(), 0);
  ApplyNode({codec, filter, list}, filter.root(), /*kept_outcome=*/true, /*depth=*/0, positions_);
  return positions_.size();
}

void EntryFilter::ApplyNode(const Scan& scan, const FilterNode& node, bool kept_outcome,
                            size_t depth, std::vector<uint32_t>& positions) {
  // Successive operands find the entries that meet a conjunction, or that fail a disjunction.
  if (kept_outcome == node.is_disjunction) {
    if (undecided_positions_.size() <= depth) undecided_positions_.resize(depth + 1);
    std::vector<uint32_t>& removed = undecided_positions_[depth] = positions;
    ApplyNode(scan, node, !kept_outcome, depth + 1, removed);
    removed.push_back(UINT32_MAX);
    const uint32_t* next_removed = removed.data();
    const auto keeps_position = [&next_removed](uint32_t position) {
      const bool is_kept = position != *next_removed;
      next_removed += is_kept ? 0 : 1;
      return is_kept;
    };
    return KeepPositions(keeps_position, positions);
  }
  for (const uint32_t index : node.condition_indices) {
    const ColumnFilter& condition = scan.filter.conditions()[index];
    // The codes decide only if no update can have given an entry the kept outcome.
    if (kept_outcome ? condition.has_matching_updates : condition.updates != nullptr) continue;
    VisitEntryPredicate(scan.codec, scan.list, condition, [&](auto matches) {
      KeepPositions([=](uint32_t position) { return matches(position) == kept_outcome; },
                    positions);
    });
  }
  for (const FilterNode& child : node.children) {
    ApplyNode(scan, child, kept_outcome, depth, positions);
  }
  // Last, because a lookup costs more than the test of a code.
  for (const uint32_t index : node.condition_indices) {
    const ColumnFilter& condition = scan.filter.conditions()[index];
    if (condition.updates == nullptr) continue;
    ApplyUpdatedCondition(scan, condition, kept_outcome, positions);
  }
}

void EntryFilter::ApplyUpdatedCondition(const Scan& scan, const ColumnFilter& condition,
                                        bool kept_outcome, std::vector<uint32_t>& positions) {
  const size_t id_bits = scan.codec.id_bits();
  const char* packed_ids = scan.list + scan.codec.layout().ids_offset;
  ids_.resize(positions.size());
  std::ranges::transform(positions, ids_.begin(), [=](uint32_t position) {
    return ReadPackedId(packed_ids, id_bits, position);
  });
  condition.updates->latest_updates().FindValues(ids_, updates_);
  for (const auto [index, update] : updates_) condition.updates->PrefetchKey(update);

  is_accepted_.resize(positions.size());
  VisitEntryPredicate(scan.codec, scan.list, condition, [&](auto matches) {
    std::ranges::transform(positions, is_accepted_.begin(), matches);
  });
  for (const auto [index, update] : updates_) {
    const auto key =
        condition.updates->FindKey(update, /*after_revision=*/0, scan.filter.revision());
    if (key && (condition.has_matching_updates || is_accepted_[index] != 0)) {
      const uint32_t is_accepted = condition.MatchesKey(*key) ? 1 : 0;
      if (std::exchange(is_accepted_[index], is_accepted) == is_accepted) continue;
      (is_accepted != 0 ? gained_positions_ : lost_positions_).push_back(positions[index]);
    }
  }
  const uint32_t* is_accepted = is_accepted_.data();
  KeepPositions([&](uint32_t) { return (*is_accepted++ != 0) == kept_outcome; }, positions);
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
