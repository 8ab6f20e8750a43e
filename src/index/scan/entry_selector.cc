#include "index/scan/entry_selector.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <iterator>
#include <limits>
#include <span>

#include <hwy/contrib/sort/vqsort.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/scan/weighted_averager.h"
#include "util/grow_to.h"
#include "util/prefetch.h"
#include "util/radix_sort.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The threshold is a quantile of every 16th entry. Lists are padded to this, so the sample does not
// depend on their order.
constexpr size_t kSampleStride = kMaxLaneCount;

// The lists that passed through after a list have evicted its distances and ids from the L2 cache.
constexpr size_t kPrefetchDistanceLists = 4;

// A larger result has only a sample of its errors, so that it fits in a message.
constexpr size_t kMaxErrorCount = 32'768;

constexpr size_t kMinChunkSize = 16384;
constexpr size_t kMaxIdleChunkCount = 256;
thread_local std::vector<std::vector<float>> idle_chunks;

// Reorders `keys`.
float SelectKey(std::vector<float>& keys, size_t rank) {
  hwy::VQSelect(keys.data(), keys.size(), rank, hwy::SortAscending());
  return keys[rank];
}

}  // namespace

void EntrySelector::Reset(size_t id_bits) {
  id_bits_ = id_bits;
  entry_count_ = 0;
  max_imported_distance_ = kInfinity;
  free_space_ = {};
  for (; !chunks_.empty(); chunks_.pop_back()) {
    if (idle_chunks.size() < kMaxIdleChunkCount) idle_chunks.push_back(std::move(chunks_.back()));
  }
  lists_.clear();
  sample_.clear();
}

size_t EntrySelector::GetStoredSize(size_t entry_count) const {
  const size_t padded_count = RoundUp(entry_count, kMaxLaneCount);
  return padded_count +
         RoundUp(GetPackedIdBytes(padded_count, id_bits_), kCacheLineBytes) / sizeof(float);
}

float* EntrySelector::ReserveDistances(size_t entry_count) {
  const size_t size = GetStoredSize(entry_count) + CopyAverager::kIdPaddingBytes / sizeof(float);
  if (free_space_.size() < size) {
    std::vector<float>& chunk = chunks_.emplace_back();
    if (!idle_chunks.empty()) {
      chunk.swap(idle_chunks.back());
      idle_chunks.pop_back();
    }
    GrowTo(std::max(kMinChunkSize, size + kCacheLineBytes / sizeof(float)), chunk);
    const size_t unaligned_bytes = -reinterpret_cast<uintptr_t>(chunk.data()) % kCacheLineBytes;
    free_space_ = std::span(chunk).subspan(unaligned_bytes / sizeof(float));
  }
  return free_space_.data();
}

void EntrySelector::AddList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids) {
  for (size_t i = 0; i < entry_count; i += kSampleStride) sample_.push_back(free_space_[i]);
  StoreList(packed_list_id, entry_count, packed_ids);
}

void EntrySelector::StoreList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids) {
  const std::span distances = free_space_.first(RoundUp(entry_count, kMaxLaneCount));
  std::ranges::fill(distances.subspan(entry_count), kInfinity);
  std::memcpy(&free_space_[distances.size()], packed_ids, GetPackedIdBytes(entry_count, id_bits_));
  lists_.push_back({packed_list_id, distances, entry_count, lists_.size(), entry_count_});
  entry_count_ += entry_count;
  const size_t size = GetStoredSize(entry_count);
  free_space_ = free_space_.subspan(size);
  // Otherwise the stores for the next list would miss the cache.
  Prefetch(free_space_.data(), std::min(size, free_space_.size()) * sizeof(float));
}

void EntrySelector::Select(size_t limit, ShardResult& result) {
  CopyAverager& averager = AverageNearestEntries(limit);
  SelectNearest({averager.ids(), averager.ComputeMeans()}, limit, result);
}

float EntrySelector::EstimateThreshold(double entry_count) {
  const double rank = entry_count / kSampleStride;
  return rank < static_cast<double>(sample_.size()) ? SelectKey(sample_, static_cast<size_t>(rank))
                                                    : kMaxDistance;
}

