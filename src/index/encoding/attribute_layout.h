// The packed codes of one attribute, in a list or in a summary; see docs/internals/format.md.
//
// Each entry has one code. That of an attribute with lists is 0 for a null, kInlineListCode if the
// entry's slots have the elements, and otherwise kFirstLongListCode plus an index into
// pb::ListValues. The slots of all entries follow the codes, and an unused slot is 0.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "flashvec/internal/codec.pb.h"
#include "index/encoding/packed_ids.h"

namespace flashvec {

inline constexpr uint64_t kInlineListCode = 1;
inline constexpr uint64_t kFirstLongListCode = 2;

class AttributeLayout {
 public:
  AttributeLayout(const pb::AttributeColumn& column, size_t entry_capacity)
      : code_bits_(GetIdWidth(column.has_list_values()
                                  ? kInlineListCode + column.list_values().list_ends_size()
                                  : column.max_code())),
        slot_bits_(GetIdWidth(column.max_code())),
        slot_count_(column.list_values().slot_count()),
        slots_offset_(GetPackedIdBytes(entry_capacity, code_bits_)),
        byte_count_(slots_offset_ + GetPackedIdBytes(entry_capacity * slot_count_, slot_bits_)) {}

  size_t slot_count() const { return slot_count_; }
  // Without kPackedIdPadding.
  size_t byte_count() const { return byte_count_; }
  size_t GetBitsPerEntry() const { return code_bits_ + slot_count_ * slot_bits_; }

  uint64_t ReadCode(const char* bytes, size_t entry) const {
    return ReadPackedId(bytes, code_bits_, entry);
  }
  uint64_t ReadSlot(const char* bytes, size_t entry, size_t slot) const {
    return ReadPackedId(bytes + slots_offset_, slot_bits_, entry * slot_count_ + slot);
  }

  // `codes` start with the entry's code and its slots. The entry must be zero.
  void WriteEntry(std::span<const uint64_t> codes, size_t entry, char* bytes) const {
    WritePackedId(codes[0], code_bits_, entry, bytes);
    for (size_t slot = 0; slot < slot_count_; ++slot) {
      WritePackedId(codes[1 + slot], slot_bits_, entry * slot_count_ + slot, bytes + slots_offset_);
    }
  }

 private:
  size_t code_bits_;
  size_t slot_bits_;
  size_t slot_count_;
  size_t slots_offset_;
  size_t byte_count_;
};

// The unpacked codes of a row are the code and the slots of each attribute. Returns the index of
// the code of attribute `column_index`, or their number for columns.size().
inline size_t GetFirstCodeIndex(
    const google::protobuf::RepeatedPtrField<pb::AttributeColumn>& columns, int column_index) {
  size_t index = column_index;
  for (int i = 0; i < column_index; ++i) index += columns[i].list_values().slot_count();
  return index;
}

inline size_t CountCodesPerRow(
    const google::protobuf::RepeatedPtrField<pb::AttributeColumn>& columns) {
  return GetFirstCodeIndex(columns, columns.size());
}

// Whether the fields of `column` are consistent, which makes it safe to use.
bool IsValidAttributeColumn(const pb::AttributeColumn& column);

}  // namespace flashvec
