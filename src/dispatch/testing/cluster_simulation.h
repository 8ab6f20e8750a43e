// A cluster under open-loop load and faults, in virtual time. Clients and nodes run the real
// Dispatcher and AdmissionQueue; the search is replaced by a core that works off a number of bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "util/clock.h"

namespace flashvec {

enum class FaultKind { kKill, kPause };

struct Scenario {
  uint64_t seed = 1;
  // The zone of a node is its index modulo 3, and a shard's replicas are in different zones.
  size_t node_count = 21;
  size_t replica_count = 2;
  // The replicas of shard s are the nodes from s * replica_count on, so with three replicas the
  // nodes form disjoint groups.
  bool has_adjacent_replicas = false;
  size_t client_count = 4;
  Duration round_trip = std::chrono::microseconds(200);
  Duration answer_transmission_time{0};

  // The CPU time of a query. Its timeout is 20 ms.
  Duration mean_service_time = std::chrono::milliseconds(1);
  // The part of it that chooses the lists, and precedes all scans of the thread.
  double planning_share = 0;
  double queries_per_second = 10'000;
  // Popularity is Zipf(0.9) over 10,000 queries, which change every second. Their costs vary as on
  // `rec`.
  bool has_popular_hard_queries = false;
  // Queries that have a quarter of their lists in `other_shard_count` further shards.
  double multi_shard_share = 0.05;
  size_t other_shard_count = 1;
  // Otherwise they send each query to any node, as gRPC clients do.
  bool clients_route = true;
  // A further client keeps this many batch queries pending.
  size_t batch_concurrency = 0;

  // Every 3 s, four nodes are chosen to stall for 5 to 15 ms at a time, with gaps of 15 ms.
  bool has_heavy_stalls = false;
  // The clients' process stalls for 10 to 30 ms at a time, with gaps of 10 ms.
  bool has_client_stalls = false;
  // Like VMs on shared hosts, every node loses its core for 3 ms at a time on average. The lost
  // share changes every 3 s; its median is 3%, and it exceeds 30% for one node in twenty.
  bool has_cpu_steal = false;
  FaultKind fault = FaultKind::kKill;
  std::vector<size_t> faulty_nodes;
  Duration fault_time = std::chrono::milliseconds(500);
  // The rate is multiplied by this until `overload_end_time`.
  double overload_factor = 1;
  Duration overload_end_time = Duration::max();

  // The result covers the queries that are sent between these times.
  Duration measurement_start_time = std::chrono::milliseconds(500);
  Duration end_time = std::chrono::milliseconds(3500);
};

struct SimulationResult {
  bool operator==(const SimulationResult&) const = default;

  // Of the interactive queries. A miss is a refusal or a timeout.
  double missed_share = 0;
  double timeout_share = 0;
  // Refused by a client's congestion window, without an attempt.
  double client_refusal_share = 0;
  double answers_per_second = 0;
  double mean_latency_ms = 0;
  double attempts_per_query = 0;

  double batch_answers_per_second = 0;
  size_t batch_error_count = 0;
};

SimulationResult RunSimulation(const Scenario& scenario);

}  // namespace flashvec
