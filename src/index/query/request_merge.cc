#include "index/query/request_merge.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <queue>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace flashvec {

void MergeVectorResults(std::span<VectorResults> vectors, size_t k, const GroupCap& cap,
                        RequestAnswer& answer) {
  // The distance, the id and the vector of each vector's next result.
  using Head = std::tuple<double, uint64_t, VectorResults*>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto push_head = [&heads](VectorResults& vector) {
    if (vector.depth == vector.results->ids.size()) return;
    heads.emplace(vector.results->distances[vector.depth] + vector.distance_offset,
                  vector.results->ids[vector.depth], &vector);
  };
  for (VectorResults& vector : vectors) {
    vector.depth = vector.answer_count = 0;
    push_head(vector);
  }

  answer.ids.clear();
  answer.distances.clear();
  answer.capped_count = 0;
  answer.radius = std::numeric_limits<double>::infinity();
  absl::flat_hash_set<uint64_t> merged_ids(vectors.size() > 1 ? 2 * k : 0);
  absl::flat_hash_map<std::string_view, size_t> group_sizes(cap.max_row_count > 0 ? k : 0);
  while (!heads.empty() && answer.ids.size() < k) {
    const auto [distance, id, vector] = heads.top();
    heads.pop();
    ++vector->depth;
    push_head(*vector);
    if (vectors.size() > 1 && !merged_ids.insert(id).second) continue;
    const std::string_view group = cap.max_row_count > 0 ? cap.get_group_key(id) : "";
    if (!group.empty() && ++group_sizes[group] > cap.max_row_count) {
      ++answer.capped_count;
      continue;
    }
    ++vector->answer_count;
    answer.ids.push_back(id);
    answer.distances.push_back(static_cast<float>(distance));
    if (answer.ids.size() == k) answer.radius = distance;
  }
  SortTiedIds(answer.distances, answer.ids);
}

void SortTiedIds(std::span<const float> distances, std::span<uint64_t> ids) {
  for (size_t begin = 0, end = 0; begin < distances.size(); begin = end) {
    for (++end; end < distances.size() && distances[end] == distances[begin];) ++end;
    std::ranges::sort(ids.subspan(begin, end - begin));
  }
}

}  // namespace flashvec
