#include "storage/drives/drive_array.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <map>
#include <numeric>
#include <set>
#include <thread>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "storage/drives/drive.h"
#include "storage/drives/drive_size_limit.h"
#include "storage/drives/mount_record.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// Background transfers yield to queries for this long after a query's read.
constexpr Duration kQueryActivityPeriod = milliseconds(200);
// The share of each drive's time that background transfers occupy meanwhile.
constexpr double kBackgroundTimeShare = 0.05;
constexpr double kRepairTimeShare = 0.5;
// A query's read can wait behind one background transfer, which is sized to take this long.
constexpr double kTransferSecondsUnderLoad = 0.5e-3;
constexpr double kTransferSecondsWhenIdle = 2e-3;
constexpr size_t kMinTransferBytes = size_t{64} << 10;
constexpr size_t kMaxTransferBytes = size_t{1} << 20;
// A transfer that appears slower has mostly waited for a core or for a stalled drive.
constexpr double kMinTransferBytesPerSecond = 20e6;
constexpr double kThroughputSampleWeight = 1.0 / 16;
// A transfer waits at most this long for an idle drive, so saturation cannot stop a download.
constexpr Duration kMaxIdleWait = milliseconds(25);

absl::StatusOr<std::unique_ptr<Drive>> OpenDriveOrPlaceholder(const std::filesystem::path& path,
                                                              const DriveArrayOptions& options,
                                                              const MountRecord& mounts) {
  const absl::Status creation_status = mounts.CreateMissingFile(path);
  auto drive = creation_status.ok() ? Drive::Open(path, options) : creation_status;
  if (drive.ok()) return drive;
  absl::Status status = AddContext(drive.status(), absl::StrCat("drive ", path.string()));
  const bool is_configuration_error = absl::IsInvalidArgument(status) ||
                                      absl::IsFailedPrecondition(status) ||
                                      absl::IsResourceExhausted(status);
  if (is_configuration_error) return status;
  spdlog::error("{}", status.message());
  return Drive::CreatePlaceholder(path, std::move(status));
}

}  // namespace

struct DriveArray::Transfer {
  DriveLocation start;
  // Indices into the caller's blocks.
  std::vector<size_t> block_indices;
  // The number of earlier transfers on the same drive.
  size_t round = 0;
};

absl::StatusOr<std::unique_ptr<DriveArray>> DriveArray::Open(
    const DriveArrayOptions& options, const std::filesystem::path& mount_record_path) {
  if (options.paths.empty()) return absl::InvalidArgumentError("no drive paths are configured");
  const MountRecord mounts(mount_record_path, options.paths);
  std::vector<std::unique_ptr<Drive>> drives;
  std::set<std::filesystem::path> open_paths;
  for (const std::filesystem::path& path : options.paths) {
    ASSIGN_OR_RETURN(drives.emplace_back(), OpenDriveOrPlaceholder(path, options, mounts));
    if (drives.back()->open_status().ok() &&
        !open_paths.insert(std::filesystem::canonical(path)).second) {
      return absl::InvalidArgumentError(absl::StrCat("drive ", path.string(), " is listed twice"));
    }
  }
  if (open_paths.empty()) return drives.front()->open_status();
  mounts.SaveMountPoints(options.paths);
  return std::unique_ptr<DriveArray>(new DriveArray(options, std::move(drives)));
}

DriveArray::DriveArray(DriveArrayOptions options, std::vector<std::unique_ptr<Drive>> drives)
    : options_(std::move(options)),
      drives_(std::move(drives)),
      size_limit_(ComputeDriveSizeLimit(GetSizesOfOpenDrives())),
      next_transfer_times_(drives_.size()) {}

DriveArray::~DriveArray() = default;

void DriveArray::UpdateSizeLimit(const std::filesystem::path& record_path) {
  size_limit_ = UpdateDriveSizeLimit(GetSizesOfOpenDrives(), record_path);
}

std::vector<uint64_t> DriveArray::GetSizes() const {
  std::vector<uint64_t> sizes;
  sizes.reserve(drives_.size());
  for (const auto& drive : drives_) sizes.push_back(drive->capacity_bytes());
  return sizes;
}

std::vector<uint64_t> DriveArray::GetSizesOfOpenDrives() const {
  std::vector<uint64_t> sizes = GetSizes();
  std::erase(sizes, uint64_t{0});
  return sizes;
}

