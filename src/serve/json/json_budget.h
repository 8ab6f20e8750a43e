// Bounds the memory for parsing requests. A JSON value can have 2 bytes of text, and takes about 40
// bytes as a document and a message.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

namespace flashvec {

// Above the keys and values of any valid request: twice 32 vectors of 4,096 values, 100,000 ids and
// a filter; and 64 MiB of floats with their ids and attributes.
inline constexpr size_t kMaxQueryJsonValueCount = size_t{1} << 19;
inline constexpr size_t kMaxWriteJsonValueCount = size_t{17} << 20;

// Thread-safe.
class JsonBudget {
 public:
  // Returns INVALID_ARGUMENT, naming the largest field, if `text` has over `max_value_count` keys
  // and values. Otherwise returns the result of `parse`. Texts with over kMaxQueryJsonValueCount
  // values wait until those that are being parsed have at most kMaxWriteJsonValueCount together.
  absl::Status RunParser(std::string_view text, size_t max_value_count,
                         absl::FunctionRef<absl::Status()> parse);

 private:
  std::mutex mutex_;
  std::condition_variable values_released_;
  size_t reserved_value_count_ = 0;
};

}  // namespace flashvec
