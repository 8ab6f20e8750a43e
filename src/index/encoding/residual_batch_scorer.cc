#include "index/encoding/residual_batch_scorer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encoding/residual_batch_scorer.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

#include "index/encoding/residual_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

using Scratch = ResidualBatchScorer::Scratch;

// The sums of this many vectors of entries and this many queries stay in registers.
constexpr size_t kTileVectorCount = HWY_MAX_BYTES >= 64 ? 4 : 2;
constexpr size_t kTileQueryCount = 4;

struct ResidualList {
  Field GetField(size_t index) const { return LoadField(field_table, index); }

  const pb::Codec& codec;
  const ResidualHeader& header;
  const char* codes;
  const char* factors;
  const char* field_table;
};

// Returns the sum of `get_term` over the dimensions, in the same order on every target.
HWY_INLINE Floats SumDimensions(size_t padded_dimension, const auto& get_term) {
  Floats sums[kQuadSize];
  HWY_UNROLL(4)
  for (Floats& sum : sums) sum = hn::Zero(FloatTag());
  for (size_t first = 0; first < padded_dimension; first += kQuadSize) {
    HWY_UNROLL(4)
    for (size_t i = 0; i < kQuadSize; ++i) sums[i] = hn::Add(sums[i], get_term(first + i));
  }
  return hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3]));
}

// Subtracts the reference point or, under the inner product, the projection onto it.
void SubtractReference(const ResidualList& list, const float* queries, size_t lane,
                       Scratch& scratch) {
  const FloatTag tag;
  const size_t dimension = scratch.reference.size();
  const size_t stride = scratch.lane_count;
  const float* reference = scratch.reference.data();
  float* residuals = &scratch.query_residuals[lane];
  const auto load_query = [=](size_t i) HWY_ATTR {
    return hn::LoadU(FloatTag(), queries + i * stride + lane);
  };
  Floats multiples = hn::Set(tag, list.header.reference_scale);
  const bool is_inner_product = list.codec.metric() == kInnerProduct;
  if (is_inner_product) {
    const Floats products = SumDimensions(dimension, [=](size_t i) HWY_ATTR {
      return hn::Mul(load_query(i), hn::Set(FloatTag(), reference[i]));
    });
    const Floats squared_norm =
        hn::Max(hn::Set(tag, 1), SumDimensions(dimension, [=](size_t i) HWY_ATTR {
                  return hn::Set(FloatTag(), reference[i] * reference[i]);
                }));
    hn::StoreU(hn::Neg(hn::Mul(products, multiples)), tag, &scratch.reference_distances[lane]);
    hn::StoreU(hn::Div(products, hn::Sqrt(squared_norm)), tag, &scratch.radial_components[lane]);
    multiples = hn::Div(products, squared_norm);
  }
  const Floats squares = SumDimensions(dimension, [=](size_t i) HWY_ATTR {
    const Floats residual =
        hn::Sub(load_query(i), hn::Mul(hn::Set(FloatTag(), reference[i]), multiples));
    hn::StoreU(residual, FloatTag(), residuals + i * stride);
    return hn::Mul(residual, residual);
  });
  if (!is_inner_product) hn::StoreU(squares, tag, &scratch.reference_distances[lane]);
}

void QuantizeWeights(const ResidualList& list, size_t lane, Scratch& scratch) {
  const FloatTag tag;
  const size_t stride = scratch.lane_count;
  const size_t field_count = list.header.field_count;
  const float* residuals = &scratch.query_residuals[lane];
  const auto load_residual = [=](Field field, size_t i) HWY_ATTR {
    return hn::LoadU(FloatTag(), residuals + (field.quad() * kQuadSize + i) * stride);
  };
  // The lower bound keeps the reciprocal finite.
  Floats max_weights = hn::Set(tag, 1e-33F);
  for (size_t index = 0; index < field_count; ++index) {
    const Field field = list.GetField(index);
    const auto load_magnitude = [&](size_t i) HWY_ATTR { return hn::Abs(load_residual(field, i)); };
    const Floats magnitudes = hn::Max(hn::Max(load_magnitude(0), load_magnitude(1)),
                                      hn::Max(load_magnitude(2), load_magnitude(3)));
    max_weights = hn::Max(max_weights, hn::Mul(magnitudes, hn::Set(tag, field.scale())));
  }
  const Floats inverse_steps = hn::Div(hn::Set(tag, INT8_MAX << kLowWeightBits), max_weights);
  int8_t* weights = &scratch.weights[lane * kQuadSize];
  Ints sums = hn::Zero(IntTag());
  for (size_t index = 0; index < field_count; ++index) {
    const Field field = list.GetField(index);
    const Floats factors = hn::Mul(inverse_steps, hn::Set(tag, field.scale()));
    Words quads = hn::Zero(WordTag());
    HWY_UNROLL(4)
    for (size_t i = 0; i < kQuadSize; ++i) {
      const Ints weight = RoundWeights(hn::NearestInt(hn::Mul(load_residual(field, i), factors)));
      sums = hn::Add(sums, weight);
      quads = hn::Or(hn::ShiftRight<8>(quads), hn::ShiftLeft<24>(hn::BitCast(WordTag(), weight)));
    }
    const hn::Repartition<int8_t, WordTag> byte_tag;
    hn::StoreU(hn::BitCast(byte_tag, quads), byte_tag, weights + index * stride * kQuadSize);
  }
  hn::StoreU(sums, IntTag(), &scratch.weight_sums[lane]);
  hn::StoreU(hn::Div(max_weights, hn::Set(tag, 2 * INT8_MAX)), tag, &scratch.product_scales[lane]);
}

