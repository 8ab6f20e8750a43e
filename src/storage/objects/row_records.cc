#include "storage/objects/row_records.h"

#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/id_index/id_pages.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kLookupThreadCount = 32;

// `ids` have one home page.
absl::Status ReadPageRecords(ObjectStore& store, const pb::VersionManifest& manifest,
                             const Codec& codec, std::span<const uint64_t> ids,
                             RowRecordConsumer consume) {
  const ListId home_page = FindHomePage(manifest, ids.front());
  std::vector<std::string> pages;
  for (const uint64_t id : ids) {
    IdLookup lookup(id);
    for (ListId page_id = home_page;; ++page_id.index) {
      if (page_id.index >= GetPartitionOrBucket(manifest, page_id.partition).list_count()) {
        return absl::DataLossError("the last page of a bucket of the id index is full");
      }
      const size_t page = page_id.index - home_page.index;
      if (page == pages.size()) {
        ASSIGN_OR_RETURN(pages.emplace_back(),
                         ReadLists(store, manifest, codec, page_id, /*list_count=*/1));
      }
      if (lookup.AddPage(pages[page])) break;
    }
    const std::string record = lookup.TakeRecord();
    if (!record.empty()) RETURN_IF_ERROR(consume(id, record));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadRowRecords(ObjectStore& store, const pb::VersionManifest& manifest,
                            std::span<const uint64_t> ids, RowRecordConsumer consume) {
  if (manifest.id_index().buckets().empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(manifest.codec()));
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, std::vector<uint64_t>> ids_by_page;
  for (const uint64_t id : ids) {
    const ListId page = FindHomePage(manifest, id);
    ids_by_page[{page.partition, page.index}].push_back(id);
  }
  std::vector<std::span<const uint64_t>> groups;
  for (const auto& [page, page_ids] : ids_by_page) groups.emplace_back(page_ids);
  std::vector<absl::Status> statuses(groups.size());
  RunInParallel(groups.size(), kLookupThreadCount, [&](size_t index) {
    statuses[index] = ReadPageRecords(store, manifest, codec, groups[index], consume);
  });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

}  // namespace flashvec
