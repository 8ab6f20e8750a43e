// A node's drives. Queries read them through a DriveReader; loading and verification use the
// blocking methods here, which yield to queries: while those run, background transfers occupy a
// fixed share of each drive's time, at the throughput that earlier transfers have shown.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "storage/drives/drive_limiter.h"
#include "storage/drives/drive_location.h"
#include "util/clock.h"

namespace flashvec {

class Drive;

struct DriveArrayOptions {
  // One regular file or block device per drive. See MountRecord::CreateMissingFile.
  std::vector<std::filesystem::path> paths;
  // Bytes to use on each drive, rounded down to whole pages. A file is preallocated to this size
  // and keeps its contents. 0 selects the size of the existing file or device.
  uint64_t capacity_bytes = 0;
  // False leaves files sparse, for development clusters. Writes can then fail for lack of space,
  // and they block reads of the same file while the file system allocates.
  bool preallocate = true;
  DriveProfile profile;
  // A further limit on WriteBlocks and ReadBlocks, for each drive, while queries are reading the
  // array. Set it only if downloads congest the network (journal/loading-and-restart.md).
  double background_bytes_per_second = std::numeric_limits<double>::infinity();
};

// A transfer cannot be cancelled, so after this long it is only reported.
inline constexpr Duration kTransferTimeout = std::chrono::seconds(2);

// Totals since the array was opened. Bytes are those that the kernel transferred.
struct DriveStatistics {
  // Reads by queries.
  uint64_t read_count = 0;
  uint64_t bytes_read = 0;
  // Reads that shared another query's transfer, and reads dropped before they were issued.
  uint64_t coalesced_read_count = 0;
  uint64_t dropped_read_count = 0;
  uint64_t background_bytes_read = 0;
  uint64_t bytes_written = 0;
  uint64_t error_count = 0;
  // Its increase per unit of time is the utilization: service time under the profile or, without
  // limits, the time with a query's read in flight.
  Duration busy_time{0};
  // The sum over `read_count` of the time from submission to delivery.
  Duration total_read_latency{0};
  // Not a total: the reads and writes that are in flight now and older than kTransferTimeout.
  int64_t overdue_transfer_count = 0;
  // Whether the transfers of Drive::StartProbe are still in flight.
  bool is_probe_pending = false;
  // The drive could not be opened.
  bool is_missing = false;
};

// Selects the share of each drive's time that blocking transfers occupy while queries read.
// kRepair is for lists that queries already need.
enum class TransferPriority { kBackground, kRepair };

// Thread-safe.
class DriveArray {
 public:
  // Opens every drive for direct I/O and locks it against other processes. Returns
  // RESOURCE_EXHAUSTED if the file system lacks the space, and FAILED_PRECONDITION for a block
  // device that is mounted or otherwise in use. A dead, absent or unmounted drive keeps its index
  // and has no capacity, unless that applies to all. See MountRecord for `mount_record_path`.
  static absl::StatusOr<std::unique_ptr<DriveArray>> Open(
      const DriveArrayOptions& options, const std::filesystem::path& mount_record_path = {});

  ~DriveArray();

  uint32_t drive_count() const { return static_cast<uint32_t>(drives_.size()); }
  const DriveProfile& profile() const { return options_.profile; }

  // Applies UpdateDriveSizeLimit. Must precede every use of the capacities.
  void UpdateSizeLimit(const std::filesystem::path& record_path);

  // These have one element per drive.
  std::vector<uint64_t> GetSizes() const;
  // The sizes up to the limit of drive_size_limit.h.
  std::vector<uint64_t> GetCapacities() const;
  // Also limits each sparse file to its allocated blocks and its share of its file system's free
  // space. May wait for the file system.
  std::vector<uint64_t> MeasureUsableCapacities() const;
  std::vector<DriveStatistics> GetStatistics() const;

  // Writes block i of `blocks`, which holds locations.size() blocks of one size (a multiple of
  // kDrivePageBytes), to locations[i]. `blocks` needs no alignment. The drives work in parallel and
  // blocks that are adjacent on a drive share a transfer, so pass GetBatchBytes() at a time.
  // An error names the drive and increases its `error_count`, except RESOURCE_EXHAUSTED from a
  // full file system and UNAVAILABLE from a hung drive.
  absl::Status WriteBlocks(std::span<const DriveLocation> locations, std::string_view blocks,
                           TransferPriority priority = TransferPriority::kBackground);

  // The inverse of WriteBlocks.
  absl::Status ReadBlocks(std::span<const DriveLocation> locations, std::span<char> blocks,
                          TransferPriority priority = TransferPriority::kBackground);

  // Increases the `error_count` of a drive that has returned other bytes than were just written.
  void RecordError(uint32_t drive);

  // The preferred size of the next WriteBlocks or ReadBlocks. It grows with the drives' throughput.
  size_t GetBatchBytes() const;

  // True if a query read the array within the last 200 ms.
  bool AreQueriesActive() const;

  // See DriveLimiter::SetExtraLatency.
  void SetExtraLatency(uint32_t drive, Duration latency);

  // For DriveReader.
  Drive& GetDrive(uint32_t index) const { return *drives_[index]; }
  void RecordQueryActivity(TimePoint now);

 private:
  DriveArray(DriveArrayOptions options, std::vector<std::unique_ptr<Drive>> drives);

  // Adjacent blocks of one drive that are read or written together.
  struct Transfer;

  std::vector<uint64_t> GetSizesOfOpenDrives() const;
  size_t GetMaxTransferBytes() const;
  std::vector<Transfer> PlanTransfers(std::span<const DriveLocation> locations,
                                      size_t block_bytes) const;
  // Blocks until a background transfer of `byte_count` bytes may start on `drive`.
  void WaitForBackgroundTurn(uint32_t drive, size_t byte_count, TransferPriority priority);
  void RecordTransferTime(size_t byte_count, Duration transfer_time);
  // Calls `execute` for each planned transfer in its turn, with an aligned buffer of its size.
  // `execute` returns the transfer's time in the kernel.
  absl::Status RunTransfers(std::span<const DriveLocation> locations, size_t total_bytes,
                            TransferPriority priority,
                            absl::FunctionRef<absl::StatusOr<Duration>(
                                const Transfer&, const std::shared_ptr<char>& buffer)>
                                execute);

  const DriveArrayOptions options_;
  const std::vector<std::unique_ptr<Drive>> drives_;
  uint64_t size_limit_;
  std::atomic<TimePoint> last_query_time_{};
  // A moving average over single background transfers.
  std::atomic<double> transfer_bytes_per_second_ = kReferenceDriveProfile.bytes_per_second;

  std::mutex pacing_mutex_;
  // For each drive, the earliest start of the next paced transfer.
  std::vector<TimePoint> next_transfer_times_;
};

}  // namespace flashvec
