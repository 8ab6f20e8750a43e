#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "dataset/input_file.h"

namespace arrow::io {
class RandomAccessFile;
}

namespace flashvec {

// An open file whose reads are complete or fail. Errors do not name the file.
class ByteSource {
 public:
  static absl::StatusOr<ByteSource> Open(const InputFile& file);
  static ByteSource CreateFromString(std::string bytes);

  // The size in bytes when the file was opened.
  uint64_t size() const { return size_; }
  const std::shared_ptr<arrow::io::RandomAccessFile>& arrow_file() const { return file_; }

  // Both return INVALID_ARGUMENT if the range extends past the end of the file.
  absl::Status ReadInto(uint64_t offset, std::span<char> output) const;
  absl::StatusOr<std::string> ReadString(uint64_t offset, uint64_t byte_count) const;

 private:
  ByteSource(std::shared_ptr<arrow::io::RandomAccessFile> file, uint64_t size)
      : file_(std::move(file)), size_(size) {}

  absl::Status CheckRange(uint64_t offset, uint64_t byte_count) const;

  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  uint64_t size_;
};

}  // namespace flashvec
