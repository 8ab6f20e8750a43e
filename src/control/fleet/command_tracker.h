#pragma once

#include <cstddef>
#include <limits>
#include <mutex>
#include <set>
#include <string>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

namespace flashvec {

// Tracks the running calls of one method. A handler that waits for the object store outlives its
// call's deadline, keeps a server thread, and may still commit. Thread-safe.
class CommandTracker {
 public:
  // The limits of all methods that use the store must sum to less than the server's thread count.
  explicit CommandTracker(size_t max_call_count = std::numeric_limits<size_t>::max())
      : max_call_count_(max_call_count) {}

  // Returns UNAVAILABLE if `max_call_count` calls are running, and otherwise the result of
  // `handler`. Its error becomes UNKNOWN if another call of the same request ran concurrently.
  template <typename Request>
  absl::Status RunCommand(const Request& request, absl::FunctionRef<absl::Status()> handler) {
    std::string key;
    if constexpr (requires { request.request_id(); }) key = request.request_id();
    if constexpr (requires { request.index(); }) {
      if (!key.empty()) key += "/" + request.index();
    }
    return RunWithKey(key, handler);
  }

 private:
  // `key` is empty for a request without an id.
  absl::Status RunWithKey(const std::string& key, absl::FunctionRef<absl::Status()> handler);

  const size_t max_call_count_;
  std::mutex mutex_;
  std::multiset<std::string> running_keys_;
};

}  // namespace flashvec
