// Designs shards for a stored version, routes unseen queries over them without reading a list,
// simulates the queues of the nodes, and prints one row for each scheme:
//
//   shard_design_benchmark STORE_DIRECTORY MANIFEST_KEY LOGGED_QUERIES BASE_VECTORS UNSEEN_QUERIES
//       NODES SHARDS:COPIES[:partitions]...
//
// The three vector files may be "-" for none. COPIES is the drive space of all nodes as a
// multiple of the index. With fewer shards than nodes, each node holds one; otherwise shards have
// two replicas on a ring. "0:0" selects the version's own shards. With ":partitions", the design
// places the hot and the cold lists of whole partitions, as it does for the largest indexes.
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "build/stages/shard.h"
#include "dataset/vector_reader.h"
#include "index/clustering/shard_design.h"
#include "index/query/query_plan.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/clock.h"
#include "util/random.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The CPU times of a reference node, in ms. A task in a further shard costs its messages, its own
// scanner and a merge.
constexpr double kQueryTime = 0.2;
constexpr double kListTime = 0.0055;
constexpr double kFurtherTaskTime = 0.15;
// Leaves a quarter of the service level's 20 ms to the network and to imperfect dispatching.
constexpr double kMaxLatency = 15;
constexpr double kZipfExponent = 0.9;
constexpr size_t kSimulatedSeconds = 60;

struct Task {
  std::vector<uint32_t> nodes;  // Those that may do it, ascending.
  double cpu_time = 0;
};
// The first task of each query is that of its homes.
using TasksByQuery = std::vector<std::vector<Task>>;

absl::StatusOr<Matrix> ReadVectors(ObjectStore& store, const std::string& path,
                                   const Router& router) {
  if (path == "-") return Matrix(0, router.dimension());
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(path));
  ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(file, {.metric = router.metric()}));
  ASSIGN_OR_RETURN(const auto ranges,
                   reader->SplitRows(GetMaxDesignQueryCount(router.dimension())));
  ASSIGN_OR_RETURN(VectorBatch batch, reader->ReadRows(ranges.front()));
  return std::move(batch.vectors);
}

std::vector<uint32_t> ListNodes(const pb::VersionManifest& manifest, const ShardList& shards,
                                uint32_t node_count) {
  const uint32_t shard_count = manifest.shards().size();
  std::set<uint32_t> nodes;
  for (const uint32_t shard : shards) {
    for (uint32_t node = shard; node < node_count; node += shard_count) nodes.insert(node);
    if (shard_count >= node_count) nodes.insert({shard % node_count, (shard + 1) % node_count});
  }
  return {nodes.begin(), nodes.end()};
}

// Whether 99.9% of Zipf-distributed requests at `rate` per second finish within kMaxLatency. Each
// second has its own popularities and its own failed node, and each task joins the shortest queue.
bool MeetsServiceLevel(const TasksByQuery& tasks, uint32_t node_count, double rate) {
  std::vector<double> weight_sums;
  for (double sum = 0; weight_sums.size() < tasks.size();) {
    weight_sums.push_back(sum += std::pow(weight_sums.size() + 1, -kZipfExponent));
  }
  std::vector<uint32_t> ranking(tasks.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  double allowed_miss_count = 0.001 * rate * kSimulatedSeconds;
  for (size_t second = 0; second < kSimulatedSeconds; ++second) {
    Random random(second);
    random.Shuffle(ranking);
    std::vector<double> idle_times(node_count);
    idle_times[second % node_count] = HUGE_VAL;
    for (double time = 0; (time -= 1000 / rate * std::log1p(-random.NextUniform())) < 1000;) {
      const double position = random.NextUniform() * weight_sums.back();
      const size_t rank = std::ranges::lower_bound(weight_sums, position) - weight_sums.begin();
      double start_time = time;
      double end_time = time;
      for (const Task& task : tasks[ranking[rank]]) {
        double& idle_time = idle_times[std::ranges::min(
            task.nodes, {}, [&](uint32_t node) { return idle_times[node]; })];
        const double wait_time = std::max(0.0, idle_time - time);
        idle_time = time + wait_time + task.cpu_time;
        end_time = std::max(end_time, start_time + wait_time + task.cpu_time);
        if (&task == tasks[ranking[rank]].data()) start_time += wait_time + kQueryTime;
      }
      if (end_time - time > kMaxLatency && --allowed_miss_count < 0) return false;
    }
  }
  return true;
}

double SimulateGoodput(const TasksByQuery& tasks, uint32_t node_count, double saturation_rate) {
  double rate = 0;
  for (int step = 1; step <= 7; ++step) {
    const double next_rate = rate + std::ldexp(saturation_rate, -step);
    if (MeetsServiceLevel(tasks, node_count, next_rate)) rate = next_rate;
  }
  return rate;
}

// Runs `plan` until every task of its first scan step has its lists.
absl::Status SelectLists(const Codec& codec, float redundancy_penalty, IndexSource& source,
                         QueryPlan& plan) {
  for (;; plan.Advance()) {
    const bool is_scan = plan.step() == QueryPlan::Step::kScanLists;
    for (ShardTask* task : plan.tasks()) {
      if (is_scan && !task->threshold) continue;
      ASSIGN_OR_RETURN(const auto blocks, source.GetGroupBlocks(task->groups));
      task->ScoreBlocks(codec, redundancy_penalty, task->vector, blocks);
      if (is_scan) task->SelectLists();
    }
    if (is_scan) return absl::OkStatus();
  }
}

absl::Status PrintOutcome(const pb::VersionManifest& manifest, const Codec& codec,
                          const Router& router, IndexSource& source, MatrixView queries,
                          uint32_t node_count) {
  ASSIGN_OR_RETURN(const ShardMap map, ShardMap::Create(manifest, router.partition_count()));
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(manifest.probe_model()));
  RoutingData routing = CreateRoutingData(manifest, codec);
  routing.router = &router;
  routing.probe_model = &model;
  routing.shard_map = &map;
  const double query_share = 1 / static_cast<double>(queries.row_count());
  double one_node_share = 0;
  double two_round_share = 0;
  double mean_choice_count = 0;
  double mean_task_count = 0;
  double mean_list_count = 0;
  double mean_cpu_time = 0;
  TasksByQuery tasks(queries.row_count());
  QueryPlan plan;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    plan.Start(routing, {.vector = queries.row(row), .k = 1000 + row * 7 % 2001});
    if (plan.tasks().size() > 1) two_round_share += query_share;
    RETURN_IF_ERROR(SelectLists(codec, model.proto().redundancy_penalty(), source, plan));
    const std::vector<uint32_t> choices =
        ListNodes(manifest, plan.planner().ranking().homes(), node_count);
    tasks[row] = {{choices, kQueryTime}};
    for (const ShardTask* task : plan.tasks()) {
      if (!task->is_home) {
        tasks[row].push_back({ListNodes(manifest, {task->shard}, node_count), kFurtherTaskTime});
      }
      const auto list_count = static_cast<double>(task->lists.size());
      (task->is_home ? tasks[row].front() : tasks[row].back()).cpu_time += kListTime * list_count;
      mean_list_count += query_share * list_count;
    }
    const auto choice_count = static_cast<double>(choices.size());
    for (const uint32_t node : choices) {
      const auto is_local = [&](const Task& task) {
        return std::ranges::binary_search(task.nodes, node);
      };
      if (std::ranges::all_of(tasks[row], is_local)) one_node_share += query_share / choice_count;
    }
    mean_choice_count += query_share * choice_count;
    mean_task_count += query_share * static_cast<double>(tasks[row].size());
    for (const Task& task : tasks[row]) mean_cpu_time += query_share * task.cpu_time;
  }
  double byte_count = 0;
  for (uint32_t shard = 0; const pb::ShardManifest& contents : manifest.shards()) {
    byte_count +=
        static_cast<double>(ListNodes(manifest, {shard++}, node_count).size() *
                            contents.estimated_list_count() * manifest.codec().list_bytes());
  }
  absl::PrintF(
      "%4.0f B/vector, one node %.1f%%, two rounds %.1f%%, %.2f tasks, %.1f choices, %.1f lists, "
      "%.2f CPU ms, "
      "goodput %.0f, table %d KB\n",
      byte_count / static_cast<double>(manifest.vector_count()), 100 * one_node_share,
      100 * two_round_share, mean_task_count, mean_choice_count, mean_list_count, mean_cpu_time,
      SimulateGoodput(tasks, node_count, 1000 * node_count / mean_cpu_time),
      manifest.home_table().size() / 1000);
  return absl::OkStatus();
}

