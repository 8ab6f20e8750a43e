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

bool AreFinite(std::span<const float> values) {
  return std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
}

bool AreFiniteAndNonnegative(std::span<const float> values) {
  return std::ranges::all_of(values,
                             [](float value) { return value >= 0 && std::isfinite(value); });
}

bool HasListCounts(const pb::ListModel& model, const pb::ParentFits& fits) {
  const auto has_size = [](const pb::ParentFit& fit, uint32_t list_count) {
    return fit.weights().empty() || std::cmp_equal(fit.weights_size(), list_count);
  };
  return has_size(fits.partition(), model.hot_list_count()) &&
         std::ranges::mismatch(fits.groups(), model.group_sizes(), has_size).in1 ==
             fits.groups().end();
}

bool IsConsistent(const pb::QuantizedRows& rows, int64_t dimension) {
  return std::cmp_equal(rows.codes().size(), rows.scales_size() * dimension) &&
         (rows.center_size() == dimension || (rows.scales().empty() && rows.center().empty()));
}

bool IsConsistent(const pb::TrainingQueries& queries) {
  const int count = queries.weights_size();
  const int routed_count = queries.route_partitions().empty() ? 0 : count;
  return queries.vectors().scales_size() == count && HasFiniteValues(queries.vectors()) &&
         queries.result_ramps().starts_size() == count &&
         queries.result_ramps().ends_size() == count &&
         queries.read_ramps().starts_size() == routed_count &&
         queries.read_ramps().ends_size() == routed_count &&
         queries.difficulties_size() == routed_count &&
         (queries.route_partitions().empty() ||
          (count > 0 && queries.route_partitions_size() % count == 0));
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

bool IsConsistent(const pb::QueryMeasurements& measurements) {
  // 32 ranks cover more lists than a partition can have.
  return measurements.result_counts_size() == measurements.indices_size() &&
         measurements.list_score_counts_size() == measurements.indices_size() &&
         SumCounts(measurements.result_counts()) == measurements.result_scores_size() &&
         SumCounts(measurements.list_score_counts()) == measurements.list_scores_size() &&
         AreAllBelow(measurements.list_score_counts(), 32) &&
         AreFinite(measurements.result_scores()) && AreFinite(measurements.list_scores());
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
    return results->result_partitions_size() == results->subsets_size();
  }
  if (const auto* subset = DynamicCastMessage<pb::QuerySubset>(&message)) {
    return !subset->has_queries() || subset->queries().weights_size() == subset->indices_size();
  }
  if (const auto* measurements = DynamicCastMessage<pb::QueryMeasurements>(&message)) {
    return IsConsistent(*measurements);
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
  if (const auto* fit = DynamicCastMessage<pb::ParentFit>(&message)) {
    return AreFiniteAndNonnegative(fit->weights()) && std::isfinite(fit->gap());
  }
  if (const auto* shifts = DynamicCastMessage<pb::RoutingShifts>(&message)) {
    return shifts->centroids().scales_size() == shifts->biases_size();
  }
  return true;
}

bool HasFiniteValues(const pb::QuantizedRows& rows) {
  return rows.scales().empty() || (AreFinite(rows.center()) && AreFinite(rows.scales()));
}

bool IsSubsetOfQueries(const pb::QuerySubset& subset, const pb::TrainingQueries& queries) {
  return AreAllBelow(subset.indices(), queries.weights_size());
}

bool HasQueries(const pb::TrainingQueries& queries, const pb::QueryMeasurements& measurements) {
  return AreAllBelow(measurements.indices(), queries.weights_size());
}

bool HaveRoutesOfOneLength(const ReceivedQueries& queries) {
  int first_length = 0;
  for (const auto& [owner, subset] : queries.subsets()) {
    const int length = subset.queries().route_partitions_size() / subset.queries().weights_size();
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
  return (shifts.biases().empty() || shifts.biases_size() == SumCounts(model.group_sizes())) &&
         HasListCounts(model, shifts.parent_fits());
}

bool HasRows(const pb::ListModel& model, const pb::RowSubset& rows) {
  return rows.rows_size() == rows.vectors().scales_size() &&
         AreAllBelow(rows.rows(), model.primary_lists_size());
}

}  // namespace flashvec
