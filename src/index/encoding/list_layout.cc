#include "index/encoding/list_layout.h"

#include <algorithm>

#include <isa-l/crc.h>

#include "index/encoding/attribute_layout.h"
#include "index/encoding/fixed_point_encoding.h"
#include "index/encoding/packed_ids.h"
#include "index/encoding/residual_format.h"
#include "util/hash.h"

namespace flashvec {

size_t GetCodeBytes(const pb::Codec& codec) {
  if (codec.encoding() == pb::ENCODING_RESIDUAL) return codec.code_words() * sizeof(uint32_t);
  if (codec.raw_type() == pb::RAW_TYPE_FIXED20) {
    return FixedPointLayout(codec.dimension(), /*capacity=*/1).end_offset;
  }
  return codec.dimension() * (codec.raw_type() == pb::RAW_TYPE_FLOAT32 ? sizeof(float) : 1);
}

ListLayout ComputeListLayout(const pb::Codec& codec) {
  const size_t capacity = codec.list_capacity();
  const bool is_residual = codec.encoding() == pb::ENCODING_RESIDUAL;
  const size_t quad_count = is_residual ? GetQuadCount(codec.dimension()) : 0;
  const size_t field_count = is_residual ? GetMaxFieldCount(codec) : 0;
  const size_t factor_bytes = is_residual ? codec.factor_bytes() : 0;

  ListLayout layout;
  layout.factors_offset = ListLayout::kCodesOffset + capacity * GetCodeBytes(codec);
  layout.reference_offset = layout.factors_offset + capacity * factor_bytes;
  layout.fields_offset = layout.reference_offset + quad_count * kQuadSize * sizeof(int16_t);
  if (!is_residual && codec.raw_type() == pb::RAW_TYPE_FIXED20) {
    layout.fields_offset += codec.dimension() * sizeof(float);
  }
  layout.ids_offset = layout.fields_offset + field_count * sizeof(Field);
  size_t end_offset = layout.ids_offset + GetPackedIdBytes(capacity, codec.id_bits());
  for (const pb::AttributeColumn& column : codec.attributes()) {
    layout.attribute_offsets.push_back(end_offset);
    end_offset += AttributeLayout(column, capacity).byte_count();
  }
  if (!codec.attributes().empty()) end_offset += kPackedIdPadding;
  layout.required_bytes =
      std::max(end_offset, layout.reference_offset + kMaxLaneCount * sizeof(uint32_t));
  return layout;
}

uint32_t ComputeListChecksum(std::span<const char> list) {
  const std::span<const char> covered = list.subspan(sizeof(ListHeader::checksum));
  if (LoadUnaligned<uint32_t>(covered.data()) != kCrcListMagic) {
    return static_cast<uint32_t>(HashBytes({covered.data(), covered.size()}));
  }
  // ISA-L only reads the buffer, and leaves the two inversions of CRC32C to the caller.
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(covered.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(covered.size()), ~0U);
}

}  // namespace flashvec
