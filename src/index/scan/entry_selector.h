// Selects the nearest distinct ids among all entries that a query scanned on one shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/encoding/residual_error.h"
#include "index/scan/copy_averager.h"
#include "index/scan/merge.h"
#include "index/scan/near_entries.h"
#include "index/types.h"

namespace flashvec {

// Scanning only appends each list's distances and packed ids, about an eighth of its bytes. Select
// then estimates a threshold from a sample, and decodes and averages only the entries below it. A
// running threshold would discard little: with 8 copies and k = 2,000, one entry in six is needed.
//
// Entries are stored in chunks, which Reset returns to a pool of the calling thread. One array for
// each selector would grow to the largest query, and cause page faults in every burst of queries.
//
// Not thread-safe.
class EntrySelector {
 public:
  void Reset(size_t id_bits);

  // Returns room for the distances of the next list, padded to a multiple of kMaxLaneCount.
  float* ReserveDistances(size_t entry_count);

  // Adds the list whose distances were just written. They are at most kMaxDistance, or infinite
  // for an entry to ignore.
  void AddList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids);

  // Overwrites `result` with the `limit` nearest ids of the lists added since Reset, in order.
  void Select(size_t limit, ShardResult& result);

  // Returns about the `entry_limit` nearest entries of the lists added since Reset.
  NearEntries ExportEntries(size_t entry_limit);
  // Stands for AddList of their lists, for Select only. Returns false, without an effect, if the
  // sizes of the arrays are inconsistent.
  bool ImportEntries(const NearEntries& entries);
  // Whether the last Select needed entries that an import has omitted, and so has a wrong result.
  bool LacksEntries() const { return max_selected_distance_ > max_imported_distance_; }

  // Returns the error of an entry. Both indices count from Reset, in the order of
  // addition.
  using ErrorEstimator =
      absl::FunctionRef<DistanceError(size_t list_index, size_t entry_index, float distance)>;
  // Like Select, but with a WeightedAverager of all copies of the nearer ids.
  void SelectByWeightedMeans(size_t limit, ErrorEstimator estimate_error, ShardResult& result);

  // `ids` are the result of the last Select. `lists` include every list that was added.
  void ComputeStatistics(std::span<const ListId> lists, size_t list_capacity,
                         std::span<const uint64_t> ids, ScanStatistics& statistics) const;

  // The last Select averaged the entries up to this distance.
  float max_selected_distance() const { return max_selected_distance_; }

  // Including the ignored ones.
  size_t entry_count() const { return entry_count_; }
  size_t CountEntries(float max_distance) const;

  // Returns, in ascending order, each id's mean over its entries up to `max_distance`.
  std::vector<float> ComputeSortedMeans(float max_distance);

 private:
  // The padded distances of a list, which its packed ids follow.
  struct StoredList {
    uint64_t packed_list_id;
    std::span<const float> distances;
    size_t entry_count;
    size_t list_index;
    size_t first_entry_index;
  };

  // AddList without the sample.
  void StoreList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids);
  // The distance that about `entry_count` entries precede.
  float EstimateThreshold(double entry_count);
  // Adds the entries with a distance in [min_distance, max_distance] to `averager`.
  void AddEntries(float min_distance, float max_distance, CopyAverager& averager) const;
  // Sets `max_selected_distance_`, and returns the thread's averager with the entries up to it.
  CopyAverager& AverageNearestEntries(size_t limit);
  // Returns the elements of a chunk that a list of `entry_count` entries occupies.
  size_t GetStoredSize(size_t entry_count) const;

  size_t id_bits_ = 0;
  size_t entry_count_ = 0;
  float max_selected_distance_ = 0;
  // The smallest `max_distance` of the imports.
  float max_imported_distance_ = 0;
  std::vector<StoredList> lists_;
  std::vector<std::vector<float>> chunks_;
  // The unused end of the last chunk.
  std::span<float> free_space_;
  // Every kSampleStride-th distance, in any order.
  std::vector<float> sample_;
};

}  // namespace flashvec
