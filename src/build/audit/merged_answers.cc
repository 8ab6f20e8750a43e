#include "build/audit/merged_answers.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "build/audit/request_recall.h"
#include "index/bounding_ids.h"
#include "index/encoding/distance_resolution.h"
#include "index/kernels/distance_ties.h"
#include "index/query/request_plan.h"

namespace flashvec {
namespace {

// Adds at most half to the searches of a full audit.
constexpr int kMaxVectorSearchCount = 1000;

// The indices of the searches for the vectors of one answer.
std::vector<int> FindVectorSearches(const pb::AnswerSample& searches, uint32_t parent_index) {
  std::vector<int> indices;
  for (int index = 0; index < searches.answers_size(); ++index) {
    const pb::SampledAnswer& search = searches.answers(index);
    if (search.has_parent_index() && search.parent_index() == parent_index) {
      indices.push_back(index);
    }
  }
  return indices;
}

}  // namespace

void AppendVectorSearches(const pb::AnswerSample& sample, pb::AnswerSample& searches) {
  for (int index = 0; index < sample.answers_size(); ++index) {
    const pb::SampledAnswer& answer = sample.answers(index);
    const pb::MergedAnswer& merged = answer.merged();
    if (merged.ids().empty()) continue;
    if (searches.answers_size() - sample.answers_size() >= kMaxVectorSearchCount) return;
    *searches.mutable_answers(index)->mutable_merged() = merged;
    searches.mutable_answers(index)->mutable_merged()->clear_ids();
    for (const pb::MergedAnswer::Vector& vector : merged.vectors()) {
      pb::SampledAnswer& search = *searches.add_answers();
      search.set_parent_index(index);
      *search.mutable_query() = vector.query();
      *search.mutable_filter() = answer.filter();
      search.set_revision(answer.revision());
      if (merged.k_per_vector() > 0) {
        search.set_k(merged.k_per_vector());
        *search.mutable_ids() = vector.last_ids();
      } else {
        search.set_k(merged.max_per_group() > 0 ? kMaxCappedDepth : merged.k());
        const std::span last_ids = GetBoundingIds(merged.ids());
        search.mutable_ids()->Assign(last_ids.begin(), last_ids.end());
      }
    }
  }
}

void SetVectorBounds(const GroundTruth& last_results, pb::AnswerSample& searches) {
  for (int parent_index = 0; parent_index < searches.answers_size(); ++parent_index) {
    if (!searches.answers(parent_index).has_merged()) continue;
    const std::vector<int> indices = FindVectorSearches(searches, parent_index);
    absl::flat_hash_map<uint64_t, double> min_distances;
    for (const int index : indices) {
      for (const auto [distance, id] : last_results[index]) {
        double& min_distance = min_distances.try_emplace(id, distance).first->second;
        min_distance = std::min(min_distance, distance);
      }
    }
    const bool is_union = searches.answers(parent_index).merged().k_per_vector() > 0;
    for (const int index : indices) {
      std::optional<double> bound;
      for (const auto [own_distance, id] : last_results[index]) {
        const double distance = is_union ? own_distance : min_distances[id];
        bound = std::max(bound.value_or(distance), distance);
      }
      searches.mutable_answers(index)->set_max_distance(bound ? GetTieLimit(*bound) : HUGE_VAL);
    }
  }
}

std::optional<double> ScoreMergedAnswer(const pb::Codec& codec, const pb::MergedAnswer& answer,
                                        uint32_t parent_index, const pb::AnswerSample& searches,
                                        const GroundTruth& neighbors, const MergedRows& rows) {
  if (!searches.answers(static_cast<int>(parent_index)).has_merged()) return std::nullopt;
  std::vector<VectorNeighbors> vectors;
  for (const int index : FindVectorSearches(searches, parent_index)) {
    VectorNeighbors& vector = vectors.emplace_back(neighbors[index]);
    for (const auto [distance, id] : vector.neighbors) {
      vector.distance_reductions.push_back(distance - rows.at({parent_index, id}).distance);
    }
    // One origin keeps the distances of all vectors comparable.
    SubtractOriginDistance(codec, answer.vectors(0).query(), vector.neighbors);
  }
  const auto get_group_key = [&](uint64_t id) -> std::string_view {
    return rows.at({parent_index, id}).group_key;
  };
  return ComputeRequestRecall({answer.k_per_vector(), answer.max_per_group()}, answer.k(), vectors,
                              get_group_key, answer.ids());
}

}  // namespace flashvec
