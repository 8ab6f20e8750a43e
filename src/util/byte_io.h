// Writes and reads unaligned little-endian binary data.
#pragma once

#include <bit>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_format.h>

#include "util/status_macros.h"

namespace flashvec {

static_assert(std::endian::native == std::endian::little);

// Appends the elements of the contiguous `values`, without their count.
template <typename Range>
void AppendArray(const Range& values, std::string& bytes) {
  static_assert(std::is_arithmetic_v<typename Range::value_type>);
  bytes.append(reinterpret_cast<const char*>(std::data(values)), std::span(values).size_bytes());
}

template <typename T>
void AppendValue(T value, std::string& bytes) {
  AppendArray(std::span(&value, 1), bytes);
}

// Consumes a byte string from the front. Reading past its end returns DATA_LOSS, before any
// allocation, so counts may come from untrusted input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  absl::StatusOr<std::string_view> ReadBytes(size_t count, size_t element_size = 1) {
    if (count > remaining_.size() / element_size) {
      return absl::DataLossError(absl::StrFormat("expected %d values of %d bytes; %d bytes remain",
                                                 count, element_size, remaining_.size()));
    }
    const std::string_view result = remaining_.substr(0, count * element_size);
    remaining_.remove_prefix(result.size());
    return result;
  }

  template <typename T>
  absl::StatusOr<T> ReadValue() {
    ASSIGN_OR_RETURN(const std::string_view bytes, ReadBytes(sizeof(T)));
    T value{};
    bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
    return value;
  }

  template <typename T>
  absl::StatusOr<std::vector<T>> ReadArray(size_t count) {
    ASSIGN_OR_RETURN(const std::string_view bytes, ReadBytes(count, sizeof(T)));
    std::vector<T> values(count);
    bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
    return values;
  }

  absl::Status ExpectEnd() const {
    if (remaining_.empty()) return absl::OkStatus();
    return absl::DataLossError(absl::StrFormat("%d unexpected trailing bytes", remaining_.size()));
  }

 private:
  std::string_view remaining_;
};

}  // namespace flashvec