// Fills scratch.levels. Each of `entries` is the first of a vector.
void DecodeTile(const ResidualList& list, const size_t (&entries)[kTileVectorCount],
                Scratch& scratch) {
  TrellisDecoder::State states[kTileVectorCount];
  HWY_UNROLL(4)
  for (auto& state : states) state = TrellisDecoder::CreateState();
  const size_t capacity = list.codec.list_capacity();
  uint32_t* levels = scratch.levels.data();
  const auto decode_field = [&](size_t index, size_t phase) HWY_ATTR {
    const Field field = list.GetField(index);
    const TrellisDecoder decoder(phase * kShiftCount + field.shift(),
                                 phase * kMaxFieldWidth + field.width() - 1);
    HWY_UNROLL(4)
    for (size_t v = 0; v < kTileVectorCount; ++v) {
      const Words words =
          LoadWords(list.codes + (field.word() * capacity + entries[v]) * sizeof(uint32_t));
      hn::StoreU(decoder.DecodeLevels(words, states[v]), WordTag(),
                 levels + (index * kTileVectorCount + v) * kLanes);
    }
  };
  constexpr size_t kPhaseCount = TrellisDecoder::kPhaseCount;
  // The first layer is cyclic: its last two fields are also the steps -2 and -1.
  const size_t field_count = list.header.field_count;
  for (size_t step = 0; step < 2 + field_count; ++step) {
    const size_t index =
        step < 2 ? std::max<size_t>(list.header.first_layer_size + step, 2) - 2 : step - 2;
    decode_field(index, (step + 2 * kPhaseCount - 2) % kPhaseCount);
  }
}

EntryFactors LoadFactors(const ResidualList& list, size_t first_entry) {
  const size_t byte_count = list.codec.factor_bytes();
  Words factors = hn::Zero(WordTag());
  for (size_t i = byte_count; i-- > 0;) {
    const auto* column =
        reinterpret_cast<const uint8_t*>(list.factors) + i * list.codec.list_capacity();
    const auto bytes = hn::LoadU(hn::Rebind<uint8_t, WordTag>(), column + first_entry);
    factors = hn::Or(hn::ShiftLeft<8>(factors), hn::PromoteTo(WordTag(), bytes));
  }
  return DecodeFactors(
      list.header, static_cast<int>(GetMagnitudeBits(list.codec.metric(), byte_count)), factors);
}

template <Metric kMetric>
void ScoreTile(const ResidualList& list, const size_t (&entries)[kTileVectorCount],
               size_t query_count, size_t stride, const Scratch& scratch, float* distances) {
  EntryFactors factors[kTileVectorCount];
  for (size_t v = 0; v < kTileVectorCount; ++v) factors[v] = LoadFactors(list, entries[v]);
  for (size_t first = 0; first < query_count; first += kTileQueryCount) {
    Sums sums[kTileQueryCount * kTileVectorCount];
    HWY_UNROLL(16)
    for (Sums& sum : sums) sum = Sums{};
    const uint32_t* levels = scratch.levels.data();
    const int8_t* weights = &scratch.weights[first * kQuadSize];
    for (size_t index = 0; index < list.header.field_count; ++index) {
      HWY_UNROLL(16)
      for (size_t i = 0; i < std::size(sums); ++i) {
        sums[i] = AddProducts(hn::LoadU(WordTag(), levels + i % kTileVectorCount * kLanes),
                              weights + i / kTileVectorCount * kQuadSize, sums[i]);
      }
      levels += kTileVectorCount * kLanes;
      weights += scratch.lane_count * kQuadSize;
    }
    HWY_UNROLL(16)
    for (size_t i = 0; i < std::size(sums); ++i) {
      const size_t query = first + i / kTileVectorCount;
      if (query >= query_count) continue;
      const Floats products = hn::Mul(CenterProducts(sums[i], scratch.weight_sums[query]),
                                      hn::Set(FloatTag(), scratch.product_scales[query]));
      hn::StoreU(
          CombineFactors(kMetric, factors[i % kTileVectorCount], products,
                         scratch.reference_distances[query], scratch.radial_components[query]),
          FloatTag(), distances + query * stride + entries[i % kTileVectorCount]);
    }
  }
}

