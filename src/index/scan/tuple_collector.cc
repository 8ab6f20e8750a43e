#include "index/scan/tuple_collector.h"

#include <algorithm>
#include <ranges>

#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/entry_attributes.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "index/scan/id_table.h"

namespace flashvec {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
// The keys of a large dictionary are rarely in the CPU's cache.
constexpr size_t kPrefetchBatchSize = 64;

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

void TupleCollector::CollectTuples(std::span<const uint64_t> ids, TupleVector& tuples,
                                   size_t max_bytes) const {
  tuples.Clear();
  if (column_indices_.empty()) return;
  struct Location {
    uint32_t list_index = 0;
    uint32_t entry = 0;
  };
  thread_local IdTable id_table;
  id_table.Assign(ids);
  std::vector<Location> locations(ids.size());
  for (uint32_t list_index = 0; list_index < lists_.size(); ++list_index) {
    const StoredList& list = lists_[list_index];
    const auto get_id = [packed_ids = &bytes_[list.offset + list.codec->layout().ids_offset],
                         id_bits = list.codec->id_bits()](size_t entry) {
      return ReadPackedId(packed_ids, id_bits, entry);
    };
    id_table.FindIds(list.entry_count, get_id,
                     [&](uint32_t entry, size_t index) { locations[index] = {list_index, entry}; });
  }
  for (size_t i = 0; i < locations.size() && tuples.bytes.size() <= max_bytes; ++i) {
    if (i % kPrefetchBatchSize == 0) {
      for (const auto [list_index, entry] :
           std::span(locations).subspan(i) | std::views::take(kPrefetchBatchSize)) {
        const StoredList& list = lists_[list_index];
        for (const uint32_t column_index : column_indices_) {
          PrefetchEntryKey(*list.codec, &bytes_[list.offset], static_cast<int>(column_index),
                           entry);
        }
      }
    }
    const auto [list_index, entry] = locations[i];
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
