#include "dataset/archive_index.h"

#include <algorithm>
#include <string_view>

#include <absl/strings/str_cat.h>
#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include "util/byte_io.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kReadBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxIndexBytes = uint64_t{64} << 20;

// `offset` and `byte_count` come from the file, so they may be invalid.
absl::StatusOr<std::string> ReadIndexBytes(const ByteSource& source, uint64_t offset,
                                           uint64_t byte_count) {
  if (offset > source.size() || byte_count > std::min(source.size() - offset, kMaxIndexBytes)) {
    return absl::DataLossError(absl::StrCat("invalid range of ", byte_count, " bytes at ", offset));
  }
  return source.ReadString(offset, byte_count);
}

template <typename T>
absl::StatusOr<T> ReadField(std::string_view record, size_t offset) {
  return ByteReader(record.substr(std::min(offset, record.size()))).ReadValue<T>();
}

absl::StatusOr<uint64_t> ReadVarint(ByteReader& reader) {
  uint64_t value = 0;
  for (int shift = 0; shift < 63; shift += 7) {
    ASSIGN_OR_RETURN(const uint8_t byte, reader.ReadValue<uint8_t>());
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return absl::DataLossError("an integer of the xz index exceeds 63 bits");
}

// The field offsets are those of section 4.3 of PKWARE's APPNOTE.TXT.
absl::StatusOr<std::string> ReadCentralDirectory(const ByteSource& source) {
  constexpr size_t kZip64LocatorBytes = 20;
  // The last record is followed by a comment of under 64 KiB.
  const uint64_t tail_size = std::min<uint64_t>(source.size(), 65 << 10);
  ASSIGN_OR_RETURN(const std::string tail, source.ReadString(source.size() - tail_size, tail_size));
  const size_t end = tail.rfind("PK\5\6");
  if (end == std::string::npos) return absl::DataLossError("no zip central directory");
  if (end >= kZip64LocatorBytes && tail.substr(end - kZip64LocatorBytes, 4) == "PK\6\7") {
    ASSIGN_OR_RETURN(const auto record_offset, ReadField<uint64_t>(tail, end - 12));
    ASSIGN_OR_RETURN(const std::string record, ReadIndexBytes(source, record_offset, 56));
    ASSIGN_OR_RETURN(const auto size, ReadField<uint64_t>(record, 40));
    ASSIGN_OR_RETURN(const auto offset, ReadField<uint64_t>(record, 48));
    return ReadIndexBytes(source, offset, size);
  }
  ASSIGN_OR_RETURN(const auto size, ReadField<uint32_t>(tail, end + 12));
  ASSIGN_OR_RETURN(const auto offset, ReadField<uint32_t>(tail, end + 16));
  return ReadIndexBytes(source, offset, size);
}

absl::StatusOr<uint64_t> ReadZip64Size(std::string_view extra_fields) {
  constexpr uint16_t kZip64Tag = 1;
  for (ByteReader reader(extra_fields);;) {
    ASSIGN_OR_RETURN(const auto tag, reader.ReadValue<uint16_t>());
    ASSIGN_OR_RETURN(const auto field_size, reader.ReadValue<uint16_t>());
    if (tag == kZip64Tag) return reader.ReadValue<uint64_t>();
    RETURN_IF_ERROR(reader.ReadBytes(field_size).status());
  }
}

absl::StatusOr<ZipMember> ReadZipMember(ByteReader& reader) {
  ASSIGN_OR_RETURN(const std::string_view header, reader.ReadBytes(46));
  if (!header.starts_with("PK\1\2")) return absl::DataLossError("invalid zip member signature");
  ZipMember member;
  ASSIGN_OR_RETURN(member.content.crc, ReadField<uint32_t>(header, 16));
  ASSIGN_OR_RETURN(member.content.size, ReadField<uint32_t>(header, 24));
  ASSIGN_OR_RETURN(const auto name_size, ReadField<uint16_t>(header, 28));
  ASSIGN_OR_RETURN(const auto extra_size, ReadField<uint16_t>(header, 30));
  ASSIGN_OR_RETURN(const auto comment_size, ReadField<uint16_t>(header, 32));
  ASSIGN_OR_RETURN(member.name, reader.ReadBytes(name_size));
  ASSIGN_OR_RETURN(const std::string_view extra_fields, reader.ReadBytes(extra_size));
  RETURN_IF_ERROR(reader.ReadBytes(comment_size).status());
  if (member.content.size == UINT32_MAX) {
    ASSIGN_OR_RETURN(member.content.size, ReadZip64Size(extra_fields));
  }
  return member;
}

}  // namespace

