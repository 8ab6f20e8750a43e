#include "index/scan/copy_averager.h"

#include <algorithm>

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

// This many ids start at a byte boundary.
constexpr size_t kIdsPerGroup = 8;
using IdTag = hn::CappedTag<uint64_t, kIdsPerGroup>;
using ByteTag = hn::Repartition<uint8_t, IdTag>;
constexpr size_t kLanes = hn::MaxLanes(IdTag());

// ReadPackedId for one vector of each group.
class IdUnpacker {
 public:
  HWY_INLINE void Initialize(size_t id_bits, size_t first_index) {
    const IdTag tag;
    first_byte_ = first_index * id_bits / 8;
    const auto bits = hn::MulAdd(hn::Iota(tag, 0), hn::Set(tag, id_bits),
                                 hn::Set(tag, first_index * id_bits % 8));
    const auto byte_indices = hn::MulAdd(hn::ShiftRight<3>(bits), hn::Set(tag, 0x0101010101010101),
                                         hn::Set(tag, 0x0706050403020100));
    byte_indices_ = hn::BitCast(ByteTag(), byte_indices);
    shifts_ = hn::And(bits, hn::Set(tag, 7));
    mask_ = hn::Set(tag, UINT64_MAX >> (64 - id_bits));
  }

  HWY_INLINE hn::Vec<IdTag> UnpackIds(const char* group) const {
    const auto bytes = hn::LoadU(ByteTag(), reinterpret_cast<const uint8_t*>(group) + first_byte_);
    const auto words = hn::TableLookupLanes(bytes, hn::IndicesFromVec(ByteTag(), byte_indices_));
    return hn::And(hn::Shr(hn::BitCast(IdTag(), words), shifts_), mask_);
  }

 private:
  hn::Vec<ByteTag> byte_indices_;
  hn::Vec<IdTag> shifts_;
  hn::Vec<IdTag> mask_;
  size_t first_byte_;
};

// Writes the entries in the range to `buffers`, and returns their number.
size_t SelectEntries(std::span<const float> distances, const char* packed_ids, size_t id_bits,
                     float min_distance, float max_distance, Buffers& buffers) {
  const hn::RebindToFloat<IdTag> tag;
  IdUnpacker unpackers[kIdsPerGroup / kLanes];
  for (size_t i = 0; i < std::size(unpackers); ++i) unpackers[i].Initialize(id_bits, i * kLanes);
  uint64_t* selected_ids = buffers.selected_ids.data();
  double* selected_distances = buffers.selected_distances.data();
  size_t count = 0;
  for (size_t i = 0; i < distances.size(); packed_ids += id_bits) {
    HWY_UNROLL(2)
    for (const IdUnpacker& unpacker : unpackers) {
      const auto values = hn::PromoteTo(tag, hn::LoadU(hn::Rebind<float, IdTag>(), &distances[i]));
      const auto mask = hn::And(hn::Ge(values, hn::Set(tag, min_distance)),
                                hn::Le(values, hn::Set(tag, max_distance)));
      const auto ids = hn::Compress(unpacker.UnpackIds(packed_ids), hn::RebindMask(IdTag(), mask));
      hn::StoreU(hn::Compress(values, mask), tag, selected_distances + count);
      hn::StoreU(ids, IdTag(), selected_ids + count);
      count += hn::CountTrue(tag, mask);
      i += kLanes;
    }
  }
  return count;
}

HWY_FLATTEN void AddEntriesKernel(std::span<const float> distances, const char* packed_ids,
                                  size_t id_bits, float min_distance, float max_distance,
                                  Buffers& buffers) {
  const size_t count =
      SelectEntries(distances, packed_ids, id_bits, min_distance, max_distance, buffers);
  const auto add_distance = [totals = reinterpret_cast<char*>(buffers.totals.data()),
                             selected = buffers.selected_distances.data()](size_t i, size_t index) {
    using Pair = double __attribute__((vector_size(2 * sizeof(double))));
    char* pair = totals + index * sizeof(Pair);
    StoreUnaligned(LoadUnaligned<Pair>(pair) + Pair{selected[i], 1}, pair);
  };
  buffers.id_table.Insert({buffers.selected_ids.data(), count}, add_distance);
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

HWY_EXPORT(AddEntriesKernel);
HWY_EXPORT(ComputeMeansKernel);

}  // namespace

void CopyAverager::Reset(size_t expected_id_count) {
  std::fill_n(buffers_.totals.begin(), 2 * ids().size(), 0);
  buffers_.id_table.Reset(expected_id_count);
}

void CopyAverager::AddEntries(std::span<const float> distances, const char* packed_ids,
                              size_t id_bits, float min_distance, float max_distance) {
  GrowTo(distances.size(), buffers_.selected_ids);
  GrowTo(distances.size(), buffers_.selected_distances);
  GrowTo(2 * (ids().size() + distances.size() + kMaxLaneCount), buffers_.totals);
  HWY_DYNAMIC_DISPATCH(AddEntriesKernel)(distances, packed_ids, id_bits, min_distance, max_distance,
                                         buffers_);
}

std::span<const float> CopyAverager::ComputeMeans() {
  GrowTo(ids().size() + kMaxLaneCount, means_);
  HWY_DYNAMIC_DISPATCH(ComputeMeansKernel)(buffers_.totals.data(), ids().size(), means_.data());
  return {means_.data(), ids().size()};
}

}  // namespace flashvec
#endif  // HWY_ONCE