std::vector<uint64_t> DriveArray::GetCapacities() const {
  std::vector<uint64_t> capacities = GetSizes();
  for (uint64_t& capacity : capacities) capacity = std::min(capacity, size_limit_);
  return capacities;
}

std::vector<uint64_t> DriveArray::MeasureUsableCapacities() const {
  std::vector<uint64_t> capacities = GetCapacities();
  if (options_.preallocate) return capacities;
  std::map<uint32_t, FileSpace> files;
  std::map<uint64_t, uint64_t> missing_bytes_by_device;
  for (uint32_t drive = 0; drive < drive_count(); ++drive) {
    const std::optional<FileSpace> file = drives_[drive]->ReadFileSpace();
    if (!file || file->allocated_bytes >= capacities[drive]) continue;
    files[drive] = *file;
    missing_bytes_by_device[file->device] += capacities[drive] - file->allocated_bytes;
  }
  for (const auto& [drive, file] : files) {
    const double share =
        static_cast<double>(file.available_bytes) / missing_bytes_by_device[file.device];
    if (share >= 1) continue;
    capacities[drive] = file.allocated_bytes +
                        static_cast<uint64_t>(share * (capacities[drive] - file.allocated_bytes));
  }
  return capacities;
}

std::vector<DriveStatistics> DriveArray::GetStatistics() const {
  std::vector<DriveStatistics> statistics;
  statistics.reserve(drives_.size());
  for (const auto& drive : drives_) statistics.push_back(drive->GetStatistics());
  return statistics;
}

absl::Status DriveArray::WriteBlocks(std::span<const DriveLocation> locations,
                                     std::string_view blocks, TransferPriority priority) {
  return RunTransfers(
      locations, blocks.size(), priority,
      [&](const Transfer& transfer, const std::shared_ptr<char>& buffer) {
        const size_t block_bytes = blocks.size() / locations.size();
        for (size_t i = 0; i < transfer.block_indices.size(); ++i) {
          std::memcpy(buffer.get() + i * block_bytes,
                      &blocks[transfer.block_indices[i] * block_bytes], block_bytes);
        }
        return drives_[transfer.start.drive]->Write(transfer.start.offset, buffer,
                                                    transfer.block_indices.size() * block_bytes);
      });
}

absl::Status DriveArray::ReadBlocks(std::span<const DriveLocation> locations,
                                    std::span<char> blocks, TransferPriority priority) {
  return RunTransfers(locations, blocks.size(), priority,
                      [&](const Transfer& transfer,
                          const std::shared_ptr<char>& buffer) -> absl::StatusOr<Duration> {
                        const size_t block_bytes = blocks.size() / locations.size();
                        ASSIGN_OR_RETURN(const Duration duration,
                                         drives_[transfer.start.drive]->Read(
                                             transfer.start.offset, buffer,
                                             transfer.block_indices.size() * block_bytes));
                        for (size_t i = 0; i < transfer.block_indices.size(); ++i) {
                          std::memcpy(&blocks[transfer.block_indices[i] * block_bytes],
                                      buffer.get() + i * block_bytes, block_bytes);
                        }
                        return duration;
                      });
}

void DriveArray::RecordError(uint32_t drive) { drives_[drive]->AddStatistics({.error_count = 1}); }

void DriveArray::SetExtraLatency(uint32_t drive, Duration latency) {
  drives_.at(drive)->limiter().SetExtraLatency(latency);
}

void DriveArray::RecordQueryActivity(TimePoint now) {
  // Rare stores keep the cache line shared between the serving threads.
  if (now - last_query_time_.load() > kQueryActivityPeriod / 8) last_query_time_ = now;
}

bool DriveArray::AreQueriesActive() const {
  return Clock::now() - last_query_time_.load() < kQueryActivityPeriod;
}

// Copying and checking a batch can hold a serving thread's core, so under load it has a transfer
// for only half of the drives (journal/publication.md).
size_t DriveArray::GetBatchBytes() const {
  return GetMaxTransferBytes() * (AreQueriesActive() ? (drive_count() + 1) / 2 : drive_count());
}

size_t DriveArray::GetMaxTransferBytes() const {
  const double seconds = AreQueriesActive() ? kTransferSecondsUnderLoad : kTransferSecondsWhenIdle;
  return std::clamp(static_cast<size_t>(seconds * transfer_bytes_per_second_), kMinTransferBytes,
                    kMaxTransferBytes);
}

