// Builds the first rows of a file in this process, then repeatedly upserts further rows and
// compacts. Prints the CPU time of each build, and its recall on unseen queries, for all rows and
// for the upserted ones alone.
#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "build/testing/local_build.h"
#include "build/testing/written_rows.h"
#include "dataset/vector_reader.h"
#include "index/kernels/exact_search.h"
#include "rpc/write_limits.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

ABSL_FLAG(std::string, directory, "", "The store. A later run reuses its first version");
ABSL_FLAG(std::vector<std::string>, base, {}, "Files with the rows to build and to upsert");
ABSL_FLAG(std::string, manifest, "",
          "The key in the store of a version of the first --rows rows, to use as the first one. "
          "Without it the rows are shuffled");
ABSL_FLAG(std::string, learn, "", "The query log");
ABSL_FLAG(std::string, queries, "", "Unseen queries");
ABSL_FLAG(std::string, metric, "ip", "");
ABSL_FLAG(uint64_t, rows, 1'000'000, "The rows of the first version");
ABSL_FLAG(uint64_t, upserts, 100'000, "The upserts of each round");
ABSL_FLAG(uint64_t, rounds, 1, "");
ABSL_FLAG(bool, insert, false, "Upsert new ids instead of replacing the oldest rows");
ABSL_FLAG(uint64_t, topic_rows, 0,
          "Each round moves this many of its upserts, and as many other rows as it has queries, "
          "close to a random point. The latter replace the queries");
ABSL_FLAG(double, topic_spread, 0.5, "The spread of that topic, relative to that of all rows");
ABSL_FLAG(bool, retrain, false, "Train new lists in each round");
ABSL_FLAG(uint64_t, threads, 4, "");
ABSL_FLAG(bool, stages, false, "Print a table of each build's stages");

namespace flashvec {

namespace {

constexpr size_t kQueryCount = 500;
constexpr size_t kK = 2000;

void PrintStageTable(const LocalBuild& build) {
  absl::PrintF(
      "| Stage | Tasks | Seconds until 50%%, 90%% and all had ended | CPU s | MB written | "
      "CPU s by kind of task |\n");
  for (LocalStageStats stage : build.stages) {
    std::map<std::string, double> cpu_seconds_by_kind;
    for (size_t task = 0; task < stage.task_count; ++task) {
      cpu_seconds_by_kind[pb::TaskKind_Name(stage.task_kinds[task])] +=
          stage.task_cpu_seconds[task];
    }
    std::vector<double>& ends = stage.task_end_seconds;
    std::ranges::sort(ends);
    absl::PrintF("| %s | %d | %.1f, %.1f, %.1f | %.1f | %d |", stage.name, stage.task_count,
                 ends[ends.size() / 2], ends[ends.size() * 9 / 10], ends.back(), stage.cpu_seconds,
                 stage.bytes_written / 1'000'000);
    for (const auto& [kind, seconds] : cpu_seconds_by_kind) absl::PrintF(" %s %.1f", kind, seconds);
    absl::PrintF(" |\n");
  }
}

// `rows` are by id. `upsert_rounds` has the last round that wrote each, or 0.
absl::Status PrintResult(const LocalBuild& build, const pb::ProbeModel& first_model,
                         MatrixView rows, std::span<const uint64_t> upsert_rounds,
                         MatrixView queries, ObjectStore& store) {
  const auto row_count = static_cast<double>(rows.row_count());
  if (absl::GetFlag(FLAGS_stages)) PrintStageTable(build);
  double cpu_seconds = 0;
  for (const LocalStageStats& stage : build.stages) {
    cpu_seconds += stage.cpu_seconds;
    absl::PrintF("%s %.1f, ", stage.name, stage.cpu_seconds * 1e6 / row_count);
  }
  std::vector<uint64_t> ids(rows.row_count());
  std::iota(ids.begin(), ids.end(), 0);
  ExactSearch search(build.manifest.metric(), queries, kK);
  search.AddVectors(rows, ids);
  const GroundTruth neighbors = std::move(search).Finish();
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(store, build.manifest));
  LocalSearcher searcher = source->CreateSearcher();
  const uint64_t min_rounds[] = {0, 1, std::ranges::max(upsert_rounds)};
  absl::PrintF("\n%s: %.1f CPU us/vector, at most %d MB in the store\n",
               build.manifest.has_list_training() ? "compacted" : "trained",
               cpu_seconds * 1e6 / row_count, build.peak_store_bytes / 1'000'000);
  for (const pb::ProbeModel* proto : {&build.manifest.probe_model(), &first_model}) {
    ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(*proto));
    double neighbor_counts[3] = {};
    double found_counts[3] = {};
    size_t list_count = 0;
    for (size_t query = 0; query < queries.row_count(); ++query) {
      ASSIGN_OR_RETURN(const auto answer, searcher.Search(model, {queries.row(query), kK}));
      list_count += answer.scanned_list_count;
      const absl::flat_hash_set<uint64_t> found_ids(answer.ids.begin(), answer.ids.end());
      for (const ExactNeighbor& neighbor : neighbors[query]) {
        for (size_t i = 0; i < 3 && upsert_rounds[neighbor.id] >= min_rounds[i]; ++i) {
          ++neighbor_counts[i];
          if (found_ids.contains(neighbor.id)) ++found_counts[i];
        }
      }
    }
    absl::PrintF("  %s list counts: %.1f lists/query, recall %.4f, upserted %.4f, latest %.4f\n",
                 proto == &first_model ? "first" : "own",
                 static_cast<double>(list_count) / static_cast<double>(queries.row_count()),
                 found_counts[0] / neighbor_counts[0], found_counts[1] / neighbor_counts[1],
                 found_counts[2] / neighbor_counts[2]);
  }
  std::fflush(stdout);
  return absl::OkStatus();
}

// Deletes the objects below `prefix` that `build` does not need.
absl::Status DeleteGarbage(const std::string& prefix, const LocalBuild& build, ObjectStore& store) {
  const std::vector<std::string> keys = ListVersionKeys(build.manifest);
  ASSIGN_OR_RETURN(const auto objects, store.List(prefix));
  for (const ObjectInfo& object : objects) {
    if (object.key == build.manifest_ref.key() || std::ranges::binary_search(keys, object.key)) {
      continue;
    }
    RETURN_IF_ERROR(store.Delete(object.key));
  }
  return absl::OkStatus();
}

absl::StatusOr<LocalBuild> BuildFirstVersion(const pb::BuildSpec& spec, ObjectStore& store) {
  constexpr char kKey[] = "first-version";
  LocalBuild build;
  if (const std::string key = absl::GetFlag(FLAGS_manifest); !key.empty()) {
    ASSIGN_OR_RETURN(const std::string bytes, store.Read(key));
    RETURN_IF_ERROR(store.Write(kKey, MakeObjectRef(key, 0, bytes).SerializeAsString()));
  }
  if (const auto bytes = store.Read(kKey);
      bytes.ok() && build.manifest_ref.ParseFromString(*bytes)) {
    ASSIGN_OR_RETURN(build.manifest, ReadManifest(store, build.manifest_ref));
    return build;
  }
  ASSIGN_OR_RETURN(build, RunLocalBuild(spec, store, {absl::GetFlag(FLAGS_threads)}));
  RETURN_IF_ERROR(DeleteGarbage(spec.object_prefix(), build, store));
  RETURN_IF_ERROR(store.Write(kKey, build.manifest_ref.SerializeAsString()));
  return build;
}

// The topic's center is a row with its components shuffled, so it has a typical norm.
void MoveToTopic(std::span<const float> center_row, size_t round, std::span<float> row) {
  std::vector<float> center(center_row.begin(), center_row.end());
  std::ranges::shuffle(center, std::mt19937(round));
  const auto spread = static_cast<float>(absl::GetFlag(FLAGS_topic_spread));
  for (size_t i = 0; i < row.size(); ++i) row[i] = center[i] + spread * row[i];
}

absl::StatusOr<Matrix> ReadBaseRows(Metric metric) {
  Matrix rows;
  for (const std::string& path : absl::GetFlag(FLAGS_base)) {
    ASSIGN_OR_RETURN(auto file, ReadVectors(MakeLocalFile(path), {metric}));
    if (rows.row_count() == 0) {
      rows = std::move(file.vectors);
    } else {
      rows.AppendRows(file.vectors);
    }
  }
  return rows;
}

absl::Status RunBenchmark() {
  const std::filesystem::path directory = absl::GetFlag(FLAGS_directory);
  const size_t row_count = absl::GetFlag(FLAGS_rows);
  const size_t upsert_count = absl::GetFlag(FLAGS_upserts);
  ASSIGN_OR_RETURN(const Metric metric, ParseMetric(absl::GetFlag(FLAGS_metric)));
  ASSIGN_OR_RETURN(const auto store,
                   ObjectStore::Open({.uri = directory, .create_directory = true}));
  ASSIGN_OR_RETURN(Matrix base_rows, ReadBaseRows(metric));
  ASSIGN_OR_RETURN(const auto queries,
                   ReadVectors(MakeLocalFile(absl::GetFlag(FLAGS_queries)), {metric}, kQueryCount));
  std::vector<size_t> order(base_rows.row_count());
  if (order.size() < row_count + absl::GetFlag(FLAGS_rounds) * upsert_count) {
    return absl::InvalidArgumentError("--base has fewer rows than --rows and all --upserts");
  }
  std::iota(order.begin(), order.end(), 0);
  if (absl::GetFlag(FLAGS_manifest).empty()) {
    std::ranges::shuffle(order, std::mt19937(0));  // NOLINT(bugprone-random-generator-seed)
  }
  Matrix rows = GatherRows(base_rows, std::span(order).first(row_count));
  const Matrix new_rows =
      GatherRows(std::exchange(base_rows, {}), std::span(order).subspan(row_count));
  std::vector<uint64_t> upsert_rounds(order.size());

  pb::BuildSpec spec = WriteBuildInput(directory, metric, rows);
  spec.set_queries_file(absl::GetFlag(FLAGS_learn));
  spec.mutable_promise()->set_min_k(1000);
  spec.mutable_promise()->set_max_k(3000);
  spec.mutable_promise()->set_max_excluded_ids(1000);
  ASSIGN_OR_RETURN(LocalBuild build, BuildFirstVersion(spec, *store));
  std::filesystem::remove(spec.inputs(0));
  const pb::ProbeModel first_model = build.manifest.probe_model();
  RETURN_IF_ERROR(PrintResult(build, first_model, rows, upsert_rounds, queries.vectors, *store));

  const std::string run = absl::StrCat("run", std::random_device()());
  spec.set_index(run);
  spec.set_is_compaction(!absl::GetFlag(FLAGS_retrain));
  spec.clear_queries_file();
  LogAppender log(*store, run);
  for (size_t round = 1, next_row = row_count; round <= absl::GetFlag(FLAGS_rounds); ++round) {
    for (const size_t end_row = next_row + upsert_count; next_row < end_row;) {
      std::vector<uint64_t> ids;
      for (; next_row < end_row && ids.size() < kMaxWriteRowCount; ++next_row) {
        const uint64_t id =
            ids.emplace_back(absl::GetFlag(FLAGS_insert) ? next_row : next_row % row_count);
        if (id == rows.row_count()) rows.ResizeRows(id + 1);
        std::ranges::copy(new_rows.row(next_row - row_count), rows.row(id).begin());
        upsert_rounds[id] = round;
        if (end_row - next_row <= absl::GetFlag(FLAGS_topic_rows)) {
          MoveToTopic(new_rows.row(round), round, rows.row(id));
        }
      }
      log.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPSERT, ids, GatherRows(rows, ids)));
    }
    spec.set_object_prefix(absl::StrCat(run, "/", round));
    *spec.mutable_rebuilt_manifest() = build.manifest_ref;
    spec.set_input_revision(build.manifest.base_revision());
    spec.set_base_revision(log.revision());
    ASSIGN_OR_RETURN(build, RunLocalBuild(spec, *store, {absl::GetFlag(FLAGS_threads)}));
    RETURN_IF_ERROR(DeleteGarbage(run, build, *store));
    Matrix round_queries = queries.vectors;
    for (size_t i = 0; i < round_queries.row_count() && absl::GetFlag(FLAGS_topic_rows) > 0; ++i) {
      std::ranges::copy(new_rows.row(new_rows.row_count() - 1 - i), round_queries.row(i).begin());
      MoveToTopic(new_rows.row(round), round, round_queries.row(i));
    }
    RETURN_IF_ERROR(PrintResult(build, first_model, rows, upsert_rounds, round_queries, *store));
  }
  return DeleteGarbage(run, LocalBuild(), *store);
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  absl::ParseCommandLine(argc, argv);
  const absl::Status status = flashvec::RunBenchmark();
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
