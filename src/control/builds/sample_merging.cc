#include "control/builds/sample_merging.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "util/random.h"

namespace flashvec {
namespace {

struct WeightedQuery {
  std::span<const float> values;
  double weight = 0;
  double priority = 0;
};

std::vector<WeightedQuery> SumWeights(std::span<const pb::LiveQueries> samples, size_t dimension) {
  std::vector<WeightedQuery> queries;
  absl::flat_hash_map<std::string_view, size_t> index_by_bytes;
  for (const pb::LiveQueries& sample : samples) {
    if (sample.dimension() != dimension) continue;
    for (int row = 0; std::cmp_less(row, CountLiveQueries(sample)); ++row) {
      const std::span values(sample.values().data() + row * dimension, dimension);
      const std::string_view bytes(reinterpret_cast<const char*>(values.data()),
                                   values.size_bytes());
      const auto [entry, is_new] = index_by_bytes.try_emplace(bytes, queries.size());
      if (is_new) queries.push_back({values});
      queries[entry->second].weight += row < sample.weights().size() ? sample.weights(row) : 1;
    }
  }
  return queries;
}

}  // namespace

size_t CountLiveQueries(const pb::LiveQueries& queries) {
  return queries.dimension() == 0 ? 0 : queries.values_size() / queries.dimension();
}

void ScaleWeights(double total_weight, pb::LiveQueries& queries) {
  queries.mutable_weights()->Resize(static_cast<int>(CountLiveQueries(queries)), 1);
  double sum = 0;
  for (const float weight : queries.weights()) sum += weight;
  for (float& weight : *queries.mutable_weights()) {
    weight = static_cast<float>(weight / sum * total_weight);
  }
}

// Priority sampling: the expected weight of any subset is unchanged.
pb::LiveQueries MergeLiveQueries(std::span<const pb::LiveQueries> samples, size_t max_query_count) {
  pb::LiveQueries merged;
  if (samples.empty()) return merged;
  merged.set_dimension(std::ranges::max_element(samples, {}, CountLiveQueries)->dimension());
  std::vector<WeightedQuery> queries = SumWeights(samples, merged.dimension());
  Random random(queries.size());
  for (WeightedQuery& query : queries) query.priority = query.weight / (1 - random.NextUniform());
  std::ranges::sort(queries, std::greater<>(), &WeightedQuery::priority);
  const double threshold = queries.size() > max_query_count ? queries[max_query_count].priority : 0;
  queries.resize(std::min(queries.size(), max_query_count));
  for (const WeightedQuery& query : queries) {
    merged.mutable_values()->Add(query.values.begin(), query.values.end());
    merged.add_weights(static_cast<float>(std::max(query.weight, threshold)));
  }
  return merged;
}

pb::AnswerSample MergeAnswerSamples(std::span<pb::AnswerSample> samples, size_t max_answer_count) {
  pb::AnswerSample merged;
  double sampling_rate = 1;
  for (const pb::AnswerSample& sample : samples) {
    if (sample.answers().empty()) continue;
    merged.set_population_size(merged.population_size() + sample.population_size());
    sampling_rate = std::min({sampling_rate, sample.answers().size() / sample.population_size(),
                              static_cast<double>(max_answer_count) / merged.population_size()});
  }
  for (pb::AnswerSample& sample : samples) {
    const auto count = static_cast<int>(std::lround(sampling_rate * sample.population_size()));
    for (int index = 0; index < std::min(count, sample.answers().size()); ++index) {
      *merged.add_answers() = std::move(*sample.mutable_answers(index));
    }
  }
  return merged;
}

}  // namespace flashvec
