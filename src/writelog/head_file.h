// A node's record of the revisions that it has returned to writers. It shows that the store has
// lost the end of a log when etcd lacks the head too; see head_record.h.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>

#include <absl/status/status.h>

#include "storage/objects/object_store.h"
#include "util/clock.h"
#include "util/file_descriptor.h"
#include "util/periodic_thread.h"
#include "util/thread_pool.h"

namespace flashvec {

// Thread-safe.
class HeadFile {
 public:
  // Does no I/O. The directory of `path` must exist at the first call. The heads are those of the
  // cluster that `store` requires, which must outlive the object.
  HeadFile(std::filesystem::path path, const ObjectStore& store);

  // Returns the highest saved revision, or 0. Blocks until the file has been read.
  uint64_t FindHead(std::string_view index);

  // Calls `on_done` once `revision` is durable. Concurrent calls share one sync. A disk that fails,
  // or takes over a second, must not fail a committed write, so `on_done` is then called anyway.
  void SaveHead(std::string_view index, uint64_t revision, std::function<void()> on_done);

  // Calls the pending callbacks, and returns once none is running.
  void FinishCallbacks() { RunCallbacks(TimePoint::max()); }

 private:
  struct Slot {
    size_t index = 0;
    uint64_t revision = 0;
  };
  struct PendingCall {
    TimePoint start_time;
    std::function<void()> on_done;
  };

  uint64_t GetKey(std::string_view index) const;
  // These two require `file_mutex_`.
  absl::Status OpenFile();
  absl::Status WriteHeads(const std::map<uint64_t, uint64_t>& revisions);

  void SavePendingHeads();
  // Those of the calls that have started by `time`.
  void RunCallbacks(TimePoint time);

  const std::filesystem::path path_;
  const ObjectStore& store_;

  // Held during I/O.
  std::mutex file_mutex_;
  std::optional<FileDescriptor> file_;
  bool has_failed_ = false;
  size_t slot_count_ = 0;

  // Held while callbacks run.
  std::mutex callback_mutex_;

  std::mutex mutex_;
  // Both are by GetKey.
  std::map<uint64_t, Slot> slots_;
  std::map<uint64_t, uint64_t> pending_revisions_;
  bool is_loaded_ = false;
  std::deque<PendingCall> pending_calls_;

  ThreadPool save_thread_{1};
  PeriodicThread timeout_thread_;
};

}  // namespace flashvec
