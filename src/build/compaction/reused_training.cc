#include <algorithm>
#include <utility>

#include "build/calibration/calibration.h"
#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/planning/build_layout.h"
#include "build/stages/attributes.h"
#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The lists keep their size, so wider ids or attribute codes leave room for fewer entries.
absl::Status WidenCodec(const TaskContext& context, pb::Codec& codec) {
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  ASSIGN_OR_RETURN(AttributeColumns columns,
                   AttributeCollector(context.spec()).BuildColumns(context, sample));
  RETURN_IF_ERROR(RequireConsistentMessage(codec, codec.attributes_size() == columns.size()));
  for (int index = 0; index < columns.size(); ++index) {
    columns[index].set_lists_per_band(codec.attributes(index).lists_per_band());
    columns[index].set_is_selective(codec.attributes(index).is_selective());
  }
  *codec.mutable_attributes() = std::move(columns);
  codec.set_id_bits(std::max<size_t>(codec.id_bits(), GetIdWidth(context.input().max_id())));
  while (codec.list_capacity() > 0 &&
         ComputeListLayout(codec).required_bytes > codec.list_bytes()) {
    codec.set_list_capacity(codec.list_capacity() - 1);
  }
  return absl::OkStatus();
}

// An upsert may have widened the element type from which the training chose a byte type.
bool CanEncodeRows(const pb::Codec& codec, const pb::BuildLayout& layout) {
  const auto element_type = static_cast<ElementType>(layout.element_type());
  return (codec.raw_type() != pb::RAW_TYPE_UINT8 || element_type == ElementType::kUint8) &&
         (codec.raw_type() != pb::RAW_TYPE_INT8 || element_type == ElementType::kInt8);
}

pb::CalibrationState StartGate(const TaskContext& context, const pb::VersionManifest& base) {
  const pb::BuildLayout& layout = context.layout();
  const pb::RecallPromise& promise = context.spec().promise();
  pb::CalibrationState state =
      StartCalibration(promise, base.metric(), base.recall_report().query_source(),
                       layout.query_count(), layout.vector_count());
  *state.mutable_model() = base.probe_model();
  const QueryRange queries = GetRoundQueries(promise, pb::CALIBRATION_ROUND_GATE,
                                             layout.query_count(), layout.vector_count());
  state.set_round(pb::CALIBRATION_ROUND_GATE);
  state.set_first_query(queries.begin);
  state.set_query_count(queries.size());
  return state;
}

}  // namespace

absl::Status RunPinCompactionTask(TaskContext& context) {
  const pb::Snapshot& rows = context.input().snapshot();
  pb::BuildLayout& layout = *context.summary().mutable_layout();
  layout = ChooseBuildLayout(context.spec(), rows);
  layout.set_merge_bucket_count(context.layout().merge_bucket_count());
  *layout.mutable_attribute_type_keys() = context.layout().attribute_type_keys();
  layout.set_reuses_lists(true);
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  if (base.manifest.has_query_sample()) {
    pb::FloatMatrix queries;
    RETURN_IF_ERROR(ReadMessage(context.store(), base.manifest.query_sample(), queries));
    layout.set_query_source(pb::QUERY_SOURCE_LIVE_SAMPLE);
    layout.set_query_count(queries.row_weights_size());
    RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_QUERY_SAMPLE, 0, queries));
  }
  return context.WriteMessage(pb::BLOB_SNAPSHOT, 0, rows);
}

absl::Status RunWidenCodecTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  pb::Codec codec = base.manifest.codec();
  // Without live rows there is neither a sample nor a gate.
  if (context.layout().reuses_lists()) {
    if (!CanEncodeRows(codec, context.layout())) {
      context.summary().set_retraining_reason("the upserted vectors do not fit the 8-bit lists");
    }
    RETURN_IF_ERROR(WidenCodec(context, codec));
    RETURN_IF_ERROR(
        context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, StartGate(context, base.manifest)));
  }
  if (!Codec::FromProto(codec).ok()) {
    context.summary().set_retraining_reason("the new ids and attributes do not fit the lists");
  }
  return context.WriteMessage(pb::BLOB_CODEC, 0, codec);
}

}  // namespace flashvec
