// One drive of a DriveArray: its file and the state that all threads share.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include <absl/status/statusor.h>

#include "storage/drives/drive_array.h"
#include "storage/drives/drive_limiter.h"
#include "storage/drives/transfer_thread.h"
#include "util/file_descriptor.h"
#include "util/prefetch.h"

namespace flashvec {

// A transfer is handed to a drive only while the drive's backlog is shorter than this. Until then
// it can still be reordered or dropped. The value keeps a drive busy while a serving thread is
// occupied elsewhere, and lets a typical query issue all its reads at once.
inline constexpr Duration kMaxDriveBacklog = std::chrono::milliseconds(2);

// The space of a regular file, and of the file system on `device` that holds it.
struct FileSpace {
  uint64_t device = 0;
  uint64_t allocated_bytes = 0;
  uint64_t available_bytes = 0;
};

// Thread-safe.
class Drive {
 public:
  static absl::StatusOr<std::unique_ptr<Drive>> Open(const std::filesystem::path& path,
                                                     const DriveArrayOptions& options);

  // Takes the index of a drive for which Open returned `open_status`. It has no capacity.
  static std::unique_ptr<Drive> CreatePlaceholder(const std::filesystem::path& path,
                                                  absl::Status open_status);

  const absl::Status& open_status() const { return open_status_; }
  int descriptor() const { return file_->get(); }
  uint64_t capacity_bytes() const { return capacity_bytes_; }
  DriveLimiter& limiter() { return limiter_; }

  // Returns nullopt for a block device, and for a file system that reports no size.
  std::optional<FileSpace> ReadFileSpace() const;

  // Counts the readers whose IoQueue blocks on a full device.
  void AddBlockingReaders(int change) { blocking_reader_count_ += change; }

  // The reads that each of them may have in flight. Half of the device's queue remains for reads
  // that the kernel splits, and for blocking transfers.
  size_t GetBlockingReaderQueueDepth() const {
    return std::max<size_t>(device_queue_depth_ / 2 / blocking_reader_count_.load(), 1);
  }

  // Tracks the service time of the reads that wait in the queues of all serving threads.
  void AddQueuedTime(Duration change) {
    if (change != Duration::zero()) queued_ticks_ += change.count();
  }

  // Returns how long a read that arrives at `now` would wait under the profile.
  Duration GetQueueDelay(TimePoint now) const {
    return limiter_.GetBacklog(now) + Duration(queued_ticks_.load());
  }

  // Blocking transfers that bypass the limiter. `buffer` is page-aligned. They return the time in
  // the kernel, or UNAVAILABLE if the drive hangs, after which `buffer` must not be reused.
  absl::StatusOr<Duration> Write(uint64_t offset, const std::shared_ptr<char>& buffer,
                                 size_t byte_count);
  absl::StatusOr<Duration> Read(uint64_t offset, const std::shared_ptr<char>& buffer,
                                size_t byte_count);

  // Returns the HashBytes of the page at `offset`, which may be arbitrary, if it can be read.
  std::optional<uint64_t> HashPage(uint64_t offset);

  // Makes the completed writes survive a power loss, which direct I/O alone does not.
  absl::Status FlushWrites();

  // Reads the first page and writes it back, without waiting; see `is_probe_pending`. A frozen file
  // system stalls only the write.
  void StartProbe();

  // Describes a read whose `result`, a byte count or a negated errno, is not `byte_count`.
  absl::Status CreateReadError(uint64_t offset, size_t byte_count, int64_t result) const;

  void AddStatistics(const DriveStatistics& increase);
  // Adds to `busy_time` the part of the interval after every interval added before. Both ends are
  // rounded down to milliseconds, which is unbiased and lets most calls write no shared memory.
  void AddBusyInterval(TimePoint start, TimePoint end);
  DriveStatistics GetStatistics() const;

 private:
  // Every poll of every thread adds to the statistics, so each CPU has its own part of them.
  struct alignas(kCacheLineBytes) CpuStatistics {
    mutable std::mutex mutex;
    DriveStatistics totals;
  };

  Drive(std::filesystem::path path, FileDescriptor file, uint64_t capacity_bytes,
        const DriveArrayOptions& options);

  absl::StatusOr<TransferThread::Result> RunBlockingTransfer(std::function<int64_t()> system_call);

  const std::filesystem::path path_;
  absl::Status open_status_;
  const std::shared_ptr<const FileDescriptor> file_;
  const uint64_t capacity_bytes_;
  const size_t device_queue_depth_;
  std::atomic<int> blocking_reader_count_ = 0;
  DriveLimiter limiter_;
  std::atomic<Duration::rep> queued_ticks_ = 0;

  std::array<CpuStatistics, 128> cpu_statistics_;
  std::atomic<TimePoint> last_busy_time_{};

  // Shared with the probe, which may outlive the drive.
  const std::shared_ptr<std::atomic<bool>> is_probe_pending_ =
      std::make_shared<std::atomic<bool>>();
  TransferThread transfer_thread_{kTransferTimeout};
  // A flush may wait for the journal of a busy file system, which is no fault of the drive.
  TransferThread flush_thread_{4 * kTransferTimeout};
};

}  // namespace flashvec
