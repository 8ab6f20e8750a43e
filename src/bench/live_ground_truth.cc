#include "bench/live_ground_truth.h"

#include <algorithm>
#include <utility>

#include "bench/exact_neighbors.h"
#include "build/stages/snapshot.h"
#include "build/task/stored_rows.h"
#include "index/query/request_plan.h"
#include "util/parallel.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

// An answer can be scored until a run has removed three quarters of the rows around its query
// without writing others there.
constexpr size_t kBaseDepthPerResult = 4;

}  // namespace

LiveGroundTruth::LiveGroundTruth(std::shared_ptr<ObjectStore> store,
                                 const pb::VersionManifest& manifest, LiveRowScorer scorer)
    : store_(std::move(store)),
      manifest_(manifest),
      scorer_(std::move(scorer)),
      revision_(manifest.base_revision()) {}

absl::StatusOr<std::unique_ptr<LiveGroundTruth>> LiveGroundTruth::Create(
    std::shared_ptr<ObjectStore> store, const pb::VersionManifest& manifest, bool has_log,
    MatrixView queries, size_t max_k, const v1::Filter& filter,
    std::function<bool(uint64_t id)> is_denied, const RequestShape& shape) {
  const AttributeColumns& columns = manifest.codec().attributes();
  if (shape.max_per_group > 0 &&
      std::ranges::count(columns, shape.group_by, &pb::AttributeColumn::name) == 0) {
    return absl::InvalidArgumentError("the index has no attribute " + shape.group_by);
  }
  ASSIGN_OR_RETURN(CodeFilter code_filter, CodeFilter::Compile(columns, filter));
  std::unique_ptr<LiveGroundTruth> truth(
      new LiveGroundTruth(std::move(store), manifest,
                          LiveRowScorer(GetWriteSchema(manifest), std::move(code_filter),
                                        std::move(is_denied), shape)));
  if (has_log) RETURN_IF_ERROR(truth->ReadNewWrites());
  // A cap can remove any number of rows.
  const std::vector<KeptAnswer> answers(
      queries.row_count() / shape.vector_count,
      {.k = static_cast<uint32_t>(max_k), .revision = truth->revision_});
  for (size_t depth = shape.k_per_vector > 0 ? shape.k_per_vector : max_k;;) {
    depth *= kBaseDepthPerResult;
    RETURN_IF_ERROR(truth->SearchBaseRows(queries, depth, shape));
    if (shape.max_per_group == 0 || depth >= kMaxCappedDepth) return truth;
    ASSIGN_OR_RETURN(const LiveRecalls result, truth->ScoreAnswers(answers));
    if (result.recalls.size() == answers.size()) return truth;
  }
}

absl::Status LiveGroundTruth::SearchBaseRows(MatrixView queries, size_t depth,
                                             const RequestShape& shape) {
  ASSIGN_OR_RETURN(
      GroundTruth neighbors,
      SearchEligibleRows(*store_, manifest_, queries, depth, GetAvailableCpuCount(),
                         std::bind_front(&LiveRowScorer::IsBaseRowEligible, &scorer_)));
  scorer_.SetBaseNeighbors(queries, std::move(neighbors), depth);
  if (shape.max_per_group == 0 && shape.k_per_vector == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::Snapshot snapshot, ReadVersionSnapshot(*store_, manifest_));
  return ReadSnapshot(snapshot, manifest_.metric(), *store_, [this](const InputBatch& batch) {
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      scorer_.AddBaseRow(
          batch.ids[row], batch.canonical_vectors.row(row),
          batch.attribute_tuples.empty() ? "" : std::string_view(batch.attribute_tuples[row]));
    }
    return absl::OkStatus();
  });
}

absl::Status LiveGroundTruth::ReadNewWrites() {
  ASSIGN_OR_RETURN(const LogRange range, ReadLogRange(*store_, manifest_.index()));
  return ReadWrites(range.head_revision);
}

absl::StatusOr<LiveRecalls> LiveGroundTruth::ScoreAnswers(std::span<const KeptAnswer> answers) {
  uint64_t last_revision = 0;
  for (const KeptAnswer& answer : answers) last_revision = std::max(last_revision, answer.revision);
  RETURN_IF_ERROR(ReadWrites(last_revision));
  return scorer_.ScoreAnswers(answers, manifest_.codec(), GetAvailableCpuCount());
}

absl::Status LiveGroundTruth::ReadWrites(uint64_t last_revision) {
  if (last_revision <= revision_) return absl::OkStatus();
  const WriteSchema schema = GetWriteSchema(manifest_);
  return ReadLogRecords(*store_, manifest_.index(), revision_, last_revision,
                        [&](const pb::WriteRecord& record) {
                          scorer_.ApplyWrite(ProjectRecord(record, schema));
                          revision_ = record.revision();
                          return absl::OkStatus();
                        });
}

}  // namespace flashvec
