#include "index/id_index/id_pages.h"

#include <algorithm>
#include <utility>

#include <absl/numeric/int128.h>
#include <absl/strings/str_cat.h>

#include "index/encoding/list_layout.h"
#include "index/id_index/row_record.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr uint64_t kHashSeed = 37;
constexpr size_t kLoadPercent = 90;

// Follows the ListHeader.
struct PageHeader {
  // The first bytes, which continue a record of an earlier page.
  uint32_t continued_bytes = 0;
  uint32_t used_bytes = 0;
};
constexpr size_t kPayloadOffset = sizeof(ListHeader) + sizeof(PageHeader);

// A bijection.
uint64_t HashId(uint64_t id) { return CombineHashes(kHashSeed, id); }

uint32_t ScaleHash(uint64_t hash, uint32_t count) {
  return absl::Uint128High64(absl::uint128(hash) * count);
}

uint32_t GetHomePageIndex(uint64_t hash, uint32_t bucket_count, uint32_t home_page_count) {
  return ScaleHash(hash * bucket_count, home_page_count);
}

uint64_t HashRecordId(std::string_view record) {
  return HashId(LoadUnaligned<uint64_t>(&record.front()));
}

PageHeader ReadPageHeader(std::string_view page) {
  return LoadUnaligned<PageHeader>(&page[sizeof(ListHeader)]);
}

// Removes the first record from `bytes` and returns it, or nothing if it is incomplete.
std::string_view ConsumeRowRecord(std::string_view& bytes) {
  if (bytes.size() < kRowHeaderBytes) return {};
  const size_t size = LoadUnaligned<uint32_t>(&bytes[sizeof(uint64_t)]);
  if (size < kRowHeaderBytes || size > bytes.size()) return {};
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

}  // namespace

uint32_t GetIdBucket(uint64_t id, uint32_t bucket_count) {
  return ScaleHash(HashId(id), bucket_count);
}

ListId FindHomePage(const pb::VersionManifest& manifest, uint64_t id) {
  const auto& buckets = manifest.id_index().buckets();
  const uint32_t bucket = GetIdBucket(id, buckets.size());
  return {manifest.partitions_size() + bucket,
          GetHomePageIndex(HashId(id), buckets.size(),
                           buckets[static_cast<int>(bucket)].home_page_count())};
}

const pb::PartitionManifest& GetPartitionOrBucket(const pb::VersionManifest& manifest,
                                                  uint32_t partition) {
  const int bucket = static_cast<int>(partition) - manifest.partitions_size();
  return bucket < 0 ? manifest.partitions(static_cast<int>(partition))
                    : manifest.id_index().buckets(bucket).pages();
}

uint32_t GetBucketShard(const pb::VersionManifest& manifest, uint32_t partition) {
  return (partition - manifest.partitions_size()) % manifest.shards_size();
}

std::vector<uint32_t> ListShardBuckets(const pb::VersionManifest& manifest, uint32_t shard) {
  std::vector<uint32_t> partitions;
  if (!manifest.id_index().is_on_drives()) return partitions;
  for (uint32_t bucket = shard; std::cmp_less(bucket, manifest.id_index().buckets_size());
       bucket += manifest.shards_size()) {
    partitions.push_back(manifest.partitions_size() + bucket);
  }
  return partitions;
}

EncodedIdBucket EncodeIdBucket(const IdBucketFormat& format, std::span<const std::string> records) {
  std::vector<std::pair<uint64_t, std::string_view>> hashed_records;
  size_t total_bytes = 0;
  for (const std::string& record : records) {
    hashed_records.emplace_back(HashRecordId(record), record);
    total_bytes += record.size();
  }
  std::ranges::sort(hashed_records);
  const size_t capacity = format.list_bytes - kPayloadOffset;
  EncodedIdBucket bucket;
  bucket.home_page_count = 1 + total_bytes * 100 / (capacity * kLoadPercent);
  bucket.pages.reserve((bucket.home_page_count + 1) * format.list_bytes);

  std::string page(format.list_bytes, '\0');
  PageHeader header;
  ListId page_id = {format.partition, 0};
  const auto finish_page = [&] {
    StoreUnaligned(ListHeader{.list_set_id = format.list_set_id, .packed_list_id = page_id.Pack()},
                   page.data());
    StoreUnaligned(std::exchange(header, {}), &page[sizeof(ListHeader)]);
    StoreUnaligned(ComputeListChecksum(page), page.data());
    bucket.pages += page;
    std::ranges::fill(page, '\0');
    ++page_id.index;
  };
  for (const auto& [hash, record] : hashed_records) {
    const uint32_t home_index = GetHomePageIndex(hash, format.bucket_count, bucket.home_page_count);
    while (page_id.index < home_index) finish_page();
    for (size_t offset = 0; offset < record.size();) {
      const size_t size = record.copy(&page[kPayloadOffset + header.used_bytes],
                                      capacity - header.used_bytes, offset);
      if (offset > 0) header.continued_bytes = size;
      offset += size;
      header.used_bytes += size;
      if (header.used_bytes == capacity) finish_page();
    }
  }
  // The last page is not full, so every lookup ends.
  finish_page();
  while (page_id.index < bucket.home_page_count) finish_page();
  return bucket;
}

absl::StatusOr<DecodedIdBucket> DecodeIdBucket(const IdBucketFormat& format,
                                               std::string_view pages) {
  std::string bytes;
  for (size_t index = 0; index < pages.size() / format.list_bytes; ++index) {
    const std::string_view page(&pages[index * format.list_bytes], format.list_bytes);
    bytes += page.substr(kPayloadOffset, ReadPageHeader(page).used_bytes);
  }
  std::vector<std::string> records;
  for (std::string_view rest = bytes, record; !(record = ConsumeRowRecord(rest)).empty();) {
    records.emplace_back(record);
  }
  const EncodedIdBucket expected = EncodeIdBucket(format, records);
  if (expected.pages == pages) return DecodedIdBucket{std::move(records), expected.home_page_count};
  return absl::DataLossError(
      absl::StrCat("the id index has malformed pages in partition ", format.partition));
}

bool IdLookup::AddPage(std::string_view page) {
  const PageHeader header = ReadPageHeader(page);
  std::string_view rest = page.substr(kPayloadOffset, header.used_bytes);
  const bool is_full = rest.size() == page.size() - kPayloadOffset;
  std::string bytes = std::exchange(bytes_, {});
  if (bytes.empty()) {
    rest.remove_prefix(std::min<size_t>(header.continued_bytes, rest.size()));
  } else {
    rest = bytes.append(rest);
  }
  for (std::string_view record; !(record = ConsumeRowRecord(rest)).empty();) {
    if (HashRecordId(record) < HashId(id_)) continue;
    if (HashRecordId(record) == HashId(id_)) bytes_ = record;
    return true;
  }
  if (!is_full) return true;
  bytes_ = rest;
  return false;
}

}  // namespace flashvec