absl::Status RunBenchmark(std::span<const std::string> arguments) {
  ASSIGN_OR_RETURN(const auto store, ObjectStore::Open({.uri = arguments[0]}));
  ASSIGN_OR_RETURN(const std::string bytes, store->Read(arguments[1]));
  pb::VersionManifest manifest;
  if (!manifest.ParseFromString(bytes)) return absl::DataLossError("the manifest is malformed");
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(*store, manifest));
  ASSIGN_OR_RETURN(const Router router, ReadRouter(*store, manifest));
  const Codec codec = source->CreateSearcher().codec();
  ASSIGN_OR_RETURN(const Matrix logged_queries, ReadVectors(*store, arguments[2], router));
  ASSIGN_OR_RETURN(const Matrix base_vectors, ReadVectors(*store, arguments[3], router));
  ASSIGN_OR_RETURN(const Matrix unseen_queries, ReadVectors(*store, arguments[4], router));
  const uint32_t node_count = std::stoul(arguments[5]);

  for (const std::string& argument : arguments.subspan(6)) {
    const std::vector<std::string> fields = absl::StrSplit(argument, ':');
    ShardScheme scheme{.shard_count = static_cast<uint32_t>(std::stoul(fields.at(0)))};
    scheme.node_count = scheme.shard_count < node_count ? node_count : 0;
    scheme.overlap = std::stod(fields.at(1)) * std::min(0.5, 1.0 * scheme.shard_count / node_count);
    pb::VersionManifest version = manifest;
    const TimePoint start_time = Clock::now();
    if (scheme.shard_count > 0) {
      ASSIGN_OR_RETURN(
          const ShardUnits units,
          ReadShardUnits(*store, manifest.partition_graph(), router,
                         fields.back() == "partitions" ? ShardUnits::Granularity::kPartitions
                                                       : ShardUnits::Granularity::kGroups));
      ASSIGN_OR_RETURN(
          const ShardDesign design,
          DesignShards({router, units, logged_queries, base_vectors, codec.index_space()}, scheme));
      *version.mutable_shards() = design.shards;
      version.set_home_table(design.home_table.Serialize());
    }
    absl::PrintF("%-7s %4.1f s, ", argument, ToSeconds(Clock::now() - start_time));
    RETURN_IF_ERROR(PrintOutcome(version, codec, router, *source, unseen_queries, node_count));
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  if (argc < 8) {
    absl::FPrintF(stderr,
                  "usage: %s STORE_DIRECTORY MANIFEST_KEY LOGGED_QUERIES BASE_VECTORS "
                  "UNSEEN_QUERIES NODES SHARDS:COPIES[:partitions]...\n",
                  argv[0]);
    return EXIT_FAILURE;
  }
  const absl::Status status =
      flashvec::RunBenchmark(std::vector<std::string>(argv + 1, argv + argc));
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
