#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "serve/state/retry_state.h"
#include "serve/state/wake_signal.h"
#include "util/clock.h"

namespace flashvec {

// Keeps the parsed form of a changing set of immutable objects in RAM, loading them on its own
// thread. Thread-safe.
template <typename T>
class ObjectLoader {
 public:
  using LoadFunction =
      std::function<absl::StatusOr<std::shared_ptr<const T>>(const pb::ObjectRef&)>;

  struct Entry {
    // Null until it is loaded.
    std::shared_ptr<const T> value;
    RetryState retry;
    // Empty while the object is assigned.
    std::optional<TimePoint> unload_time;
  };
  // By checksum.
  using Entries = std::map<uint64_t, Entry>;

  // `change_signal` is notified when the entries change, and must outlive the loader.
  ObjectLoader(LoadFunction load, Duration unload_grace_period, WakeSignal& change_signal)
      : load_(std::move(load)),
        unload_grace_period_(unload_grace_period),
        change_signal_(change_signal),
        thread_([this](const std::stop_token& stop_token) {
          while (work_signal_.WaitForNotification(RetryState::kMinDelay, stop_token)) {
            if (LoadNextObject()) work_signal_.Notify();
            if (UnloadExpiredObjects()) change_signal_.Notify();
          }
        }) {}

  // Replaces the assigned objects, most urgent first, and returns the entries: one for each of
  // `refs`, and one for each loaded object that is within its grace period.
  Entries AssignObjects(std::vector<pb::ObjectRef> refs) {
    const std::lock_guard lock(mutex_);
    refs_ = std::move(refs);
    for (auto& [checksum, entry] : entries_) {
      if (!entry.unload_time) entry.unload_time = Clock::now() + unload_grace_period_;
    }
    for (const pb::ObjectRef& ref : refs_) entries_[ref.checksum()].unload_time.reset();
    std::erase_if(entries_, [](const auto& item) {
      return item.second.unload_time && item.second.value == nullptr;
    });
    work_signal_.Notify();
    return entries_;
  }

 private:
  bool LoadNextObject() {
    std::unique_lock lock(mutex_);
    const auto next = std::ranges::find_if(refs_, [this](const pb::ObjectRef& ref) {
      const Entry& entry = entries_.at(ref.checksum());
      return entry.value == nullptr && entry.retry.IsAttemptDue(Clock::now());
    });
    if (next == refs_.end()) return false;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `refs_` may change meanwhile.
    const pb::ObjectRef ref = *next;
    lock.unlock();
    const absl::StatusOr<std::shared_ptr<const T>> value = load_(ref);
    lock.lock();
    if (const auto entry = entries_.find(ref.checksum()); entry != entries_.end()) {
      entry->second.value = value.value_or(nullptr);
      entry->second.retry.RecordAttempt(value.status(), Clock::now());
      change_signal_.Notify();
    }
    return true;
  }

  bool UnloadExpiredObjects() {
    const std::lock_guard lock(mutex_);
    return std::erase_if(entries_, [](const auto& item) {
             return item.second.unload_time && *item.second.unload_time <= Clock::now();
           }) != 0;
  }

  const LoadFunction load_;
  const Duration unload_grace_period_;
  WakeSignal& change_signal_;
  WakeSignal work_signal_;

  std::mutex mutex_;
  std::vector<pb::ObjectRef> refs_;
  Entries entries_;

  std::jthread thread_;
};

}  // namespace flashvec
