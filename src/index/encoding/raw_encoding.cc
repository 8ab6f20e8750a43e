#include "index/encoding/raw_encoding.h"

#include <algorithm>
#include <cstdint>
#include <limits>
#include <type_traits>

#include <absl/log/check.h>

#include "index/encoding/fixed_point_encoding.h"
#include "index/encoding/list_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/raw_encoding.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Every lane holds one entry, so its terms are summed in dimension order on every target.
using FloatTag = hn::CappedTag<float, kMaxLaneCount>;
using Floats = hn::Vec<FloatTag>;
constexpr size_t kLanes = hn::MaxLanes(FloatTag());

// Integers are widened to 32 bits.
template <typename Value>
auto LoadValues(const char* bytes) {
  const hn::Rebind<Value, FloatTag> tag;
  const hn::Repartition<uint8_t, decltype(tag)> byte_tag;
  const auto values =
      hn::BitCast(tag, hn::LoadU(byte_tag, reinterpret_cast<const uint8_t*>(bytes)));
  if constexpr (std::is_same_v<Value, float>) {
    return values;
  } else {
    return hn::PromoteTo(hn::RebindToSigned<FloatTag>(), values);
  }
}

// One float32 sum over thousands of dimensions misranks a fifth of adjacent distant neighbors.
constexpr size_t kBlockSize = 256;

// One list and the query.
struct RawScan {
  std::span<const float> query;
  // Inner product only: subtracted from the entries. Empty stands for zeros.
  std::span<const float> origin;
  const char* columns;
  const char* center;  // Only for FixedPoint.
  size_t capacity;
  float distance_scale;
  // The terms of this many dimensions are summed by themselves first.
  size_t block_size;
};

// The `Component` of RAW_TYPE_FIXED20.
struct FixedPoint;

// Returns component `i` of kLanes entries.
template <typename Component>
HWY_INLINE Floats LoadComponents(const RawScan& scan, size_t i, size_t first_entry) {
  const FloatTag tag;
  const size_t index = i * scan.capacity + first_entry;
  if constexpr (std::is_same_v<Component, float>) {
    return LoadValues<float>(scan.columns + index * sizeof(float));
  } else if constexpr (std::is_same_v<Component, FixedPoint>) {
    const FixedPointLayout layout(scan.query.size(), scan.capacity);
    const auto nibbles = LoadValues<uint8_t>(scan.columns + layout.low_bits_offset +
                                             i / 2 * scan.capacity + first_entry);
    const auto codes = hn::OrAnd(hn::ShiftLeft<4>(LoadValues<int16_t>(scan.columns + 2 * index)),
                                 hn::ShiftRightSame(nibbles, static_cast<int>(i % 2 * 4)),
                                 hn::Set(hn::RebindToSigned<FloatTag>(), 15));
    const Floats scales =
        LoadValues<float>(scan.columns + layout.scales_offset + first_entry * sizeof(float));
    return hn::Add(hn::Set(tag, LoadUnaligned<float>(scan.center + i * sizeof(float))),
                   hn::Mul(hn::ConvertTo(tag, codes), scales));
  } else {
    return hn::ConvertTo(tag, LoadValues<Component>(scan.columns + index));
  }
}

// Covers the entries in [first_entry, end) with tiles of kVectorCount vectors, whose sums stay in
// registers, and one smaller tile.
template <typename Component, bool kIsInnerProduct, size_t kVectorCount = 4>
void ScoreTiles(const RawScan& scan, size_t first_entry, size_t end, float* distances) {
  const FloatTag tag;
  for (; first_entry + kVectorCount * kLanes <= end; first_entry += kVectorCount * kLanes) {
    Floats totals[kVectorCount];
    HWY_UNROLL(4)
    for (Floats& total : totals) total = hn::Zero(tag);
    for (size_t first = 0; first < scan.query.size(); first += scan.block_size) {
      Floats sums[kVectorCount];
      HWY_UNROLL(4)
      for (Floats& sum : sums) sum = hn::Zero(tag);
      const size_t block_end = std::min(first + scan.block_size, scan.query.size());
      for (size_t i = first; i < block_end; ++i) {
        const Floats component = hn::Set(tag, scan.query[i]);
        const Floats origin =
            kIsInnerProduct ? hn::Set(tag, scan.origin.empty() ? 0 : scan.origin[i]) : component;
        HWY_UNROLL(4)
        for (size_t v = 0; v < kVectorCount; ++v) {
          const Floats difference =
              hn::Sub(LoadComponents<Component>(scan, i, first_entry + v * kLanes), origin);
          sums[v] = kIsInnerProduct ? hn::Sub(sums[v], hn::Mul(difference, component))
                                    : hn::Add(sums[v], hn::Mul(difference, difference));
        }
      }
      HWY_UNROLL(4)
      for (size_t v = 0; v < kVectorCount; ++v) totals[v] = hn::Add(totals[v], sums[v]);
    }
    const Floats max_distance = hn::Set(tag, kMaxDistance);
    HWY_UNROLL(4)
    for (size_t v = 0; v < kVectorCount; ++v) {
      const Floats scaled = hn::Mul(totals[v], hn::Set(tag, scan.distance_scale));
      hn::StoreU(hn::IfThenElse(hn::Lt(hn::Abs(scaled), max_distance), scaled, max_distance), tag,
                 distances + first_entry + v * kLanes);
    }
  }
  if constexpr (kVectorCount > 1) {
    ScoreTiles<Component, kIsInnerProduct, kVectorCount - 1>(scan, first_entry, end, distances);
  }
}

