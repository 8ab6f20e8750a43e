#include "build/stages/query_sample.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include "build/calibration/calibration_rounds.h"
#include "build/planning/build_layout.h"
#include "build/space/space_change.h"
#include "build/stages/extreme_queries.h"
#include "build/stages/query_file.h"
#include "build/stages/query_split.h"
#include "build/task/float_matrix.h"
#include "flashvec/internal/audit_service.pb.h"
#include "index/clustering/score_space.h"
#include "index/clustering/shard_design.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A larger log is sampled for training. More queries would cost more CPU than they save reads.
constexpr uint64_t kMinRowsPerTrainedQuery = 12;
constexpr uint64_t kMaxTrainedQueryCount = 16'000'000;
// The queries that a correction is for must not vanish among the stored ones.
constexpr double kMaxStoredShareOfCorrection = 0.5;

void AppendQuery(std::span<const float> query, double weight, WeightedRows& log) {
  log.rows.AppendRow(query);
  log.weights.push_back(static_cast<float>(weight));
}

// `weights` may be empty. Omits invalid rows.
WeightedRows CanonicalizeQueries(Metric metric, MatrixView queries,
                                 std::span<const float> weights) {
  WeightedRows valid{.rows = Matrix(0, queries.dimension())};
  Matrix rows(queries);
  for (size_t row = 0; row < rows.row_count(); ++row) {
    const float weight = row < weights.size() ? weights[row] : 1;
    if (weight > 0 && std::isfinite(weight) && CanonicalizeVector(metric, rows.row(row)).ok()) {
      AppendQuery(rows.row(row), weight, valid);
    }
  }
  return valid;
}

absl::StatusOr<WeightedRows> ReadLiveQueries(const TaskContext& context, size_t dimension) {
  const pb::BuildSpec& spec = context.spec();
  pb::LiveQueries queries;
  if (spec.has_live_queries()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), spec.live_queries(), queries));
  }
  if (queries.dimension() != dimension) return WeightedRows();
  return CanonicalizeQueries(
      spec.metric(), {queries.values().data(), queries.values().size() / dimension, dimension},
      queries.weights());
}

// The calibration queries of the version that the build replaces.
absl::StatusOr<WeightedRows> ReadStoredSample(const TaskContext& context,
                                              const pb::ObjectRef& manifest_ref, size_t dimension) {
  const pb::BuildSpec& spec = context.spec();
  ASSIGN_OR_RETURN(const pb::VersionManifest manifest, ReadManifest(context.store(), manifest_ref));
  if (!manifest.has_query_sample() || manifest.model_tag() != spec.model_tag()) {
    return WeightedRows();
  }
  pb::FloatMatrix sample;
  RETURN_IF_ERROR(ReadMessage(context.store(), manifest.query_sample(), sample));
  if (sample.dimension() != dimension || manifest.metric() != spec.metric()) return WeightedRows();
  return CanonicalizeQueries(spec.metric(), ViewFloatMatrix(sample), sample.row_weights());
}

// The version that a recalibration or a rebuild starts from, or null.
const pb::ObjectRef* FindBaseManifest(const pb::BuildSpec& spec) {
  if (spec.has_base_manifest()) return &spec.base_manifest();
  return spec.has_rebuilt_manifest() ? &spec.rebuilt_manifest() : nullptr;
}

// Fills `live` up to the size of `stored`, which is in random order. The added queries have at
// most `max_weight_share` of the weight.
void AppendStoredQueries(const WeightedRows& stored, double max_weight_share, WeightedRows& live) {
  if (stored.weights.size() <= live.weights.size()) return;
  const std::span weights = std::span(stored.weights).subspan(live.weights.size());
  const double share = std::min(max_weight_share, static_cast<double>(weights.size()) /
                                                      static_cast<double>(stored.weights.size()));
  const double scale = share / (1 - share) *
                       std::accumulate(live.weights.begin(), live.weights.end(), 0.0) /
                       std::accumulate(weights.begin(), weights.end(), 0.0);
  for (size_t row = live.weights.size(); row < stored.weights.size(); ++row) {
    AppendQuery(stored.rows.row(row), scale * stored.weights[row], live);
  }
}

// The nodes lose their live sample when they restart, and some traffic has few distinct queries. A
// small sample needs wide margins, so the stored one completes it.
absl::StatusOr<WeightedRows> ReadLiveOrStoredSample(const TaskContext& context, size_t dimension) {
  const pb::BuildSpec& spec = context.spec();
  ASSIGN_OR_RETURN(WeightedRows live, ReadLiveQueries(context, dimension));
  const pb::ObjectRef* base = FindBaseManifest(spec);
  if (base == nullptr && !spec.has_served_manifest()) return live;
  const bool has_enough_queries = live.weights.size() >= kMinCalibrationQueryCount;
  auto stored =
      ReadStoredSample(context, base != nullptr ? *base : spec.served_manifest(), dimension);
  // The served version may have expired.
  if ((base == nullptr || has_enough_queries) && IsMissingOrDamaged(stored.status())) return live;
  RETURN_IF_ERROR(stored.status());
  if (stored->weights.empty()) return live;
  // A few queries may be a smoke test, unless an audit has found them below the target.
  if (live.weights.empty() || (!has_enough_queries && !spec.has_correction())) return stored;
  AppendStoredQueries(*stored, spec.has_correction() ? kMaxStoredShareOfCorrection : 1, live);
  return live;
}

