// Builds an index in this process and checks its recall promise on queries that the build never
// saw. With --baselines, also compares the probe model's list counts with a fixed count and with
// SPANN's distance-ratio rule. journal/probe-model.md has a command line.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <functional>
#include <numeric>
#include <string>
#include <vector>

#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "build/calibration/interpolated_curve.h"
#include "build/calibration/query_evaluator.h"
#include "build/testing/local_build.h"
#include "dataset/vector_reader.h"
#include "index/kernels/exact_search.h"
#include "index/recall_promise.h"
#include "index/routing/centroid_block.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

ABSL_FLAG(std::string, base, "", "The vectors to index");
ABSL_FLAG(std::string, learn, "", "The build's sample queries; empty for base vectors");
ABSL_FLAG(std::string, queries, "", "The unseen queries");
ABSL_FLAG(std::string, metric, "l2", "l2, ip or cosine");
ABSL_FLAG(std::string, directory, "", "The object store, which the caller deletes afterward");
ABSL_FLAG(std::string, mode, "build",
          "build; or recalibrate or evaluate the last build in --directory");
ABSL_FLAG(uint32_t, max_excluded_ids, 0, "The most ids that one request may exclude");
ABSL_FLAG(double, bits_per_dimension, 0, "The precision of the codes; 0 for the pilot's choice");
ABSL_FLAG(uint32_t, list_bytes, 0, "The size of a list; 0 for the pilot's choice");
ABSL_FLAG(uint32_t, copies, 0, "The mean number of lists that hold a vector; 0 for the default");
ABSL_FLAG(double, target, 0.9, "The recall target");
ABSL_FLAG(double, quantile, 0, "The share of queries that must reach the target");
ABSL_FLAG(std::vector<std::string>, k,
          (std::vector<std::string>{"1", "10", "100", "1000", "1537", "3000", "10000"}),
          "Ascending values of k to check; the first and last are the index's range");
ABSL_FLAG(uint32_t, query_count, 2000, "How many of the unseen queries to use");
ABSL_FLAG(bool, baselines, false, "Also tune the two baseline rules on the unseen queries");
ABSL_FLAG(uint32_t, threads, 4, "The number of threads");

