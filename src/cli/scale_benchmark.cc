// Runs the planner, the scheduler and all code that holds data of the whole index on the synthetic
// metadata of a very large build, and projects its time; see docs/internals/build-pipeline.md.
//
//   scale_benchmark --directory /dev/shm/scale --vectors 2e9
#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "build/planner.h"
#include "build/planning/build_layout.h"
#include "build/task/task_objects.h"
#include "build/testing/synthetic_tasks.h"
#include "catalog/denylist.h"
#include "catalog/records.h"
#include "control/testing/simulated_workers.h"
#include "dataset/testing/dataset_files.h"
#include "index/codec_selection/codec_selection.h"
#include "serve/frontend/routing_service.h"
#include "serve/state/shard_replica.h"
#include "storage/objects/counting_store.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

ABSL_FLAG(std::string, directory, "", "Created and then deleted; best on tmpfs");
ABSL_FLAG(double, vectors, 2e9, "Of the synthetic build; at least 1e8");
ABSL_FLAG(uint32_t, dimension, 128, "Of the float32 vectors");
ABSL_FLAG(uint32_t, copies, 0, "See BuildSpec");
ABSL_FLAG(uint32_t, profile_vectors, 500'000, "Of the real build that measures the rates");
ABSL_FLAG(uint32_t, threads, 6, "Of this process");
ABSL_FLAG(uint32_t, worker_threads, 8000, "Of all simulated workers");
ABSL_FLAG(double, loss_share, 0.05, "Of the workers, in each minute");
ABSL_FLAG(double, thread_mb_per_s, 50, "Assumed between a worker thread and the store");
ABSL_FLAG(double, query_seconds, 4.5,
          "Of a calibration query over S3; journal/build-scheduling.md");
ABSL_FLAG(double, node_mb_per_s, 1000, "Assumed for a node that loads a version");

namespace flashvec {
namespace {

constexpr uint32_t kNodeCount = 40;
constexpr uint32_t kReplicaCount = 2;
constexpr uint64_t kRowsPerFile = 100'000'000;
constexpr size_t kQueryCount = 20'000;
constexpr double kGibibyte = 1 << 30;

// `field` is a size in /proc/self/status.
double ReadMemoryBytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != field;) {
  }
  double kibibytes = 0;
  status >> kibibytes;
  return 1024 * kibibytes;
}

// Measures the CPU time and the resident memory of this process from its construction on.
class UsageMeter {
 public:
  UsageMeter() {
    malloc_trim(0);
    // Resets VmHWM.
    std::ofstream("/proc/self/clear_refs") << "5";
    initial_bytes_ = ReadMemoryBytes("VmRSS:");
    start_seconds_ = GetProcessCpuSeconds();
  }

  double GetSeconds() const { return GetProcessCpuSeconds() - start_seconds_; }
  static double GetPeakBytes() { return ReadMemoryBytes("VmHWM:"); }
  double GetAddedBytes() const { return GetPeakBytes() - initial_bytes_; }

  void PrintUsage(std::string_view name) const {
    absl::PrintF("  %s: %.1f s, %.2f GiB\n", name, GetSeconds(), GetAddedBytes() / kGibibyte);
  }

 private:
  double initial_bytes_ = 0;
  double start_seconds_ = 0;
};

double GetTransferSeconds(double bytes) {
  return bytes / (1e6 * absl::GetFlag(FLAGS_thread_mb_per_s));
}

// The files are sparse.
void WriteEmptyInput(const std::filesystem::path& directory, uint64_t row_count,
                     uint32_t dimension) {
  for (uint64_t first_row = 0; first_row < row_count; first_row += kRowsPerFile) {
    const auto file_rows = static_cast<uint32_t>(std::min(kRowsPerFile, row_count - first_row));
    const std::filesystem::path path = directory / absl::StrFormat("%015d.fbin", first_row);
    const std::string header = EncodeValues(std::vector{file_rows, dimension});
    WriteInputFile(path, header);
    std::filesystem::resize_file(path,
                                 header.size() + uint64_t{file_rows} * dimension * sizeof(float));
  }
}

class SyntheticBuild {
 public:
  SyntheticBuild(const pb::BuildSpec& spec, const SyntheticTasks& tasks, ObjectStore& store,
                 std::filesystem::path store_directory)
      : spec_(spec), tasks_(tasks), store_(store), store_directory_(std::move(store_directory)) {}

  absl::StatusOr<pb::ObjectRef> RunStages() {
    absl::PrintF("%-18s %6s %8s %9s %9s %9s %8s %5s\n", "stage", "tasks", "plan s", "plan GiB",
                 "task KB", "task s", "stage s", "busy");
    while (true) {
      const UsageMeter meter;
      ASSIGN_OR_RETURN(const StagePlan plan, PlanNextStage(spec_, stages_, store_, &cache_));
      const double planning_seconds = meter.GetSeconds();
      const double planning_bytes = UsageMeter::GetPeakBytes();
      elapsed_seconds_ += planning_seconds;
      max_controller_bytes_ = std::max(max_controller_bytes_, planning_bytes);
      if (plan.manifest) return *plan.manifest;
      ASSIGN_OR_RETURN(const std::vector<double> task_seconds, RunTasks(plan));
      DeleteObsoleteObjects(plan.name);
      ASSIGN_OR_RETURN(
          const v1::BuildStage stage,
          SimulateStage(task_seconds, {absl::GetFlag(FLAGS_worker_threads),
                                       absl::GetFlag(FLAGS_loss_share), stages_.size()}));
      const double useful_seconds =
          (stage.cpu_seconds() - stage.wasted_cpu_seconds()) / absl::GetFlag(FLAGS_worker_threads);
      elapsed_seconds_ += stage.elapsed_seconds();
      useful_seconds_ += useful_seconds;
      max_task_seconds_ = std::max(max_task_seconds_, std::ranges::max(task_seconds));
      absl::PrintF(
          "%-18s %6d %8.1f %9.2f %9d %9.1f %8.0f %4.0f%%\n", plan.name, plan.tasks.size(),
          planning_seconds, planning_bytes / kGibibyte,
          std::ranges::max_element(plan.tasks, {}, &pb::Task::ByteSizeLong)->ByteSizeLong() / 1000,
          std::ranges::max(task_seconds), stage.elapsed_seconds(),
          100 * useful_seconds / (planning_seconds + stage.elapsed_seconds()));
    }
  }

  void PrintTotals() const {
    absl::PrintF(
        "controller: %.2f GiB; largest task: %.2f GiB; longest task: %.0f s; etcd: %d results\n",
        max_controller_bytes_ / kGibibyte, max_task_bytes_ / kGibibyte, max_task_seconds_,
        task_count_);
    absl::PrintF(
        "build: %.0f s (%.2f h), %.1f%% of the worker time in winning attempts, %.0f core-hours, "
        "%.1f TB to and from the store\n",
        elapsed_seconds_, elapsed_seconds_ / 3600, 100 * useful_seconds_ / elapsed_seconds_,
        cpu_seconds_ / 3600, transferred_bytes_ / 1e12);
  }

 private:
  // Returns the duration of each task.
  absl::StatusOr<std::vector<double>> RunTasks(const StagePlan& plan) {
    const size_t round = rounds_[plan.name]++;
    std::vector<absl::StatusOr<SyntheticResult>> results(plan.tasks.size());
    const auto run_task = [&](size_t index) {
      const std::string prefix = GetAttemptPrefix(
          GetStagePrefix(spec_.object_prefix(), stages_.size()), index, /*attempt_id=*/index);
      results[index] = tasks_.RunTask(plan.tasks[index], round, prefix, store_);
    };
    std::vector<size_t> synthetic_tasks;
    double search_seconds = 0;
    pb::TaskInput input;
    for (size_t index = 0; index < plan.tasks.size(); ++index) {
      CHECK(input.ParseFromString(plan.tasks[index].input()));
      if (index == 0 && input.has_manifest()) {
        ASSIGN_OR_RETURN(search_seconds, OpenVersion(input));
        search_seconds += input.key_count() * absl::GetFlag(FLAGS_query_seconds);
      }
      if (!IsRealTask(input.kind())) {
        synthetic_tasks.push_back(index);
        continue;
      }
      const UsageMeter meter;
      run_task(index);
      RecordRealTask(pb::TaskKind_Name(input.kind()), input, meter);
      FreeInputs(input);
    }
    RunInParallel(synthetic_tasks.size(), absl::GetFlag(FLAGS_threads),
                  [&](size_t position) { run_task(synthetic_tasks[position]); });

    std::vector<double> task_seconds;
    StageResults& stage = stages_.emplace_back();
    for (absl::StatusOr<SyntheticResult>& result : results) {
      RETURN_IF_ERROR(result.status());
      cache_.TakeSummaryCopy(result->result);
      stage.push_back(std::move(result->result));
      task_seconds.push_back(search_seconds + result->cpu_seconds +
                             GetTransferSeconds(result->transferred_bytes));
      cpu_seconds_ += result->cpu_seconds;
      transferred_bytes_ += result->transferred_bytes;
    }
    task_count_ += results.size();
    return task_seconds;
  }

  void RecordRealTask(std::string_view name, const pb::TaskInput& input, const UsageMeter& meter) {
    max_task_bytes_ = std::max(max_task_bytes_, meter.GetAddedBytes());
    meter.PrintUsage(
        absl::StrCat(name, " with ", 1 + input.extra_thread_count(), " threads reserved"));
  }

  // The part of a task that searches the version whose cost grows with the index. Returns its
  // duration.
  absl::StatusOr<double> OpenVersion(const pb::TaskInput& input) {
    const UsageMeter meter;
    CountingStore store(store_);
    ASSIGN_OR_RETURN(const pb::VersionManifest manifest, ReadManifest(store, input.manifest()));
    RETURN_IF_ERROR(StoreIndexSource::Open(store, manifest, GetListCacheBytes(spec_)).status());
    RecordRealTask("opening the version", input, meter);
    return meter.GetSeconds() +
           GetTransferSeconds(static_cast<double>(store.TakeTraffic().read_bytes));
  }

  // Halves the memory that the store takes. Each of these blobs has one reader.
  void FreeInputs(const pb::TaskInput& input) const {
    BlobReader reader(store_);
    for (const pb::TaskResult& producer : input.producers()) reader.AddProducer(producer);
    for (const pb::Blob& blob : input.blobs()) {
      if (blob.kind() != pb::BLOB_ROUTER_SECTIONS && blob.kind() != pb::BLOB_PARTITION_CENTROIDS) {
        continue;
      }
      const int file = open((store_directory_ / reader.GetObjectRef(blob).key()).c_str(), O_WRONLY);
      PCHECK(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                       static_cast<off_t>(blob.offset()), static_cast<off_t>(blob.size())) == 0);
      close(file);
    }
  }

  // Deletes the objects of the plan that has just run, and the outputs that it has replaced.
  void DeleteObsoleteObjects(const std::string& stage_name) {
    std::filesystem::remove_all(store_directory_ / spec_.object_prefix() / "plan");
    if (stage_name == "price" || stage_name == "trial") {
      for (size_t stage = 0; stage < output_names_.size(); ++stage) {
        if (output_names_[stage] != stage_name) continue;
        std::filesystem::remove_all(store_directory_ /
                                    GetStagePrefix(spec_.object_prefix(), stage));
      }
    }
    output_names_.push_back(stage_name == "shuffle" ? output_names_.back() : stage_name);
  }

  const pb::BuildSpec& spec_;
  const SyntheticTasks& tasks_;
  ObjectStore& store_;
  const std::filesystem::path store_directory_;
  StageOutputCache cache_;
  std::vector<StageResults> stages_;
  // For each stage, its name or that of the stage whose output it shuffles.
  std::vector<std::string> output_names_;
  std::map<std::string, size_t> rounds_;

  size_t task_count_ = 0;
  double elapsed_seconds_ = 0;
  // Of winning attempts, for each worker thread.
  double useful_seconds_ = 0;
  double cpu_seconds_ = 0;
  double transferred_bytes_ = 0;
  double max_controller_bytes_ = 0;
  double max_task_bytes_ = 0;
  double max_task_seconds_ = 0;
};

