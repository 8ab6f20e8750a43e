// Chooses the copies of an upserted row by geometry alone; see journal/compaction.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/container/node_hash_map.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/clustering/copy_chooser.h"
#include "index/routing/group_block.h"
#include "storage/objects/object_store.h"
#include "storage/objects/paged_router.h"

namespace flashvec {

struct RoutedGroups {
  std::vector<GroupBlock> groups;
  // For each of their lists, or empty; see copy_prices.h.
  std::vector<float> list_prices;
};

// Returns the first `group_count` groups of `partition`. Those that the router has precede the
// value lists and the precise lists.
absl::StatusOr<RoutedGroups> ReadRoutedGroups(ObjectStore& store,
                                              const pb::VersionManifest& manifest,
                                              uint32_t partition, uint32_t group_count);

// The number of lists in a result of ReadRoutedGroups.
uint32_t CountLists(std::span<const GroupBlock> groups);

// Results depend only on the manifest and the arguments. Vectors are canonical, and errors are
// those of version_files.h. Not thread-safe.
class ListChooser {
 public:
  // Both arguments must outlive the chooser.
  static absl::StatusOr<ListChooser> Create(ObjectStore& store, const pb::VersionManifest& manifest,
                                            size_t cache_bytes);

  // Returns the routed groups of `partition`, which are valid until the next call.
  absl::StatusOr<const RoutedGroups*> GetGroups(uint32_t partition);

  // Returns copies with `row` 0, by descending utility. That is at least 1 for the copies that the
  // row needs, and is negative for those that only fill free room.
  absl::StatusOr<std::vector<EntryProposal>> ProposeCopies(std::span<const float> vector);

 private:
  struct Partition {
    RoutedGroups routed;
    Matrix centroids;  // By list index. Empty until ProposeCopies needs them.
  };

  ListChooser(ObjectStore& store, const pb::VersionManifest& manifest,
              std::unique_ptr<PagedRouter> router, size_t cache_bytes)
      : store_(store), manifest_(manifest), router_(std::move(router)), cache_bytes_(cache_bytes) {}

  void LimitCache();
  absl::StatusOr<Partition*> LoadPartition(uint32_t index);
  // Returns the unit vector from `vector` toward each of `lists`, whose partitions are loaded.
  Matrix ComputeDirections(std::span<const float> vector, std::span<const ScoredList> lists) const;

  ObjectStore& store_;
  const pb::VersionManifest& manifest_;
  std::unique_ptr<PagedRouter> router_;
  size_t cache_bytes_;
  absl::node_hash_map<uint32_t, Partition> partitions_;
  size_t centroid_bytes_ = 0;
};

}  // namespace flashvec
