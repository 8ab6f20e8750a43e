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

SCENARIO(stalls_many_clients, .replica_count = 3, .client_count = 200, .queries_per_second = 11'000,
         .has_heavy_stalls = true, .faulty_nodes = {0}, .end_time = seconds(30));

// Popular queries, each on `replicas` adjacent nodes.
#define ZIPF_SCENARIO(name, nodes, replicas, service_us, rate, ...)                             \
  SCENARIO(name, .node_count = nodes, .replica_count = replicas, .has_adjacent_replicas = true, \
           .mean_service_time = std::chrono::microseconds(service_us), .planning_share = 0.25,  \
           .queries_per_second = rate, .has_popular_hard_queries = true, __VA_ARGS__,           \
           .end_time = seconds(60))

ZIPF_SCENARIO(fan_out, 21, 3, 1000, 10'000, .multi_shard_share = 0.5, .other_shard_count = 4);
ZIPF_SCENARIO(one_shard, 21, 21, 1000, 17'500, .multi_shard_share = 0);
ZIPF_SCENARIO(two_homes_stalls, 21, 6, 1000, 11'000, .has_heavy_stalls = true, .faulty_nodes = {0});
ZIPF_SCENARIO(one_home_steal, 39, 3, 1400, 15'600, .has_cpu_steal = true, .faulty_nodes = {0});
ZIPF_SCENARIO(three_homes_steal, 39, 9, 1400, 15'600, .has_cpu_steal = true, .faulty_nodes = {0});
ZIPF_SCENARIO(slow_queries_steal, 39, 9, 4000, 5000, .has_cpu_steal = true);
SCENARIO(client_stalls, .queries_per_second = 8000, .has_client_stalls = true);
SCENARIO(slow_queries, .mean_service_time = milliseconds(3), .queries_per_second = 4200);
SCENARIO(slight_overload, .queries_per_second = 23'000);
SCENARIO(overload, .queries_per_second = 60'000);
SCENARIO(overload_forwarded, .queries_per_second = 30'000, .clients_route = false);
SCENARIO(network_overload, .answer_transmission_time = milliseconds(2),
         .queries_per_second = 20'000, .end_time = seconds(6));

}  // namespace
}  // namespace flashvec
