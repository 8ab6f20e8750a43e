#include "build/verification/list_audit.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "build/verification/multiset_digest.h"
#include "index/encoding/list_format.h"
#include "index/routing/group_block.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status CheckGroupBlocks(const pb::GroupBlocks& blocks, size_t dimension, uint32_t partition,
                              const std::vector<uint16_t>& primary_counts) {
  std::vector<uint16_t> routed_counts;
  for (const std::string& bytes : blocks.blocks()) {
    ASSIGN_OR_RETURN(const GroupBlock block, GroupBlock::Parse(dimension, bytes));
    if (block.first_list() != ListId{partition, static_cast<uint32_t>(routed_counts.size())}) {
      return absl::DataLossError(absl::StrCat("no group block of partition ", partition,
                                              " starts at list ", routed_counts.size()));
    }
    std::ranges::copy(block.primary_counts(), std::back_inserter(routed_counts));
  }
  if (routed_counts == primary_counts) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("the group blocks of partition ", partition,
                                          " disagree with the primary counts of its lists"));
}

pb::MultisetDigest DigestIds(std::span<const uint64_t> ids) {
  pb::MultisetDigest digest;
  for (const uint64_t id : ids) AddToDigest(id, digest);
  return digest;
}

using RowById = absl::flat_hash_map<uint64_t, uint32_t>;

// The encoding is lossy but deterministic, so only repeating it is an exact test.
bool EncodesRowsOfIds(const Codec& codec, uint64_t list_set_id, ListId list_id,
                      std::span<const char> list, const ListIds& ids, const PartitionRows& rows,
                      const RowById& row_by_id) {
  std::vector<ListEntry> entries;
  for (const uint64_t id : ids.ids) {
    const auto row = row_by_id.find(id);
    if (row == row_by_id.end()) return false;
    entries.push_back({id, row->second, entries.size() < ids.primary_count});
  }
  std::string expected_list(list.size(), '\0');
  EncodeList(codec, list_set_id, list_id, entries, rows.vectors, expected_list,
             rows.attribute_codes, ids.is_precise);
  return expected_list == std::string_view(list.data(), list.size());
}

}  // namespace

absl::StatusOr<PartitionAudit> AuditPartition(ObjectStore& store, const Codec& codec,
                                              uint64_t list_set_id, uint32_t partition,
                                              const pb::ObjectRef& lists,
                                              const pb::ObjectRef& group_blocks,
                                              const PartitionRows* rows) {
  RowById row_by_id;
  for (uint32_t row = 0; rows != nullptr && row < rows->ids.size(); ++row) {
    row_by_id[rows->ids[row]] = row;
  }
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, lists));
  PartitionAudit audit;
  std::vector<uint16_t> primary_counts;
  std::vector<uint64_t> precise_ids;
  for (uint32_t index = 0; index < bytes.size() / codec.list_bytes(); ++index) {
    const auto list = std::span(bytes).subspan(index * codec.list_bytes(), codec.list_bytes());
    const absl::Status status = VerifyList(codec, list_set_id, {partition, index}, list);
    if (!status.ok()) return AddObjectContext(status, lists.key());
    const ListIds ids = DecodeListIds(codec, list);
    if (rows != nullptr &&
        !EncodesRowsOfIds(codec, list_set_id, {partition, index}, list, ids, *rows, row_by_id)) {
      return absl::FailedPreconditionError(
          absl::StrCat(lists.key(), ": list ", partition, ":", index,
                       " does not encode the vectors and attributes of its ids"));
    }
    std::ranges::copy(ids.primaries(), std::back_inserter(audit.primary_ids));
    audit.entry_count += ids.ids.size();
    primary_counts.push_back(ids.primary_count);
    if (ids.is_precise) std::ranges::copy(ids.ids, std::back_inserter(precise_ids));
  }
  if (codec.GetPreciseListCodec() != nullptr &&
      !AreDigestsEqual(DigestIds(precise_ids), DigestIds(audit.primary_ids))) {
    return absl::FailedPreconditionError(absl::StrCat(
        lists.key(), ": the ", precise_ids.size(), " ids in the precise lists of partition ",
        partition, " are not its ", audit.primary_ids.size(), " primary ids"));
  }
  pb::GroupBlocks blocks;
  RETURN_IF_ERROR(ReadMessage(store, group_blocks, blocks));
  RETURN_IF_ERROR(AddObjectContext(
      CheckGroupBlocks(blocks, codec.dimension(), partition, primary_counts), group_blocks.key()));
  return audit;
}

absl::Status CheckExactlyOnce(const pb::MultisetDigest& primary_ids,
                              const pb::MultisetDigest& snapshot_ids) {
  if (AreDigestsEqual(primary_ids, snapshot_ids)) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("the ", primary_ids.count(),
                                          " primary ids in the lists are not the ",
                                          snapshot_ids.count(), " ids of the input snapshot"));
}

}  // namespace flashvec