namespace flashvec {
namespace {

constexpr std::string_view kManifestKey = "manifest";

// One query at one k.
struct Measurement {
  SearchOutcome outcome;
  uint64_t routing_bytes = 0;
  // Only with --baselines.
  pb::RecallCurve curve;
  std::vector<float> scores;
};

struct Summary {
  double list_count = 0;
  double recall = 0;
  double tail_share = 0;
  double on_target_share = 0;
};

absl::Status DeleteIntermediateObjects(ObjectStore& store, const LocalBuild& build) {
  const std::vector<std::string> version_keys = ListVersionKeys(build.manifest);
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List("build"));
  for (const ObjectInfo& object : objects) {
    if (object.key == build.manifest_ref.key()) continue;
    if (!std::ranges::binary_search(version_keys, object.key)) {
      RETURN_IF_ERROR(store.Delete(object.key));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::VersionManifest> BuildIndex(ObjectStore& store, Metric metric,
                                               std::span<const uint32_t> ks) {
  const std::string mode = absl::GetFlag(FLAGS_mode);
  if (mode != "build" && mode != "recalibrate" && mode != "evaluate") {
    return absl::InvalidArgumentError("--mode must be build, recalibrate or evaluate");
  }
  pb::BuildSpec spec;
  spec.set_index("benchmark");
  spec.set_version(1);
  spec.set_object_prefix(mode);
  spec.add_inputs(MakeLocalFile(absl::GetFlag(FLAGS_base)).path);
  const std::string learn = absl::GetFlag(FLAGS_learn);
  if (!learn.empty()) spec.set_queries_file(MakeLocalFile(learn).path);
  spec.set_metric(metric);
  spec.set_bits_per_dimension(absl::GetFlag(FLAGS_bits_per_dimension));
  spec.set_list_bytes(absl::GetFlag(FLAGS_list_bytes));
  spec.set_copies(absl::GetFlag(FLAGS_copies));
  spec.mutable_promise()->set_target(absl::GetFlag(FLAGS_target));
  spec.mutable_promise()->set_quantile(absl::GetFlag(FLAGS_quantile));
  spec.mutable_promise()->set_min_k(ks.front());
  spec.mutable_promise()->set_max_k(ks.back());
  spec.mutable_promise()->set_max_excluded_ids(absl::GetFlag(FLAGS_max_excluded_ids));
  if (mode != "build") {
    ASSIGN_OR_RETURN(const std::string bytes, store.Read(kManifestKey));
    if (!spec.mutable_base_manifest()->ParseFromString(bytes)) {
      return absl::DataLossError("--directory holds no previous run");
    }
  }
  if (mode == "evaluate") return ReadManifest(store, spec.base_manifest());
  RETURN_IF_ERROR(store.DeleteAll(spec.object_prefix()));
  ASSIGN_OR_RETURN(const LocalBuild build,
                   RunLocalBuild(spec, store, {.thread_count = absl::GetFlag(FLAGS_threads)}));
  if (!spec.has_base_manifest()) {
    RETURN_IF_ERROR(DeleteIntermediateObjects(store, build));
    RETURN_IF_ERROR(store.Write(kManifestKey, build.manifest_ref.SerializeAsString()));
  }
  for (const LocalStageStats& stage : build.stages) {
    absl::FPrintF(stderr, "%s %.1f s; ", stage.name, stage.cpu_seconds);
  }
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(build.manifest.codec()));
  absl::PrintF("\n%d vectors, lists of %d bytes and %d entries, %.2f bits per dimension\n",
               build.manifest.vector_count(), codec.list_bytes(), codec.list_capacity(),
               codec.GetBitsPerDimension());
  return build.manifest;
}

absl::StatusOr<GroundTruth> ComputeGroundTruth(Metric metric, MatrixView queries, size_t depth) {
  ASSIGN_OR_RETURN(const auto reader,
                   VectorReader::Open(MakeLocalFile(absl::GetFlag(FLAGS_base)), {metric}));
  ASSIGN_OR_RETURN(const std::vector<RowRange> ranges, reader->SplitRows(1 << 14));
  ExactSearch search(metric, queries, depth, kMaxTieCount);
  for (const RowRange& range : ranges) {
    ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range));
    search.AddVectors(batch.vectors, range.first_row);
  }
  return std::move(search).Finish();
}

// The curve has the model's routing budget, and extends to twice the model's largest count.
absl::Status MeasureCurve(const ProbeModel& model, uint32_t k, QueryEvaluator& evaluator,
                          Measurement& measurement) {
  ASSIGN_OR_RETURN(
      const std::vector<ScoredList> candidates,
      evaluator.FindCandidates(model, model.GetGroupCount(k), 2 * model.GetCandidateLimit(k)));
  for (const ScoredList& list : candidates) measurement.scores.push_back(list.score);
  for (size_t count = 1 + k / 256; count <= candidates.size(); count += 1 + count / 4) {
    ASSIGN_OR_RETURN(const SearchOutcome outcome,
                     evaluator.EvaluateLists(k, std::span(candidates).first(count)));
    measurement.curve.add_list_counts(count);
    measurement.curve.add_recalls(outcome.recall);
  }
  return absl::OkStatus();
}

// Fills measurements[k index][first_query + i] for each query i.
absl::Status MeasureQueries(ObjectStore& store, const pb::VersionManifest& manifest,
                            std::span<const uint32_t> ks, MatrixView queries, size_t first_query,
                            std::vector<std::vector<Measurement>>& measurements) {
  ASSIGN_OR_RETURN(const GroundTruth ground_truth,
                   ComputeGroundTruth(manifest.metric(), queries, ks.back()));
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(manifest.probe_model()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(store, manifest));
  LocalSearcher searcher = source->CreateSearcher();
  for (size_t i = 0; i < queries.row_count(); ++i) {
    QueryEvaluator evaluator(searcher, {.vector = queries.row(i), .k = ks.back()}, ground_truth[i]);
    for (size_t k_index = 0; k_index < ks.size(); ++k_index) {
      const uint32_t k = ks[k_index];
      Measurement& measurement = measurements[k_index][first_query + i];
      const uint64_t start_bytes = GetThreadScannedCentroidBytes();
      ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(k, model));
      measurement.routing_bytes = GetThreadScannedCentroidBytes() - start_bytes;
      measurement.outcome = evaluator.ScoreAnswer(k, answer);
      if (!absl::GetFlag(FLAGS_baselines)) continue;
      RETURN_IF_ERROR(MeasureCurve(model, k, evaluator, measurement));
    }
  }
  return absl::OkStatus();
}

