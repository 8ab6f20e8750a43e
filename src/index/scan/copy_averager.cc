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

// Scalar, but the shifts of the newer targets save a fifth of its instructions.
HWY_NOINLINE HWY_FLATTEN void AddSelectedEntries(size_t count, const char* packed_ids,
                                                 size_t id_bits, Buffers& buffers) {
  GrowTo(2 * (buffers.id_table.size() + count + kMaxLaneCount), buffers.totals);
  buffers.id_table.Insert(
      count,
      [=, positions = buffers.positions.data()](size_t i) {
        return ReadPackedId(packed_ids, id_bits, positions[i]);
      },
      [totals = reinterpret_cast<char*>(buffers.totals.data()),
       distances = buffers.distances.data()](size_t i, size_t index) {
        using Pair = double __attribute__((vector_size(2 * sizeof(double))));
        char* pair = totals + index * sizeof(Pair);
        StoreUnaligned(LoadUnaligned<Pair>(pair) + Pair{distances[i], 1}, pair);
      });
}

void AddEntriesKernel(std::span<const float> distances, const char* packed_ids, size_t id_bits,
                      float min_distance, float max_distance, Buffers& buffers) {
  const hn::CappedTag<float, kMaxLaneCount> tag;
  const hn::RebindToUnsigned<decltype(tag)> index_tag;
  uint32_t* positions = buffers.positions.data();
  float* selected_distances = buffers.distances.data();
  size_t count = 0;
  for (size_t i = 0; i < distances.size(); i += hn::Lanes(tag)) {
    const auto values = hn::LoadU(tag, &distances[i]);
    const auto mask = hn::And(hn::Ge(values, hn::Set(tag, min_distance)),
                              hn::Le(values, hn::Set(tag, max_distance)));
    hn::StoreU(hn::Compress(values, mask), tag, selected_distances + count);
    hn::StoreU(hn::Compress(hn::Iota(index_tag, i), hn::RebindMask(index_tag, mask)), index_tag,
               positions + count);
    count += hn::CountTrue(tag, mask);
  }
  AddSelectedEntries(count, packed_ids, id_bits, buffers);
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
  GrowTo(distances.size(), buffers_.positions);
  GrowTo(distances.size(), buffers_.distances);
  HWY_DYNAMIC_DISPATCH(AddEntriesKernel)(distances, packed_ids, id_bits, min_distance, max_distance,
                                         buffers_);
}

std::span<const float> CopyAverager::ComputeMeans() {
  GrowTo(ids().size() + kMaxLaneCount, buffers_.distances);
  HWY_DYNAMIC_DISPATCH(ComputeMeansKernel)(buffers_.totals.data(), ids().size(),
                                           buffers_.distances.data());
  return {buffers_.distances.data(), ids().size()};
}

}  // namespace flashvec
#endif  // HWY_ONCE