absl::StatusOr<std::vector<ZipMember>> ListZipMembers(const ByteSource& source) {
  ASSIGN_OR_RETURN(const std::string directory, ReadCentralDirectory(source));
  std::vector<ZipMember> members;
  for (ByteReader reader(directory); !reader.ExpectEnd().ok();) {
    ASSIGN_OR_RETURN(members.emplace_back(), ReadZipMember(reader));
  }
  return members;
}

// A stream is a header, blocks that end with their check, the index and a footer.
absl::StatusOr<std::vector<ChecksummedBlock>> ListXzBlocks(const ByteSource& source) {
  constexpr uint64_t kHeaderBytes = 12;
  constexpr uint64_t kFooterBytes = 12;
  const uint64_t footer_offset = source.size() - kFooterBytes;
  ASSIGN_OR_RETURN(const std::string footer, ReadIndexBytes(source, footer_offset, kFooterBytes));
  const bool is_crc64 = footer.ends_with("\4YZ");
  if (!is_crc64 && !footer.ends_with("\1YZ")) return absl::DataLossError("no xz footer with a CRC");
  ASSIGN_OR_RETURN(const uint64_t backward_size, ReadField<uint32_t>(footer, 4));
  const uint64_t index_size = 4 * (backward_size + 1);
  const uint64_t index_offset = footer_offset - index_size;
  ASSIGN_OR_RETURN(const std::string index, ReadIndexBytes(source, index_offset, index_size));
  ByteReader reader(std::string_view(index).substr(1));
  ASSIGN_OR_RETURN(const uint64_t block_count, ReadVarint(reader));
  const uint64_t check_size = is_crc64 ? 8 : 4;
  std::vector<ChecksummedBlock> blocks;
  uint64_t block_end = kHeaderBytes;
  while (blocks.size() < block_count) {
    ASSIGN_OR_RETURN(const uint64_t unpadded_size, ReadVarint(reader));
    block_end += (unpadded_size + 3) / 4 * 4;
    ChecksummedBlock& block = blocks.emplace_back(ChecksummedBlock{.is_crc64 = is_crc64});
    ASSIGN_OR_RETURN(block.size, ReadVarint(reader));
    ASSIGN_OR_RETURN(std::string check, ReadIndexBytes(source, block_end - check_size, check_size));
    check.resize(sizeof(block.crc));
    ASSIGN_OR_RETURN(block.crc, ReadField<uint64_t>(check, 0));
  }
  if (block_end != index_offset) return absl::DataLossError("the xz file is not one stream");
  return blocks;
}

absl::StatusOr<bool> StartsWithBlocks(const ByteSource& source,
                                      std::span<const ChecksummedBlock> blocks) {
  uint64_t offset = 0;
  for (const ChecksummedBlock& block : blocks) {
    if (block.size > source.size() - offset) return false;
    uint64_t crc = 0;
    for (const uint64_t end = offset + block.size; offset < end;) {
      ASSIGN_OR_RETURN(const std::string bytes,
                       source.ReadString(offset, std::min(kReadBytes, end - offset)));
      const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
      crc = block.is_crc64 ? crc64_ecma_refl(crc, data, bytes.size())
                           : crc32_gzip_refl(static_cast<uint32_t>(crc), data, bytes.size());
      offset += bytes.size();
    }
    if (crc != block.crc) return false;
  }
  return true;
}

}  // namespace flashvec
