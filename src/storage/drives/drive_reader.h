// Asynchronous batches of direct reads for one serving thread.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "storage/drives/drive_array.h"
#include "storage/drives/drive_location.h"
#include "util/clock.h"

namespace flashvec {

class ReadScheduler;

inline constexpr size_t kMaxReadBytes = size_t{1} << 20;

enum class IoInterface {
  // io_uring or, where the kernel refuses it, Linux AIO with a logged warning.
  kPreferIoUring,
  kLinuxAio,
};

struct DriveReaderOptions {
  IoInterface io_interface = IoInterface::kPreferIoUring;
  // Memory for reads in flight; at least kMaxReadBytes. It counts against RLIMIT_MEMLOCK.
  size_t buffer_bytes = size_t{4} << 20;
  // Bound on the reads in the kernel, at most 512, divided evenly among the drives. Linux AIO
  // blocks while a device's request queue (nr_requests) is full, so its readers also share half of
  // that.
  size_t queue_depth = 192;
  // Bound on the unfinished reads of all batches.
  size_t max_pending_read_count = 65536;
  // Lets concurrent batches share one transfer of the same location.
  bool coalesce_reads = true;
};

// The transfers issued for one batch. Adjacent locations share a transfer, and a location that
// another batch reads needs none.
struct ReadCost {
  uint32_t read_count = 0;
  uint64_t byte_count = 0;
  // The time to process the data. The reader leaves it to its caller.
  Duration scan_time{0};
};

struct ReadBatch {
  // Copied by Submit. The extents must stay allocated until the batch finishes or is cancelled.
  std::span<const DriveLocation> locations;
  // The size of every read: a multiple of kDrivePageBytes, at most kMaxReadBytes.
  size_t read_bytes = 0;
  // Batches are issued in the order of their deadlines, as far as their drives permit.
  TimePoint deadline = TimePoint::max();
  // Called once for each element of `locations`, in completion order. `data` is page-aligned and
  // valid until the callback returns. An I/O error or a short read gives DATA_LOSS for the
  // locations that it affects, and the batch continues. `next_data` is empty or the memory of the
  // next callback of any batch. A device does not write to this core's cache, so prefetch it.
  absl::AnyInvocable<void(size_t index, const absl::StatusOr<std::string_view>& data,
                          std::string_view next_data)>
      on_read;
  // Called last: with OK after every `on_read`, or with DEADLINE_EXCEEDED shortly after the
  // deadline, in which case the remaining reads are dropped.
  absl::AnyInvocable<void(absl::Status status, const ReadCost& cost)> on_done;
  // The bytes that `on_done` processes from a cache. Such callbacks run in the order of their
  // deadlines, a few per turn of the event loop, so that they do not block it.
  size_t cached_bytes = 0;
};

// Not thread-safe: use it on the one thread that ever runs `context`; it may be created and
// destroyed on another while the context is not running. Callbacks run from the context, never
// inside Submit or Cancel, and may call both, but must not destroy the reader. An idle reader gives
// the context no work.
class DriveReader {
 public:
  // Never 0.
  using BatchId = uint64_t;

  // `context` and `drives` must outlive the reader.
  static absl::StatusOr<std::unique_ptr<DriveReader>> Create(
      asio::io_context& context, DriveArray& drives, const DriveReaderOptions& options = {});

  // Runs no callbacks.
  ~DriveReader();

  // Returns RESOURCE_EXHAUSTED, and runs no callback, if the batch would exceed
  // `max_pending_read_count`. An empty batch is valid.
  absl::StatusOr<BatchId> Submit(ReadBatch batch);

  // No callback of the batch starts after this, and its reads that have not been issued use no
  // drive time. The callbacks may be destroyed later. Does nothing for a finished batch.
  void Cancel(BatchId id);

  // How long the oldest transfer that was incomplete at the latest poll had been issued by then,
  // also if its batch was cancelled. Zero if there was none. After kTransferTimeout, a transfer
  // counts only while a batch waits for it or for its drive.
  Duration GetOldestReadAge() const;

 private:
  DriveReader(asio::io_context& context, std::shared_ptr<ReadScheduler> scheduler);

  void PostPoll();
  // Polls the scheduler and arranges the next poll.
  void Poll();

  // Pending handlers hold a weak_ptr to detect the reader's destruction.
  std::shared_ptr<ReadScheduler> scheduler_;
  asio::steady_timer timer_;
  bool is_poll_posted_ = false;
};

}  // namespace flashvec
