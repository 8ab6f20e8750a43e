// Writes and checks lists, the fixed-size unit that a query reads; see docs/internals/format.md. A
// list is self-contained: scanning it takes only the Codec. All functions are thread-safe, and list
// buffers need no alignment.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "index/encoding/codec.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

struct ListEntry {
  uint64_t id = 0;
  // The row of the entry's vector in the matrix given to EncodeList.
  uint32_t row = 0;
  // True for exactly one of the entries that a version has for `id`.
  bool is_primary = false;
};

// Overwrites all codec.list_bytes() bytes of `list`. `entries` has at most codec.list_capacity()
// elements, possibly none, with distinct ids that fit in codec.id_bits(). `vectors` are canonical.
// The bytes depend neither on the order of `entries` nor on the CPU. `attribute_codes` are
// [row of `vectors`, attribute]. `codec` is version_codec.GetListCodec for the entries and
// `is_precise`.
void EncodeList(const Codec& version_codec, uint64_t list_set_id, ListId list_id,
                std::span<const ListEntry> entries, MatrixView vectors, std::span<char> list,
                std::span<const uint64_t> attribute_codes = {}, bool is_precise = false);

// Returns DATA_LOSS, naming what differs, unless `list` has the codec's size, an intact checksum, a
// well-formed header and the given identity. Any bytes are safe to pass, and bytes that it accepts
// are safe to decode and scan. Does not allocate on success.
absl::Status VerifyList(const Codec& codec, uint64_t list_set_id, ListId list_id,
                        std::span<const char> list);

struct ListIds {
  // The primaries come first.
  std::vector<uint64_t> ids;
  size_t primary_count = 0;
  bool is_precise = false;

  std::span<const uint64_t> primaries() const { return {ids.data(), primary_count}; }
};

// `list` must have passed VerifyList.
ListIds DecodeListIds(const Codec& version_codec, std::span<const char> list);

}  // namespace flashvec
