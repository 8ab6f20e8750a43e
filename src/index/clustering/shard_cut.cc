#include "index/clustering/shard_cut.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>
#include <metis.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// METIS sums weights in 32 bits, so they are scaled to about this total.
constexpr double kTotalWeight = 1 << 28;
constexpr idx_t kImbalancePerMille = 20;

// An undirected graph in compressed sparse row form.
struct Graph {
  std::vector<idx_t> vertex_weights;
  std::vector<idx_t> first_edges = {0};
  std::vector<idx_t> targets;
  std::vector<idx_t> edge_weights;
};

idx_t ScaleWeight(double weight, double total) {
  return 1 + static_cast<idx_t>(weight / std::max(total, 1.0) * kTotalWeight);
}

absl::StatusOr<Graph> BuildGraph(std::span<const PartitionVertex> partitions) {
  std::vector<std::vector<std::pair<uint32_t, uint32_t>>> adjacency(partitions.size());
  double total_vertex_weight = 0;
  double total_edge_weight = 0;
  for (uint32_t source = 0; source < partitions.size(); ++source) {
    total_vertex_weight += partitions[source].weight;
    for (const pb::PartitionEdge& edge : partitions[source].edges) {
      if (edge.partition() >= partitions.size()) {
        return absl::InvalidArgumentError(
            absl::StrFormat("partition %d has an edge to partition %d; there are %d partitions",
                            source, edge.partition(), partitions.size()));
      }
      if (edge.partition() == source) continue;
      adjacency[source].emplace_back(edge.partition(), edge.weight());
      adjacency[edge.partition()].emplace_back(source, edge.weight());
      total_edge_weight += 2.0 * edge.weight();
    }
  }

  Graph graph;
  for (size_t source = 0; source < partitions.size(); ++source) {
    graph.vertex_weights.push_back(ScaleWeight(partitions[source].weight, total_vertex_weight));
    auto& edges = adjacency[source];
    std::ranges::sort(edges);
    for (size_t i = 0; i < edges.size(); ++i) {
      if (i == 0 || edges[i].first != edges[i - 1].first) {
        graph.targets.push_back(edges[i].first);
        graph.edge_weights.push_back(0);
      }
      graph.edge_weights.back() += ScaleWeight(edges[i].second, total_edge_weight);
    }
    graph.first_edges.push_back(graph.targets.size());
  }
  return graph;
}

absl::StatusOr<std::vector<uint32_t>> RunMetis(Graph& graph, idx_t shard_count) {
  // METIS draws from rand(), whose state is global.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::array<idx_t, METIS_NOPTIONS> options;
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_SEED] = 1;
  options[METIS_OPTION_UFACTOR] = kImbalancePerMille;
  options[METIS_OPTION_NCUTS] = 4;
  idx_t vertex_count = graph.vertex_weights.size();
  idx_t constraint_count = 1;
  idx_t cut_weight = 0;
  std::vector<idx_t> shards(vertex_count);
  const int result = METIS_PartGraphKway(&vertex_count, &constraint_count, graph.first_edges.data(),
                                         graph.targets.data(), graph.vertex_weights.data(), nullptr,
                                         graph.edge_weights.data(), &shard_count, nullptr, nullptr,
                                         options.data(), &cut_weight, shards.data());
  if (result != METIS_OK) {
    return absl::InternalError(absl::StrFormat("METIS_PartGraphKway returned %d", result));
  }
  return std::vector<uint32_t>(shards.begin(), shards.end());
}

// For too few partitions to follow the geometry: each, from the heaviest, joins the lightest shard.
std::vector<uint32_t> BalanceGreedily(const Graph& graph, uint32_t shard_count) {
  std::vector<uint32_t> order(graph.vertex_weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater<>(),
                           [&](uint32_t partition) { return graph.vertex_weights[partition]; });
  std::vector<int64_t> shard_weights(shard_count);
  std::vector<uint32_t> shards(order.size());
  for (const uint32_t partition : order) {
    shards[partition] = std::ranges::min_element(shard_weights) - shard_weights.begin();
    shard_weights[shards[partition]] += graph.vertex_weights[partition];
  }
  return shards;
}

bool HasEmptyShard(std::span<const uint32_t> shards, uint32_t shard_count) {
  std::vector<bool> is_empty(shard_count, true);
  for (const uint32_t shard : shards) is_empty[shard] = false;
  return std::ranges::count(is_empty, true) > 0;
}

}  // namespace

absl::StatusOr<std::vector<uint32_t>> CutShards(std::span<const PartitionVertex> partitions,
                                                uint32_t shard_count) {
  CHECK_GT(shard_count, 0U);
  ASSIGN_OR_RETURN(Graph graph, BuildGraph(partitions));
  const bool is_coarse = partitions.size() < size_t{4} * shard_count ||
                         std::ranges::max(graph.vertex_weights) > kTotalWeight / shard_count;
  if (shard_count == 1 || is_coarse) return BalanceGreedily(graph, shard_count);
  ASSIGN_OR_RETURN(std::vector<uint32_t> shards, RunMetis(graph, shard_count));
  return HasEmptyShard(shards, shard_count) ? BalanceGreedily(graph, shard_count) : shards;
}

}  // namespace flashvec
