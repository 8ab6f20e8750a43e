#include "index/encoding/raw_encoding.h"

#include <algorithm>
#include <cstdint>
#include <limits>
#include <type_traits>

#include <absl/log/check.h>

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

template <typename Component>
Floats LoadComponents(const char* bytes) {
  const hn::Rebind<Component, FloatTag> tag;
  const hn::Repartition<uint8_t, decltype(tag)> byte_tag;
  const auto values =
      hn::BitCast(tag, hn::LoadU(byte_tag, reinterpret_cast<const uint8_t*>(bytes)));
  if constexpr (std::is_same_v<Component, float>) {
    return values;
  } else {
    return hn::ConvertTo(FloatTag(), hn::PromoteTo(hn::RebindToSigned<FloatTag>(), values));
  }
}

template <typename Component>
void ScoreColumns(const Codec& codec, std::span<const float> query, const char* columns,
                  size_t entry_count, float* distances) {
  const FloatTag tag;
  const Metric metric = codec.metric();
  const size_t column_bytes = codec.list_capacity() * sizeof(Component);
  const std::span<const float> origin = metric == kInnerProduct ? codec.GetDistanceOrigin() : query;
  std::fill_n(distances, RoundUp(entry_count, kLanes), 0);
  for (size_t i = 0; i < query.size(); ++i) {
    const Floats component = hn::Set(tag, query[i]);
    const Floats origin_component = hn::Set(tag, origin.empty() ? 0 : origin[i]);
    const char* column = columns + i * column_bytes;
    for (size_t entry = 0; entry < entry_count; entry += kLanes) {
      const Floats values = LoadComponents<Component>(column + entry * sizeof(Component));
      const Floats difference = hn::Sub(values, origin_component);
      const Floats sums = hn::LoadU(tag, distances + entry);
      hn::StoreU(metric == kInnerProduct ? hn::Sub(sums, hn::Mul(difference, component))
                                         : hn::Add(sums, hn::Mul(difference, difference)),
                 tag, distances + entry);
    }
  }
  const Floats scale = hn::Set(tag, metric == kCosine ? 0.5F : 1.0F);
  const Floats max_distance = hn::Set(tag, kMaxDistance);
  for (size_t entry = 0; entry < entry_count; entry += kLanes) {
    const Floats sums = hn::Mul(hn::LoadU(tag, distances + entry), scale);
    hn::StoreU(hn::IfThenElse(hn::Lt(hn::Abs(sums), max_distance), sums, max_distance), tag,
               distances + entry);
  }
}

void ScoreRawList(const Codec& codec, std::span<const float> query, const char* columns,
                  size_t entry_count, float* distances) {
  switch (codec.ToProto().raw_type()) {
    case pb::RAW_TYPE_UINT8:
      return ScoreColumns<uint8_t>(codec, query, columns, entry_count, distances);
    case pb::RAW_TYPE_INT8:
      return ScoreColumns<int8_t>(codec, query, columns, entry_count, distances);
    default:
      return ScoreColumns<float>(codec, query, columns, entry_count, distances);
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
    default:
      return WriteColumns<float>(vectors, codec.list_capacity(), columns);
  }
}

void ScoreRawEntries(const Codec& codec, std::span<const float> query, const char* list,
                     size_t entry_count, float* distances) {
  HWY_DYNAMIC_DISPATCH(ScoreRawList)(codec, query, list + ListLayout::kCodesOffset, entry_count,
                                     distances);
}

}  // namespace flashvec
#endif  // HWY_ONCE
