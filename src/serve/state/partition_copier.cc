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

}  // namespace

absl::StatusOr<std::vector<GroupBlock>> PartitionCopier::LoadGroupBlocks(uint32_t partition) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> serialized_blocks,
                   ReadGroupBlocks(store_, version_.manifest(), partition));
  std::vector<GroupBlock> blocks;
  blocks.reserve(serialized_blocks.size());
  for (const std::string& bytes : serialized_blocks) {
    ASSIGN_OR_RETURN(GroupBlock block, GroupBlock::Parse(version_.codec().dimension(), bytes));
    blocks.push_back(std::move(block));
  }
  return blocks;
}

absl::Status PartitionCopier::CopyLists(uint32_t partition, const StripedExtent& extent) const {
  return TransferLists({partition, 0}, extent.block_count(), extent, /*may_be_intact=*/false);
}

absl::Status PartitionCopier::CopyRelocatedLists(uint32_t partition,
                                                 const StripedExtent& old_extent,
                                                 const StripedExtent& extent) const {
  for (uint32_t index = 0; index < extent.block_count(); index += kStripeUnitBlocks) {
    if (extent.Locate(index) == old_extent.Locate(index)) continue;
    const uint32_t list_count = std::min(kStripeUnitBlocks, extent.block_count() - index);
    RETURN_IF_ERROR(TransferLists({partition, index}, list_count, extent, /*may_be_intact=*/false));
  }
  return absl::OkStatus();
}

absl::Status PartitionCopier::RepairLists(ListId first_list, uint32_t list_count,
                                          const StripedExtent& extent) const {
  return TransferLists(first_list, list_count, extent, /*may_be_intact=*/true);
}

absl::Status PartitionCopier::TransferLists(ListId first_list, uint32_t list_count,
                                            const StripedExtent& extent, bool may_be_intact) const {
  const size_t list_bytes = version_.codec().list_bytes();
  const size_t batch_bytes =
      drives_.AreQueriesActive() ? kBatchBytesUnderLoad : kBatchBytesWhenIdle;
  const uint32_t max_batch_size = std::max<size_t>(batch_bytes / list_bytes, 1);
  std::string buffer;
  bool is_damage_logged = false;
  for (uint32_t done_count = 0; done_count < list_count; done_count += max_batch_size) {
    if (stop_token_.stop_requested()) return absl::CancelledError("the node is stopping");
    const ListId batch_start{first_list.partition, first_list.index + done_count};
    const uint32_t batch_size = std::min(max_batch_size, list_count - done_count);
    const std::vector<DriveLocation> locations = extent.LocateRange(batch_start.index, batch_size);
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
