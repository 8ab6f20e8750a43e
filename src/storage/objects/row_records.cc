#include "storage/objects/row_records.h"

#include <utility>

#include "index/id_index/id_pages.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kLookupThreadCount = 16;

absl::StatusOr<std::string> ReadRowRecord(ObjectStore& store, const pb::VersionManifest& manifest,
                                          const Codec& codec, uint64_t id) {
  IdLookup lookup(id);
  for (ListId page_id = FindHomePage(manifest, id);; ++page_id.index) {
    if (page_id.index >= GetPartitionOrBucket(manifest, page_id.partition).list_count()) {
      return absl::DataLossError("the last page of a bucket of the id index is full");
    }
    ASSIGN_OR_RETURN(const std::string page,
                     ReadLists(store, manifest, codec, page_id, /*list_count=*/1));
    if (lookup.AddPage(page)) return lookup.TakeRecord();
  }
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ReadRowRecords(ObjectStore& store,
                                                        const pb::VersionManifest& manifest,
                                                        std::span<const uint64_t> ids) {
  std::vector<std::string> records(ids.size());
  if (manifest.id_index().buckets().empty()) return records;
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(manifest.codec()));
  std::vector<absl::StatusOr<std::string>> results(ids.size());
  RunInParallel(ids.size(), kLookupThreadCount, [&](size_t index) {
    results[index] = ReadRowRecord(store, manifest, codec, ids[index]);
  });
  for (size_t index = 0; index < ids.size(); ++index) {
    ASSIGN_OR_RETURN(records[index], std::move(results[index]));
  }
  return records;
}

}  // namespace flashvec
