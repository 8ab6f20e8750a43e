// Designs shards for a stored version, routes unseen queries over them without reading a list, and
// prints one row for each scheme:
//
//   shard_design_benchmark STORE_DIRECTORY MANIFEST_KEY LOGGED_QUERIES BASE_VECTORS UNSEEN_QUERIES
//       NODE_COUNT SHARD_COUNT:COPY_COUNT...
//
// The three vector files may be "-" for none. COPY_COUNT is the drive space of all nodes as a
// multiple of the index. With fewer shards than nodes, each node holds one; otherwise shards have
// two replicas on a ring. "0:0" selects the version's own shards.
#include <algorithm>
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
#include "storage/objects/version_files.h"
#include "util/clock.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// For each task of each query, the nodes that may do it and its estimated cost.
using Tasks = std::vector<std::pair<std::set<uint32_t>, double>>;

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

std::set<uint32_t> ListNodes(const pb::VersionManifest& manifest, const ShardList& shards,
                             uint32_t node_count) {
  const uint32_t shard_count = manifest.shards().size();
  std::set<uint32_t> nodes;
  for (const uint32_t shard : shards) {
    for (uint32_t node = shard; node < node_count; node += shard_count) nodes.insert(node);
    if (shard_count >= node_count) nodes.insert({shard % node_count, (shard + 1) % node_count});
  }
  return nodes;
}

double ComputeWorkShare(const QueryPlan& plan, const ShardTask& task) {
  const std::span<const ScoredGroup> groups = plan.groups();
  double task_weight = 0;
  double total_weight = 0;
  for (size_t rank = 0; rank < groups.size(); ++rank) {
    const auto weight = static_cast<double>(GetGroupWeight(rank, groups.size()));
    total_weight += weight;
    if (std::ranges::count(task.groups, groups[rank].id) > 0) task_weight += weight;
  }
  return task_weight / total_weight;
}

// The load of the busiest node as a multiple of the mean over all nodes, if each task goes to its
// least loaded live node.
double ComputePeakLoad(const Tasks& tasks, uint32_t node_count, uint32_t failed_node) {
  std::vector<double> loads(node_count);
  for (const auto& [nodes, load] : tasks) {
    loads[std::ranges::min(nodes, {}, [&](uint32_t node) {
      return std::pair(node == failed_node, loads[node]);
    })] += load;
  }
  return std::ranges::max(loads) * node_count / std::accumulate(loads.begin(), loads.end(), 0.0);
}

absl::Status PrintOutcome(const pb::VersionManifest& manifest, const Router& router,
                          MatrixView queries, uint32_t node_count) {
  ASSIGN_OR_RETURN(const ShardMap map, ShardMap::Create(manifest, router.partition_count()));
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(manifest.probe_model()));
  const RoutingData routing{&router, &model, &map, manifest.vector_count(),
                            SkipLimits::FromManifest(manifest)};
  const double query_share = 1 / static_cast<double>(queries.row_count());
  double one_shard_share = 0;
  double one_node_share = 0;
  double mean_choice_count = 0;
  Duration lookup_time{};
  Tasks tasks;
  QueryPlan plan;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    const size_t k = 1000 + row * 7 % 2001;
    const TimePoint start_time = Clock::now();
    const ShardList homes = map.LocateQuery(router, queries.row(row), k).homes;
    lookup_time += Clock::now() - start_time;
    plan.Start(routing, {.vector = queries.row(row), .k = k});
    const double difficulty = model.PredictDifficulty(plan.nearest_groups());
    for (const ShardTask* task : plan.tasks()) {
      tasks.emplace_back(
          ListNodes(manifest, task->shard == plan.home() ? plan.homes() : ShardList{task->shard},
                    node_count),
          difficulty * ComputeWorkShare(plan, *task));
    }
    const std::set<uint32_t> choices = ListNodes(manifest, homes, node_count);
    const auto choice_count = static_cast<double>(choices.size());
    mean_choice_count += query_share * choice_count;
    if (plan.tasks().size() > 1) continue;
    one_shard_share += query_share;
    for (const uint32_t node : choices) {
      if (tasks.back().first.contains(node)) one_node_share += query_share / choice_count;
    }
  }
  double peak_load = 0;
  for (uint32_t node = 0; node < node_count; ++node) {
    peak_load = std::max(peak_load, ComputePeakLoad(tasks, node_count, node));
  }
  double byte_count = 0;
  for (uint32_t shard = 0; const pb::ShardManifest& contents : manifest.shards()) {
    byte_count +=
        static_cast<double>(ListNodes(manifest, {shard++}, node_count).size() *
                            contents.estimated_list_count() * manifest.codec().list_bytes());
  }
  absl::PrintF(
      "%4.0f B/vector, one node %.1f%%, one shard %.1f%%, %.2f shards, %.1f choices, peak load "
      "%.2f, %.2f with one down, table %d KB, %.1f us\n",
      byte_count / static_cast<double>(manifest.vector_count()), 100 * one_node_share,
      100 * one_shard_share, query_share * static_cast<double>(tasks.size()), mean_choice_count,
      ComputePeakLoad(tasks, node_count, node_count), peak_load,
      manifest.home_table().size() / 1000, 1e6 * query_share * ToSeconds(lookup_time));
  return absl::OkStatus();
}

