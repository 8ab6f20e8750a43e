#include "serve/state/partition_copier.h"

#include <algorithm>
#include <string>

#include <spdlog/spdlog.h>

#include "index/encoding/list_format.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Large batches make efficient requests to the store. Copying and checking one can hold a serving
// thread's core for milliseconds, so they are smaller under load (journal/publication.md).
constexpr size_t kBatchBytesWhenIdle = size_t{2} << 20;
constexpr size_t kBatchBytesUnderLoad = size_t{384} << 10;

// Removes the first `max_count` lists from `run`, or all if it has fewer, and returns them.
ListRun TakeLists(uint32_t max_count, ListRun& run) {
  const ListRun prefix = {run.first_list, run.first_block, std::min(max_count, run.list_count)};
  run.first_list.index += prefix.list_count;
  run.first_block += prefix.list_count;
  run.list_count -= prefix.list_count;
  return prefix;
}

}  // namespace

absl::StatusOr<LocalPartition> PartitionCopier::LoadGroups(uint32_t partition,
                                                           GroupMask groups) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> serialized_blocks,
                   ReadGroupBlocks(store_, version_.manifest(), partition));
  LocalPartition contents;
  contents.group_blocks.reserve(serialized_blocks.size());
  for (uint32_t index = 0; index < serialized_blocks.size(); ++index) {
    std::optional<GroupBlock> block;
    if ((groups & GetGroupBit(index)) != 0) {
      ASSIGN_OR_RETURN(block,
                       GroupBlock::Parse(version_.codec().dimension(), serialized_blocks[index]));
    }
    contents.AppendGroup(std::move(block));
  }
  return contents;
}

absl::Status PartitionCopier::CopyLists(const LocalPartition& partition) const {
  for (const ListRun& run : partition.runs) {
    RETURN_IF_ERROR(TransferLists(run, partition.lists, /*may_be_intact=*/false));
  }
  return absl::OkStatus();
}

absl::Status PartitionCopier::CopyRelocatedLists(const LocalPartition& partition,
                                                 const StripedExtent& old_extent) const {
  for (ListRun run : partition.runs) {
    while (run.list_count > 0) {
      const ListRun unit = TakeLists(kStripeUnitBlocks - run.first_block % kStripeUnitBlocks, run);
      if (partition.lists.Locate(unit.first_block) == old_extent.Locate(unit.first_block)) continue;
      RETURN_IF_ERROR(TransferLists(unit, partition.lists, /*may_be_intact=*/false));
    }
  }
  return absl::OkStatus();
}

absl::Status PartitionCopier::RepairLists(std::span<const ListRun> runs,
                                          const StripedExtent& extent) const {
  for (const ListRun& run : runs) {
    RETURN_IF_ERROR(TransferLists(run, extent, /*may_be_intact=*/true));
  }
  return absl::OkStatus();
}

absl::Status PartitionCopier::TransferLists(ListRun run, const StripedExtent& extent,
                                            bool may_be_intact) const {
  const size_t list_bytes = version_.codec().list_bytes();
  const size_t batch_bytes =
      drives_.AreQueriesActive() ? kBatchBytesUnderLoad : kBatchBytesWhenIdle;
  const uint32_t max_batch_size = std::max<size_t>(batch_bytes / list_bytes, 1);
  std::string buffer;
  bool is_damage_logged = false;
  while (run.list_count > 0) {
    if (stop_token_.stop_requested()) return absl::CancelledError("the node is stopping");
    const auto [batch_start, first_block, batch_size] = TakeLists(max_batch_size, run);
    const std::vector<DriveLocation> locations = extent.LocateRange(first_block, batch_size);
    if (may_be_intact) {
      buffer.resize(batch_size * list_bytes);
      const absl::Status status = VerifyBatch(batch_start, locations, buffer);
      if (status.ok()) continue;
      if (!std::exchange(is_damage_logged, true)) {
        spdlog::warn("repairing version {} of index {}: {}", version_.version(),
                     version_.manifest().index(), status.message());
      }
    }
    ASSIGN_OR_RETURN(
        buffer, ReadLists(store_, version_.manifest(), version_.codec(), batch_start, batch_size));
    RETURN_IF_ERROR(drives_.WriteBlocks(locations, buffer));
    RETURN_IF_ERROR(VerifyBatch(batch_start, locations, buffer));
  }
  return absl::OkStatus();
}

absl::Status PartitionCopier::VerifyBatch(ListId first_list,
                                          std::span<const DriveLocation> locations,
                                          std::span<char> buffer) const {
  RETURN_IF_ERROR(drives_.ReadBlocks(locations, buffer));
  const size_t list_bytes = version_.codec().list_bytes();
  for (uint32_t position = 0; position < locations.size(); ++position) {
    RETURN_IF_ERROR(VerifyList(version_.codec(), version_.list_set_id(),
                               {first_list.partition, first_list.index + position},
                               buffer.subspan(position * list_bytes, list_bytes)));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