// Base vectors must not replace the real queries of a version's calibration.
absl::Status CheckBaseVectorsSuffice(const TaskContext& context) {
  const pb::ObjectRef* base = FindBaseManifest(context.spec());
  if (base == nullptr) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::VersionManifest manifest, ReadManifest(context.store(), *base));
  if (manifest.recall_report().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("version ", manifest.version(),
                   " was calibrated on real queries, and fewer than ", kMinCalibrationQueryCount,
                   " are available now; pass a sample of query vectors with --queries"));
}

// Shards fit the queries that they were designed for. The calibration queries must therefore be
// unseen, apart from their first third if the log has few others.
absl::Status WriteTrafficSample(TaskContext& context, const QuerySplitter& splitter,
                                std::span<const QueryGroup> held_out_groups, size_t dimension) {
  std::vector<uint32_t> rows = splitter.ListRowsOutside(held_out_groups, &GroupRadii::user);
  const size_t max_count = GetMaxDesignQueryCount(dimension);
  ASSIGN_OR_RETURN(WeightedRows traffic, splitter.DrawRows(rows, max_count));
  if (traffic.weights.size() < std::min(max_count, held_out_groups.size())) {
    rows = splitter.ListRowsOutside(held_out_groups.subspan(held_out_groups.size() / 3),
                                    &GroupRadii::user);
    ASSIGN_OR_RETURN(traffic, splitter.DrawRows(rows, max_count));
  }
  return context.WriteMessage(pb::BLOB_TRAFFIC_SAMPLE, 0, ToFloatMatrix(traffic.rows));
}

// `rows` are in ascending order of their hashes.
pb::QueryHashes ChooseTrainedQueries(MatrixView log, std::vector<uint32_t> rows,
                                     uint64_t vector_count) {
  rows.resize(
      std::min({rows.size(), vector_count / kMinRowsPerTrainedQuery, kMaxTrainedQueryCount}));
  pb::QueryHashes trained;
  for (const uint32_t row : rows) trained.add_hashes(HashRow(log.row(row)));
  if (!rows.empty()) trained.set_vectors(QuantizeRows(GatherRows(log, rows)).SerializeAsString());
  return trained;
}

absl::StatusOr<pb::QueryHashes> ReadTrainedQueries(const TaskContext& context,
                                                   const pb::ObjectRef& manifest_ref) {
  pb::QueryHashes trained;
  ASSIGN_OR_RETURN(const pb::VersionManifest manifest, ReadManifest(context.store(), manifest_ref));
  if (manifest.has_trained_queries()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), manifest.trained_queries(), trained));
  }
  return trained;
}

// Passes the stored approximation of each query whose hash is not in `omitted_hashes` to `consume`,
// with the weight 0.
absl::Status DecodeTrainedQueries(Metric metric, const pb::QueryHashes& trained,
                                  const absl::flat_hash_set<uint64_t>& omitted_hashes,
                                  RowConsumer consume) {
  pb::QuantizedRows vectors;
  if (!vectors.ParseFromString(trained.vectors()) ||
      vectors.scales_size() > trained.hashes_size()) {
    return absl::DataLossError("the vectors of trained_queries are malformed");
  }
  for (uint32_t row = 0; std::cmp_less(row, vectors.scales_size()); ++row) {
    if (omitted_hashes.contains(trained.hashes(static_cast<int>(row)))) continue;
    Matrix query = DecodeRows(vectors, {&row, 1});
    if (CanonicalizeVector(metric, query.row(0)).ok()) consume(query.row(0), 0);
  }
  return absl::OkStatus();
}

// Appends the trained queries of the lists that a recalibration shares to `log`, unless it has
// them. Returns the ascending hashes of all trained queries; none for new lists.
absl::StatusOr<std::vector<uint64_t>> AppendTrainedQueries(const TaskContext& context,
                                                           WeightedRows& log) {
  const pb::BuildSpec& spec = context.spec();
  if (!spec.has_base_manifest()) return std::vector<uint64_t>();
  ASSIGN_OR_RETURN(const pb::QueryHashes trained,
                   ReadTrainedQueries(context, spec.base_manifest()));
  std::vector<uint64_t> hashes(trained.hashes().begin(), trained.hashes().end());
  absl::flat_hash_set<uint64_t> logged_hashes;
  for (size_t row = 0; row < log.weights.size(); ++row) {
    logged_hashes.insert(HashRow(log.rows.row(row)));
  }
  RETURN_IF_ERROR(DecodeTrainedQueries(spec.metric(), trained, logged_hashes,
                                       [&](std::span<const float> query, double weight) {
                                         AppendQuery(query, weight, log);
                                         hashes.push_back(HashRow(query));
                                       }));
  std::ranges::sort(hashes);
  return hashes;
}