NearEntries EntrySelector::ExportEntries(size_t entry_limit) {
  const float max_distance = EstimateThreshold(static_cast<double>(entry_limit));
  NearEntries entries{.max_distance = max_distance};
  std::ranges::copy_if(sample_, std::back_inserter(entries.sample),
                       [max_distance](float distance) { return distance <= max_distance; });
  thread_local std::vector<uint32_t> near_indices;
  for (const StoredList& list : lists_) {
    GrowTo(list.entry_count, near_indices);
    uint32_t* indices = near_indices.data();
    size_t count = 0;
    for (uint32_t entry = 0; entry < list.entry_count; ++entry) {
      indices[count] = entry;
      count += list.distances[entry] <= max_distance ? 1 : 0;
    }
    if (count == 0) continue;
    entries.list_ids.push_back(list.packed_list_id);
    entries.entry_counts.push_back(count);
    const auto* packed_ids =
        reinterpret_cast<const char*>(list.distances.data() + list.distances.size());
    const size_t offset = entries.packed_ids.size();
    const size_t end = offset + GetPackedIdBytes(count, id_bits_);
    entries.packed_ids.resize(end + kPackedIdPadding);
    for (size_t i = 0; i < count; ++i) {
      entries.distances.push_back(list.distances[indices[i]]);
      WritePackedId(ReadPackedId(packed_ids, id_bits_, indices[i]), id_bits_, i,
                    &entries.packed_ids[offset]);
    }
    entries.packed_ids.resize(end);
  }
  return entries;
}

// Every threshold up to `max_distance` then has the rank that it would have in the whole sample,
// and each id's copies are summed in the same order.
bool EntrySelector::ImportEntries(const NearEntries& entries) {
  size_t distance_count = 0;
  size_t id_byte_count = 0;
  for (const uint32_t count : entries.entry_counts) {
    distance_count += count;
    id_byte_count += GetPackedIdBytes(count, id_bits_);
  }
  if (entries.list_ids.size() != entries.entry_counts.size() ||
      entries.distances.size() != distance_count || entries.packed_ids.size() != id_byte_count) {
    return false;
  }
  const float* distances = entries.distances.data();
  const char* packed_ids = entries.packed_ids.data();
  for (size_t i = 0; i < entries.list_ids.size(); ++i) {
    const size_t count = entries.entry_counts[i];
    std::copy_n(distances, count, ReserveDistances(count));
    StoreList(entries.list_ids[i], count, packed_ids);
    distances += count;
    packed_ids += GetPackedIdBytes(count, id_bits_);
  }
  sample_.insert(sample_.end(), entries.sample.begin(), entries.sample.end());
  max_imported_distance_ = std::min(max_imported_distance_, entries.max_distance);
  return true;
}

CopyAverager& EntrySelector::AverageNearestEntries(size_t limit) {
  // Floating-point sums then do not depend on the order in which reads completed.
  RadixSort(std::span(lists_), &StoredList::packed_list_id);
  // The threshold must lie beyond the limit-th id by more than the estimates' errors. Otherwise the
  // means near the cutoff would include only the copies that are underestimated.
  const double target_id_count = static_cast<double>(limit) * 1.3 + 100;
  thread_local CopyAverager averager;
  averager.Reset(std::min(static_cast<size_t>(target_id_count), entry_count_));
  // Starts with a low guess of the copies per id, since a further round repeats little work.
  double entry_count = 3 * target_id_count;
  for (float threshold = -kInfinity; threshold < kMaxDistance;) {
    const float min_distance = std::nextafter(threshold, kInfinity);
    threshold = EstimateThreshold(entry_count);
    AddEntries(min_distance, threshold, averager);
    max_selected_distance_ = threshold;
    const auto id_count = static_cast<double>(averager.ids().size());
    if (id_count >= target_id_count) break;
    entry_count *= 1.05 * target_id_count / id_count;
  }
  return averager;
}

