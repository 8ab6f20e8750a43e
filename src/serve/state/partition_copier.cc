#include "serve/state/partition_copier.h"

#include <set>
#include <vector>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "flashvec/internal/shard_layout.pb.h"
#include "index/encoding/list_format.h"
#include "index/id_index/id_pages.h"
#include "storage/objects/version_files.h"
#include "util/byte_io.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

uint64_t CountGroupBlocks(const Codec& codec, uint64_t stored_group_bytes) {
  return stored_group_bytes == 0 ? 0 : (stored_group_bytes - 1) / codec.list_bytes() + 1;
}

absl::StatusOr<LocalPartition> ParseGroups(const Codec& codec, const auto& serialized_blocks,
                                           GroupMask groups) {
  LocalPartition contents;
  contents.group_blocks.reserve(serialized_blocks.size());
  for (const std::string& bytes : serialized_blocks) {
    std::optional<GroupBlock> block;
    if ((groups & GetGroupBit(contents.group_blocks.size())) != 0) {
      ASSIGN_OR_RETURN(block, GroupBlock::Parse(codec.dimension(), bytes));
    }
    contents.AppendGroup(std::move(block));
  }
  return contents;
}

// Returns nullopt unless `partition` stands for a bucket of the id index, which has no groups.
std::optional<LocalPartition> DescribeIdBucket(const pb::VersionManifest& manifest,
                                               uint32_t partition) {
  if (std::cmp_less(partition, manifest.partitions_size())) return std::nullopt;
  const uint32_t page_count = GetPartitionOrBucket(manifest, partition).list_count();
  return LocalPartition{.runs = {{.first_list = {partition, 0}, .list_count = page_count}}};
}

}  // namespace

struct PartitionCopier::Batch {
  std::vector<ListId> ids;
  std::vector<DriveLocation> locations;
  std::string buffer;
};

absl::StatusOr<LocalPartition> PartitionCopier::DownloadGroups(uint32_t partition,
                                                               GroupMask groups) const {
  if (auto bucket = DescribeIdBucket(version_.manifest(), partition)) return *std::move(bucket);
  ASSIGN_OR_RETURN(const std::vector<std::string> serialized_blocks,
                   ReadGroupBlocks(store_, version_.manifest(), partition));
  ASSIGN_OR_RETURN(LocalPartition contents,
                   ParseGroups(version_.codec(), serialized_blocks, groups));
  contents.stored_group_bytes = SerializeGroups(partition, groups, contents).size();
  return contents;
}

absl::StatusOr<LocalPartition> PartitionCopier::RestoreGroups(uint32_t partition, GroupMask groups,
                                                              const PartitionExtent& extent) const {
  const auto create_error = [partition] {
    return absl::DataLossError(
        absl::StrCat("the drives have no intact centroids of partition ", partition));
  };
  if (auto bucket = DescribeIdBucket(version_.manifest(), partition)) {
    if (bucket->CountLists() != extent.lists.block_count()) return create_error();
    bucket->lists = extent.lists;
    return *std::move(bucket);
  }
  const uint64_t block_count = CountGroupBlocks(version_.codec(), extent.stored_group_bytes);
  if (extent.stored_group_bytes < sizeof(uint64_t) || block_count > extent.lists.block_count()) {
    return create_error();
  }
  const uint64_t list_count = extent.lists.block_count() - block_count;
  std::string bytes(block_count * version_.codec().list_bytes(), 0);
  RETURN_IF_ERROR(
      drives_.ReadBlocks(extent.lists.LocateRange(list_count, block_count), bytes, priority_));
  bytes.resize(extent.stored_group_bytes);
  ASSIGN_OR_RETURN(const uint64_t checksum, ByteReader(bytes).ReadValue<uint64_t>());
  const std::string_view message_bytes = std::string_view(bytes).substr(sizeof(checksum));
  pb::StoredGroups message;
  if (HashBytes(message_bytes) != checksum || !message.ParseFromString(message_bytes) ||
      message.source_checksum() != GetGroupChecksum(partition) || message.group_mask() != groups) {
    return create_error();
  }
  ASSIGN_OR_RETURN(LocalPartition contents,
                   ParseGroups(version_.codec(), message.blocks(), groups));
  if (contents.CountLists() != list_count) return create_error();
  contents.lists = extent.lists;
  contents.stored_group_bytes = extent.stored_group_bytes;
  return contents;
}

