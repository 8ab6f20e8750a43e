#include "index/clustering/query_exchange.h"

#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "index/clustering/score_space.h"
#include "util/hash.h"

namespace flashvec {
namespace {

// An owner sends the queries themselves if it has at least this many times more.
constexpr int kMinOwnedPerSentQuery = 8;
// Beyond this much memory, a partition uses a sample of its queries.
constexpr size_t kMaxReceivedBytes = 256'000'000;

std::string_view GetCodes(const pb::QuantizedRows& rows, uint32_t row) {
  const size_t dimension = rows.center_size();
  return std::string_view(rows.codes()).substr(row * dimension, dimension);
}

// The sample of a larger stride is part of that of a smaller one.
std::vector<uint32_t> SampleIndices(const pb::TrainingQueries& queries,
                                    std::span<const uint32_t> indices, uint32_t stride) {
  std::vector<uint32_t> sample(indices.begin(), indices.end());
  std::erase_if(sample, [&](uint32_t index) {
    return stride > 1 && HashBytes(GetCodes(queries.vectors(), index)) % stride != 0;
  });
  return sample;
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
  select(queries.route_lists(), result.mutable_route_lists());
  select_ramps(queries.result_ramps(), result.mutable_result_ramps());
  select_ramps(queries.read_ramps(), result.mutable_read_ramps());
  *result.mutable_route_partitions() = queries.route_partitions();
  return result;
}

// Keeps the sample of `stride`, and returns the memory that a trial needs for it.
size_t SampleQueries(uint32_t stride, pb::TrainingQueries& queries) {
  constexpr size_t kBytesPerComponent = 8;
  constexpr size_t kOtherBytesPerQuery = 200;
  const auto indices = SampleIndices(queries, MakeIndexRange(queries.weights_size()), stride);
  if (std::ssize(indices) < queries.weights_size()) queries = SelectQueries(queries, indices);
  return queries.vectors().codes().size() * kBytesPerComponent +
         indices.size() * kOtherBytesPerQuery;
}

}  // namespace

ByPartition<pb::QuerySubset> DivideQueries(const pb::TrainingQueries& queries,
                                           const pb::SampledResults& results, uint32_t stride) {
  ByPartition<pb::QuerySubset> subsets;
  for (int i = 0; i < results.subsets_size(); ++i) {
    const std::vector<uint32_t> indices =
        SampleIndices(queries, results.subsets(i).indices(), stride);
    if (indices.empty()) continue;
    pb::QuerySubset& subset = subsets[results.result_partitions(i)] = results.subsets(i);
    subset.clear_indices();
    if (std::ssize(indices) * kMinOwnedPerSentQuery <= queries.weights_size()) {
      *subset.mutable_queries() = SelectQueries(queries, indices);
    } else {
      subset.mutable_indices()->Assign(indices.begin(), indices.end());
    }
  }
  return subsets;
}

void ReceivedQueries::Add(pb::QuerySubset subset,
                          const ByPartition<pb::TrainingQueries>& owned_queries) {
  if (!subset.has_queries()) {
    *subset.mutable_queries() = SelectQueries(owned_queries.at(subset.owner()), subset.indices());
    subset.clear_indices();
  }
  byte_count_ += SampleQueries(stride_, *subset.mutable_queries());
  const uint32_t owner = subset.owner();
  if (!subset.queries().weights().empty()) subsets_[owner] = std::move(subset);
  while (byte_count_ > kMaxReceivedBytes) {
    stride_ *= 2;
    byte_count_ = 0;
    for (auto& [key, kept] : subsets_) {
      byte_count_ += SampleQueries(stride_, *kept.mutable_queries());
    }
    std::erase_if(subsets_,
                  [](const auto& entry) { return entry.second.queries().weights().empty(); });
  }
}

}  // namespace flashvec
