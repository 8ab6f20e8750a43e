#include "index/encoding/list_format.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/encoding/attribute_layout.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/encoding/raw_encoding.h"
#include "index/encoding/residual_encoder.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

void WriteIds(const Codec& codec, std::span<const ListEntry> entries, std::span<char> list) {
  const size_t byte_count = GetPackedIdBytes(entries.size(), codec.id_bits());
  std::vector<char> packed(byte_count + kPackedIdPadding);
  for (size_t i = 0; i < entries.size(); ++i) {
    CHECK(std::cmp_less_equal(std::bit_width(entries[i].id), codec.id_bits())) << entries[i].id;
    WritePackedId(entries[i].id, codec.id_bits(), i, packed.data());
  }
  std::memcpy(list.data() + codec.layout().ids_offset, packed.data(), byte_count);
}

void WriteAttributeCodes(const Codec& codec, std::span<const ListEntry> entries,
                         std::span<const uint64_t> codes, std::span<char> list) {
  const auto& columns = codec.ToProto().attributes();
  const size_t codes_per_row = CountCodesPerRow(columns);
  for (int column = 0; column < columns.size(); ++column) {
    const AttributeLayout layout(columns[column], codec.list_capacity());
    const size_t first_index = GetFirstCodeIndex(columns, column);
    for (size_t i = 0; i < entries.size(); ++i) {
      layout.WriteEntry(codes.subspan(entries[i].row * codes_per_row + first_index), i,
                        &list[codec.layout().attribute_offsets[column]]);
    }
  }
}

// Returns the defect of a list that has the codec's size.
absl::Status CheckContents(const Codec& version_codec, uint64_t list_set_id, ListId list_id,
                           std::span<const char> list) {
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = version_codec.GetListCodec(header);
  if (const uint32_t checksum = ComputeListChecksum(list); checksum != header.checksum) {
    return absl::DataLossError(
        absl::StrFormat("checksum is %08x; the header has %08x", checksum, header.checksum));
  }
  const bool is_precise = &codec == version_codec.GetPreciseListCodec();
  if (header.magic != kListMagic && header.magic != kCrcListMagic && !is_precise) {
    return absl::DataLossError(
        absl::StrFormat("magic number is %08x; expected %08x", header.magic, kListMagic));
  }
  if (header.list_set_id != list_set_id) {
    return absl::DataLossError(
        absl::StrFormat("list_set_id is %016x; expected %016x", header.list_set_id, list_set_id));
  }
  if (const ListId stored_id = ListId::Unpack(header.packed_list_id); stored_id != list_id) {
    return absl::DataLossError(
        absl::StrFormat("the header names list %d:%d", stored_id.partition, stored_id.index));
  }
  if (header.entry_count > codec.list_capacity() || header.primary_count > header.entry_count) {
    return absl::DataLossError(
        absl::StrFormat("entry_count is %d and primary_count is %d; list_capacity is %d",
                        header.entry_count, header.primary_count, codec.list_capacity()));
  }
  if (codec.encoding() == kRawEncoding || header.entry_count == 0) return absl::OkStatus();
  return CheckResidualList(codec, header.residual, list.data());
}

}  // namespace

void EncodeList(const Codec& version_codec, uint64_t list_set_id, ListId list_id,
                std::span<const ListEntry> entries, MatrixView vectors, std::span<char> list,
                std::span<const uint64_t> attribute_codes, bool is_precise) {
  const auto primary_count = std::ranges::count_if(entries, &ListEntry::is_primary);
  ListHeader header{.magic = is_precise ? kPreciseListMagic : kListMagic,
                    .list_set_id = list_set_id,
                    .packed_list_id = list_id.Pack(),
                    .entry_count = static_cast<uint32_t>(entries.size()),
                    .primary_count = static_cast<uint32_t>(primary_count)};
  const Codec& codec = version_codec.GetListCodec(header);
  CHECK_EQ(attribute_codes.size(),
           vectors.row_count() * CountCodesPerRow(codec.ToProto().attributes()));
  CHECK_EQ(list.size(), codec.list_bytes());
  CHECK_LE(entries.size(), codec.list_capacity());
  std::vector<ListEntry> sorted(entries.begin(), entries.end());
  std::ranges::sort(sorted, {},
                    [](const ListEntry& entry) { return std::pair(!entry.is_primary, entry.id); });

  Matrix members(0, codec.dimension());
  members.ReserveRows(sorted.size());
  for (const ListEntry& entry : sorted) {
    CHECK_EQ(vectors.dimension(), codec.dimension());
    CHECK_LT(entry.row, vectors.row_count());
    members.AppendRow(vectors.row(entry.row));
  }

  std::ranges::fill(list, 0);
  if (codec.encoding() == kRawEncoding) {
    EncodeRawEntries(codec, members, list.data());
  } else if (!sorted.empty()) {
    header.residual = EncodeResidualEntries(codec, members, list.data());
  }
  WriteIds(codec, sorted, list);
  WriteAttributeCodes(codec, sorted, attribute_codes, list);
  StoreUnaligned(header, list.data());
  StoreUnaligned(ComputeListChecksum(list), list.data());
}

absl::Status VerifyList(const Codec& codec, uint64_t list_set_id, ListId list_id,
                        std::span<const char> list) {
  absl::Status status = list.size() == codec.list_bytes()
                            ? CheckContents(codec, list_set_id, list_id, list)
                            : absl::DataLossError(absl::StrFormat("size is %d bytes; expected %d",
                                                                  list.size(), codec.list_bytes()));
  if (status.ok()) return status;
  return absl::DataLossError(
      absl::StrFormat("list %d:%d: %s", list_id.partition, list_id.index, status.message()));
}

ListIds DecodeListIds(const Codec& version_codec, std::span<const char> list) {
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = version_codec.GetListCodec(header);
  const size_t byte_count = GetPackedIdBytes(header.entry_count, codec.id_bits());
  std::vector<char> packed(byte_count + kPackedIdPadding);
  std::memcpy(packed.data(), list.data() + codec.layout().ids_offset, byte_count);

  ListIds result{.primary_count = header.primary_count,
                 .is_precise = header.magic == kPreciseListMagic};
  result.ids.reserve(header.entry_count);
  for (size_t i = 0; i < header.entry_count; ++i) {
    result.ids.push_back(ReadPackedId(packed.data(), codec.id_bits(), i));
  }
  return result;
}

}  // namespace flashvec
