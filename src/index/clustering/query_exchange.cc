#include "index/clustering/query_exchange.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "index/clustering/score_space.h"
#include "util/hash.h"

namespace flashvec {
namespace {

// An owner sends the queries themselves if it has at least this many times more.
constexpr int kMinOwnedPerSentQuery = 8;

std::string_view GetCodes(const pb::QuantizedRows& rows, uint32_t row) {
  const size_t dimension = rows.center_size();
  return std::string_view(rows.codes()).substr(row * dimension, dimension);
}

// The sample of a larger stride is part of that of a smaller one.
void SampleQueries(uint32_t stride, pb::TrainingQueries& queries) {
  if (stride == 1) return;
  std::vector<uint32_t> indices = MakeIndexRange(queries.weights_size());
  std::erase_if(indices, [&](uint32_t index) {
    return HashBytes(GetCodes(queries.vectors(), index)) % stride != 0;
  });
  queries = SelectQueries(queries, indices);
}

size_t EstimateTrialMemory(const pb::TrainingQueries& queries) {
  constexpr size_t kBytesPerComponent = 8;
  constexpr size_t kOtherBytesPerQuery = 200;
  return queries.vectors().codes().size() * kBytesPerComponent +
         queries.weights_size() * kOtherBytesPerQuery;
}

}  // namespace

void SubsetBuilder::AddQuery(uint32_t query, uint32_t partition, uint32_t result_count) {
  pb::QuerySubset& subset = subsets_[partition];
  if (subset.indices().empty() || *subset.indices().rbegin() != query) subset.add_indices(query);
  subset.set_result_count(subset.result_count() + result_count);
}

void SubsetBuilder::Finish(pb::SampledResults& results) && {
  const auto partitions = std::views::keys(subsets_);
  results.mutable_result_partitions()->Assign(partitions.begin(), partitions.end());
  std::ranges::sort(*results.mutable_result_partitions());
  results.clear_subsets();
  for (const uint32_t partition : results.result_partitions()) {
    (*results.add_subsets() = std::move(subsets_.at(partition))).set_owner(owner_);
  }
}

pb::TrainingQueries SelectQueries(const pb::TrainingQueries& queries,
                                  std::span<const uint32_t> indices) {
  // `values` has the same number of elements, possibly none, for each query.
  const auto select = [&](const auto& values, auto* selected) {
    if (values.empty()) return;
    const size_t width = values.size() / queries.weights_size();
    selected->Reserve(indices.size() * width);
    for (const uint32_t index : indices) {
      selected->Add(values.begin() + index * width, values.begin() + (index + 1) * width);
    }
  };
  const auto select_ramps = [&](const pb::ScoreRamps& ramps, pb::ScoreRamps* selected) {
    select(ramps.starts(), selected->mutable_starts());
    select(ramps.ends(), selected->mutable_ends());
  };
  pb::TrainingQueries result;
  pb::QuantizedRows& vectors = *result.mutable_vectors();
  *vectors.mutable_center() = queries.vectors().center();
  for (const uint32_t index : indices) {
    *vectors.mutable_codes() += GetCodes(queries.vectors(), index);
  }
  select(queries.vectors().scales(), vectors.mutable_scales());
  select(queries.weights(), result.mutable_weights());
  select(queries.difficulties(), result.mutable_difficulties());
  select(queries.route_partitions(), result.mutable_route_partitions());
  select_ramps(queries.result_ramps(), result.mutable_result_ramps());
  select_ramps(queries.read_ramps(), result.mutable_read_ramps());
  return result;
}

ByPartition<pb::QuerySubset> DivideQueries(const pb::TrainingQueries& queries,
                                           const pb::SampledResults& results) {
  ByPartition<pb::QuerySubset> subsets;
  for (int i = 0; i < results.subsets_size(); ++i) {
    pb::QuerySubset& subset = subsets[results.result_partitions(i)] = results.subsets(i);
    if (subset.indices_size() * kMinOwnedPerSentQuery <= queries.weights_size()) {
      *subset.mutable_queries() = SelectQueries(queries, subset.indices());
    }
  }
  return subsets;
}

void ReceivedQueries::Add(pb::QuerySubset subset) {
  pb::TrainingQueries& queries = *subset.mutable_queries();
  SampleQueries(stride_, queries);
  if (sample_ != nullptr) {
    queries = SelectQueries(queries, sample_->ListQueriesWithResults(queries));
  }
  if (queries.weights().empty()) return;
  byte_count_ += EstimateTrialMemory(queries);
  subset.clear_indices();
  const uint32_t owner = subset.owner();
  subsets_[owner] = std::move(subset);
  while (byte_count_ > max_bytes_) {
    stride_ *= 2;
    byte_count_ = 0;
    for (auto& [key, kept] : subsets_) {
      SampleQueries(stride_, *kept.mutable_queries());
      byte_count_ += EstimateTrialMemory(kept.queries());
    }
    std::erase_if(subsets_,
                  [](const auto& entry) { return entry.second.queries().weights().empty(); });
  }
}

}  // namespace flashvec
