#include "index/scan/distance_reduction.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "index/encoding/packed_ids.h"
#include "index/kernels/selection.h"
#include "index/routing/centroid_kernels.h"
#include "util/grow_to.h"

namespace flashvec {
namespace {

constexpr size_t kChunkValueCount = 16'384;

}  // namespace

void ReductionCollector::Reset(const Codec& codec, std::span<const float> vector,
                               std::span<const float> request_vectors,
                               const ReductionCollector* sibling) {
  codec_ = &codec;
  ReleaseLists();
  if (request_vectors.empty()) return;
  scorer_ = sibling != nullptr ? sibling->scorer_
                               : std::make_shared<RequestScorer>(codec, request_vectors);
  vector_index_ = scorer_->FindVector(vector);
}

float* ReductionCollector::AllocateValues(size_t count) {
  if (free_space_.size() < count) {
    const size_t size = std::max(count, kChunkValueCount);
    free_space_ = {chunks_.emplace_back(std::make_unique_for_overwrite<float[]>(size)).get(), size};
  }
  return std::exchange(free_space_, free_space_.subspan(count)).data();
}

void ReductionCollector::AddList(std::span<const char> list) {
  if (!vector_index_) return;
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = codec_->GetListCodec(header);
  const size_t count = header.entry_count;
  const size_t id_bytes = GetPackedIdBytes(count, codec.id_bits());
  float* data =
      AllocateValues(2 * count + hwy::DivCeil(id_bytes + kPackedIdPadding, sizeof(float)));
  scorer_->ScoreEntries(list.data(), *vector_index_, data, data + count);
  std::memcpy(data + 2 * count, list.data() + codec.layout().ids_offset,
              id_bytes + kPackedIdPadding);
  lists_.push_back({header.packed_list_id, count, data});
}

bool ReductionCollector::AverageCopies(const IdTable& ids, float max_distance,
                                       std::vector<float>& reductions) const {
  std::ranges::fill(reductions, 0);
  std::vector<uint32_t> copy_counts(ids.size());
  std::vector<uint32_t> entries;
  for (const auto [packed_list_id, count, data] : lists_) {
    GrowTo(count, entries);
    const size_t near_count =
        SelectInRange({data, count}, -HUGE_VALF, max_distance, /*first_index=*/0, entries.data());
    const auto get_id = [packed_ids = reinterpret_cast<const char*>(data + 2 * count),
                         id_bits = codec_->id_bits(), near_entries = entries.data()](size_t i) {
      return ReadPackedId(packed_ids, id_bits, near_entries[i]);
    };
    ids.FindIds(near_count, get_id, [&](size_t i, size_t index) {
      reductions[index] +=
          (data[count + entries[i]] - reductions[index]) / static_cast<float>(++copy_counts[index]);
    });
  }
  return std::ranges::count(copy_counts, 0) == 0;
}

void ReductionCollector::CollectReductions(const ShardResult& result,
                                           std::vector<float>& reductions) {
  reductions.assign(scorer_ == nullptr ? 0 : result.ids.size(), 0);
  if (lists_.empty() || reductions.empty()) return;
  thread_local IdTable ids;
  ids.Assign(result.ids);
  // This fixes the order of each mean.
  std::ranges::sort(lists_, {}, &StoredList::packed_list_id);
  // Few entries are this near. The margin nearly always covers the differences between the scorers.
  const auto [first, last] = std::ranges::minmax(result.distances);
  if (AverageCopies(ids, last + (last - first) / 32, reductions)) return;
  AverageCopies(ids, HUGE_VALF, reductions);
}

void ReductionCollector::ReleaseLists() {
  scorer_ = nullptr;
  vector_index_.reset();
  lists_.clear();
  chunks_.clear();
  free_space_ = {};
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
