#include "index/clustering/message_consistency.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace flashvec {
namespace {

using google::protobuf::DynamicCastMessage;

int64_t SumCounts(std::span<const uint32_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), int64_t{0});
}

bool AreAllBelow(std::span<const uint32_t> indices, int64_t count) {
  return std::ranges::all_of(indices, [&](int64_t index) { return index < count; });
}

bool AreFiniteAndNonnegative(std::span<const float> values) {
  return std::ranges::all_of(values,
                             [](float value) { return value >= 0 && std::isfinite(value); });
}

bool IsConsistent(const pb::QuantizedRows& rows, int64_t dimension) {
  return std::cmp_equal(rows.codes().size(), rows.scales_size() * dimension) &&
         (rows.center_size() == dimension || (rows.scales().empty() && rows.center().empty()));
}

bool IsConsistent(const pb::TrainingQueries& queries) {
  const int count = queries.weights_size();
  const int routed_count = queries.route_lists().empty() ? 0 : count;
  return queries.vectors().scales_size() == count && HasFiniteValues(queries.vectors()) &&
         queries.result_ramps().starts_size() == count &&
         queries.result_ramps().ends_size() == count &&
         queries.read_ramps().starts_size() == routed_count &&
         queries.read_ramps().ends_size() == routed_count &&
         queries.difficulties_size() == routed_count &&
         (queries.route_lists().empty() || (count > 0 && queries.route_lists_size() % count == 0 &&
                                            !queries.route_partitions().empty()));
}

bool IsConsistent(const pb::ListState& state) {
  return state.biases_size() == state.centroids().scales_size() &&
         state.prices_size() == state.biases_size() && std::isfinite(state.cumulative_excess()) &&
         std::isfinite(state.entry_gain()) && std::isfinite(state.reader_weight()) &&
         std::ranges::all_of(state.prices(), [](float price) { return price >= 0; });
}

bool IsConsistent(const pb::ListModel& model, int dimension) {
  const int64_t list_count = SumCounts(model.group_sizes());
  return model.center_size() == dimension && model.hot_list_count() <= list_count &&
         list_count <= model.primary_lists_size() &&
         AreAllBelow(model.primary_lists(), list_count) &&
         AreAllBelow(model.needed_rows(), model.primary_lists_size());
}

bool IsConsistent(const pb::SampledResults& results, int dimension) {
  if (results.rows().empty()) return results.subsets().empty();
  return results.center_size() == dimension && !results.partitions().empty() &&
         results.result_partitions_size() == results.subsets_size();
}

}  // namespace

bool IsConsistentClusteringMessage(const google::protobuf::Message& message, int dimension) {
  if (const auto* rows = DynamicCastMessage<pb::QuantizedRows>(&message)) {
    return IsConsistent(*rows, dimension);
  }
  if (const auto* queries = DynamicCastMessage<pb::TrainingQueries>(&message)) {
    return IsConsistent(*queries);
  }
  if (const auto* state = DynamicCastMessage<pb::ListState>(&message)) return IsConsistent(*state);
  if (const auto* model = DynamicCastMessage<pb::ListModel>(&message)) {
    return IsConsistent(*model, dimension);
  }
  if (const auto* results = DynamicCastMessage<pb::SampledResults>(&message)) {
    return IsConsistent(*results, dimension);
  }
  if (const auto* choices = DynamicCastMessage<pb::SampledChoices>(&message)) {
    return SumCounts(choices->list_counts()) == choices->lists_size();
  }
  if (const auto* demand = DynamicCastMessage<pb::CopyDemand>(&message)) {
    return demand->entry_counts_size() == demand->lists_size() &&
           demand->measured_entry_counts_size() == demand->gainers().lists_size() &&
           demand->ramp_widths_size() == demand->readers().lists_size() &&
           demand->reader_variances_size() == demand->readers().lists_size() &&
           AreFiniteAndNonnegative(demand->ramp_widths()) &&
           AreFiniteAndNonnegative(demand->reader_variances()) &&
           std::isfinite(demand->gain_per_read());
  }
  if (const auto* means = DynamicCastMessage<pb::QueryMeans>(&message)) {
    return means->weights_size() == means->lists_size() &&
           means->means().scales_size() == means->lists_size() &&
           AreFiniteAndNonnegative(means->weights());
  }
  if (const auto* shifts = DynamicCastMessage<pb::RoutingShifts>(&message)) {
    return shifts->centroids().scales_size() == shifts->biases_size();
  }
  return true;
}

bool HasFiniteValues(const pb::QuantizedRows& rows) {
  const auto is_finite = [](float value) { return std::isfinite(value); };
  return rows.scales().empty() || (std::ranges::all_of(rows.center(), is_finite) &&
                                   std::ranges::all_of(rows.scales(), is_finite));
}

bool IsSubsetOfQueries(const pb::QuerySubset& subset, const pb::TrainingQueries& queries) {
  return AreAllBelow(subset.indices(), queries.weights_size());
}

bool CanRouteQueries(const pb::SampledResults& results, const ByPartition<pb::ListState>& states,
                     const ByPartition<pb::SampledChoices>& choices,
                     const pb::TrainingQueries& queries) {
  if (results.subsets().empty()) return true;
  int64_t list_count = 0;
  int64_t sampled_row_count = 0;
  for (const uint32_t partition : results.partitions()) {
    list_count += states.at(partition).biases_size();
    if (choices.empty()) continue;
    sampled_row_count += choices.at(partition).list_counts_size();
  }
  // The center is a mean of rows, apart from rounding.
  const auto is_in_range = [](float value) {
    return std::abs(value) <= 2 * kMaxComponentMagnitude;
  };
  return list_count > 0 && !queries.weights().empty() &&
         results.rows_size() >= queries.weights_size() &&
         std::ranges::all_of(results.center(), is_in_range) &&
         (choices.empty() || AreAllBelow(results.rows(), sampled_row_count));
}

bool HaveRoutesOfOneLength(const ReceivedQueries& queries) {
  int first_length = 0;
  for (const auto& [owner, subset] : queries.subsets()) {
    const int length = subset.queries().route_lists_size() / subset.queries().weights_size();
    if (first_length == 0) first_length = length;
    if (length == 0 || length != first_length) return false;
  }
  return true;
}

bool IsModelOfState(const pb::ListModel& model, uint32_t partition, const pb::ListState& state) {
  return model.partition() == partition && SumCounts(model.group_sizes()) == state.biases_size();
}

bool HasLists(const pb::ListModel& model, std::span<const pb::CopyDemand> demands) {
  const int64_t list_count = SumCounts(model.group_sizes());
  return std::ranges::all_of(demands, [&](const pb::CopyDemand& demand) {
    return AreAllBelow(demand.lists(), list_count) &&
           AreAllBelow(demand.readers().lists(), list_count);
  });
}

bool HasLists(const pb::ListModel& model, const pb::RoutingShifts& shifts) {
  return shifts.biases().empty() || shifts.biases_size() == SumCounts(model.group_sizes());
}

bool HasRows(const pb::ListModel& model, const pb::RowSubset& rows) {
  return rows.rows_size() == rows.vectors().scales_size() &&
         AreAllBelow(rows.rows(), model.primary_lists_size());
}

}  // namespace flashvec
