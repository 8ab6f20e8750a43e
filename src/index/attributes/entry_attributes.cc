#include "index/attributes/entry_attributes.h"

#include <vector>

#include "index/attributes/attribute_dictionary.h"
#include "index/encoding/attribute_layout.h"
#include "util/prefetch.h"

namespace flashvec {

void PrefetchEntryKey(const Codec& list_codec, const char* list, int column_index, size_t entry) {
  const pb::AttributeColumn& column = list_codec.ToProto().attributes(column_index);
  if (column.is_integer_range() || IsListColumn(column)) return;
  const uint64_t code =
      AttributeLayout(column, list_codec.list_capacity())
          .ReadCode(list + list_codec.layout().attribute_offsets[column_index], entry);
  if (code == 0 || code > column.max_code()) return;
  Prefetch(&column.keys(static_cast<int>(code - 1)), sizeof(std::string));
}

std::string ReadEntryKey(const Codec& list_codec, const char* list, int column_index,
                         size_t entry) {
  const pb::AttributeColumn& column = list_codec.ToProto().attributes(column_index);
  const AttributeLayout layout(column, list_codec.list_capacity());
  const char* bytes = list + list_codec.layout().attribute_offsets[column_index];
  const uint64_t code = layout.ReadCode(bytes, entry);
  if (!IsListColumn(column) || code == 0) return DecodeKey(column, code);
  std::vector<std::string> elements;
  for (const uint64_t element : GetLongList(column, code)) {
    elements.push_back(DecodeKey(column, element));
  }
  for (size_t slot = 0; slot < layout.slot_count(); ++slot) {
    const uint64_t element = layout.ReadSlot(bytes, entry, slot);
    if (element == 0) break;
    elements.push_back(DecodeKey(column, element));
  }
  return MakeListKey(elements).value_or("");
}

}  // namespace flashvec
