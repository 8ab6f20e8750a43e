// Reads a text file line by line, in bounded memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Also the size of one read.
inline constexpr size_t kMaxLineBytes = size_t{4} << 20;

// Iterates over the non-blank lines of a file from a byte offset.
class LineCursor {
 public:
  // Any character of `terminators` ends a line. It and `source` must outlive the cursor.
  LineCursor(const ByteSource& source, uint64_t offset, std::string_view terminators = "\n")
      : source_(source), terminators_(terminators), chunk_offset_(offset) {}

  // Returns an empty line at the end of the file. A line is valid until the next call, and is
  // followed by the padding that simdjson requires.
  absl::StatusOr<std::string_view> ReadLine();

  // The byte offset of the line that ReadLine returned last.
  uint64_t line_offset() const { return line_offset_; }

 private:
  absl::Status ReadChunk();

  const ByteSource& source_;
  const std::string_view terminators_;
  std::vector<char> buffer_;
  std::string_view chunk_;
  uint64_t chunk_offset_;
  size_t position_ = 0;
  uint64_t line_offset_ = 0;
};

}  // namespace flashvec
