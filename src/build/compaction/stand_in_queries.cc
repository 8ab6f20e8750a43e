#include "build/compaction/stand_in_queries.h"

#include <span>
#include <vector>

#include "build/compaction/base_version.h"
#include "build/space/row_sample.h"
#include "build/stages/exact_neighbors.h"
#include "build/task/float_matrix.h"
#include "util/status_macros.h"

namespace flashvec {

void UseStandInQueries(uint32_t k, pb::TaskInput& task) {
  task.mutable_layout()->set_query_count(2 * kStandInsPerKind);
  pb::BuildSpec& spec = *task.mutable_spec();
  spec.clear_denylist();
  // One more neighbor shows whether the last result is tied.
  spec.mutable_promise()->set_max_k(k + 1);
  spec.mutable_promise()->set_max_excluded_ids(0);
}

absl::Status RunBoundStandInsTask(TaskContext& context) {
  const VectorFormat format = context.GetVectorFormat();
  VectorBatch upserted{Matrix(0, format.dimension())};
  std::vector<float> vector(format.dimension());
  RETURN_IF_ERROR(
      context.ReadRecords(context.blobs().Find(pb::BLOB_UPSERTED_ROWS), [&](Record record) {
        ASSIGN_OR_RETURN(upserted.ids.emplace_back(), format.Consume(record.payload, vector));
        upserted.vectors.AppendRow(vector);
        return absl::OkStatus();
      }));
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  pb::RowSample base_rows;
  RETURN_IF_ERROR(ReadMessage(context.store(), base.manifest.row_sample(), base_rows));
  RETURN_IF_ERROR(
      RequireConsistentMessage(base_rows, !base_rows.ids().empty() && !upserted.ids.empty()));

  pb::QueryBlock block;
  Matrix queries(0, format.dimension());
  const auto add_queries = [&](MatrixView rows, std::span<const uint64_t> ids) {
    for (size_t query = 0; query < kStandInsPerKind; ++query) {
      const size_t row = query * ids.size() / kStandInsPerKind;
      queries.AppendRow(rows.row(row));
      block.add_own_ids(ids[row]);
    }
  };
  add_queries(upserted.vectors, upserted.ids);
  add_queries(ViewRows(base_rows), base_rows.ids());
  *block.mutable_vectors() = ToFloatMatrix(queries);
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  RETURN_IF_ERROR(BoundQueries(context, sample, block));
  return context.WriteMessage(pb::BLOB_QUERY_BLOCK, kStandInBlockKey, block);
}

}  // namespace flashvec
