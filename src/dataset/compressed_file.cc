#include "dataset/compressed_file.h"

#include <algorithm>
#include <filesystem>
#include <iterator>
#include <map>
#include <memory>
#include <regex>
#include <string>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <arrow/buffer.h>
#include <arrow/io/buffered.h>
#include <arrow/io/compressed.h>
#include <arrow/util/compression.h>

#include "dataset/archive_index.h"
#include "dataset/arrow_status.h"
#include "dataset/file_format.h"
#include "dataset/input_listing.h"
#include "dataset/line_cursor.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using arrow::Compression;

constexpr int64_t kBlockBytes = int64_t{4} << 20;

// The gzip codec also reads zlib, which Hadoop names .deflate.
constexpr std::pair<std::string_view, Compression::type> kCompressionsByExtension[] = {
    {".br", Compression::BROTLI},     {".bz2", Compression::BZ2},   {".bzip2", Compression::BZ2},
    {".deflate", Compression::GZIP},  {".gz", Compression::GZIP},   {".gzip", Compression::GZIP},
    {".lz4", Compression::LZ4_FRAME}, {".zlib", Compression::GZIP}, {".zst", Compression::ZSTD},
    {".zstd", Compression::ZSTD},     {".tbz2", Compression::BZ2},  {".tgz", Compression::GZIP},
    {".tzst", Compression::ZSTD},
};

std::optional<Compression::type> FindCompression(std::string_view file_path) {
  for (const auto& [extension, compression] : kCompressionsByExtension) {
    if (absl::EndsWithIgnoreCase(file_path, extension)) return compression;
  }
  return std::nullopt;
}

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

absl::StatusOr<bool> DecompressesToPrefix(const ByteSource& compressed,
                                          Compression::type compression, const ByteSource& copy) {
  uint64_t offset = 0;
  const auto compare_block = [&](std::string_view block) -> absl::StatusOr<bool> {
    if (block.size() > copy.size() - offset) return false;
    ASSIGN_OR_RETURN(const std::string bytes, copy.ReadString(offset, block.size()));
    offset += block.size();
    return bytes == block;
  };
  return DecompressBlocks(compressed, compression, compare_block);
}

// Returns the paths that the content of `file` may have been decompressed to.
std::vector<std::string> ListCopyPaths(const InputFile& file) {
  const std::string stem(StripCompressionExtension(file.path));
  std::vector<std::string> paths = {stem};
  if (GetFileFormat(stem).ok()) return paths;
  for (const std::string_view extension : ListFormatExtensions()) {
    paths.push_back(absl::StrCat(stem, extension));
  }
  return paths;
}

// Whether `is_copy` accepts one of the regular files among `paths`.
absl::StatusOr<bool> ContainsCopy(
    const InputFile& compressed_file, std::span<const std::string> paths,
    absl::FunctionRef<absl::StatusOr<bool>(const ByteSource&)> is_copy) {
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const auto info, FromArrow(compressed_file.filesystem->GetFileInfo(path)));
    if (!info.IsFile()) continue;
    ASSIGN_OR_RETURN(const ByteSource copy, ByteSource::Open({compressed_file.filesystem, path}));
    ASSIGN_OR_RETURN(const bool is_accepted, is_copy(copy));
    if (is_accepted) return true;
  }
  return false;
}

// The content of a member is not read, so it may hold rows unless it is a known kind of side file.
bool CanMemberHoldRows(const std::string& name) {
  static const std::regex kSideFileName(
      "readme|licen[cs]e|notice|copying|authors|changelog|version|makefile|dockerfile|"
      R"((.*[-_.])?(config|schema|meta(data)?|manifest|info|stat(istic)?s|tokenizer|vocab)\.json)",
      std::regex::icase);
  if (IsHidden(arrow::fs::FileInfo(name)) || std::regex_match(name, kSideFileName)) return false;
  return CanHoldVectors(StripCompressionExtension(name)) || IsPartName(name);
}

