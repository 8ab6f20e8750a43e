#include "index/scan/entry_selector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include <absl/log/check.h>
#include <hwy/contrib/sort/vqsort.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/kernels/selection.h"
#include "index/scan/id_table.h"
#include "util/grow_to.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The threshold is a quantile of every 16th entry. Lists are padded to this, so the sample does not
// depend on their order.
constexpr size_t kSampleStride = kMaxLaneCount;

// Entries are accumulated in chunks of about this many, whose buffers stay in the L1 cache.
constexpr size_t kChunkSize = 512;
// The lists that passed through after a list have evicted its distances and ids from the L2 cache.
constexpr size_t kPrefetchDistanceLists = 4;

// Reorders `keys`.
float SelectKey(std::vector<float>& keys, size_t rank) {
  hwy::VQSelect(keys.data(), keys.size(), rank, hwy::SortAscending());
  return keys[rank];
}

}  // namespace

struct EntrySelector::Candidates {
  struct Copies {
    double distance_sum = 0;
    double count = 0;
  };

  // Overwrites `result` with the `limit` ids of the smallest mean distances.
  void WriteNearest(size_t limit, ShardResult& result);

  IdTable id_table;
  std::vector<Copies> copies;  // Parallel to id_table.ids().

  std::vector<uint32_t> positions;
  std::vector<uint64_t> chunk_ids;
  std::vector<float> mean_distances;
  std::vector<float> selection_keys;
  std::vector<uint64_t> tied_ids;
};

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
  GrowTo(GetPackedIdBytes(end, id_bits_) + kPackedIdPadding, packed_ids_);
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
  thread_local Candidates candidates;
  candidates.id_table.Reset(std::min(static_cast<size_t>(target_id_count), entry_count_));
  candidates.copies.clear();
  // Starts with a low guess of the copies per id, since a further round repeats little work.
  double entry_count = 3 * target_id_count;
  for (float threshold = -kInfinity; threshold < kMaxDistance;) {
    const float min_distance = std::nextafter(threshold, kInfinity);
    const double rank = entry_count / kSampleStride;
    threshold = rank < static_cast<double>(sample_.size())
                    ? SelectKey(sample_, static_cast<size_t>(rank))
                    : kMaxDistance;
    AccumulateEntries(min_distance, threshold, candidates);
    const auto id_count = static_cast<double>(candidates.id_table.size());
    if (id_count >= target_id_count) break;
    entry_count *= 1.05 * target_id_count / id_count;
  }
  candidates.WriteNearest(limit, result);
}

void EntrySelector::AccumulateEntries(float min_distance, float max_distance,
                                      Candidates& candidates) const {
  size_t position_count = 0;
  for (size_t i = 0; i < lists_.size(); ++i) {
    if (const size_t later = i + kPrefetchDistanceLists; later < lists_.size()) {
      PrefetchEntries(lists_[later].begin, lists_[later].end);
    }
    const ListRange& list = lists_[i];
    const std::span distances(distances_.data() + list.begin, list.end - list.begin);
    GrowTo(position_count + distances.size(), candidates.positions);
    position_count += SelectInRange(distances, min_distance, max_distance, list.begin,
                                    candidates.positions.data() + position_count);
    if (position_count >= kChunkSize) {
      AccumulatePositions(std::exchange(position_count, 0), candidates);
    }
  }
  AccumulatePositions(position_count, candidates);
}

// Three short loops overlap more cache misses and mispredictions than one long loop.
void EntrySelector::AccumulatePositions(size_t position_count, Candidates& candidates) const {
  const std::span positions(candidates.positions.data(), position_count);
  GrowTo(position_count, candidates.chunk_ids);
  const std::span ids(candidates.chunk_ids.data(), position_count);
  std::ranges::transform(positions, ids.begin(),
                         [packed_ids = packed_ids_.data(), id_bits = id_bits_](uint32_t position) {
                           return ReadPackedId(packed_ids, id_bits, position);
                         });
  const std::span<const uint32_t> indices = candidates.id_table.Insert(ids);
  candidates.copies.resize(candidates.id_table.size());
  for (size_t i = 0; i < position_count; ++i) {
    Candidates::Copies& copies = candidates.copies[indices[i]];
    copies.distance_sum += distances_[positions[i]];
    copies.count += 1;
  }
}

void EntrySelector::PrefetchEntries(size_t begin, size_t end) const {
  Prefetch(distances_.data() + begin, (end - begin) * sizeof(float));
  Prefetch(packed_ids_.data() + GetPackedIdBytes(begin, id_bits_),
           GetPackedIdBytes(end - begin, id_bits_));
}

void EntrySelector::Candidates::WriteNearest(size_t limit, ShardResult& result) {
  const std::span<const uint64_t> ids = id_table.ids();
  mean_distances.resize(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) {
    mean_distances[i] = static_cast<float>(copies[i].distance_sum / copies[i].count);
  }
  result.is_truncated = ids.size() > limit;
  if (!result.is_truncated) {
    result.ids.assign(ids.begin(), ids.end());
    result.distances = mean_distances;
    return;
  }

  selection_keys = mean_distances;
  const float cutoff = SelectKey(selection_keys, limit - 1);
  GrowTo(ids.size(), positions);
  const size_t nearer_count = SelectInRange(
      mean_distances, -kInfinity, std::nextafter(cutoff, -kInfinity), 0, positions.data());
  result.ids.resize(limit);
  result.distances.resize(limit);
  for (size_t i = 0; i < nearer_count; ++i) {
    result.ids[i] = ids[positions[i]];
    result.distances[i] = mean_distances[positions[i]];
  }
  tied_ids.resize(SelectInRange(mean_distances, cutoff, cutoff, 0, positions.data()));
  for (size_t i = 0; i < tied_ids.size(); ++i) tied_ids[i] = ids[positions[i]];
  hwy::VQSort(tied_ids.data(), tied_ids.size(), hwy::SortAscending());
  for (size_t i = nearer_count; i < limit; ++i) {
    result.ids[i] = tied_ids[i - nearer_count];
    result.distances[i] = cutoff;
  }
}

}  // namespace flashvec