void EntrySelector::SelectByWeightedMeans(size_t limit, ErrorEstimator estimate_error,
                                          ShardResult& result) {
  const std::span<const uint64_t> ids = AverageNearestEntries(limit).ids();
  thread_local WeightedAverager averager;
  averager.Reset(ids.size());
  averager.id_table().Insert(ids, [](size_t, size_t) {});
  for (const StoredList& list : lists_) {
    const auto* packed_ids =
        reinterpret_cast<const char*>(list.distances.data() + list.distances.size());
    const auto get_id = [packed_ids, id_bits = id_bits_](size_t entry) {
      return ReadPackedId(packed_ids, id_bits, entry);
    };
    averager.id_table().FindIds(list.entry_count, get_id, [&](size_t entry, size_t index) {
      const float distance = list.distances[entry];
      averager.AddEstimate(
          index, distance,
          estimate_error(list.list_index, list.first_entry_index + entry, distance));
    });
  }
  averager.SelectNearest(limit, kInfinity, result);
  std::vector<float>& errors = result.errors;
  const size_t error_count = std::min(errors.size(), kMaxErrorCount);
  for (size_t i = 0; i < error_count; ++i) errors[i] = errors[i * errors.size() / error_count];
  errors.resize(error_count);
}

void EntrySelector::ComputeStatistics(std::span<const ListId> lists, size_t list_capacity,
                                      std::span<const uint64_t> ids,
                                      ScanStatistics& statistics) const {
  thread_local IdTable result_ids;
  thread_local std::vector<uint32_t> near_entries;
  result_ids.Assign(ids);
  statistics.first_list_indices.assign(ids.size(), 0);
  statistics.measured_shares.assign(lists.size(), 0);
  // Descending, so that the first list of an id is written last.
  for (auto index = static_cast<uint32_t>(lists.size()); index-- > 0;) {
    const uint64_t list_id = lists[index].Pack();
    const auto list = std::ranges::lower_bound(lists_, list_id, {}, &StoredList::packed_list_id);
    if (list == lists_.end() || list->packed_list_id != list_id) continue;
    statistics.measured_shares[index] = static_cast<float>(list->entry_count) / list_capacity;
    const std::span distances = list->distances;
    const auto* packed_ids = reinterpret_cast<const char*>(distances.data() + distances.size());
    GrowTo(list->entry_count, near_entries);
    uint32_t* entries = near_entries.data();
    size_t near_count = 0;
    for (uint32_t entry = 0; entry < list->entry_count; ++entry) {
      entries[near_count] = entry;
      near_count += distances[entry] <= max_selected_distance_ ? 1 : 0;
    }
    const auto get_id = [=, id_bits = id_bits_](size_t i) {
      return ReadPackedId(packed_ids, id_bits, entries[i]);
    };
    result_ids.FindIds(near_count, get_id, [&](size_t, size_t result_index) {
      statistics.first_list_indices[result_index] = index;
    });
  }
}

size_t EntrySelector::CountEntries(float max_distance) const {
  size_t count = 0;
  for (const StoredList& list : lists_) {
    for (const float distance : list.distances) count += distance <= max_distance ? 1 : 0;
  }
  return count;
}

std::vector<float> EntrySelector::ComputeSortedMeans(float max_distance) {
  RadixSort(std::span(lists_), &StoredList::packed_list_id);
  thread_local CopyAverager averager;
  averager.Reset(CountEntries(max_distance));
  AddEntries(-kInfinity, max_distance, averager);
  const std::span<const float> unsorted_means = averager.ComputeMeans();
  std::vector<float> means(unsorted_means.begin(), unsorted_means.end());
  hwy::VQSort(means.data(), means.size(), hwy::SortAscending());
  return means;
}

void EntrySelector::AddEntries(float min_distance, float max_distance,
                               CopyAverager& averager) const {
  for (size_t i = 0; i < lists_.size(); ++i) {
    if (const size_t later = i + kPrefetchDistanceLists; later < lists_.size()) {
      const std::span distances = lists_[later].distances;
      Prefetch(distances.data(), GetStoredSize(distances.size()) * sizeof(float));
    }
    const std::span distances = lists_[i].distances;
    averager.AddEntries(distances,
                        reinterpret_cast<const char*>(distances.data() + distances.size()),
                        id_bits_, min_distance, max_distance);
  }
}

}  // namespace flashvec
