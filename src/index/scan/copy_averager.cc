#include "index/scan/copy_averager.h"

#include <algorithm>
#include <bit>

#include "index/encoding/packed_ids.h"
#include "util/grow_to.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/scan/copy_averager.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Buffers = CopyAverager::Buffers;

constexpr size_t kChunkSize = 512;

template <typename Id>
using IdTag = hn::CappedTag<Id, 64 / sizeof(Id)>;

// ReadPackedId for one vector of each group of ids. A group starts at a byte boundary.
template <typename Id>
class IdUnpacker {
 public:
  using Ids = hn::Vec<IdTag<Id>>;
  static constexpr size_t kLanes = hn::MaxLanes(IdTag<Id>());
  static constexpr size_t kGroupSize = std::max<size_t>(8, kLanes);

  HWY_INLINE void Initialize(size_t id_bits, size_t first_index) {
    constexpr size_t kWordBits = 8 * sizeof(Id);
    const IdTag<Id> tag;
    first_byte_ = first_index * id_bits / 8;
    const Ids bits = hn::MulAdd(hn::Iota(tag, 0), hn::Set(tag, id_bits),
                                hn::Set(tag, first_index * id_bits % 8));
    word_indices_ = hn::ShiftRight<std::countr_zero(kWordBits)>(bits);
    low_shifts_ = hn::And(bits, hn::Set(tag, kWordBits - 1));
    high_shifts_ = hn::AndNot(bits, hn::Set(tag, kWordBits - 1));
    mask_ = hn::Set(tag, UINT64_MAX >> (64 - id_bits));
  }

  HWY_INLINE Ids UnpackIds(const char* group) const {
    const Ids low_words = LoadWords(group + first_byte_);
    const Ids high_words = LoadWords(group + first_byte_ + sizeof(Id));
    return hn::And(mask_, hn::Or(hn::Shr(low_words, low_shifts_),
                                 hn::Shl(hn::ShiftLeft<1>(high_words), high_shifts_)));
  }

 private:
  HWY_INLINE Ids LoadWords(const char* bytes) const {
    const IdTag<Id> tag;
    const auto words =
        hn::LoadU(hn::Repartition<uint8_t, IdTag<Id>>(), reinterpret_cast<const uint8_t*>(bytes));
    return hn::TableLookupLanes(hn::BitCast(tag, words), hn::IndicesFromVec(tag, word_indices_));
  }

  Ids word_indices_;
  Ids low_shifts_;
  Ids high_shifts_;
  Ids mask_;
  size_t first_byte_;
};

// Writes the entries in the range, and returns their number.
template <typename Id>
HWY_INLINE size_t SelectEntries(std::span<const float> distances, const char* packed_ids,
                                size_t id_bits, float min_distance, float max_distance,
                                Id* selected_ids, hwy::MakeFloat<Id>* selected_distances) {
  using Unpacker = IdUnpacker<Id>;
  const IdTag<Id> id_tag;
  const hn::RebindToFloat<IdTag<Id>> tag;
  Unpacker unpackers[Unpacker::kGroupSize / Unpacker::kLanes];
  for (size_t i = 0; i < std::size(unpackers); ++i) {
    unpackers[i].Initialize(id_bits, i * Unpacker::kLanes);
  }
  size_t count = 0;
  for (size_t i = 0; i < distances.size(); packed_ids += Unpacker::kGroupSize / 8 * id_bits) {
    HWY_UNROLL(2)
    for (const Unpacker& unpacker : unpackers) {
      const auto floats = hn::LoadU(hn::Rebind<float, IdTag<Id>>(), &distances[i]);
      hn::Vec<decltype(tag)> values;
      if constexpr (sizeof(Id) == sizeof(float)) {
        values = floats;
      } else {
        values = hn::PromoteTo(tag, floats);
      }
      const auto mask = hn::And(hn::Ge(values, hn::Set(tag, min_distance)),
                                hn::Le(values, hn::Set(tag, max_distance)));
      const auto ids = hn::Compress(unpacker.UnpackIds(packed_ids), hn::RebindMask(id_tag, mask));
      hn::StoreU(hn::Compress(values, mask), tag, selected_distances + count);
      hn::StoreU(ids, id_tag, selected_ids + count);
      count += hn::CountTrue(tag, mask);
      i += Unpacker::kLanes;
    }
  }
  return count;
}

template <typename Id>
HWY_FLATTEN void AddEntriesKernel(std::span<const float> distances, const char* packed_ids,
                                  size_t id_bits, float min_distance, float max_distance,
                                  Buffers& buffers) {
  Id ids[kChunkSize];
  hwy::MakeFloat<Id> values[kChunkSize];
  const auto add_distance = [totals = reinterpret_cast<char*>(buffers.totals.data()), &values](
                                size_t i, size_t index) {
    using Pair = double __attribute__((vector_size(2 * sizeof(double))));
    char* pair = totals + index * sizeof(Pair);
    StoreUnaligned(LoadUnaligned<Pair>(pair) + Pair{values[i], 1}, pair);
  };
  for (size_t first = 0; first < distances.size(); first += kChunkSize) {
    const size_t count = SelectEntries(
        distances.subspan(first, std::min(kChunkSize, distances.size() - first)),
        packed_ids + first / 8 * id_bits, id_bits, min_distance, max_distance, ids, values);
    buffers.id_table.Insert(std::span(ids, count), add_distance);
  }
}

void ComputeMeansKernel(const double* totals, size_t id_count, float* means) {
  const hn::CappedTag<double, kMaxLaneCount> tag;
  const hn::Rebind<float, decltype(tag)> float_tag;
  for (size_t i = 0; i < id_count; i += hn::Lanes(tag)) {
    hn::Vec<decltype(tag)> sums;
    hn::Vec<decltype(tag)> counts;
    hn::LoadInterleaved2(tag, totals + 2 * i, sums, counts);
    hn::StoreU(hn::DemoteTo(float_tag, hn::Div(sums, counts)), float_tag, means + i);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT_T(AddNarrowEntries, AddEntriesKernel<uint32_t>);
HWY_EXPORT_T(AddWideEntries, AddEntriesKernel<uint64_t>);
HWY_EXPORT(ComputeMeansKernel);

}  // namespace

void CopyAverager::Reset(size_t expected_id_count) {
  std::fill_n(buffers_.totals.begin(), 2 * ids().size(), 0);
  buffers_.id_table.Reset(expected_id_count);
}

void CopyAverager::AddEntries(std::span<const float> distances, const char* packed_ids,
                              size_t id_bits, float min_distance, float max_distance) {
  GrowTo(2 * (ids().size() + distances.size() + kMaxLaneCount), buffers_.totals);
  const auto add_entries = id_bits <= 32 ? HWY_DYNAMIC_POINTER_T(AddNarrowEntries)
                                         : HWY_DYNAMIC_POINTER_T(AddWideEntries);
  add_entries(distances, packed_ids, id_bits, min_distance, max_distance, buffers_);
}

std::span<const float> CopyAverager::ComputeMeans() {
  GrowTo(ids().size() + kMaxLaneCount, means_);
  HWY_DYNAMIC_DISPATCH(ComputeMeansKernel)(buffers_.totals.data(), ids().size(), means_.data());
  return {means_.data(), ids().size()};
}

}  // namespace flashvec
#endif  // HWY_ONCE