// What a node does with a version apart from copying lists and group blocks, which do not exist.
absl::Status StartNode(ObjectStore& store, const pb::ObjectRef& manifest_ref) {
  const UsageMeter node_meter;
  ASSIGN_OR_RETURN(const auto version, VersionData::Load(store, manifest_ref));
  const pb::VersionManifest& manifest = version->manifest();
  uint32_t replica_count = 0;
  double node_bytes = 0;
  for (const pb::ShardRecord& shard : CreateShardRecords(manifest)) {
    const uint32_t count = std::max(kReplicaCount, shard.min_replica_count());
    replica_count += count;
    node_bytes += static_cast<double>(count * shard.list_bytes()) / kNodeCount;
  }
  std::deque<ShardReplica> replicas;
  for (uint32_t shard = 0; shard < replica_count / kNodeCount; ++shard) {
    replicas.emplace_back(*version, shard, PartitionExtents());
  }
  node_meter.PrintUsage("a node's manifest, router and shard state");
  absl::PrintF("manifest: %d MB; router: %d MB; drives: %.0f bytes per vector\n",
               manifest_ref.size() / 1'000'000, manifest.router().size() / 1'000'000,
               node_bytes * kNodeCount / static_cast<double>(manifest.vector_count()));
  absl::PrintF("load: %.2f TB for each node in %.2f h\n", node_bytes / 1e12,
               node_bytes / (1e6 * absl::GetFlag(FLAGS_node_mb_per_s)) / 3600);

  ServingView view{.has_catalog = true};
  view.indexes[manifest.index()] = {.denylist = std::make_shared<const Denylist>(),
                                    .current_versions = {{"", manifest.version()}},
                                    .default_version = manifest.version(),
                                    .versions = {{manifest.version(), {.data = version}}}};
  pb::GetPlacementRequest request;
  request.set_index(manifest.index());
  ASSIGN_OR_RETURN(const pb::GetPlacementResponse placement, GetPlacement(view, request));
  absl::PrintF("client table: %.1f MB\n",
               static_cast<double>(placement.versions(0).table_bytes()) / 1e6);
  return absl::OkStatus();
}

