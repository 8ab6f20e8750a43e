// The scenarios on which the constants of the dispatcher and the admission queue are tuned. The
// counters are in virtual time, so they do not depend on the machine. See journal/dispatcher.md.
#include <benchmark/benchmark.h>

#include "dispatch/testing/cluster_simulation.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

void Simulate(benchmark::State& state, Scenario scenario) {
  scenario.round_trip = std::chrono::microseconds(state.range(0));
  SimulationResult result;
  for ([[maybe_unused]] const auto iteration : state) result = RunSimulation(scenario);
  state.counters = {{"missed_percent", 100 * result.missed_share},
                    {"timeout_percent", 100 * result.timeout_share},
                    {"client_refusal_percent", 100 * result.client_refusal_share},
                    {"answers_per_second", result.answers_per_second},
                    {"mean_ms", result.mean_latency_ms},
                    {"attempts", result.attempts_per_query}};
}

// A data center's network, and that of shared VMs.
void AddRoundTrips(benchmark::Benchmark* benchmark) {
  benchmark->ArgName("round_trip_us")->Arg(200)->Arg(3000)->Iterations(1);
}

#define SCENARIO(name, ...) \
  BENCHMARK_CAPTURE(Simulate, name, Scenario{__VA_ARGS__})->Apply(AddRoundTrips)

SCENARIO(no_fault, .queries_per_second = 16'500, .end_time = seconds(15));
SCENARIO(stalls_two_replicas, .queries_per_second = 5000, .has_heavy_stalls = true,
         .faulty_nodes = {0}, .end_time = seconds(60));
SCENARIO(stalls_three_replicas, .replica_count = 3, .queries_per_second = 11'000,
         .has_heavy_stalls = true, .faulty_nodes = {0}, .end_time = seconds(45));
SCENARIO(stalls_many_clients, .replica_count = 3, .client_count = 200, .queries_per_second = 11'000,
         .has_heavy_stalls = true, .faulty_nodes = {0}, .end_time = seconds(30));
SCENARIO(stalls_two_shards, .replica_count = 3, .queries_per_second = 9000,
         .multi_shard_share = 0.5, .has_heavy_stalls = true, .faulty_nodes = {0},
         .end_time = seconds(30));
// Popular queries, on `replicas` nodes each.
#define ZIPF_SCENARIO(name, nodes, replicas, rate, ...)                                          \
  SCENARIO(name, .node_count = nodes, .replica_count = replicas, .has_adjacent_replicas = true,  \
           .planning_share = 0.25, .queries_per_second = rate, .has_popular_hard_queries = true, \
           __VA_ARGS__)
#define FAN_OUT_SCENARIO(name, rate, ...) \
  ZIPF_SCENARIO(name, 21, 3, rate, .multi_shard_share = 0.5, .other_shard_count = 4, __VA_ARGS__)
#define ONE_SHARD_SCENARIO(name, rate, ...) \
  ZIPF_SCENARIO(name, 21, 21, rate, .multi_shard_share = 0, __VA_ARGS__)

FAN_OUT_SCENARIO(fan_out, 10'000, .end_time = seconds(60));
FAN_OUT_SCENARIO(fan_out_stalls, 5000, .has_heavy_stalls = true, .faulty_nodes = {0},
                 .end_time = seconds(60));
FAN_OUT_SCENARIO(fan_out_overload, 26'000, .clients_route = false,
                 .measurement_start_time = seconds(0), .end_time = seconds(5));
ONE_SHARD_SCENARIO(one_shard, 17'500, .end_time = seconds(40));
ONE_SHARD_SCENARIO(one_shard_stalls, 14'000, .has_heavy_stalls = true, .faulty_nodes = {0},
                   .end_time = seconds(40));
ONE_SHARD_SCENARIO(one_shard_overload, 30'000, .measurement_start_time = seconds(0),
                   .end_time = seconds(5));
ZIPF_SCENARIO(shared_hosts_one_home, 39, 3, 18'000, .has_cpu_steal = true, .faulty_nodes = {0},
              .end_time = seconds(40));
ZIPF_SCENARIO(shared_hosts_two_homes, 39, 6, 18'000, .has_cpu_steal = true, .faulty_nodes = {0},
              .end_time = seconds(40));
SCENARIO(pause, .queries_per_second = 11'000, .fault = FaultKind::kPause, .faulty_nodes = {0},
         .end_time = seconds(10));
SCENARIO(client_stalls, .queries_per_second = 8000, .has_client_stalls = true,
         .end_time = seconds(10));
SCENARIO(slow_queries, .mean_service_time = milliseconds(3), .queries_per_second = 4200);
SCENARIO(slow_queries_near_saturation, .mean_service_time = milliseconds(3),
         .queries_per_second = 6300);
SCENARIO(slow_queries_overload, .mean_service_time = milliseconds(3), .queries_per_second = 14'000);
SCENARIO(slight_overload, .queries_per_second = 23'000);
SCENARIO(overload, .queries_per_second = 60'000);
SCENARIO(overload_two_shards, .queries_per_second = 40'000, .multi_shard_share = 0.5);
SCENARIO(overload_forwarded, .queries_per_second = 30'000, .clients_route = false);
SCENARIO(network_overload, .answer_transmission_time = milliseconds(2),
         .queries_per_second = 20'000, .end_time = seconds(6));

}  // namespace
}  // namespace flashvec
