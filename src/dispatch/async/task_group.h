#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>

#include "dispatch/async/task.h"

namespace flashvec {

using TaskId = uint64_t;

// Owns tasks that nothing awaits, until they finish or are cancelled. Confined to one thread.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  ~TaskGroup() { CancelAll(); }

  TaskId AddTask(Task<> task) {
    const TaskId id = ++last_id_;
    if (task.IsRunning()) tasks_.emplace(id, RemoveWhenFinished(id, std::move(task)));
    return id;
  }

  // Does nothing for a finished task.
  void CancelTask(TaskId id) { const auto cancelled = tasks_.extract(id); }
  void CancelAll() {
    while (!tasks_.empty()) CancelTask(tasks_.begin()->first);
  }

  size_t GetRunningCount() const { return tasks_.size(); }

 private:
  Task<> RemoveWhenFinished(TaskId id, Task<> task) {
    co_await std::exchange(task, {});
    last_finished_ = std::move(tasks_.extract(id).mapped());
  }

  absl::btree_map<TaskId, Task<>> tasks_;
  // A coroutine cannot free its own frame, so the next one to finish does.
  Task<> last_finished_;
  TaskId last_id_ = 0;
};

}  // namespace flashvec
