#include "storage/drives/drive.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <system_error>
#include <utility>

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Both flags only save CPU time, so a failure is ignored.
void SetRegularFileFlags(int descriptor) {
  const auto add_flag = [&](int flag) {
    ::fcntl(descriptor, F_SETFL, ::fcntl(descriptor, F_GETFL) | flag);
  };
  add_flag(O_NOATIME);
  // With O_NONBLOCK, io_uring reads a tmpfs file inline instead of on a worker thread, at half the
  // CPU time. On a device, some kernels would fail the reads with EAGAIN instead.
  struct statfs file_system{};
  if (::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    add_flag(O_NONBLOCK);
  }
}

// Prepares and sizes a regular file, or checks a device's size, and returns the usable bytes.
absl::StatusOr<uint64_t> PrepareCapacity(int descriptor, const DriveArrayOptions& options) {
  struct stat file_status{};
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  if (size < 0 || ::fstat(descriptor, &file_status) != 0) {
    return absl::ErrnoToStatus(errno, "cannot determine the size");
  }
  if (size == 0 && S_ISBLK(file_status.st_mode)) {
    return absl::UnavailableError("the device has a size of 0 bytes, so it is dead or detached");
  }
  const uint64_t requested = options.capacity_bytes > 0 ? options.capacity_bytes : size;
  const auto capacity = static_cast<off_t>(requested / kDrivePageBytes * kDrivePageBytes);
  if (capacity <= 0 || (!S_ISREG(file_status.st_mode) && capacity > size)) {
    return absl::InvalidArgumentError(absl::StrCat("capacity_bytes is ", options.capacity_bytes,
                                                   " and the current size is ", size, " bytes"));
  }
  if (!S_ISREG(file_status.st_mode)) return capacity;
  SetRegularFileFlags(descriptor);
  if (options.preallocate ? ::fallocate(descriptor, 0, 0, capacity) != 0
                          : size < capacity && ::ftruncate(descriptor, capacity) != 0) {
    return absl::ErrnoToStatus(errno, absl::StrCat("cannot allocate ", capacity, " bytes"));
  }
  return capacity;
}

// The exclusive open is not kept, because it could outlast a crashed process; see below.
absl::Status CheckDeviceIsUnused(const std::filesystem::path& path) {
  const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (device.get() >= 0 || errno != EBUSY) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the device or one of its partitions is in use: mounted, swap, or part of a RAID or LVM "
      "volume");
}

absl::StatusOr<FileDescriptor> OpenExclusively(const std::filesystem::path& path) {
  // If this fails, so does open.
  std::error_code ignored;
  if (std::filesystem::is_block_file(path, ignored)) RETURN_IF_ERROR(CheckDeviceIsUnused(path));
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  if (file.get() < 0) return absl::ErrnoToStatus(errno, "cannot open for direct I/O");
  // Unlike flock, a record lock ends with its process, although the kernel may release an io_uring
  // and its files much later. So a node can restart immediately after a crash.
  if (::lockf(file.get(), F_TLOCK, 0) != 0) {
    return absl::FailedPreconditionError("locked by another process");
  }
  return file;
}

bool IsBlockDevice(int descriptor) {
  struct stat file_status{};
  return ::fstat(descriptor, &file_status) == 0 && S_ISBLK(file_status.st_mode);
}

// Returns the smallest nr_requests of the device at `sysfs_path`, which may be a partition, and of
// the devices that it is stacked on.
size_t ReadRequestLimit(const std::filesystem::path& sysfs_path) {
  size_t limit = std::numeric_limits<size_t>::max();
  for (const char* name : {"queue/nr_requests", "../queue/nr_requests"}) {
    size_t request_count = 0;
    std::ifstream(sysfs_path / name) >> request_count;
    if (request_count > 0) limit = request_count;
  }
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(sysfs_path / "slaves", ignored)) {
    limit = std::min(limit, ReadRequestLimit(entry.path()));
  }
  return limit;
}

// Unlimited for a file system without a block device, such as tmpfs.
size_t ReadDeviceQueueDepth(int descriptor) {
  struct stat file_status{};
  ::fstat(descriptor, &file_status);
  const dev_t device = S_ISBLK(file_status.st_mode) ? file_status.st_rdev : file_status.st_dev;
  return ReadRequestLimit(absl::StrCat("/sys/dev/block/", major(device), ":", minor(device)));
}

