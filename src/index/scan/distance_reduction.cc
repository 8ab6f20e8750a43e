#include "index/scan/distance_reduction.h"

#include <algorithm>
#include <utility>

#include "index/encoding/packed_ids.h"
#include "index/routing/centroid_kernels.h"
#include "index/scan/id_table.h"

namespace flashvec {
namespace {

// `origin` may be empty.
float ComputeRelativeOffset(std::span<const float> origin, std::span<const float> vector,
                            std::span<const float> base_vector) {
  double offset = 0;
  for (size_t i = 0; i < origin.size(); ++i) {
    offset -= origin[i] * (double{vector[i]} - base_vector[i]);
  }
  return static_cast<float>(offset);
}

}  // namespace

void ReductionCollector::Reset(const Codec& codec, std::span<const float> vector,
                               std::span<const float> request_vectors, const CodeFilter* filter) {
  codec_ = &codec;
  filter_ = filter;
  ReleaseLists();
  if (request_vectors.empty()) return;
  scorers_.emplace_back().Reset(vector);
  for (size_t first = 0; first < request_vectors.size(); first += vector.size()) {
    const std::span other_vector = request_vectors.subspan(first, vector.size());
    if (!std::ranges::equal(other_vector, vector)) scorers_.emplace_back().Reset(other_vector);
  }
}

void ReductionCollector::AddList(std::span<const char> list) {
  if (scorers_.size() < 2) return;
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = codec_->GetListCodec(header);
  size_t eligible_count = header.entry_count;
  if (filter_ != nullptr) {
    eligible_count = entry_filter_.FindEntries(codec, *filter_, list.data(), header.entry_count);
  }
  if (eligible_count == 0) return;
  if (std::exchange(offset_codec_, &codec) != &codec) {
    offsets_.clear();
    for (const ListScorer& scorer : scorers_) {
      offsets_.push_back(
          ComputeRelativeOffset(codec.GetDistanceOrigin(), scorer.query(), scorers_[0].query()));
    }
  }

  std::vector<float> distances(RoundUp(header.entry_count, kMaxLaneCount));
  std::vector<float> min_distances(distances.size(), kMaxDistance);
  for (size_t i = 1; i < scorers_.size(); ++i) {
    scorers_[i].ScoreList(codec, header, list.data(), {}, distances.data());
    std::ranges::transform(distances, min_distances, min_distances.begin(),
                           [offset = offsets_[i]](float distance, float min_distance) {
                             return std::min(distance + offset, min_distance);
                           });
  }
  scorers_[0].ScoreList(codec, header, list.data(), {}, distances.data());
  for (size_t i = 0; i < eligible_count; ++i) {
    const size_t entry = filter_ != nullptr ? entry_filter_.positions()[i] : i;
    differences_.push_back(
        {distances[entry] - min_distances[entry],
         ReadPackedId(list.data() + codec.layout().ids_offset, codec.id_bits(), entry)});
  }
}

void ReductionCollector::CollectReductions(std::span<const uint64_t> ids,
                                           std::vector<float>& reductions) const {
  reductions.assign(scorers_.empty() ? 0 : ids.size(), 0);
  if (differences_.empty()) return;
  IdTable id_table;
  id_table.Assign(ids);
  std::vector<std::pair<size_t, float>> copies;
  id_table.FindIds(
      differences_.size(), [this](size_t i) { return differences_[i].id; },
      [&](size_t i, size_t index) { copies.emplace_back(index, differences_[i].distance); });
  // This fixes the order of each sum.
  std::ranges::sort(copies);
  for (size_t begin = 0, end = 0; begin < copies.size(); begin = end) {
    double sum = 0;
    for (; end < copies.size() && copies[end].first == copies[begin].first; ++end) {
      sum += copies[end].second;
    }
    reductions[copies[begin].first] =
        static_cast<float>(std::max(0.0, sum / static_cast<double>(end - begin)));
  }
}

void ReductionCollector::ReleaseLists() {
  scorers_.clear();
  offset_codec_ = nullptr;
  differences_ = std::vector<Neighbor>();
}

RowReductionScorer::RowReductionScorer(const Codec& codec, std::span<const float> vector,
                                       std::span<const float> request_vectors)
    : metric_(codec.metric()), request_vectors_(request_vectors) {
  for (size_t first = 0; first < request_vectors.size(); first += vector.size()) {
    offsets_.push_back(ComputeRelativeOffset(
        codec.ToProto().center(), request_vectors.subspan(first, vector.size()), vector));
  }
}

float RowReductionScorer::ComputeReduction(std::span<const float> row, float distance) const {
  const float distance_scale = metric_ == kCosine ? 0.5F : 1;
  float min_distance = distance;
  for (size_t i = 0; i < offsets_.size(); ++i) {
    const float score = ScorePair(GetPairFunction(metric_),
                                  request_vectors_.subspan(i * row.size(), row.size()), row);
    min_distance = std::min(min_distance, distance_scale * score + offsets_[i]);
  }
  return distance - min_distance;
}

}  // namespace flashvec
