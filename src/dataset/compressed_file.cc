#include "dataset/compressed_file.h"

#include <memory>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/io/buffered.h>
#include <arrow/io/compressed.h>
#include <arrow/util/compression.h>

#include "dataset/arrow_status.h"
#include "dataset/line_cursor.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::Compression;

constexpr int64_t kBlockBytes = int64_t{4} << 20;
// Bounds the headers of an archive of one file.
constexpr uint64_t kMaxArchiveOverheadBytes = 512;

constexpr std::pair<std::string_view, Compression::type> kCompressionsByExtension[] = {
    {".br", Compression::BROTLI}, {".bz2", Compression::BZ2},   {".bzip2", Compression::BZ2},
    {".gz", Compression::GZIP},   {".gzip", Compression::GZIP}, {".zst", Compression::ZSTD},
    {".zstd", Compression::ZSTD},
};

// Returns false if `source` is malformed, or as soon as `accept_block` does.
absl::StatusOr<bool> DecompressBlocks(
    const ByteSource& source, Compression::type compression,
    absl::FunctionRef<absl::StatusOr<bool>(std::string_view)> accept_block) {
  ASSIGN_OR_RETURN(const auto codec, FromArrow(arrow::util::Codec::Create(compression)));
  ASSIGN_OR_RETURN(std::shared_ptr<arrow::io::InputStream> stream,
                   FromArrow(arrow::io::RandomAccessFile::GetStream(
                       source.arrow_file(), 0, static_cast<int64_t>(source.size()))));
  ASSIGN_OR_RETURN(stream, FromArrow(arrow::io::BufferedInputStream::Create(
                               kBlockBytes, arrow::default_memory_pool(), stream)));
  ASSIGN_OR_RETURN(stream, FromArrow(arrow::io::CompressedInputStream::Make(codec.get(), stream)));
  while (true) {
    const auto block = stream->Read(kBlockBytes);
    if (IsTransportError(block.status())) return FromArrow(block.status());
    if (!block.ok() || (*block)->size() == 0) return block.ok();
    ASSIGN_OR_RETURN(const bool is_accepted, accept_block(std::string_view(**block)));
    if (!is_accepted) return false;
  }
}

}  // namespace

absl::StatusOr<std::optional<ByteSource>> DecompressMetadata(const ByteSource& source) {
  if (source.size() == 0 || source.size() > kMaxLineBytes) return std::nullopt;
  std::string text;
  ASSIGN_OR_RETURN(const bool is_complete,
                   DecompressBlocks(source, Compression::GZIP, [&](std::string_view block) {
                     return text.append(block).size() < kMaxLineBytes;
                   }));
  if (!is_complete) return std::nullopt;
  return ByteSource::CreateFromString(std::move(text));
}

absl::StatusOr<bool> IsCompressedCopy(const ByteSource& compressed, std::string_view extension,
                                      const ByteSource& original) {
  uint64_t offset = 0;
  const auto compare_block = [&](std::string_view block) -> absl::StatusOr<bool> {
    if (block.size() > original.size() - offset) return false;
    ASSIGN_OR_RETURN(const std::string bytes, original.ReadString(offset, block.size()));
    offset += block.size();
    return bytes == block;
  };
  for (const auto& [known_extension, compression] : kCompressionsByExtension) {
    if (absl::EqualsIgnoreCase(extension, known_extension)) {
      return DecompressBlocks(compressed, compression, compare_block);
    }
  }
  // Incompressible bytes grow, by a factor that depends on the format.
  return compressed.size() <= 2 * original.size() + kMaxArchiveOverheadBytes;
}

}  // namespace flashvec
