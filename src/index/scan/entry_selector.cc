#include "index/scan/entry_selector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>

#include <absl/log/check.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "util/grow_to.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The threshold is a quantile of every 16th entry. Lists are padded to this, so the sample does not
// depend on their order.
constexpr size_t kSampleStride = kMaxLaneCount;

// The lists that passed through after a list have evicted its distances and ids from the L2 cache.
constexpr size_t kPrefetchDistanceLists = 4;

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
  sample_.clear();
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
  for (size_t i = begin; i < end; i += kSampleStride) sample_.push_back(distances_[i]);
  GrowTo(GetPackedIdBytes(end, id_bits_) + CopyAverager::kIdPaddingBytes, packed_ids_);
  std::memcpy(&packed_ids_[GetPackedIdBytes(begin, id_bits_)], packed_ids,
              GetPackedIdBytes(entry_count, id_bits_));
  lists_.push_back({packed_list_id, static_cast<uint32_t>(begin), static_cast<uint32_t>(end)});
  entry_count_ += entry_count;
  padded_count_ = end;
  // Otherwise the stores for the next list would miss the cache.
  if (const size_t next_end = 2 * end - begin;
      next_end <= distances_.size() && GetPackedIdBytes(next_end, id_bits_) <= packed_ids_.size()) {
    PrefetchEntries(end, next_end);
  }
}

void EntrySelector::Select(size_t limit, ShardResult& result) {
  // Floating-point sums then do not depend on the order in which reads completed.
  std::ranges::sort(lists_, {}, &ListRange::packed_list_id);
  // The threshold must lie beyond the limit-th id by more than the estimates' errors. Otherwise the
  // means near the cutoff would include only the copies that are underestimated.
  const double target_id_count = static_cast<double>(limit) * 1.3 + 100;
  thread_local CopyAverager averager;
  averager.Reset(std::min(static_cast<size_t>(target_id_count), entry_count_));
  // Starts with a low guess of the copies per id, since a further round repeats little work.
  double entry_count = 3 * target_id_count;
  for (float threshold = -kInfinity; threshold < kMaxDistance;) {
    const float min_distance = std::nextafter(threshold, kInfinity);
    const double rank = entry_count / kSampleStride;
    threshold = rank < static_cast<double>(sample_.size())
                    ? SelectKey(sample_, static_cast<size_t>(rank))
                    : kMaxDistance;
    AddEntries(min_distance, threshold, averager);
    const auto id_count = static_cast<double>(averager.ids().size());
    if (id_count >= target_id_count) break;
    entry_count *= 1.05 * target_id_count / id_count;
  }
  SelectNearest({averager.ids(), averager.ComputeMeans()}, limit, result);
}

void EntrySelector::AddEntries(float min_distance, float max_distance,
                               CopyAverager& averager) const {
  for (size_t i = 0; i < lists_.size(); ++i) {
    if (const size_t later = i + kPrefetchDistanceLists; later < lists_.size()) {
      PrefetchEntries(lists_[later].begin, lists_[later].end);
    }
    const ListRange& list = lists_[i];
    averager.AddEntries({distances_.data() + list.begin, list.end - list.begin},
                        packed_ids_.data() + GetPackedIdBytes(list.begin, id_bits_), id_bits_,
                        min_distance, max_distance);
  }
}

void EntrySelector::PrefetchEntries(size_t begin, size_t end) const {
  Prefetch(distances_.data() + begin, (end - begin) * sizeof(float));
  Prefetch(packed_ids_.data() + GetPackedIdBytes(begin, id_bits_),
           GetPackedIdBytes(end - begin, id_bits_));
}

}  // namespace flashvec