Summary SummarizeRule(std::span<const Measurement> measurements, double target,
                      const std::function<SearchOutcome(const Measurement&)>& apply_rule) {
  Summary summary;
  const double weight = 1 / static_cast<double>(measurements.size());
  for (const Measurement& measurement : measurements) {
    const SearchOutcome outcome = apply_rule(measurement);
    summary.list_count += weight * outcome.list_count;
    summary.recall += weight * outcome.recall;
    summary.tail_share += IsRecallBelow(outcome.recall, target - kTailRecallGap) ? weight : 0;
    summary.on_target_share += IsRecallBelow(outcome.recall, target) ? 0 : weight;
  }
  return summary;
}

bool MeetsPromise(const pb::RecallPromise& promise, uint32_t k, const Summary& summary) {
  return summary.recall >= promise.target() && summary.on_target_share >= promise.quantile() &&
         (k < kTailRuleMinK || summary.tail_share <= kMaxTailShare + 1e-9);
}

// SPANN reads at most `max_list_count` lists, and only those within a ratio of the best score. An
// infinite `excess_ratio` gives the fixed count.
SearchOutcome ApplyRatioRule(const Measurement& measurement, double max_list_count,
                             double excess_ratio) {
  const std::vector<float>& scores = measurement.scores;
  const double max_score = scores[0] + excess_ratio * std::max(std::abs(scores[0]), 1e-30F);
  const auto list_count = static_cast<uint32_t>(std::clamp<double>(
      std::ranges::upper_bound(scores, max_score) - scores.begin(), 1, max_list_count));
  return {list_count,
          static_cast<float>(InterpolatedCurve(measurement.curve).GetRecall(list_count))};
}

// The fewest mean lists with which the rule keeps the promise on these very queries, with no
// margin, or infinity.
double TuneRatioRule(const pb::RecallPromise& promise, uint32_t k,
                     std::span<const Measurement> measurements, double excess_ratio) {
  double best_list_count = std::numeric_limits<double>::infinity();
  for (double low = 1, high = 1 << 16; high > 1.002 * low;) {
    const double middle = std::sqrt(low * high);
    const Summary summary = SummarizeRule(measurements, promise.target(), [&](const auto& query) {
      return ApplyRatioRule(query, middle, excess_ratio);
    });
    const bool is_sufficient = MeetsPromise(promise, k, summary);
    if (is_sufficient) best_list_count = summary.list_count;
    (is_sufficient ? high : low) = middle;
  }
  return best_list_count;
}

