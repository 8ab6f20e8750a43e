#include "index/scan/entry_selector.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include <absl/log/check.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/scan/entry_selector.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Writes the positions in [begin, end) whose distance is in (lower_bound, upper_bound], and returns
// their count. The range is a multiple of kMaxLaneCount, and `positions` has room for all of it.
size_t FindPositions(const float* distances, uint32_t begin, uint32_t end, float lower_bound,
                     float upper_bound, uint32_t* positions) {
  const hn::CappedTag<float, kMaxLaneCount> tag;
  const hn::RebindToUnsigned<decltype(tag)> position_tag;
  size_t count = 0;
  for (uint32_t first = begin; first < end; first += hn::Lanes(tag)) {
    const auto values = hn::LoadU(tag, distances + first);
    const auto is_selected = hn::And(hn::Gt(values, hn::Set(tag, lower_bound)),
                                     hn::Le(values, hn::Set(tag, upper_bound)));
    const auto selected =
        hn::Compress(hn::Iota(position_tag, first), hn::RebindMask(position_tag, is_selected));
    hn::StoreU(selected, position_tag, positions + count);
    count += hn::CountTrue(tag, is_selected);
  }
  return count;
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(FindPositions);

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The threshold is a quantile of every 16th entry. Lists are padded to this, so the sample does not
// depend on their order.
constexpr size_t kSampleStride = kMaxLaneCount;

template <typename T>
void GrowTo(size_t size, std::vector<T>& buffer) {
  if (buffer.size() < size) buffer.resize(size);
}

// Reorders `keys`.
float SelectKey(std::vector<float>& keys, size_t rank) {
  hwy::VQSelect(keys.data(), keys.size(), rank, hwy::SortAscending());
  return keys[rank];
}

}  // namespace

void EntrySelector::Reset(size_t id_bits) {
  id_bits_ = id_bits;
  entry_count_ = 0;
  padded_count_ = 0;
  lists_.clear();
  selection_keys_.clear();
}

float* EntrySelector::ReserveDistances(size_t entry_count) {
  GrowTo(padded_count_ + RoundUp(entry_count, kMaxLaneCount), distances_);
  return distances_.data() + padded_count_;
}

void EntrySelector::AddList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids) {
  const size_t begin = padded_count_;
  const size_t end = begin + RoundUp(entry_count, kMaxLaneCount);
  CHECK_LE(end, UINT32_MAX);
  std::fill(distances_.data() + begin + entry_count, distances_.data() + end, kInfinity);
  for (size_t i = begin; i < end; i += kSampleStride) selection_keys_.push_back(distances_[i]);
  GrowTo(GetPackedIdBytes(end, id_bits_) + kPackedIdPadding, packed_ids_);
  std::memcpy(&packed_ids_[GetPackedIdBytes(begin, id_bits_)], packed_ids,
              GetPackedIdBytes(entry_count, id_bits_));
  lists_.push_back({packed_list_id, static_cast<uint32_t>(begin), static_cast<uint32_t>(end)});
  entry_count_ += entry_count;
  padded_count_ = end;
}

void EntrySelector::Select(size_t limit, ShardResult& result) {
  // Floating-point sums then do not depend on the order in which reads completed.
  std::ranges::sort(lists_, {}, &ListRange::packed_list_id);
  id_table_.Clear();
  copies_.clear();

  // The threshold must lie beyond the limit-th id by more than the estimates' errors. Otherwise the
  // means near the cutoff would include only the copies that are underestimated.
  const double target_id_count = static_cast<double>(limit) * 1.3 + 100;
  // Starts with a low guess of the copies per id, since a further round repeats little work.
  double entry_count = 3 * target_id_count;
  for (float threshold = -kInfinity; threshold < kMaxDistance;) {
    const float previous_threshold = threshold;
    const double rank = entry_count / kSampleStride;
    threshold = rank < static_cast<double>(selection_keys_.size())
                    ? SelectKey(selection_keys_, static_cast<size_t>(rank))
                    : kMaxDistance;
    AccumulateEntries(previous_threshold, threshold);
    const auto id_count = static_cast<double>(id_table_.size());
    if (id_count >= target_id_count) break;
    entry_count *= 1.05 * target_id_count / id_count;
  }
  WriteNearest(limit, result);
}

void EntrySelector::AccumulateEntries(float lower_bound, float upper_bound) {
  GrowTo(padded_count_, positions_);
  size_t position_count = 0;
  for (const ListRange& list : lists_) {
    position_count +=
        HWY_DYNAMIC_DISPATCH(FindPositions)(distances_.data(), list.begin, list.end, lower_bound,
                                            upper_bound, positions_.data() + position_count);
  }
  id_table_.Reserve(position_count);
  copies_.resize(id_table_.size() + position_count);
  for (const uint32_t position : std::span(positions_.data(), position_count)) {
    Copies& copies =
        copies_[id_table_.Insert(ReadPackedId(packed_ids_.data(), id_bits_, position))];
    copies.distance_sum += distances_[position];
    copies.count += 1;
  }
}

void EntrySelector::WriteNearest(size_t limit, ShardResult& result) {
  const std::span<const uint64_t> ids = id_table_.ids();
  mean_distances_.resize(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) {
    mean_distances_[i] = static_cast<float>(copies_[i].distance_sum / copies_[i].count);
  }
  result.is_truncated = ids.size() > limit;
  if (!result.is_truncated) {
    result.ids.assign(ids.begin(), ids.end());
    result.distances = mean_distances_;
    return;
  }

  selection_keys_ = mean_distances_;
  const float cutoff = SelectKey(selection_keys_, limit - 1);
  result.ids.resize(limit);
  result.distances.resize(limit);
  tied_ids_.clear();
  size_t nearer_count = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    result.ids[nearer_count] = ids[i];
    result.distances[nearer_count] = mean_distances_[i];
    nearer_count += mean_distances_[i] < cutoff ? 1 : 0;
    if (mean_distances_[i] == cutoff) tied_ids_.push_back(ids[i]);
  }
  hwy::VQSort(tied_ids_.data(), tied_ids_.size(), hwy::SortAscending());
  for (size_t i = nearer_count; i < limit; ++i) {
    result.ids[i] = tied_ids_[i - nearer_count];
    result.distances[i] = cutoff;
  }
}

}  // namespace flashvec
#endif  // HWY_ONCE
