#include "dataset/line_cursor.h"

#include <algorithm>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <simdjson.h>

#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::string_view> LineCursor::ReadLine() {
  while (true) {
    // Only the search for one character is vectorized.
    size_t end = terminators_.size() == 1 ? chunk_.find(terminators_[0], position_)
                                          : chunk_.find_first_of(terminators_, position_);
    if (end == std::string_view::npos && chunk_offset_ + chunk_.size() < source_.size()) {
      RETURN_IF_ERROR(ReadChunk());
      continue;
    }
    if (position_ >= chunk_.size()) return std::string_view();
    end = std::min(end, chunk_.size());
    line_offset_ = chunk_offset_ + position_;
    const std::string_view line = chunk_.substr(position_, end - position_);
    position_ = end + 1;
    if (!absl::StripAsciiWhitespace(line).empty()) return line;
  }
}

// Reads again from the start of the incomplete line.
absl::Status LineCursor::ReadChunk() {
  if (position_ == 0 && !chunk_.empty()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the line at byte ", chunk_offset_, " exceeds ", kMaxLineBytes, " bytes"));
  }
  chunk_offset_ += std::exchange(position_, 0);
  const size_t byte_count = std::min(kMaxLineBytes, source_.size() - chunk_offset_);
  buffer_.resize(byte_count + simdjson::SIMDJSON_PADDING);
  chunk_ = {buffer_.data(), byte_count};
  return source_.ReadInto(chunk_offset_, {buffer_.data(), byte_count});
}

}  // namespace flashvec