uint64_t PartitionCopier::CountBlocks(const LocalPartition& contents) const {
  return contents.CountLists() + CountGroupBlocks(version_.codec(), contents.stored_group_bytes);
}

absl::Status PartitionCopier::WriteGroups(uint32_t partition, GroupMask groups,
                                          const LocalPartition& contents,
                                          const StripedExtent* old_extent) const {
  const size_t block_bytes = version_.codec().list_bytes();
  const std::string bytes = SerializeGroups(partition, groups, contents);
  std::vector<DriveLocation> locations;
  std::string blocks;
  for (uint64_t block = contents.CountLists(); block < CountBlocks(contents); ++block) {
    const DriveLocation location = contents.lists.Locate(block);
    if (old_extent != nullptr && old_extent->Locate(block) == location) continue;
    locations.push_back(location);
    blocks.append(bytes, (block - contents.CountLists()) * block_bytes, block_bytes);
  }
  blocks.resize(locations.size() * block_bytes);
  return drives_.WriteBlocks(locations, blocks, priority_);
}

absl::Status PartitionCopier::CopyLists(const LocalPartition& partition,
                                        const StripedExtent* old_extent) const {
  const auto is_new = [&](uint32_t block) {
    return old_extent == nullptr || old_extent->Locate(block) != partition.lists.Locate(block);
  };
  return ForEachBatch(partition, is_new, [this](Batch& batch) { return CopyBatch(batch); });
}

absl::Status PartitionCopier::VerifyLists(const LocalPartition& partition,
                                          uint32_t max_list_count) const {
  const auto is_sampled = [&](uint32_t block) { return block < max_list_count; };
  return ForEachBatch(partition, is_sampled, [this](Batch& batch) { return VerifyBatch(batch); });
}

bool PartitionCopier::IsListIntact(const LocalPartition& partition, ListId list_id) const {
  Batch batch{.ids = {list_id},
              .locations = {partition.lists.Locate(partition.FindBlock(list_id).value())}};
  return VerifyBatch(batch).ok();
}

absl::Status PartitionCopier::RepairLists(const LocalPartition& partition,
                                          std::optional<uint32_t> block) const {
  bool is_damage_logged = false;
  const auto is_selected = [&](uint32_t other) { return other == block.value_or(other); };
  return ForEachBatch(partition, is_selected, [&](Batch& batch) {
    const absl::Status status = VerifyBatch(batch);
    if (status.ok()) return absl::OkStatus();
    if (!std::exchange(is_damage_logged, true)) {
      spdlog::warn("repairing version {} of index {}: {}", version_.version(),
                   version_.manifest().index(), status.message());
    }
    // A batch spans the drives, of which usually one is at fault.
    const size_t list_bytes = version_.codec().list_bytes();
    Batch damaged;
    for (size_t i = 0; i < batch.ids.size(); ++i) {
      const std::span list = std::span(batch.buffer).subspan(i * list_bytes, list_bytes);
      if (VerifyList(version_.codec(), version_.list_set_id(), batch.ids[i], list).ok()) continue;
      damaged.ids.push_back(batch.ids[i]);
      damaged.locations.push_back(batch.locations[i]);
    }
    return CopyBatch(damaged);
  });
}

