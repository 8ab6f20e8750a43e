#include "index/scan/tuple_collector.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>
#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/entry_attributes.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"

namespace flashvec {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{1} << 20;

}  // namespace

void TupleCollector::Reset(const Codec& codec, std::span<const uint32_t> column_indices) {
  codec_ = &codec;
  column_indices_ = column_indices;
  ReleaseLists();
}

void TupleCollector::AddList(std::span<const char> list) {
  if (column_indices_.empty()) return;
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = codec_->GetListCodec(header);
  const ListLayout& layout = codec.layout();
  bytes_.resize(std::max(bytes_.size(), layout.ids_offset));
  lists_.push_back({&codec, bytes_.size() - layout.ids_offset, header.entry_count});
  bytes_.insert(bytes_.end(), list.data() + layout.ids_offset, list.data() + layout.required_bytes);
}

void TupleCollector::CollectTuples(std::span<const uint64_t> ids, TupleVector& tuples) const {
  tuples.Clear();
  if (column_indices_.empty()) return;
  struct Location {
    uint32_t list_index = 0;
    uint32_t entry = 0;
  };
  absl::flat_hash_map<uint64_t, Location> locations(2 * ids.size());
  for (const uint64_t id : ids) locations.try_emplace(id);
  for (uint32_t list_index = 0; list_index < lists_.size(); ++list_index) {
    const StoredList& list = lists_[list_index];
    const char* packed_ids = &bytes_[list.offset + list.codec->layout().ids_offset];
    const size_t id_bits = list.codec->id_bits();
    for (uint32_t entry = 0; entry < list.entry_count; ++entry) {
      const auto location = locations.find(ReadPackedId(packed_ids, id_bits, entry));
      if (location != locations.end()) location->second = {list_index, entry};
    }
  }
  for (const uint64_t id : ids) {
    const auto [list_index, entry] = locations.find(id)->second;
    const StoredList& list = lists_[list_index];
    for (const uint32_t column_index : column_indices_) {
      CHECK_OK(AppendKey(
          ReadEntryKey(*list.codec, &bytes_[list.offset], static_cast<int>(column_index), entry),
          tuples.bytes));
    }
    tuples.EndTuple();
  }
}

void TupleCollector::ReleaseLists() {
  lists_.clear();
  bytes_.clear();
  if (bytes_.capacity() > kMaxRetainedBytes) bytes_.shrink_to_fit();
}

}  // namespace flashvec
