#include "build/compaction/stand_in_queries.h"

#include <algorithm>
#include <span>
#include <vector>

#include "build/compaction/base_version.h"
#include "build/compaction/routed_queries.h"
#include "build/space/row_sample.h"
#include "build/stages/exact_neighbors.h"
#include "build/task/float_matrix.h"
#include "build/writes/region_search.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxTestedRowCount = 4096;
constexpr size_t kTopicNeighborCount = 16;
// At most one in this many rows of the new topics is held out for the recall check.
constexpr size_t kTopicRowsPerStandIn = 4;
constexpr size_t kMaxSampleValueCount = 8 << 20;

// Returns rows of `kind` in random order.
absl::StatusOr<VectorBatch> SampleRows(const TaskContext& context, pb::BlobKind kind,
                                       size_t max_count) {
  VectorBatch rows{Matrix(0, context.layout().dimension())};
  for (uint32_t bucket = 0;
       bucket < context.layout().merge_bucket_count() && rows.ids.size() < max_count; ++bucket) {
    ASSIGN_OR_RETURN(const VectorRecords records, context.ReadVectors(kind, bucket));
    for (size_t row = 0; row < records.ids.size() && rows.ids.size() < max_count; ++row) {
      rows.vectors.AppendRow(records.vectors.row(row));
      rows.ids.push_back(records.ids[row]);
    }
  }
  return rows;
}

std::vector<uint32_t> FindNewTopicRows(MatrixView upserted, MatrixView retained) {
  const MatrixView tested =
      upserted.SliceRows(0, std::min(upserted.row_count(), kMaxTestedRowCount));
  // The first is the row itself.
  const GroundTruth topics =
      FindConcentratedRows(kL2, upserted, retained, tested, kTopicNeighborCount + 1);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < tested.row_count(); ++row) {
    if (!topics[row].empty()) rows.push_back(row);
  }
  return rows;
}

}  // namespace

void UseStandInQueries(uint32_t k, pb::TaskInput& task) {
  task.mutable_layout()->set_query_count(kStandInCount);
  pb::BuildSpec& spec = *task.mutable_spec();
  spec.clear_denylist();
  // One more neighbor shows whether the last result is tied.
  spec.mutable_promise()->set_max_k(k + 1);
  spec.mutable_promise()->set_max_excluded_ids(0);
}

absl::Status RunBoundStandInsTask(TaskContext& context) {
  const size_t sample_size =
      std::min(kTopicSampleSize, kMaxSampleValueCount / context.layout().dimension());
  ASSIGN_OR_RETURN(const auto upserted, SampleRows(context, pb::BLOB_UPSERTED_ROWS, sample_size));
  ASSIGN_OR_RETURN(const auto retained,
                   SampleRows(context, pb::BLOB_RETAINED_ROWS, upserted.ids.size()));
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  pb::RowSample base_rows;
  RETURN_IF_ERROR(ReadMessage(context.store(), base.manifest.row_sample(), base_rows));
  RETURN_IF_ERROR(
      RequireConsistentMessage(base_rows, !base_rows.ids().empty() && !retained.ids.empty()));

  ASSIGN_OR_RETURN(const IndexSpace space, GetIndexSpace(base.manifest));
  pb::QueryBlock block;
  Matrix queries(0, context.layout().dimension());
  const auto add_queries = [&](MatrixView rows, std::span<const uint64_t> ids, float weight) {
    for (size_t query = 0; query < kStandInsPerKind; ++query) {
      const size_t row = query * ids.size() / kStandInsPerKind;
      // The repeats of a row would add no evidence, but narrow the standard error.
      const bool is_repeated = query > 0 && row == (query - 1) * ids.size() / kStandInsPerKind;
      queries.AppendRow(rows.row(row));
      block.add_own_ids(ids[row]);
      block.add_weights(is_repeated ? 0 : weight);
    }
  };
  add_queries(upserted.vectors, upserted.ids, 1);
  add_queries(ViewRows(base_rows), base_rows.ids(), 1);
  std::vector<uint32_t> topic_rows = FindNewTopicRows(space.MapRoutedRows(upserted.vectors),
                                                      space.MapRoutedRows(retained.vectors));
  VectorBatch held_out{Matrix(0, queries.dimension())};
  for (size_t count = std::min(kStandInsPerKind, topic_rows.size() / kTopicRowsPerStandIn);
       count > 0; --count) {
    held_out.vectors.AppendRow(upserted.vectors.row(topic_rows.back()));
    held_out.ids.push_back(upserted.ids[topic_rows.back()]);
    topic_rows.pop_back();
  }
  held_out.ids.empty() ? add_queries(upserted.vectors, upserted.ids, 0)
                       : add_queries(held_out.vectors, held_out.ids, 1);
  *block.mutable_vectors() = ToFloatMatrix(space.MakeStandInQueries(queries));
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  RETURN_IF_ERROR(BoundQueries(context, sample, block));
  std::string routes;
  RETURN_IF_ERROR(AppendRoutedQueries(
      context, base.manifest, sample.vectors,
      space.MakeStandInQueries(GatherRows(upserted.vectors, topic_rows)), routes));
  RETURN_IF_ERROR(context.WriteBlob(pb::BLOB_ROUTED_QUERIES, kStandInBlockKey, routes));
  return context.WriteMessage(pb::BLOB_QUERY_BLOCK, kStandInBlockKey, block);
}

}  // namespace flashvec
