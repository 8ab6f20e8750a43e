#include "build/stages/query_sample.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <iterator>
#include <numeric>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include "build/calibration/calibration_rounds.h"
#include "build/planning/build_layout.h"
#include "build/stages/query_file.h"
#include "build/stages/weighted_row_sampler.h"
#include "build/task/float_matrix.h"
#include "flashvec/internal/audit_service.pb.h"
#include "index/clustering/shard_design.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A larger log is sampled for training. More queries would cost more CPU than they save reads.
constexpr uint64_t kMinRowsPerTrainedQuery = 12;
constexpr uint64_t kMaxTrainedQueryCount = 16'000'000;

void ReadLiveQueries(const pb::LiveQueries& queries, Metric metric, size_t dimension,
                     RowConsumer consume) {
  if (queries.dimension() != dimension) return;
  Matrix rows(MatrixView(queries.values().data(), queries.values().size() / dimension, dimension));
  for (int row = 0; std::cmp_less(row, rows.row_count()); ++row) {
    const float weight = row < queries.weights_size() ? queries.weights(row) : 1;
    if (weight > 0 && std::isfinite(weight) && CanonicalizeVector(metric, rows.row(row)).ok()) {
      consume(rows.row(row), weight);
    }
  }
}

// A repeated query is drawn once, since it could otherwise be both in the fit and in the gate.
absl::StatusOr<WeightedRows> SampleQueries(const WeightedRows& log, size_t max_count,
                                           const pb::QueryHashes& omitted = {}) {
  const auto read_rows = [&](RowConsumer consume) {
    for (size_t row = 0; row < log.weights.size(); ++row) {
      if (std::ranges::binary_search(omitted.hashes(), HashRow(log.rows.row(row)))) continue;
      consume(log.rows.row(row), log.weights[row]);
    }
    return absl::OkStatus();
  };
  return SampleWeightedRows(read_rows, log.rows.dimension(), max_count);
}

// Moves the frequent queries, at most a quarter of all, to the second third, which the fit
// measures.
pb::FloatMatrix ArrangeForCalibration(const WeightedRows& sample) {
  std::vector<size_t> rows(sample.weights.size());
  std::iota(rows.begin(), rows.end(), 0);
  const auto frequent_rows = std::ranges::stable_partition(
      rows, [&](size_t row) { return sample.weights[row] < kFrequentQueryWeight; });
  std::rotate(rows.begin() + std::ssize(rows) / 3, frequent_rows.begin(), rows.end());
  pb::FloatMatrix queries = ToFloatMatrix(GatherRows(sample.rows, rows));
  for (const size_t row : rows) queries.add_row_weights(sample.weights[row]);
  return queries;
}

// Shards fit the queries that they were designed for. The calibration queries must therefore be
// unseen, apart from their first third if the log has few others.
absl::Status WriteTrafficSample(TaskContext& context, const WeightedRows& log,
                                MatrixView calibration_queries) {
  const size_t dimension = calibration_queries.dimension();
  const size_t calibration_count = calibration_queries.row_count();
  absl::flat_hash_set<uint64_t> held_out_hashes;
  const bool is_log_small = log.weights.size() < 2 * calibration_count;
  for (size_t row = is_log_small ? calibration_count / 3 : 0; row < calibration_count; ++row) {
    held_out_hashes.insert(HashRow(calibration_queries.row(row)));
  }
  const size_t traffic_count = GetMaxDesignQueryCount(dimension);
  ASSIGN_OR_RETURN(const WeightedRows sample,
                   SampleQueries(log, calibration_count + traffic_count));
  Matrix traffic(0, dimension);
  for (size_t row = 0; row < sample.rows.row_count(); ++row) {
    const std::span<const float> query = sample.rows.row(row);
    if (!held_out_hashes.contains(HashRow(query))) traffic.AppendRow(query);
  }
  return context.WriteBlob(pb::BLOB_TRAFFIC_SAMPLE, 0, ToFloatMatrix(traffic).SerializeAsString());
}