void AddToTotals(const DriveStatistics& increase, DriveStatistics& totals) {
  totals.read_count += increase.read_count;
  totals.bytes_read += increase.bytes_read;
  totals.coalesced_read_count += increase.coalesced_read_count;
  totals.dropped_read_count += increase.dropped_read_count;
  totals.background_bytes_read += increase.background_bytes_read;
  totals.bytes_written += increase.bytes_written;
  totals.error_count += increase.error_count;
  totals.busy_time += increase.busy_time;
  totals.total_read_latency += increase.total_read_latency;
  totals.overdue_transfer_count += increase.overdue_transfer_count;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Drive>> Drive::Open(const std::filesystem::path& path,
                                                   const DriveArrayOptions& options) {
  ASSIGN_OR_RETURN(FileDescriptor file, OpenExclusively(path));
  ASSIGN_OR_RETURN(const uint64_t capacity, PrepareCapacity(file.get(), options));
  return std::unique_ptr<Drive>(new Drive(path, std::move(file), capacity, options));
}

std::unique_ptr<Drive> Drive::CreatePlaceholder(const std::filesystem::path& path,
                                                absl::Status open_status) {
  std::unique_ptr<Drive> drive(new Drive(path, FileDescriptor(-1), 0, {}));
  drive->open_status_ = std::move(open_status);
  return drive;
}

Drive::Drive(std::filesystem::path path, FileDescriptor file, uint64_t capacity_bytes,
             const DriveArrayOptions& options)
    : path_(std::move(path)),
      file_(std::make_shared<FileDescriptor>(std::move(file))),
      capacity_bytes_(capacity_bytes),
      device_queue_depth_(ReadDeviceQueueDepth(descriptor())),
      limiter_(options.profile) {}

std::optional<FileSpace> Drive::ReadFileSpace() const {
  struct stat file_status{};
  struct statfs file_system{};
  if (::fstat(descriptor(), &file_status) != 0 || !S_ISREG(file_status.st_mode) ||
      ::fstatfs(descriptor(), &file_system) != 0 || file_system.f_blocks == 0) {
    return std::nullopt;
  }
  return FileSpace{.device = file_status.st_dev,
                   .allocated_bytes = static_cast<uint64_t>(file_status.st_blocks) * S_BLKSIZE,
                   .available_bytes = file_system.f_bavail * file_system.f_frsize};
}

absl::StatusOr<TransferThread::Result> Drive::RunBlockingTransfer(
    std::function<int64_t()> system_call) {
  if (const auto result = transfer_thread_.RunCall(std::move(system_call))) return *result;
  return absl::UnavailableError(
      absl::StrCat("drive ", path_.string(), ": a read or write does not complete"));
}

absl::StatusOr<Duration> Drive::Write(uint64_t offset, const std::shared_ptr<char>& buffer,
                                      size_t byte_count) {
  Duration duration{0};
  // After a short write, the next one reports the cause.
  for (size_t written_bytes = 0; written_bytes < byte_count;) {
    const auto write_remainder = [=, file = file_] {
      return ::pwrite(file->get(), buffer.get() + written_bytes, byte_count - written_bytes,
                      static_cast<off_t>(offset));
    };
    ASSIGN_OR_RETURN(const TransferThread::Result transfer, RunBlockingTransfer(write_remainder));
    const int64_t result = transfer.value;
    if (result <= 0) {
      int error_number = result < 0 ? static_cast<int>(-result) : EIO;
      // Linux sets the capacity of a dead or removed device to 0.
      if (error_number == ENOSPC && IsBlockDevice(descriptor())) error_number = ENXIO;
      // A full file system under a sparse file is not a fault of the drive.
      if (error_number != ENOSPC && error_number != EDQUOT) AddStatistics({.error_count = 1});
      return absl::ErrnoToStatus(error_number, absl::StrCat("drive ", path_.string(),
                                                            ": cannot write at offset ", offset));
    }
    AddStatistics({.bytes_written = static_cast<uint64_t>(result)});
    written_bytes += result;
    offset += result;
    duration += transfer.duration;
  }
  return duration;
}

absl::StatusOr<Duration> Drive::Read(uint64_t offset, const std::shared_ptr<char>& buffer,
                                     size_t byte_count) {
  const auto read_buffer = [=, file = file_] {
    return ::pread(file->get(), buffer.get(), byte_count, static_cast<off_t>(offset));
  };
  ASSIGN_OR_RETURN(const TransferThread::Result transfer, RunBlockingTransfer(read_buffer));
  const bool is_complete = std::cmp_equal(transfer.value, byte_count);
  AddStatistics(
      {.background_bytes_read = static_cast<uint64_t>(std::max<ssize_t>(transfer.value, 0)),
       .error_count = is_complete ? 0U : 1U});
  if (!is_complete) return CreateReadError(offset, byte_count, transfer.value);
  return transfer.duration;
}

std::optional<uint64_t> Drive::HashPage(uint64_t offset) {
  if (offset >= capacity_bytes_ || offset % kDrivePageBytes != 0) return std::nullopt;
  const std::shared_ptr<char> page(
      static_cast<char*>(std::aligned_alloc(kDrivePageBytes, kDrivePageBytes)), &std::free);
  if (page == nullptr || !Read(offset, page, kDrivePageBytes).ok()) return std::nullopt;
  return HashBytes(std::string_view(page.get(), kDrivePageBytes));
}

absl::Status Drive::FlushWrites() {
  const auto result = flush_thread_.RunCall([file = file_] { return ::fdatasync(file->get()); });
  if (result && result->value == 0) return absl::OkStatus();
  const std::string message = absl::StrCat("drive ", path_.string(), ": cannot flush the writes");
  if (!result) return absl::UnavailableError(message + " in time");
  AddStatistics({.error_count = 1});
  return absl::ErrnoToStatus(static_cast<int>(-result->value), message);
}

void Drive::StartProbe() {
  if (is_probe_pending_->exchange(true)) return;
  // All writes of a drive run on this thread, so none falls between these two calls.
  transfer_thread_.StartCall([file = file_, is_pending = is_probe_pending_] {
    alignas(kDrivePageBytes) std::array<char, kDrivePageBytes> page{};
    int64_t result = ::pread(file->get(), page.data(), page.size(), 0);
    if (result == std::ssize(page)) result = ::pwrite(file->get(), page.data(), page.size(), 0);
    *is_pending = false;
    return result;
  });
}

absl::Status Drive::CreateReadError(uint64_t offset, size_t byte_count, int64_t result) const {
  return absl::DataLossError(absl::StrCat(
      "drive ", path_.string(), ": cannot read ", byte_count, " bytes at offset ", offset, ": ",
      result < 0 ? std::generic_category().message(static_cast<int>(-result))
                 : absl::StrCat("short read of ", result, " bytes")));
}

void Drive::AddStatistics(const DriveStatistics& increase) {
  CpuStatistics& part = cpu_statistics_[::sched_getcpu() % cpu_statistics_.size()];
  const std::lock_guard lock(part.mutex);
  AddToTotals(increase, part.totals);
}

void Drive::AddBusyInterval(TimePoint start, TimePoint end) {
  start = std::chrono::floor<std::chrono::milliseconds>(start);
  end = std::chrono::floor<std::chrono::milliseconds>(end);
  if (start == end) return;
  for (TimePoint last_end = last_busy_time_.load(); last_end < end;) {
    if (last_busy_time_.compare_exchange_weak(last_end, end)) {
      return AddStatistics({.busy_time = end - std::max(start, last_end)});
    }
  }
}

DriveStatistics Drive::GetStatistics() const {
  DriveStatistics statistics;
  for (const CpuStatistics& part : cpu_statistics_) {
    const std::lock_guard lock(part.mutex);
    AddToTotals(part.totals, statistics);
  }
  statistics.overdue_transfer_count += transfer_thread_.HasOverdueCall() ? 1 : 0;
  statistics.is_missing = !open_status_.ok();
  statistics.is_probe_pending = *is_probe_pending_;
  return statistics;
}

}  // namespace flashvec