absl::StatusOr<bool> IsZipExtracted(const InputFile& file, const ByteSource& source,
                                    std::span<const std::string> selected_paths) {
  using std::filesystem::path;
  const absl::StatusOr<std::vector<ZipMember>> members = ListZipMembers(source);
  if (absl::IsDataLoss(members.status())) return false;
  RETURN_IF_ERROR(members.status());
  const path stem = StripCompressionExtension(file.path);
  std::map<path, std::vector<std::string_view>> selected_paths_by_name;
  for (const std::string& selected_path : selected_paths) {
    selected_paths_by_name[path(selected_path).filename()].push_back(selected_path);
  }
  for (const ZipMember& member : *members) {
    const path name = path(member.name).lexically_normal().relative_path();
    if (member.content.size == 0 || !CanMemberHoldRows(name.filename())) continue;
    // Some tools extract into a directory named like the archive, or omit the member's directories.
    std::vector<std::string> paths = {stem.parent_path() / name, stem / name,
                                      stem.parent_path() / name.filename()};
    std::vector<std::string_view> namesakes = selected_paths_by_name[name.filename()];
    // The likeliest copy is read first, whether or not the archive's root directory was kept.
    const std::string suffix = name.native().substr(name.native().find('/') + 1);
    std::ranges::stable_partition(
        namesakes, [&](std::string_view namesake) { return namesake.ends_with(suffix); });
    paths.insert(paths.end(), namesakes.begin(), namesakes.end());
    std::ranges::move(ListCopyPaths(file), std::back_inserter(paths));
    ASSIGN_OR_RETURN(const bool is_extracted,
                     ContainsCopy(file, paths, [&](const ByteSource& copy) {
                       return StartsWithBlocks(copy, {&member.content, 1});
                     }));
    if (!is_extracted) return false;
  }
  return true;
}

}  // namespace

absl::Status ReadDecompressedBlocks(std::string_view path, const ByteSource& source,
                                    absl::FunctionRef<bool(std::string_view)> consume_block) {
  if (const std::optional<Compression::type> compression = FindCompression(path)) {
    return DecompressBlocks(source, *compression, consume_block).status();
  }
  if (StripCompressionExtension(path) != path) return absl::OkStatus();
  for (uint64_t offset = 0; offset < source.size(); offset += kBlockBytes) {
    ASSIGN_OR_RETURN(
        const std::string block,
        source.ReadString(offset, std::min<uint64_t>(kBlockBytes, source.size() - offset)));
    if (!consume_block(block)) break;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<ByteSource>> DecompressMetadata(std::string_view path,
                                                             const ByteSource& source) {
  const std::optional<Compression::type> compression = FindCompression(path);
  if (!compression || source.size() == 0 || source.size() > kMaxLineBytes) return std::nullopt;
  std::string text;
  ASSIGN_OR_RETURN(const bool is_complete,
                   DecompressBlocks(source, *compression, [&](std::string_view block) {
                     return text.append(block).size() < kMaxLineBytes;
                   }));
  if (!is_complete) return std::nullopt;
  return ByteSource::CreateFromString(std::move(text));
}

absl::StatusOr<bool> HasDecompressedCopy(const InputFile& file, const ByteSource& source,
                                         std::span<const std::string> selected_paths) {
  if (absl::EndsWithIgnoreCase(file.path, ".zip")) {
    return IsZipExtracted(file, source, selected_paths);
  }
  if (absl::EndsWithIgnoreCase(file.path, ".xz")) {
    const absl::StatusOr<std::vector<ChecksummedBlock>> blocks = ListXzBlocks(source);
    if (absl::IsDataLoss(blocks.status())) return false;
    RETURN_IF_ERROR(blocks.status());
    return ContainsCopy(file, ListCopyPaths(file),
                        [&](const ByteSource& copy) { return StartsWithBlocks(copy, *blocks); });
  }
  const std::optional<Compression::type> compression = FindCompression(file.path);
  if (!compression) return false;
  return ContainsCopy(file, ListCopyPaths(file), [&](const ByteSource& copy) {
    return DecompressesToPrefix(source, *compression, copy);
  });
}

}  // namespace flashvec
