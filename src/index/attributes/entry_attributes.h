// Reads the attribute values of an entry from its list.
#pragma once

#include <cstddef>
#include <string>

#include "index/encoding/codec.h"

namespace flashvec {

// Returns the key of attribute `column_index`. `list_codec` is the result of Codec::GetListCodec.
// Reads only the bytes of `list` from ListLayout::attribute_offsets[column_index] to
// kPackedIdPadding past the end of that attribute.
std::string ReadEntryKey(const Codec& list_codec, const char* list, int column_index, size_t entry);

// Starts to load the dictionary's key for that call.
void PrefetchEntryKey(const Codec& list_codec, const char* list, int column_index, size_t entry);

}  // namespace flashvec
