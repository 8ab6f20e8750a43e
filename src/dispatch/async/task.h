// Coroutines with structured lifetimes. A Task owns its coroutine, and destroying it cancels the
// work: the destructors of the coroutine's locals withdraw its reads, calls and child tasks.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "util/status_macros.h"

// RETURN_IF_ERROR and ASSIGN_OR_RETURN for coroutines.
#define CO_RETURN_IF_ERROR(expression)                                  \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      co_return macro_status;                                           \
    }                                                                   \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define CO_ASSIGN_OR_RETURN(target, ...)                              \
  auto FLASHVEC_CONCAT(status_or_, __LINE__) = (__VA_ARGS__);         \
  CO_RETURN_IF_ERROR(FLASHVEC_CONCAT(status_or_, __LINE__).status()); \
  target = *std::move(FLASHVEC_CONCAT(status_or_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)

namespace flashvec {
namespace internal {

template <typename T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeResult() { return *std::move(value); }

  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void TakeResult() {}
};

}  // namespace internal

// A coroutine that starts when it is called, so tasks that are created before the first is awaited
// run concurrently. What it takes by reference must outlive it. Await it at most once, and do not
// destroy it from its own body. Confined to one thread.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  class promise_type : public internal::TaskResult<T> {  // NOLINT(readability-identifier-naming)
   public:
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    auto final_suspend() noexcept { return TransferTo{.next = awaiter_}; }
    void unhandled_exception() { std::terminate(); }

   private:
    friend Task;
    std::coroutine_handle<> awaiter_ = std::noop_coroutine();
  };

  // No coroutine; it must not be awaited.
  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool IsRunning() const { return handle_ && !handle_.done(); }

  auto operator co_await() const { return Awaiter{handle_}; }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  struct TransferTo : std::suspend_always {
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> /*self*/) noexcept {
      return next;
    }

    std::coroutine_handle<> next;
  };
  struct Awaiter {
    bool await_ready() const { return handle.done(); }
    void await_suspend(std::coroutine_handle<> awaiter) { handle.promise().awaiter_ = awaiter; }
    T await_resume() { return handle.promise().TakeResult(); }

    Handle handle;
  };

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Returns the first error in the order of `tasks`, and then cancels the remaining ones.
inline Task<absl::Status> AwaitAll(std::vector<Task<absl::Status>> tasks) {
  for (const Task<absl::Status>& task : std::exchange(tasks, {})) CO_RETURN_IF_ERROR(co_await task);
  co_return absl::OkStatus();
}

}  // namespace flashvec