std::string PartitionCopier::SerializeGroups(uint32_t partition, GroupMask groups,
                                             const LocalPartition& contents) const {
  pb::StoredGroups message;
  message.set_source_checksum(GetGroupChecksum(partition));
  message.set_group_mask(groups);
  for (const std::optional<GroupBlock>& block : contents.group_blocks) {
    message.add_blocks(block ? block->Serialize() : "");
  }
  const std::string message_bytes = message.SerializeAsString();
  std::string bytes;
  AppendValue<uint64_t>(HashBytes(message_bytes), bytes);
  return bytes + message_bytes;
}

uint64_t PartitionCopier::GetGroupChecksum(uint32_t partition) const {
  return GetPartitionOrBucket(version_.manifest(), partition).group_blocks().checksum();
}

absl::Status PartitionCopier::ForEachBatch(const LocalPartition& partition,
                                           absl::FunctionRef<bool(uint32_t block)> is_selected,
                                           absl::FunctionRef<absl::Status(Batch&)> process) const {
  Batch batch;
  for (const ListRun& run : partition.runs) {
    for (uint32_t i = 0; i < run.list_count; ++i) {
      if (stop_token_.stop_requested()) return absl::CancelledError("the node is stopping");
      if (!is_selected(run.first_block + i)) continue;
      batch.ids.push_back({run.first_list.partition, run.first_list.index + i});
      batch.locations.push_back(partition.lists.Locate(run.first_block + i));
      const size_t next_batch_bytes = (batch.ids.size() + 1) * version_.codec().list_bytes();
      if (next_batch_bytes <= drives_.GetBatchBytes()) continue;
      RETURN_IF_ERROR(process(batch));
      batch.ids.clear();
      batch.locations.clear();
    }
  }
  return batch.ids.empty() ? absl::OkStatus() : process(batch);
}

absl::Status PartitionCopier::CopyBatch(Batch& batch) const {
  batch.buffer.clear();
  // Consecutive lists share a request.
  for (size_t begin = 0, end = 1; begin < batch.ids.size(); ++end) {
    if (end < batch.ids.size() && batch.ids[end].index == batch.ids[end - 1].index + 1) continue;
    ASSIGN_OR_RETURN(
        const std::string lists,
        ReadLists(store_, version_.manifest(), version_.codec(), batch.ids[begin], end - begin));
    batch.buffer += lists;
    begin = end;
  }
  RETURN_IF_ERROR(drives_.WriteBlocks(batch.locations, batch.buffer, priority_));
  std::string stored_lists(batch.buffer.size(), 0);
  RETURN_IF_ERROR(drives_.ReadBlocks(batch.locations, stored_lists, priority_));
  // A failed checksum alone could also be the fault of the object store.
  const size_t list_bytes = version_.codec().list_bytes();
  std::set<uint32_t> faulty_drives;
  for (size_t i = 0; i < batch.ids.size(); ++i) {
    const size_t offset = i * list_bytes;
    if (stored_lists.compare(offset, list_bytes, batch.buffer, offset, list_bytes) != 0) {
      faulty_drives.insert(batch.locations[i].drive);
    }
  }
  for (const uint32_t drive : faulty_drives) drives_.RecordError(drive);
  batch.buffer.swap(stored_lists);
  return VerifyChecksums(batch);
}

absl::Status PartitionCopier::VerifyBatch(Batch& batch) const {
  const size_t list_bytes = version_.codec().list_bytes();
  batch.buffer.resize(batch.locations.size() * list_bytes);
  RETURN_IF_ERROR(drives_.ReadBlocks(batch.locations, batch.buffer, priority_));
  return VerifyChecksums(batch);
}

absl::Status PartitionCopier::VerifyChecksums(const Batch& batch) const {
  const size_t list_bytes = version_.codec().list_bytes();
  for (size_t i = 0; i < batch.ids.size(); ++i) {
    RETURN_IF_ERROR(VerifyList(version_.codec(), version_.list_set_id(), batch.ids[i],
                               std::span(batch.buffer).subspan(i * list_bytes, list_bytes)));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
