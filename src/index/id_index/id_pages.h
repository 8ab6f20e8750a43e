// The id index: a hash table of row records on flash, which needs no RAM; see journal/id-index.md.
//
// The hash of an id selects a bucket, and a *home page* in it. A bucket has its records in the
// order of their hashes. Each starts in its home page or, if that is full, where the previous
// record ends. A page is the unused part of a list without entries, so whatever copies, verifies or
// repairs lists does the same for pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/types.h"

namespace flashvec {

uint32_t GetIdBucket(uint64_t id, uint32_t bucket_count);

// `manifest` has id buckets.
ListId FindHomePage(const pb::VersionManifest& manifest, uint64_t id);

// The lists of a partition, or the pages of the bucket with this ListId::partition.
const pb::PartitionManifest& GetPartitionOrBucket(const pb::VersionManifest& manifest,
                                                  uint32_t partition);
// The shard of the bucket with this ListId::partition.
uint32_t GetBucketShard(const pb::VersionManifest& manifest, uint32_t partition);
// The ListId::partition of each bucket on the drives of `shard`.
std::vector<uint32_t> ListShardBuckets(const pb::VersionManifest& manifest, uint32_t shard);

struct IdBucketFormat {
  size_t list_bytes = 0;
  uint64_t list_set_id = 0;
  uint32_t partition = 0;
  uint32_t bucket_count = 0;
};

struct EncodedIdBucket {
  std::string pages;
  uint32_t home_page_count = 0;
};

// `records` have distinct ids of one bucket, in any order.
EncodedIdBucket EncodeIdBucket(const IdBucketFormat& format, std::span<const std::string> records);

struct DecodedIdBucket {
  std::vector<std::string> records;
  uint32_t home_page_count = 0;
};

// Returns DATA_LOSS unless `pages` are what EncodeIdBucket makes of their records.
absl::StatusOr<DecodedIdBucket> DecodeIdBucket(const IdBucketFormat& format,
                                               std::string_view pages);

// Finds one id in consecutive pages, from its home page. About 99 in 100 lookups take one page if
// that holds 80 records.
class IdLookup {
 public:
  explicit IdLookup(uint64_t id) : id_(id) {}

  // Returns whether the lookup has ended. Safe for any list that has passed VerifyList.
  bool AddPage(std::string_view page);

  // After the end: the record, which is empty if the id is absent.
  std::string TakeRecord() { return std::move(bytes_); }

 private:
  uint64_t id_;
  // The record that the last page has left incomplete.
  std::string bytes_;
};

}  // namespace flashvec
