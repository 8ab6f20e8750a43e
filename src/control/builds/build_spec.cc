#include "control/builds/build_spec.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <google/protobuf/text_format.h>

#include "build/planner.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

void InheritBuildOptions(const pb::VersionManifest& base, v1::StartBuildRequest& request) {
  if (!base.has_stored_rows()) {
    // Formats 1 and 2 do not record their options.
    request.set_use_raw_encoding(base.codec().encoding() == pb::ENCODING_RAW);
    return;
  }
  const pb::BuildOptions& options = base.build_options();
  request.set_use_raw_encoding(options.encoding() == pb::ENCODING_RAW);
  request.set_copies(options.copies());
  request.set_list_bytes(options.list_bytes());
  request.set_bits_per_dimension(options.bits_per_dimension());
  request.set_omit_precise_lists(options.omit_precise_lists());
  request.set_partition_vector_count(options.partition_vector_count());
  request.set_shard_count(options.shard_count());
  request.set_shard_overlap(options.shard_overlap());
  if (options.has_home_skipped_share()) {
    request.set_home_skipped_share(options.home_skipped_share());
  }
}

// Returns nothing for an unset `field`. The values of a repeated one are sorted.
std::optional<std::string> FormatField(const google::protobuf::Message& message,
                                       const google::protobuf::FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  const int value_count = field->is_repeated()
                              ? reflection.FieldSize(message, field)
                              : static_cast<int>(reflection.HasField(message, field));
  if (value_count == 0) return std::nullopt;
  std::vector<std::string> values(value_count);
  for (int index = 0; index < value_count; ++index) {
    google::protobuf::TextFormat::PrintFieldValueToString(
        message, field, field->is_repeated() ? index : -1, &values[index]);
  }
  std::ranges::sort(values);
  return absl::StrJoin(values, ", ");
}

}  // namespace

absl::StatusOr<pb::BuildSpec> CreateBuildSpec(const v1::StartBuildRequest& request,
                                              const pb::BuildRecord& record) {
  pb::BuildSpec spec;
  spec.set_version(record.info().version());
  spec.set_object_prefix(record.object_prefix());
  spec.set_shard_count(record.shard_count());
  spec.set_node_count(record.node_count());
  spec.set_replica_count(record.replica_count());
  spec.set_max_overlapping_bytes(record.max_overlapping_bytes());
  spec.set_min_vector_count(record.min_vector_count());
  spec.set_max_extra_thread_count(record.max_extra_thread_count());
  if (record.has_base_manifest()) {
    *(request.recalibrate() ? spec.mutable_base_manifest() : spec.mutable_rebuilt_manifest()) =
        record.base_manifest();
  }
  *spec.mutable_denylist() = record.denylist();
  if (record.has_served_manifest()) *spec.mutable_served_manifest() = record.served_manifest();
  spec.set_assumed_space_id(record.assumed_space_id());
  if (record.has_space_manifest()) *spec.mutable_space_manifest() = record.space_manifest();
  if (record.has_joinable_spaces()) *spec.mutable_joinable_spaces() = record.joinable_spaces();
  spec.set_requires_served_space(record.requires_served_space());
  spec.set_requires_served_schema(record.requires_served_schema());
  spec.set_inherits_embedding_column(record.inherits_embedding_column());
  spec.set_inherits_id_column(record.inherits_id_column());
  spec.set_inherits_attribute_columns(record.inherits_attribute_columns());
  spec.set_prefers_signed_ids(record.prefers_signed_ids());
  spec.set_base_revision(record.base_revision());
  spec.set_input_revision(record.input_revision());
  spec.set_is_input_revision_unknown(!record.has_base_manifest() && !request.has_as_of_revision());
  spec.set_is_compaction(spec.has_rebuilt_manifest() &&
                         record.base_revision() > record.input_revision() && !request.retrain() &&
                         request.queries_file().empty() && !record.has_correction());
  if (record.has_live_queries()) *spec.mutable_live_queries() = record.live_queries();
  if (record.has_correction()) *spec.mutable_correction() = record.correction();

  spec.set_index(request.index());
  spec.set_model_tag(request.model_tag());
  *spec.mutable_inputs() = request.inputs();
  spec.set_ids_file(request.ids_file());
  spec.set_queries_file(request.queries_file());
  spec.set_embedding_column(request.embedding_column());
  spec.set_id_column(request.id_column());
  *spec.mutable_input_options() = request.input_options();
  spec.set_metric(request.metric());
  // Under inner product, queries and items usually come from different towers of a model.
  spec.set_requires_real_queries(request.metric() == v1::METRIC_INNER_PRODUCT);
  spec.set_allow_space_change(request.allow_space_change());
  spec.set_allow_unrelated_queries(request.allow_unrelated_queries());
  spec.set_request_id(request.request_id());
  pb::RecallPromise& promise = *spec.mutable_promise();
  promise.set_target(request.recall_target());
  promise.set_quantile(request.recall_quantile());
  promise.set_min_k(request.min_k());
  promise.set_max_k(request.max_k());
  if (request.has_max_excluded_ids()) promise.set_max_excluded_ids(request.max_excluded_ids());
  spec.set_encoding(request.use_raw_encoding() ? pb::ENCODING_RAW : pb::ENCODING_RESIDUAL);
  spec.set_copies(request.copies());
  spec.set_list_bytes(request.list_bytes());
  spec.set_bits_per_dimension(request.bits_per_dimension());
  spec.set_omit_precise_lists(request.omit_precise_lists());
  spec.set_partition_vector_count(request.partition_vector_count());
  spec.set_reshard(request.reshard());
  spec.set_shard_overlap(request.shard_overlap());
  if (request.has_home_skipped_share()) spec.set_home_skipped_share(request.home_skipped_share());
  spec.set_worker_memory_bytes(request.worker_memory_bytes());
  return NormalizeBuildSpec(std::move(spec));
}