void ScoreResidualBatch(const Codec& codec, const ListHeader& header, const char* bytes,
                        const float* queries, size_t query_count, Scratch& scratch,
                        float* distances) {
  const ListLayout& layout = codec.layout();
  const ResidualList list = {codec.ToProto(), header.residual, bytes + ListLayout::kCodesOffset,
                             bytes + layout.factors_offset, bytes + layout.fields_offset};
  for (size_t i = 0; i < scratch.reference.size(); i += kQuadSize) {
    const hn::FixedTag<float, kQuadSize> tag;
    hn::StoreU(LoadReferenceCodes(tag, bytes + layout.reference_offset, i), tag,
               &scratch.reference[i]);
  }
  for (size_t lane = 0; lane < query_count; lane += kLanes) {
    SubtractReference(list, queries, lane, scratch);
    QuantizeWeights(list, lane, scratch);
  }
  const auto score_tile = codec.metric() == kInnerProduct ? ScoreTile<kInnerProduct>
                          : codec.metric() == kCosine     ? ScoreTile<kCosine>
                                                          : ScoreTile<kL2>;
  const size_t end = RoundUp(header.entry_count, kLanes);
  for (size_t first = 0; first < end; first += kTileVectorCount * kLanes) {
    // The last tile repeats its last vector.
    size_t entries[kTileVectorCount];
    for (size_t v = 0; v < kTileVectorCount; ++v) {
      entries[v] = std::min(first + v * kLanes, end - kLanes);
    }
    DecodeTile(list, entries, scratch);
    score_tile(list, entries, query_count, RoundUp(header.entry_count, kMaxLaneCount), scratch,
               distances);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {

HWY_EXPORT(ScoreResidualBatch);

void ResidualBatchScorer::Reset(const Codec& codec, Matrix queries) {
  // The vectors of entries in a tile.
  constexpr size_t kMaxTileVectorCount = 4;
  codec_ = &codec;
  queries_ = std::move(queries);
  transformed_queries_.assign(codec.transforms().size(), {});

  const size_t lane_count = scratch_.lane_count = RoundUp(queries_.row_count(), kMaxLaneCount);
  const size_t field_count = GetMaxFieldCount(codec.ToProto());
  scratch_.reference.resize(RoundUp(codec.dimension(), kQuadSize));
  scratch_.query_residuals.resize(scratch_.reference.size() * lane_count);
  scratch_.reference_distances.resize(lane_count);
  scratch_.radial_components.resize(lane_count);
  scratch_.product_scales.resize(lane_count);
  scratch_.weight_sums.resize(lane_count);
  scratch_.weights.resize(field_count * lane_count * kQuadSize);
  scratch_.levels.resize(field_count * kMaxTileVectorCount * kMaxLaneCount);
}

void ResidualBatchScorer::ScoreList(const ListHeader& header, const char* list, float* distances) {
  if (header.entry_count == 0) return;
  std::vector<float>& columns = transformed_queries_[header.residual.transform_index];
  if (columns.empty()) {
    Matrix rows(queries_.row_count(), scratch_.reference.size());
    codec_->transforms()[header.residual.transform_index].Apply(queries_, rows.row(0).data());
    columns.resize(scratch_.query_residuals.size());
    for (size_t lane = 0; lane < rows.row_count(); ++lane) {
      for (size_t i = 0; const float value : rows.row(lane)) {
        columns[i++ * scratch_.lane_count + lane] = value;
      }
    }
  }
  HWY_DYNAMIC_DISPATCH(ScoreResidualBatch)(*codec_, header, list, columns.data(),
                                           queries_.row_count(), scratch_, distances);
}

}  // namespace flashvec
#endif  // HWY_ONCE
