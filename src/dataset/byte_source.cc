#include "dataset/byte_source.h"

#include <absl/strings/str_format.h>
#include <arrow/filesystem/filesystem.h>
#include <arrow/io/interfaces.h>
#include <arrow/io/memory.h>

#include "dataset/arrow_status.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<ByteSource> ByteSource::Open(const InputFile& file) {
  ASSIGN_OR_RETURN(auto arrow_file, FromArrow(file.filesystem->OpenInputFile(file.path)));
  ASSIGN_OR_RETURN(const int64_t size, FromArrow(arrow_file->GetSize()));
  return ByteSource(std::move(arrow_file), size);
}

ByteSource ByteSource::CreateFromString(std::string bytes) {
  const uint64_t size = bytes.size();
  return {arrow::io::BufferReader::FromString(std::move(bytes)), size};
}

absl::Status ByteSource::CheckRange(uint64_t offset, uint64_t byte_count) const {
  if (offset <= size_ && byte_count <= size_ - offset) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("truncated file: it has %d bytes, but %d are required at offset %d", size_,
                      byte_count, offset));
}

absl::Status ByteSource::ReadInto(uint64_t offset, std::span<char> output) const {
  RETURN_IF_ERROR(CheckRange(offset, output.size()));
  if (output.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const uint64_t byte_count,
                   FromArrow(file_->ReadAt(offset, output.size(), output.data())));
  if (byte_count == output.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the file was truncated to %d bytes while it was open", offset + byte_count));
}

absl::StatusOr<std::string> ByteSource::ReadString(uint64_t offset, uint64_t byte_count) const {
  RETURN_IF_ERROR(CheckRange(offset, byte_count));
  std::string bytes(byte_count, '\0');
  RETURN_IF_ERROR(ReadInto(offset, bytes));
  return bytes;
}

}  // namespace flashvec