absl::Status CheckInheritedSettings(const pb::VersionManifest& base,
                                    const v1::StartBuildRequest& request) {
  if (request.reshard() && !request.recalibrate()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "reshard is true, but a rebuild keeps the shard settings of version %d; omit it, and "
        "reshard in a separate request",
        base.version()));
  }
  using Request = v1::StartBuildRequest;
  std::vector<int> field_numbers = {Request::kIdsFileFieldNumber,
                                    Request::kEmbeddingColumnFieldNumber,
                                    Request::kIdColumnFieldNumber,
                                    Request::kRecallTargetFieldNumber,
                                    Request::kRecallQuantileFieldNumber,
                                    Request::kMinKFieldNumber,
                                    Request::kMaxKFieldNumber,
                                    Request::kMaxExcludedIdsFieldNumber,
                                    Request::kUseRawEncodingFieldNumber,
                                    Request::kCopiesFieldNumber,
                                    Request::kOmitPreciseListsFieldNumber,
                                    Request::kListBytesFieldNumber,
                                    Request::kBitsPerDimensionFieldNumber,
                                    Request::kPartitionVectorCountFieldNumber};
  if (!request.recalibrate()) field_numbers.push_back(Request::kHomeSkippedShareFieldNumber);
  if (!request.recalibrate() || !request.reshard()) {
    field_numbers.push_back(Request::kShardCountFieldNumber);
    field_numbers.push_back(Request::kShardOverlapFieldNumber);
  }
  // A rebuild keeps the options that `base` does not record.
  Request inherited = request.recalibrate() ? Request() : request;
  InheritSettings(base, inherited);
  const auto check_fields = [&](const google::protobuf::Message& requested_message,
                                const google::protobuf::Message& inherited_message,
                                const std::vector<int>& numbers) {
    for (const int number : numbers) {
      const auto* field = requested_message.GetDescriptor()->FindFieldByNumber(number);
      const std::optional<std::string> value = FormatField(requested_message, field);
      const std::optional<std::string> inherited_value = FormatField(inherited_message, field);
      if (!value || value == inherited_value) continue;
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is %s, but a %s keeps the setting of version %d, which is %s; omit it, or start a "
          "build",
          field->name(), *value, request.recalibrate() ? "recalibration" : "rebuild",
          base.version(), inherited_value.value_or("unset")));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(check_fields(request, inherited, field_numbers));
  // The `allow_` options only disable checks of input files, and change no result.
  return check_fields(
      request.input_options(), inherited.input_options(),
      {v1::InputOptions::kFileOrderFieldNumber, v1::InputOptions::kUseRowIndexIdsFieldNumber,
       v1::InputOptions::kAttributeColumnsFieldNumber,
       v1::InputOptions::kSelectiveAttributeFieldNumber});
}

void InheritSettings(const pb::VersionManifest& base, v1::StartBuildRequest& request) {
  *request.mutable_inputs() = base.source().inputs();
  request.set_ids_file(base.source().ids_file());
  request.set_embedding_column(base.source().embedding_column());
  request.set_id_column(base.source().id_column());
  *request.mutable_input_options() = base.source().input_options();
  request.set_metric(base.metric());
  request.set_recall_target(base.promise().target());
  request.set_recall_quantile(base.promise().quantile());
  request.set_min_k(base.promise().min_k());
  request.set_max_k(base.promise().max_k());
  request.clear_max_excluded_ids();
  if (base.promise().has_max_excluded_ids()) {
    request.set_max_excluded_ids(base.promise().max_excluded_ids());
  }
  if (request.worker_memory_bytes() == 0) {
    request.set_worker_memory_bytes(base.build_options().worker_memory_bytes());
  }
  if (!request.recalibrate()) InheritBuildOptions(base, request);
}

}  // namespace flashvec