std::vector<DriveArray::Transfer> DriveArray::PlanTransfers(
    std::span<const DriveLocation> locations, size_t block_bytes) const {
  const size_t max_bytes = GetMaxTransferBytes();
  std::vector<size_t> order(locations.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t i) { return std::pair(locations[i].drive, locations[i].offset); });

  std::vector<Transfer> transfers;
  for (const size_t index : order) {
    const DriveLocation& location = locations[index];
    CHECK_LT(location.drive, drive_count());
    CHECK_LE(location.offset + block_bytes, drives_[location.drive]->capacity_bytes());
    if (transfers.empty() || transfers.back().start.drive != location.drive) {
      transfers.push_back({.start = location});
    } else if (const size_t bytes = transfers.back().block_indices.size() * block_bytes;
               transfers.back().start.offset + bytes != location.offset ||
               bytes + block_bytes > max_bytes) {
      transfers.push_back({.start = location, .round = transfers.back().round + 1});
    }
    transfers.back().block_indices.push_back(index);
  }
  std::ranges::stable_sort(transfers, {}, &Transfer::round);
  return transfers;
}

void DriveArray::WaitForBackgroundTurn(uint32_t drive, size_t byte_count,
                                       TransferPriority priority) {
  if (!AreQueriesActive()) {
    std::this_thread::sleep_for(drives_[drive]->limiter().GetBacklog(Clock::now()) -
                                kMaxDriveBacklog);
    return;
  }
  const bool is_repair = priority == TransferPriority::kRepair;
  const double time_share = is_repair ? kRepairTimeShare : kBackgroundTimeShare;
  const DriveProfile pace{.bytes_per_second = std::min(time_share * transfer_bytes_per_second_,
                                                       options_.background_bytes_per_second)};
  std::unique_lock lock(pacing_mutex_);
  const TimePoint start_time = std::max(next_transfer_times_[drive], Clock::now());
  next_transfer_times_[drive] = start_time + pace.GetServiceTime(byte_count);
  lock.unlock();
  std::this_thread::sleep_until(start_time);
  if (is_repair) return;
  const TimePoint wait_limit = Clock::now() + kMaxIdleWait;
  for (TimePoint now = Clock::now(); now < wait_limit; now = Clock::now()) {
    const Duration delay = drives_[drive]->GetQueueDelay(now);
    if (delay == Duration::zero()) break;
    std::this_thread::sleep_until(std::min(now + delay, wait_limit));
  }
}

// Concurrent calls may lose a sample.
void DriveArray::RecordTransferTime(size_t byte_count, Duration transfer_time) {
  const double sample =
      std::max(static_cast<double>(byte_count) / ToSeconds(transfer_time + Duration(1)),
               kMinTransferBytesPerSecond);
  transfer_bytes_per_second_ =
      std::lerp(transfer_bytes_per_second_.load(), sample, kThroughputSampleWeight);
}

absl::Status DriveArray::RunTransfers(
    std::span<const DriveLocation> locations, size_t total_bytes, TransferPriority priority,
    absl::FunctionRef<absl::StatusOr<Duration>(const Transfer&, const std::shared_ptr<char>&)>
        execute) {
  if (locations.empty()) return absl::OkStatus();
  CHECK_EQ(total_bytes % (locations.size() * kDrivePageBytes), 0U);
  const size_t block_bytes = total_bytes / locations.size();
  const std::shared_ptr<char> buffer(
      static_cast<char*>(std::aligned_alloc(
          kDrivePageBytes, std::clamp(kMaxTransferBytes, block_bytes, total_bytes))),
      &std::free);
  CHECK(buffer != nullptr);

  TimePoint completion_time;
  for (const Transfer& transfer : PlanTransfers(locations, block_bytes)) {
    Drive& drive = *drives_[transfer.start.drive];
    const size_t byte_count = transfer.block_indices.size() * block_bytes;
    WaitForBackgroundTurn(transfer.start.drive, byte_count, priority);
    completion_time = std::max(completion_time, drive.limiter().Reserve(Clock::now(), byte_count));
    const Duration service_time = profile().GetServiceTime(byte_count);
    drive.AddStatistics({.busy_time = service_time});
    ASSIGN_OR_RETURN(const Duration duration, execute(transfer, buffer));
    RecordTransferTime(byte_count, service_time > Duration::zero() ? service_time : duration);
  }
  std::this_thread::sleep_until(completion_time);
  return absl::OkStatus();
}

}  // namespace flashvec