void PrintRow(const pb::VersionManifest& manifest, uint32_t k,
              std::span<const Measurement> measurements) {
  const pb::RecallPromise& promise = manifest.promise();
  const Summary summary = SummarizeRule(measurements, promise.target(), &Measurement::outcome);
  std::vector<double> recalls;
  std::vector<double> routing_megabytes;
  uint32_t max_list_count = 0;
  for (const Measurement& measurement : measurements) {
    recalls.push_back(measurement.outcome.recall);
    routing_megabytes.push_back(measurement.routing_bytes / 1e6);
    max_list_count = std::max(max_list_count, measurement.outcome.list_count);
  }
  absl::PrintF("%6d %7.4f %6.3f %6.2f%% %8.1f%% %7s %7d %8.1f %6d", k, summary.recall,
               GetQuantile(recalls, kMaxTailShare), 100 * summary.tail_share,
               100 * summary.on_target_share, MeetsPromise(promise, k, summary) ? "yes" : "NO",
               ProbeModel::FromProto(manifest.probe_model())->GetGroupCount(k), summary.list_count,
               max_list_count);
  absl::PrintF(
      " %10.3f %6.3f",
      std::reduce(routing_megabytes.begin(), routing_megabytes.end()) / measurements.size(),
      std::ranges::max(routing_megabytes));
  if (absl::GetFlag(FLAGS_baselines)) {
    const double fixed_count =
        TuneRatioRule(promise, k, measurements, std::numeric_limits<double>::infinity());
    double ratio_count = fixed_count;
    for (int step = 0; step < 43; ++step) {
      const double excess_ratio = 0.05 * std::pow(1.15, step);
      ratio_count = std::min(ratio_count, TuneRatioRule(promise, k, measurements, excess_ratio));
    }
    absl::PrintF(" %8.1f %8.1f", fixed_count, ratio_count);
  }
  absl::PrintF("\n");
}

absl::StatusOr<std::vector<uint32_t>> ParseKs() {
  std::vector<uint32_t> ks;
  for (const std::string& text : absl::GetFlag(FLAGS_k)) {
    if (!absl::SimpleAtoi(text, &ks.emplace_back())) ks.back() = 0;
  }
  if (!ks.empty() && ks.front() > 0 && std::ranges::is_sorted(ks)) return ks;
  return absl::InvalidArgumentError("--k must be an ascending list of positive integers");
}

absl::Status RunBenchmark() {
  ASSIGN_OR_RETURN(const std::vector<uint32_t> ks, ParseKs());
  ASSIGN_OR_RETURN(const Metric metric, ParseMetric(absl::GetFlag(FLAGS_metric)));
  ASSIGN_OR_RETURN(const VectorBatch queries,
                   ReadVectors(MakeLocalFile(absl::GetFlag(FLAGS_queries)), {metric},
                               absl::GetFlag(FLAGS_query_count)));
  ASSIGN_OR_RETURN(const auto store, ObjectStore::Open({.uri = absl::GetFlag(FLAGS_directory),
                                                        .create_directory = true}));
  ASSIGN_OR_RETURN(const pb::VersionManifest manifest, BuildIndex(*store, metric, ks));

  const size_t query_count = queries.vectors.row_count();
  const size_t thread_count = absl::GetFlag(FLAGS_threads);
  std::vector measurements(ks.size(), std::vector<Measurement>(query_count));
  std::vector<absl::Status> statuses(thread_count);
  RunInParallel(thread_count, thread_count, [&](size_t i) {
    const size_t begin = query_count * i / thread_count;
    const size_t end = query_count * (i + 1) / thread_count;
    statuses[i] =
        MeasureQueries(*store, manifest, ks, queries.vectors.view().SliceRows(begin, end - begin),
                       begin, measurements);
  });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);

  absl::PrintF(
      "     k  recall    p01    tail on_target promise  groups    lists    max routing_MB  "
      "  max%s\n",
      absl::GetFlag(FLAGS_baselines) ? "    fixed    ratio" : "");
  for (size_t i = 0; i < ks.size(); ++i) PrintRow(manifest, ks[i], measurements[i]);
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  absl::ParseCommandLine(argc, argv);
  const absl::Status status = flashvec::RunBenchmark();
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? 0 : 1;
}