absl::Status RunBenchmark(std::span<const std::string> arguments) {
  ASSIGN_OR_RETURN(const auto store, ObjectStore::Open({.uri = arguments[0]}));
  ASSIGN_OR_RETURN(const std::string bytes, store->Read(arguments[1]));
  pb::VersionManifest manifest;
  if (!manifest.ParseFromString(bytes)) return absl::DataLossError("the manifest is malformed");
  // So that the first step of a plan has the tasks of all of its shards.
  manifest.mutable_probe_model()->clear_uses_score_threshold();
  ASSIGN_OR_RETURN(const Router router, ReadRouter(*store, manifest));
  ASSIGN_OR_RETURN(const ShardUnits units,
                   ReadShardUnits(*store, manifest.partition_graph(), router,
                                  /*splits_partitions=*/true));
  ASSIGN_OR_RETURN(const Matrix logged_queries, ReadVectors(*store, arguments[2], router));
  ASSIGN_OR_RETURN(const Matrix base_vectors, ReadVectors(*store, arguments[3], router));
  ASSIGN_OR_RETURN(const Matrix unseen_queries, ReadVectors(*store, arguments[4], router));
  const uint32_t node_count = std::stoul(arguments[5]);

  for (const std::string& argument : arguments.subspan(6)) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(argument, ':');
    ShardScheme scheme{.shard_count = static_cast<uint32_t>(std::stoul(fields.first))};
    scheme.node_count = scheme.shard_count < node_count ? node_count : 0;
    scheme.overlap =
        std::stod(fields.second) * std::min(0.5, 1.0 * scheme.shard_count / node_count);
    pb::VersionManifest version = manifest;
    const TimePoint start_time = Clock::now();
    if (scheme.shard_count > 0) {
      ASSIGN_OR_RETURN(const ShardDesign design,
                       DesignShards({router, units, logged_queries, base_vectors}, scheme));
      *version.mutable_shards() = design.shards;
      version.set_home_table(design.home_table.Serialize());
    }
    absl::PrintF("%-7s %4.1f s, ", argument, ToSeconds(Clock::now() - start_time));
    RETURN_IF_ERROR(PrintOutcome(version, router, unseen_queries, node_count));
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  if (argc < 8) {
    absl::FPrintF(stderr,
                  "usage: %s STORE_DIRECTORY MANIFEST_KEY LOGGED_QUERIES BASE_VECTORS "
                  "UNSEEN_QUERIES NODE_COUNT SHARD_COUNT:COPY_COUNT...\n",
                  argv[0]);
    return EXIT_FAILURE;
  }
  const absl::Status status =
      flashvec::RunBenchmark(std::vector<std::string>(argv + 1, argv + argc));
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
