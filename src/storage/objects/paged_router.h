// Writes and searches the router of a version without holding its group centroids, which take
// gigabytes at tens of billions of vectors.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/routing/router.h"
#include "storage/objects/object_store.h"

namespace flashvec {

class PagedRouterWriter {
 public:
  // `partition_count` is positive.
  PagedRouterWriter(Metric metric, size_t dimension, uint32_t partition_count);

  // Takes the sections of Router::Build in order, and passes the bytes of Router::Serialize to
  // `append`.
  absl::Status AddSection(std::string_view section,
                          absl::FunctionRef<absl::Status(std::string_view)> append);

  // FAILED_PRECONDITION unless there was one section for each partition.
  absl::StatusOr<pb::RouterDirectory> Finish() &&;

 private:
  const int partition_count_;
  RouterEncoder encoder_;
  pb::RouterDirectory directory_;
  std::string page_;
  uint64_t page_offset_;
};

// Reads the pages that queries need, and caches them. Not thread-safe.
class PagedRouter {
 public:
  // `store` must outlive the result. Uses only `router` and `router_directory` of `manifest`, and
  // reads the whole router if it takes at most half of `cache_bytes` or has no directory. The cache
  // exceeds `cache_bytes` by at most the pages of one query.
  static absl::StatusOr<std::unique_ptr<PagedRouter>> Open(ObjectStore& store,
                                                           const pb::VersionManifest& manifest,
                                                           size_t cache_bytes);

  // See Router::ParseUpperLevels. A result of FindGroups is valid only if status() is OK after it.
  const Router& router() const { return *router_; }
  // The first error of a read; see object_ref.h.
  const absl::Status& status() const { return status_; }

 private:
  PagedRouter(ObjectStore& store, pb::ObjectRef router_ref, size_t cache_bytes);

  absl::Status LoadGroups(std::span<const uint32_t> partitions,
                          std::vector<const PartitionGroups*>& groups);
  absl::StatusOr<std::vector<PartitionGroups>> ReadPage(uint32_t page_index) const;

  ObjectStore& store_;
  const pb::ObjectRef router_ref_;
  const size_t cache_bytes_;
  pb::RouterDirectory directory_;
  absl::StatusOr<Router> router_;
  absl::Status status_;
  absl::flat_hash_map<uint32_t, std::vector<PartitionGroups>> pages_;
  size_t page_bytes_ = 0;
};

}  // namespace flashvec