pb::QueryHashes ChooseTrainedQueries(MatrixView log, MatrixView calibration_queries,
                                     uint64_t vector_count) {
  const auto sort_hashes = [](MatrixView queries) {
    std::vector<uint64_t> hashes(queries.row_count());
    for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = HashRow(queries.row(row));
    std::ranges::sort(hashes);
    hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
    return hashes;
  };
  std::vector<uint64_t> hashes;
  std::ranges::set_difference(sort_hashes(log), sort_hashes(calibration_queries),
                              std::back_inserter(hashes));
  hashes.resize(
      std::min({hashes.size(), vector_count / kMinRowsPerTrainedQuery, kMaxTrainedQueryCount}));
  pb::QueryHashes trained;
  trained.mutable_hashes()->Assign(hashes.begin(), hashes.end());
  return trained;
}

// Those of the lists that a recalibration shares, and none for new lists.
absl::StatusOr<pb::QueryHashes> ReadTrainedQueries(const TaskContext& context) {
  pb::QueryHashes trained;
  if (!context.spec().has_base_manifest()) return trained;
  ASSIGN_OR_RETURN(const pb::VersionManifest base,
                   ReadManifest(context.store(), context.spec().base_manifest()));
  if (base.has_trained_queries()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), base.trained_queries(), trained));
  }
  return trained;
}

}  // namespace

absl::Status ReadQueries(size_t dimension, const TaskContext& context, RowConsumer consume) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.queries_file().empty()) {
    pb::LiveQueries queries;
    RETURN_IF_ERROR(ReadMessage(context.store(), spec.live_queries(), queries));
    ReadLiveQueries(queries, spec.metric(), dimension, consume);
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const InputFile pattern, context.store().ResolveInput(spec.queries_file()));
  ASSIGN_OR_RETURN(const Matrix queries, ReadQueryFiles(pattern, spec.metric(), dimension));
  for (size_t row = 0; row < queries.row_count(); ++row) consume(queries.row(row), 1);
  return absl::OkStatus();
}

absl::Status WriteQuerySamples(TaskContext& context, pb::BuildLayout& layout) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.queries_file().empty() && !spec.has_live_queries()) return absl::OkStatus();
  WeightedRows log{.rows = Matrix(0, layout.dimension())};
  RETURN_IF_ERROR(
      ReadQueries(layout.dimension(), context, [&](std::span<const float> query, double weight) {
        log.rows.AppendRow(query);
        log.weights.push_back(static_cast<float>(weight));
      }));
  ASSIGN_OR_RETURN(const pb::QueryHashes trained, ReadTrainedQueries(context));
  ASSIGN_OR_RETURN(const WeightedRows sample, SampleQueries(log, layout.query_count(), trained));
  if (sample.rows.row_count() < kMinCalibrationQueryCount) {
    const std::string message =
        absl::StrCat("the query sample has ", sample.rows.row_count(), " distinct valid queries",
                     trained.hashes().empty() ? "" : " that the lists were not trained on",
                     ", and calibration needs ", kMinCalibrationQueryCount);
    if (spec.has_base_manifest()) {
      return absl::FailedPreconditionError(message + "; pass more with --queries");
    }
    context.summary().add_warnings(message + ", so it uses base vectors");
    return absl::OkStatus();
  }

  layout.set_query_source(spec.queries_file().empty() ? pb::QUERY_SOURCE_LIVE_SAMPLE
                                                      : pb::QUERY_SOURCE_FILE);
  layout.set_query_count(sample.rows.row_count());
  const pb::FloatMatrix queries = ArrangeForCalibration(sample);
  RETURN_IF_ERROR(context.WriteBlob(pb::BLOB_QUERY_SAMPLE, 0, queries.SerializeAsString()));
  if (!spec.has_base_manifest()) {
    RETURN_IF_ERROR(
        context.WriteMessage(pb::BLOB_TRAINED_QUERIES, 0,
                             ChooseTrainedQueries(log.rows, sample.rows, layout.vector_count())));
  }
  const bool designs_shards =
      spec.shard_count() > 1 && (!spec.has_base_manifest() || spec.reshard());
  return designs_shards ? WriteTrafficSample(context, log, ViewFloatMatrix(queries))
                        : absl::OkStatus();
}

}  // namespace flashvec
