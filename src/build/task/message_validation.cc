#include "build/task/message_validation.h"

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/task/record_format.h"
#include "flashvec/internal/clustering.pb.h"
#include "flashvec/internal/codec.pb.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::DynamicCastMessage;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

int64_t SumCounts(std::span<const uint32_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), int64_t{0});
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
  if (const auto* rows = DynamicCastMessage<pb::QuantizedRows>(&message)) {
    return std::cmp_equal(rows->codes().size(), rows->scales_size() * dimension) &&
           (rows->scales().empty() || rows->center_size() == dimension);
  }
  if (const auto* block = DynamicCastMessage<pb::QueryBlock>(&message)) {
    const int64_t count = block->vectors().values_size() / dimension;
    return count > 0 && block->bound_ids_size() == count &&
           block->bound_distances_size() == count &&
           (block->own_ids().empty() || block->own_ids_size() == count) &&
           (block->weights().empty() || block->weights_size() == count);
  }
  if (const auto* queries = DynamicCastMessage<pb::TrainingQueries>(&message)) {
    return queries->weights_size() == queries->vectors().scales_size();
  }
  if (const auto* state = DynamicCastMessage<pb::ListState>(&message)) {
    return state->biases_size() == state->centroids().scales_size() &&
           state->prices_size() == state->biases_size();
  }
  if (const auto* model = DynamicCastMessage<pb::ListModel>(&message)) {
    const auto is_row = [&](uint32_t row) {
      return std::cmp_less(row, model->primary_lists_size());
    };
    return model->center_size() == dimension && std::ranges::all_of(model->needed_rows(), is_row) &&
           model->hot_list_count() <= SumCounts(model->group_sizes());
  }
  if (const auto* choices = DynamicCastMessage<pb::SampledChoices>(&message)) {
    return SumCounts(choices->list_counts()) == choices->lists_size();
  }
  if (const auto* results = DynamicCastMessage<pb::SampledResults>(&message)) {
    if (results->rows().empty()) return results->subsets().empty();
    return results->center_size() == dimension && !results->partitions().empty();
  }
  if (const auto* cells = DynamicCastMessage<pb::PartitionCells>(&message)) {
    return cells->radii_size() * dimension == cells->centroids().values_size();
  }
  if (const auto* codec = DynamicCastMessage<pb::Codec>(&message)) {
    return codec->dimension() == dimension && codec->list_capacity() > 0 &&
           codec->attributes_size() == input.spec().input_options().attribute_columns_size();
  }
  return true;
}

}  // namespace

absl::Status ValidateTaskMessage(const Message& message, const pb::TaskInput& input) {
  // The tasks of an audit have no layout.
  if (input.layout().dimension() == 0) return absl::OkStatus();
  if (!HasConsistentSizes(message, input)) {
    return MakeMalformedRecordError(
        absl::StrCat("a ", message.GetTypeName(), " has inconsistent sizes"));
  }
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
