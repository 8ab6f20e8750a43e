#include "index/scan/request_scorer.h"

#include <algorithm>
#include <utility>

#include "util/grow_to.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/scan/request_scorer.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// `distances` has a padded row for each of `offsets`.
void ComputeReductions(const float* distances, std::span<const float> offsets, size_t vector_index,
                       std::span<float> reductions) {
  const hn::CappedTag<float, kMaxLaneCount> tag;
  const size_t stride = RoundUp(reductions.size(), kMaxLaneCount);
  for (size_t entry = 0; entry < reductions.size(); entry += hn::Lanes(tag)) {
    const auto own_distances = hn::LoadU(tag, distances + vector_index * stride + entry);
    auto min_distances = own_distances;
    for (size_t i = 0; i < offsets.size(); ++i) {
      const auto other_distances = hn::LoadU(tag, distances + i * stride + entry);
      min_distances = hn::Min(min_distances, hn::Add(other_distances, hn::Set(tag, offsets[i])));
    }
    hn::StoreN(hn::Sub(own_distances, min_distances), tag, &reductions[entry],
               reductions.size() - entry);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {

HWY_EXPORT(ComputeReductions);

float ComputeRelativeOffset(std::span<const float> origin, std::span<const float> vector,
                            std::span<const float> base_vector) {
  double offset = 0;
  for (size_t i = 0; i < origin.size(); ++i) {
    offset -= origin[i] * (double{vector[i]} - base_vector[i]);
  }
  return static_cast<float>(offset);
}

RequestScorer::RequestScorer(const Codec& codec, std::span<const float> vectors)
    : codec_(codec),
      vectors_(MatrixView(vectors.data(), vectors.size() / codec.dimension(), codec.dimension())) {}

std::optional<size_t> RequestScorer::FindVector(std::span<const float> vector) const {
  for (size_t i = 0; i < vectors_.row_count(); ++i) {
    if (std::ranges::equal(vectors_.row(i), vector)) return i;
  }
  return std::nullopt;
}

RequestScorer::Scorers& RequestScorer::GetScorers(const Codec& codec) {
  const auto [entry, is_new] = scorers_.try_emplace(&codec);
  Scorers& scorers = entry->second;
  if (!is_new) return scorers;
  if (codec.encoding() == kResidualEncoding) {
    scorers.batch_scorer.Reset(codec, codec.index_space().MapQueries(vectors_));
  }
  scorers.offsets = Matrix(vectors_.row_count(), vectors_.row_count());
  for (size_t i = 0; i < vectors_.row_count(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      const float offset =
          ComputeRelativeOffset(codec.GetDistanceOrigin(), vectors_.row(j), vectors_.row(i));
      scorers.offsets.row(i)[j] = offset;
      scorers.offsets.row(j)[i] = -offset;
    }
  }
  return scorers;
}

void RequestScorer::ScoreList(const Codec& codec, const ListHeader& header, const char* list) {
  Scorers& scorers = GetScorers(codec);
  const size_t vector_count = vectors_.row_count();
  const size_t stride = RoundUp(header.entry_count, kMaxLaneCount);
  GrowTo(vector_count * stride, distances_);
  if (ResidualBatchScorer::CanScoreList(codec, header)) {
    return scorers.batch_scorer.ScoreList(header, list, distances_.data());
  }
  if (scorers.list_scorers.empty()) {
    scorers.list_scorers.resize(vector_count);
    for (size_t i = 0; i < vector_count; ++i) scorers.list_scorers[i].Reset(vectors_.row(i));
  }
  for (size_t i = 0; i < vector_count; ++i) {
    scorers.list_scorers[i].ScoreList(codec, header, list, {}, &distances_[i * stride]);
  }
}

void RequestScorer::ScoreEntries(const char* list, size_t vector_index, float* distances,
                                 float* reductions) {
  const auto header = LoadUnaligned<ListHeader>(list);
  if (header.entry_count == 0) return;
  const Codec& codec = codec_.GetListCodec(header);
  if (std::exchange(packed_list_id_, header.packed_list_id) != header.packed_list_id) {
    ScoreList(codec, header, list);
  }
  std::copy_n(&distances_[vector_index * RoundUp(header.entry_count, kMaxLaneCount)],
              header.entry_count, distances);
  HWY_DYNAMIC_DISPATCH(ComputeReductions)(distances_.data(),
                                          GetScorers(codec).offsets.row(vector_index), vector_index,
                                          {reductions, header.entry_count});
}

}  // namespace flashvec
#endif  // HWY_ONCE