absl::Status ReportTooFewQueries(TaskContext& context, size_t drawn_count,
                                 bool has_trained_queries) {
  const std::string message =
      drawn_count >= kMinCalibrationQueryCount
          ? absl::StrCat("most of the ", drawn_count,
                         " sampled queries are near duplicates of those that the lists were "
                         "trained on, and calibration needs ",
                         kMinCalibrationQueryCount, " others")
          : absl::StrCat("the query sample has ", drawn_count, " distinct valid queries",
                         has_trained_queries ? " that the lists were not trained on" : "",
                         ", and calibration needs ", kMinCalibrationQueryCount);
  const pb::BuildSpec& spec = context.spec();
  const bool has_sample = !spec.queries_file().empty() || spec.has_live_queries();
  // The new sample is the only purpose of a recalibration, but not of a reshard.
  if (has_sample && spec.has_base_manifest() && !(spec.reshard() && spec.queries_file().empty())) {
    return absl::FailedPreconditionError(message + "; pass more with --queries");
  }
  RETURN_IF_ERROR(CheckBaseVectorsSuffice(context));
  if (has_sample) context.summary().add_warnings(message + ", so it uses base vectors");
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadQueries(size_t dimension, const TaskContext& context, RowConsumer consume) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.queries_file().empty()) {
    ASSIGN_OR_RETURN(const WeightedRows sample, ReadLiveOrStoredSample(context, dimension));
    for (size_t row = 0; row < sample.weights.size(); ++row) {
      consume(sample.rows.row(row), sample.weights[row]);
    }
    if (!spec.has_rebuilt_manifest()) return absl::OkStatus();
    // The live sample is too small to replace the log that the lists were trained on.
    ASSIGN_OR_RETURN(const auto trained, ReadTrainedQueries(context, spec.rebuilt_manifest()));
    return DecodeTrainedQueries(spec.metric(), trained, {}, consume);
  }
  return ReadQueryLog(spec, context.store(), dimension,
                      [&](std::span<const float> query) { consume(query, 1); });
}

absl::Status WriteQuerySamples(TaskContext& context, pb::BuildLayout& layout) {
  const pb::BuildSpec& spec = context.spec();
  WeightedRows log{.rows = Matrix(0, layout.dimension())};
  RETURN_IF_ERROR(ReadQueries(
      layout.dimension(), context,
      [&](std::span<const float> query, double weight) { AppendQuery(query, weight, log); }));
  if (const size_t removed_count = RemoveExtremeQueries(spec.metric(), log); removed_count > 0) {
    context.summary().add_warnings(absl::StrCat(
        "calibration omits ", removed_count,
        " sample queries whose norm is extreme; float32 distances may not rank their neighbors"));
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> trained_hashes, AppendTrainedQueries(context, log));
  const QuerySplitter splitter(spec.metric(), log, trained_hashes);
  ASSIGN_OR_RETURN(const CalibrationSample sample,
                   splitter.DrawCalibrationSample(layout.query_count()));
  if (sample.groups.empty()) {
    return ReportTooFewQueries(context, sample.drawn_count, !trained_hashes.empty());
  }
  RETURN_IF_ERROR(context.CheckCancelled());

  layout.set_query_source(spec.queries_file().empty() ? pb::QUERY_SOURCE_LIVE_SAMPLE
                                                      : pb::QUERY_SOURCE_FILE);
  layout.set_query_count(sample.groups.size());
  pb::FloatMatrix queries = ToFloatMatrix(GatherRows(log.rows, sample.ListRows()));
  queries.mutable_row_weights()->Assign(sample.weights.begin(), sample.weights.end());
  RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_QUERY_SAMPLE, 0, queries));
  if (!spec.has_base_manifest()) {
    RETURN_IF_ERROR(context.WriteMessage(
        pb::BLOB_TRAINED_QUERIES, 0,
        ChooseTrainedQueries(log.rows, splitter.ListTrainingRows(sample.groups),
                             layout.vector_count())));
  }
  const bool designs_shards =
      spec.shard_count() > 1 && (!spec.has_base_manifest() || spec.reshard());
  return designs_shards ? WriteTrafficSample(context, splitter, sample.groups, layout.dimension())
                        : absl::OkStatus();
}

}  // namespace flashvec
