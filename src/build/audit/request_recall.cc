#include "build/audit/request_recall.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "index/kernels/distance_ties.h"

namespace flashvec {
namespace {

struct Candidates {
  // Ascending. An id may repeat.
  std::vector<ExactNeighbor> rows;
  // The smallest distance of each of `rows`, and of the rows that tie with a `k_per_vector`-th.
  absl::flat_hash_map<uint64_t, double> distance_by_id;
  double known_distance = HUGE_VAL;
};

Candidates CollectCandidates(std::span<const VectorNeighbors> vectors, size_t k_per_vector) {
  Candidates candidates;
  for (const auto& [neighbors, known_distance, reductions] : vectors) {
    const bool is_limited = k_per_vector > 0 && k_per_vector <= neighbors.size();
    const size_t count = is_limited ? k_per_vector : neighbors.size();
    const double max_distance = is_limited ? neighbors[count - 1].distance : HUGE_VAL;
    if (known_distance < max_distance) {
      // A further row of the union may be nearer to another vector than any known row.
      candidates.known_distance =
          reductions.empty() ? std::min(candidates.known_distance, known_distance) : -HUGE_VAL;
    }
    for (size_t i = 0; i < neighbors.size(); ++i) {
      auto [distance, id] = neighbors[i];
      if (distance > GetTieLimit(max_distance)) break;
      if (!reductions.empty()) distance -= reductions[i];
      if (i < count) candidates.rows.push_back({distance, id});
      double& smallest = candidates.distance_by_id.try_emplace(id, distance).first->second;
      smallest = std::min(smallest, distance);
    }
  }
  std::ranges::sort(candidates.rows);
  return candidates;
}

struct Group {
  size_t row_count = 0;
  // That of the last row, once the group is full.
  double max_distance = HUGE_VAL;
  size_t hit_count = 0;
};

}  // namespace

std::optional<double> ComputeRequestRecall(
    const RequestLimits& limits, size_t k, std::span<const VectorNeighbors> vectors,
    absl::FunctionRef<std::string_view(uint64_t id)> get_group_key, std::span<const uint64_t> ids) {
  const Candidates candidates = CollectCandidates(vectors, limits.k_per_vector);
  absl::flat_hash_map<std::string_view, Group> groups;
  const auto find_group = [&](uint64_t id) {
    const std::string_view key = limits.max_per_group > 0 ? get_group_key(id) : "";
    return key.empty() ? nullptr : &groups[key];
  };

  absl::flat_hash_set<uint64_t> merged_ids;
  size_t answer_size = 0;
  double radius = HUGE_VAL;
  for (const auto [distance, id] : candidates.rows) {
    if (!merged_ids.insert(id).second) continue;
    if (Group* group = find_group(id)) {
      if (++group->row_count > limits.max_per_group) continue;
      if (group->row_count == limits.max_per_group) group->max_distance = distance;
    }
    if (++answer_size < k) continue;
    radius = distance;
    break;
  }
  if (radius > candidates.known_distance) return std::nullopt;
  if (answer_size == 0) return 1;

  size_t hit_count = 0;
  for (const uint64_t id : ids) {
    const auto entry = candidates.distance_by_id.find(id);
    if (entry == candidates.distance_by_id.end() || entry->second > GetTieLimit(radius)) continue;
    Group* group = find_group(id);
    hit_count += group == nullptr || (entry->second <= GetTieLimit(group->max_distance) &&
                                      ++group->hit_count <= limits.max_per_group);
  }
  return static_cast<double>(std::min(hit_count, answer_size)) / static_cast<double>(answer_size);
}

}  // namespace flashvec