template <typename Component>
void ScoreColumns(Metric metric, const RawScan& scan, size_t entry_count, float* distances) {
  const size_t end = RoundUp(entry_count, kLanes);
  if (metric == kInnerProduct) return ScoreTiles<Component, true>(scan, 0, end, distances);
  ScoreTiles<Component, false>(scan, 0, end, distances);
}

void ScoreRawList(const Codec& codec, std::span<const float> query, const char* list,
                  size_t entry_count, float* distances) {
  const Metric metric = codec.metric();
  // Lists of formats 1 and 2 keep their distances.
  const bool has_one_block = LoadUnaligned<ListHeader>(list).magic == kCrcListMagic;
  const RawScan scan{.query = query,
                     .origin = codec.GetDistanceOrigin(),
                     .columns = list + ListLayout::kCodesOffset,
                     .center = list + codec.layout().reference_offset,
                     .capacity = codec.list_capacity(),
                     .distance_scale = metric == kCosine ? 0.5F : 1.0F,
                     .block_size = has_one_block ? query.size() : kBlockSize};
  switch (codec.ToProto().raw_type()) {
    case pb::RAW_TYPE_UINT8:
      return ScoreColumns<uint8_t>(metric, scan, entry_count, distances);
    case pb::RAW_TYPE_INT8:
      return ScoreColumns<int8_t>(metric, scan, entry_count, distances);
    case pb::RAW_TYPE_FIXED20:
      return ScoreColumns<FixedPoint>(metric, scan, entry_count, distances);
    default:
      return ScoreColumns<float>(metric, scan, entry_count, distances);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(ScoreRawList);

template <typename Component>
void WriteColumns(MatrixView vectors, size_t capacity, char* columns) {
  using Limits = std::numeric_limits<Component>;
  for (size_t entry = 0; entry < vectors.row_count(); ++entry) {
    for (size_t i = 0; i < vectors.dimension(); ++i) {
      const float value = vectors.row(entry)[i];
      const auto component =
          static_cast<Component>(std::clamp<float>(value, Limits::lowest(), Limits::max()));
      CHECK_EQ(static_cast<float>(component), value) << "raw_type cannot represent the component";
      StoreUnaligned(component, columns + (i * capacity + entry) * sizeof(Component));
    }
  }
}

}  // namespace

void EncodeRawEntries(const Codec& codec, MatrixView vectors, char* list) {
  char* columns = list + ListLayout::kCodesOffset;
  switch (codec.ToProto().raw_type()) {
    case pb::RAW_TYPE_UINT8:
      return WriteColumns<uint8_t>(vectors, codec.list_capacity(), columns);
    case pb::RAW_TYPE_INT8:
      return WriteColumns<int8_t>(vectors, codec.list_capacity(), columns);
    case pb::RAW_TYPE_FIXED20:
      return EncodeFixedPointEntries(codec, vectors, list);
    default:
      return WriteColumns<float>(vectors, codec.list_capacity(), columns);
  }
}

void ScoreRawEntries(const Codec& codec, std::span<const float> query, const char* list,
                     size_t entry_count, float* distances) {
  HWY_DYNAMIC_DISPATCH(ScoreRawList)(codec, query, list, entry_count, distances);
}

}  // namespace flashvec
#endif  // HWY_ONCE
