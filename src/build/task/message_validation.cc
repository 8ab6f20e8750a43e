#include "build/task/message_validation.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/calibration/filter_round.h"
#include "build/planning/build_layout.h"
#include "build/task/record_format.h"
#include "flashvec/internal/codec.pb.h"
#include "index/clustering/message_consistency.h"
#include "index/query/filter_model.h"
#include "index/query/probe_features.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::DynamicCastMessage;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

bool AreVectorComponents(std::span<const float> values) {
  return std::ranges::all_of(values,
                             [](float value) { return std::abs(value) <= kMaxComponentMagnitude; });
}

bool IsConsistentFilter(const pb::SampledFilter& filter, int64_t query_count, int column_count) {
  const auto has_column = [&](const pb::KeyRange& range) {
    return std::cmp_less(range.column(), column_count);
  };
  return !filter.ranges().empty() && std::ranges::all_of(filter.ranges(), has_column) &&
         filter.bound_ids_size() == kQueriesPerFilter &&
         filter.bound_distances_size() == kQueriesPerFilter &&
         filter.first_query() % kQueryBlockSize + kQueriesPerFilter <= query_count;
}

bool IsConsistentCurve(const pb::RecallCurve& curve, int feature_count) {
  const auto is_empty_or_complete = [&](int size) { return size == 0 || size == feature_count; };
  return curve.recalls_size() == curve.list_counts_size() &&
         std::ranges::none_of(curve.recalls(), [](float recall) { return recall < 0; }) &&
         is_empty_or_complete(curve.features_size()) &&
         is_empty_or_complete(curve.group_features_size()) &&
         is_empty_or_complete(curve.best_list_features_size());
}

bool IsConsistentSample(const pb::QuerySample& sample, int64_t dimension) {
  const auto are_consistent = [](const auto& curves) {
    return std::ranges::all_of(curves, [](const pb::RecallCurve& curve) {
      return IsConsistentCurve(curve, kProbeFeatureCount);
    });
  };
  return sample.vector_size() == dimension && AreVectorComponents(sample.vector()) &&
         (sample.pooled_curves().empty() || sample.pooled_vector_size() == dimension) &&
         AreVectorComponents(sample.pooled_vector()) && are_consistent(sample.curves()) &&
         are_consistent(sample.pooled_curves()) && are_consistent(sample.relative_curves()) &&
         std::ranges::all_of(sample.filter_curves(), [](const pb::FilterCurve& filter) {
           return IsConsistentCurve(filter.curve(), kFilterFeatureCount);
         });
}

// Ignores nested messages.
bool HasConsistentSizes(const Message& message, const pb::TaskInput& input) {
  const int64_t dimension = input.layout().dimension();
  if (const auto* matrix = DynamicCastMessage<pb::FloatMatrix>(&message)) {
    const int64_t count = matrix->values_size() / dimension;
    // Only the query sample has weights.
    return matrix->dimension() == dimension && matrix->values_size() == count * dimension &&
           (matrix->row_weights().empty() ||
            (matrix->row_weights_size() == count && count >= input.layout().query_count()));
  }
  if (const auto* block = DynamicCastMessage<pb::QueryBlock>(&message)) {
    const int64_t count = block->vectors().values_size() / dimension;
    // The attributes of a recalibration are those of its base version.
    const int column_count = input.spec().has_base_manifest()
                                 ? INT_MAX
                                 : input.spec().input_options().attribute_columns_size();
    const auto is_consistent_filter = [&](const pb::SampledFilter& filter) {
      return IsConsistentFilter(filter, count, column_count);
    };
    return count > 0 && AreVectorComponents(block->vectors().values()) &&
           std::ranges::all_of(block->filters(), is_consistent_filter) &&
           block->bound_ids_size() == count && block->bound_distances_size() == count &&
           (block->own_ids().empty() || block->own_ids_size() == count) &&
           (block->weights().empty() || block->weights_size() == count);
  }
  if (const auto* sample = DynamicCastMessage<pb::QuerySample>(&message)) {
    return IsConsistentSample(*sample, dimension);
  }
  if (const auto* cells = DynamicCastMessage<pb::PartitionCells>(&message)) {
    return cells->radii_size() * dimension == cells->centroids().values_size();
  }
  if (const auto* codec = DynamicCastMessage<pb::Codec>(&message)) {
    return codec->dimension() == dimension && codec->list_capacity() > 0 &&
           codec->attributes_size() == input.spec().input_options().attribute_columns_size();
  }
  return IsConsistentClusteringMessage(message, static_cast<int>(dimension));
}

}  // namespace

absl::Status RequireConsistentMessage(const Message& message, bool is_consistent) {
  if (is_consistent) return absl::OkStatus();
  return MakeMalformedRecordError(
      absl::StrCat("a ", message.GetTypeName(), " has inconsistent sizes, indices or values"));
}

absl::Status ValidateTaskMessage(const Message& message, const pb::TaskInput& input) {
  // The tasks of an audit have no layout.
  if (input.layout().dimension() == 0) return absl::OkStatus();
  RETURN_IF_ERROR(RequireConsistentMessage(message, HasConsistentSizes(message, input)));
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) continue;
    if (!field->is_repeated()) {
      RETURN_IF_ERROR(ValidateTaskMessage(reflection.GetMessage(message, field), input));
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      RETURN_IF_ERROR(
          ValidateTaskMessage(reflection.GetRepeatedMessage(message, field, index), input));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