absl::Status RunBenchmark(const std::filesystem::path& directory) {
  const uint32_t dimension = absl::GetFlag(FLAGS_dimension);
  ASSIGN_OR_RETURN(const auto store,
                   ObjectStore::Open({.uri = directory / "store", .create_directory = true}));
  ASSIGN_OR_RETURN(const auto generator, EmbeddingGenerator::Create({.dimension = dimension}));
  pb::BuildSpec spec;
  spec.set_index("items");
  spec.set_version(1);
  spec.set_object_prefix("profile");
  spec.set_metric(kInnerProduct);
  spec.set_copies(absl::GetFlag(FLAGS_copies));
  spec.set_omit_precise_lists(spec.copies() > 0);
  spec.set_shard_count(kNodeCount);
  spec.set_node_count(kNodeCount);
  spec.mutable_promise()->set_min_k(1000);
  spec.mutable_promise()->set_max_k(3000);
  spec.mutable_promise()->set_max_excluded_ids(1000);
  spec.add_inputs((directory / "profile.fbin").string());
  spec.set_queries_file((directory / "queries.fbin").string());
  RETURN_IF_ERROR(WriteVectors(spec.inputs(0),
                               generator.GenerateItems(0, absl::GetFlag(FLAGS_profile_vectors))));
  RETURN_IF_ERROR(WriteVectors(spec.queries_file(), generator.GenerateQueries(0, kQueryCount)));
  // Just enough partitions for each to have as many neighbors as in a large index.
  spec.set_partition_vector_count(absl::GetFlag(FLAGS_profile_vectors) / 96);
  ASSIGN_OR_RETURN(const BuildProfile profile,
                   ProfileBuild(spec, *store, absl::GetFlag(FLAGS_threads)));
  ASSIGN_OR_RETURN(const Router router, ReadRouter(*store, profile.manifest));
  const SyntheticTasks tasks(
      profile, generator,
      static_cast<double>(router.group_count()) / absl::GetFlag(FLAGS_profile_vectors));

  spec.set_object_prefix("builds/items/1-0123456789abcdef");
  spec.set_inputs(0, (directory / "input").string());
  spec.clear_partition_vector_count();
  spec.set_max_extra_thread_count(7);
  // The drives of the projected fleet have the flash budget for each version, and no spare space.
  spec.set_replica_count(2);
  spec.set_max_overlapping_bytes(
      static_cast<uint64_t>(kFlashBudgetBytes * std::max(1.0, dimension / kBudgetDimension) *
                            absl::GetFlag(FLAGS_vectors) / spec.replica_count()));
  WriteEmptyInput(spec.inputs(0), static_cast<uint64_t>(absl::GetFlag(FLAGS_vectors)), dimension);
  SyntheticBuild build(spec, tasks, *store, directory / "store");
  ASSIGN_OR_RETURN(const pb::ObjectRef manifest, build.RunStages());
  build.PrintTotals();
  return StartNode(*store, manifest);
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  absl::ParseCommandLine(argc, argv);
  const std::filesystem::path directory = absl::GetFlag(FLAGS_directory);
  if (!directory.is_absolute() || !std::filesystem::create_directories(directory)) {
    absl::FPrintF(stderr, "--directory must be an absolute path that does not exist\n");
    return EXIT_FAILURE;
  }
  setlinebuf(stdout);
  const absl::Status status = flashvec::RunBenchmark(directory);
  std::filesystem::remove_all(directory);
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
