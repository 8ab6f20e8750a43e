// The second record of each log's head, by which a leader detects that the store has lost the end
// of a log.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "flashvec/internal/catalog.pb.h"
#include "util/clock.h"
#include "util/steady_condition_variable.h"
#include "util/thread_pool.h"

namespace flashvec {

// Holds a pb::LogHeads. One key keeps etcd's history small when many indexes take writes.
inline constexpr char kLogHeadsKey[] = "log-heads";

absl::StatusOr<pb::LogHeads> ReadLogHeads(EtcdClient& etcd);
std::optional<uint64_t> FindLogHead(const pb::LogHeads& heads, std::string_view index);

// One leader's copy. Thread-safe.
class HeadRecord {
 public:
  using Reader = std::function<absl::StatusOr<pb::LogHeads>()>;
  using Writer = std::function<absl::Status(const pb::LogHeads&)>;

  HeadRecord(Reader read, Writer write) : read_(std::move(read)), write_(std::move(write)) {}

  // Returns nullopt for a log that no leader has opened. Blocks until the record has been read.
  absl::StatusOr<std::optional<uint64_t>> FindHead(std::string_view index);
  // `revision` is committed. Does no I/O.
  void RaiseHead(std::string_view index, uint64_t revision);

  // Writes the record if it has changed. Concurrent calls share one write. Blocks.
  absl::Status StoreHeads() { return StoreHeadsIfDueAt(TimePoint::max()); }
  // The same, unless the writes so far have added over 8 KiB a second to etcd's history, beyond a
  // burst of ten minutes.
  absl::Status StoreHeadsIfDue() { return StoreHeadsIfDueAt(Clock::now()); }
  // Waits for StoreHeadsIfDue on another thread, until the oldest unfinished one has taken a
  // second. An etcd member that stalls thus delays no call for longer, and later calls not at all.
  void WaitUntilStored();

 private:
  absl::Status LoadHeads();
  // Writes nothing if `due_time_` is after `time`, or the first `max_change_count` changes are
  // stored.
  absl::Status StoreHeadsIfDueAt(TimePoint time, uint64_t max_change_count = UINT64_MAX);

  const Reader read_;
  const Writer write_;
  // Orders the calls of `write_`.
  std::mutex write_mutex_;

  std::mutex mutex_;
  pb::LogHeads heads_;
  bool is_loaded_ = false;
  uint64_t change_count_ = 0;
  uint64_t stored_change_count_ = 0;
  TimePoint due_time_ = TimePoint::min();
  TimePoint failure_time_ = TimePoint::min();
  // Of the unfinished tasks of WaitUntilStored, oldest first.
  std::deque<TimePoint> task_start_times_;
  uint64_t finished_task_count_ = 0;
  SteadyConditionVariable task_finished_;

  ThreadPool store_thread_{1};
};

}  // namespace flashvec
