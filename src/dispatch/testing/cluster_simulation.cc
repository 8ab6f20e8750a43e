#include "dispatch/testing/cluster_simulation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <numeric>

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <absl/log/check.h>

#include "dispatch/admission_queue.h"
#include "dispatch/dispatcher.h"
#include "dispatch/testing/simulated_network.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/load_word.h"
#include "util/hash.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::nanoseconds;

// A request is a pb::ShardRequest whose `limit` is its bytes, of which a core does one per
// nanosecond, and whose `block_ids` name further shards.
constexpr double kMeanQueryBytes = 1e6;
// The 99th percentile is then 4.6 times the median, as on the 100M preset.
constexpr double kQueryBytesLogDeviation = 0.65;
constexpr double kMaxQueryBytes = 6e6;
constexpr double kHardQueryBytesLogDeviation = 0.75;
constexpr uint64_t kQueryCount = 10'000;
constexpr size_t kSliceBytes = 250'000;
constexpr Duration kRequestCpuTime = microseconds(20);

using Placement = std::vector<std::vector<NodeIndex>>;

Duration DrawExponential(Random& random, double mean_seconds) {
  return FromSeconds(-mean_seconds * std::log1p(-random.NextUniform()));
}

// Inverts the continuous approximation of Zipf(0.9).
uint64_t DrawZipfRank(Random& random) {
  const double root =
      std::lerp(std::pow(0.5, 0.1), std::pow(kQueryCount, 0.1), random.NextUniform());
  return std::llround(std::pow(root, 10));
}

class SimulatedNode {
 public:
  SimulatedNode(Simulator& simulator, const Scenario& scenario, const Placement& placement,
                uint64_t seed)
      : process_(simulator),
        placement_(placement),
        planning_share_(scenario.planning_share),
        dispatcher_(process_, seed),
        server_(process_,
                {.handle_request = std::bind_front(&SimulatedNode::HandleRequest, this),
                 .get_load_word = [this] { return EncodeLoadWord(admission_.GetLoad(), false); },
                 .round_trip = scenario.round_trip,
                 .answer_transmission_time = scenario.answer_transmission_time}) {}

  SimulatedProcess& process() { return process_; }
  Dispatcher& dispatcher() { return dispatcher_; }
  SimulatedServer& server() { return server_; }

 private:
  struct Scan {
    size_t remaining_bytes = 0;
    AdmissionTicket& ticket;
    Signal finished;
  };

  Task<SimulatedServer::Reply> HandleRequest(MethodNumber method, std::string bytes) {
    pb::ShardRequest request;
    CHECK(request.ParseFromString(bytes));
    request_cpu_time_ += kRequestCpuTime;
    has_work_.Notify();
    const TimePoint deadline = process_.GetTime() + microseconds(request.timeout_us());
    const auto is_local = [this](NodeIndex node) {
      return dispatcher_.FindChannel(node) == nullptr;
    };
    if (absl::c_none_of(placement_[request.shard()], is_local)) {
      CO_RETURN_IF_ERROR(co_await CallShard(pb::NODE_METHOD_FORWARDED_SEARCH, request, deadline));
      co_return "";
    }

    const Priority priority = request.is_batch() ? Priority::kBatch : Priority::kInteractive;
    AdmissionTicket ticket(admission_, priority, deadline);
    const Task<absl::Status> admission = method == pb::NODE_METHOD_SCAN_LISTS
                                             ? ticket.AdmitScan(request.limit())
                                             : ticket.AdmitQuery();
    CO_RETURN_IF_ERROR(co_await admission);
    std::vector<Task<absl::Status>> scans;
    size_t local_bytes = request.limit();
    if (method != pb::NODE_METHOD_SCAN_LISTS) {
      const auto planning_bytes = static_cast<size_t>(planning_share_ * request.limit());
      request_cpu_time_ += nanoseconds(planning_bytes);
      local_bytes -= planning_bytes;
    }
    const auto other_shards = std::move(*request.mutable_block_ids());
    request.set_limit(local_bytes / 4 / std::max(other_shards.size(), 1));
    local_bytes -= size_t{request.limit()} * other_shards.size();
    CO_RETURN_IF_ERROR(ticket.CheckDeadline(local_bytes));
    for (const uint64_t shard : other_shards) {
      request.set_shard(shard);
      scans.push_back(CallShard(pb::NODE_METHOD_SCAN_LISTS, request, deadline));
    }
    scans.push_back(ScanLocally(local_bytes, priority, deadline, ticket));
    CO_RETURN_IF_ERROR(co_await AwaitAll(std::move(scans)));
    co_return "";
  }

  Task<absl::Status> CallShard(MethodNumber method, pb::ShardRequest request, TimePoint deadline) {
    pb::ShardResponse response;
    const CallOptions options{
        .method = method, .replicas = placement_[request.shard()], .deadline = deadline};
    co_return (co_await dispatcher_.Call(options, request, response)).status;
  }

  Task<absl::Status> ScanLocally(size_t byte_count, Priority priority, TimePoint deadline,
                                 AdmissionTicket& ticket) {
    ticket.StartReading(byte_count);
    Scan scan{byte_count, ticket, Signal(process_)};
    const auto entry = scans_.emplace(std::pair(priority, deadline), &scan);
    const absl::Cleanup remove_scan = [&] { scans_.erase(entry); };
    has_work_.Notify();
    const bool is_finished = co_await scan.finished.WaitUntil(deadline);
    co_return is_finished ? absl::OkStatus() : absl::DeadlineExceededError("the scan is late");
  }

  // Like the drives and the scan, it serves the earliest deadline first.
  Task<> RunCore() {
    while (true) {
      Scan* scan = FindNextScan();
      const size_t byte_count = scan != nullptr ? std::min(scan->remaining_bytes, kSliceBytes) : 0;
      const Duration cpu_time = nanoseconds(byte_count) + std::exchange(request_cpu_time_, {});
      if (cpu_time == Duration::zero()) {
        co_await has_work_.WaitUntil(TimePoint::max());
        continue;
      }
      co_await process_.SleepFor(cpu_time);
      // The scan may have been cancelled or overtaken meanwhile.
      if (scan = FindNextScan(); scan == nullptr || byte_count == 0) continue;
      scan->ticket.CompleteBytes(byte_count, process_.GetTime());
      scan->remaining_bytes -= std::min(byte_count, scan->remaining_bytes);
      if (scan->remaining_bytes == 0) scan->finished.Notify();
    }
  }

  Scan* FindNextScan() const {
    for (const auto& [order, scan] : scans_) {
      if (scan->remaining_bytes > 0) return scan;
    }
    return nullptr;
  }

  SimulatedProcess process_;
  const Placement& placement_;
  const double planning_share_;
  AdmissionQueue admission_{process_};
  Dispatcher dispatcher_;
  std::multimap<std::pair<Priority, TimePoint>, Scan*> scans_;
  Duration request_cpu_time_{0};
  Signal has_work_{process_};
  Task<> core_ = RunCore();
  SimulatedServer server_;
};

class ClusterSimulation {
 public:
  explicit ClusterSimulation(const Scenario& scenario)
      : scenario_(scenario), all_nodes_(scenario.node_count), placement_(scenario.node_count) {
    constexpr std::array kReplicaOffsets = {0, 1, 5, 12};
    std::iota(all_nodes_.begin(), all_nodes_.end(), 0);
    for (const NodeIndex index : all_nodes_) {
      for (size_t i = 0; i < scenario.replica_count; ++i) {
        const size_t replica = scenario.has_adjacent_replicas ? index * scenario.replica_count + i
                                                              : index + kReplicaOffsets.at(i);
        placement_[index].push_back(replica % scenario.node_count);
      }
      nodes_.emplace_back(simulator_, scenario, placement_, random_.NextBits());
    }
    for (size_t i = 0; i <= scenario.client_count; ++i) {
      clients_.emplace_back(client_process_, random_.NextBits());
    }
    for (const NodeIndex index : all_nodes_) {
      SimulatedServer& server = nodes_[index].server();
      for (Dispatcher& client : clients_) client.SetChannel(index, server.Connect(client_process_));
      for (SimulatedNode& peer : nodes_) {
        if (&peer != &nodes_[index]) {
          peer.dispatcher().SetChannel(index, server.Connect(peer.process()));
        }
      }
    }
  }

  // A cancelled call sends a message to its node, so all calls end before any node is destroyed.
  ~ClusterSimulation() {
    tasks_.CancelAll();
    for (SimulatedNode& node : nodes_) node.server().Kill();
  }

  SimulationResult Run() {
    tasks_.AddTask(GenerateLoad());
    tasks_.AddTask(InjectFault());
    if (scenario_.has_heavy_stalls) tasks_.AddTask(InjectStalls());
    if (scenario_.has_client_stalls) {
      tasks_.AddTask(
          StallProcess(client_process_, ~scenario_.seed, 10'000, 0.01, scenario_.end_time));
    }
    for (size_t i = 0; scenario_.has_cpu_steal && i < nodes_.size(); ++i) {
      if (!absl::c_contains(scenario_.faulty_nodes, i)) tasks_.AddTask(StealCpu(i));
    }
    for (size_t i = 0; i < scenario_.batch_concurrency; ++i) tasks_.AddTask(SendBatchQueries());
    simulator_.RunFor(scenario_.end_time + kTimeout);

    const double seconds = ToSeconds(scenario_.end_time - scenario_.measurement_start_time);
    return {.missed_share = 1 - answer_count_ / query_count_,
            .timeout_share = timeout_count_ / query_count_,
            .client_refusal_share = client_refusal_count_ / query_count_,
            .answers_per_second = answer_count_ / seconds,
            .mean_latency_ms = ToMilliseconds(total_latency_) / answer_count_,
            .attempts_per_query = attempt_count_ / query_count_,
            .batch_answers_per_second = batch_answer_count_ / seconds,
            .batch_error_count = batch_error_count_};
  }

 private:
  static constexpr Duration kTimeout = milliseconds(20);
  static constexpr Duration kBatchTimeout = std::chrono::seconds(2);
  static constexpr Duration kStallPeriod = std::chrono::seconds(3);
  static constexpr size_t kStallingNodeCount = 4;

  Duration GetElapsedTime() const { return simulator_.GetTime() - Simulator::kStartTime; }
  bool IsMeasuring() const {
    return GetElapsedTime() >= scenario_.measurement_start_time &&
           GetElapsedTime() < scenario_.end_time;
  }

  void DrawQuery(Random& random, pb::ShardRequest& request) const {
    request.set_shard(random.NextBelow(placement_.size()));
    const double deviation =
        scenario_.has_popular_hard_queries ? kHardQueryBytesLogDeviation : kQueryBytesLogDeviation;
    const double factor = std::exp(deviation * random.NextGaussian() - deviation * deviation / 2);
    request.set_limit(std::min(kMeanQueryBytes * factor, kMaxQueryBytes) *
                      ToMilliseconds(scenario_.mean_service_time));
    // Not on a node of the home.
    const uint32_t second_shard = request.shard() + 2 + random.NextBelow(2);
    if (random.NextUniform() >= scenario_.multi_shard_share) return;
    for (size_t i = 0; i < scenario_.other_shard_count; ++i) {
      request.add_block_ids((second_shard + i) % placement_.size());
    }
  }

  Task<CallResult> SendQuery(Dispatcher& client, bool is_batch) {
    const TimePoint start_time = simulator_.GetTime();
    // Suspends until the end of the current stall, if any.
    if (scenario_.has_client_stalls) co_await client_process_.SleepFor(nanoseconds(1));
    pb::ShardRequest request;
    request.set_is_batch(is_batch);
    std::optional<Random> popular_query;
    if (scenario_.has_popular_hard_queries) {
      const uint64_t second = GetElapsedTime() / std::chrono::seconds(1);
      popular_query.emplace(DrawZipfRank(random_) + kQueryCount * second);
    }
    DrawQuery(popular_query ? *popular_query : random_, request);

    CallOptions options{.method = pb::NODE_METHOD_SEARCH,
                        .fallback_nodes = all_nodes_,
                        .deadline = start_time + (is_batch ? kBatchTimeout : kTimeout)};
    if (scenario_.clients_route) options.replicas = placement_[request.shard()];
    pb::ShardResponse response;
    co_return co_await client.Call(options, request, response);
  }

  Task<> MeasureQuery() {
    const bool is_measured = IsMeasuring();
    const TimePoint send_time = simulator_.GetTime();
    const CallResult result =
        co_await SendQuery(clients_[random_.NextBelow(scenario_.client_count)], /*is_batch=*/false);
    if (!is_measured) co_return;
    query_count_ += 1;
    attempt_count_ += result.attempt_count;
    if (absl::IsDeadlineExceeded(result.status)) timeout_count_ += 1;
    if (absl::IsResourceExhausted(result.status) && result.attempt_count == 0) {
      client_refusal_count_ += 1;
    }
    if (!result.status.ok()) co_return;
    answer_count_ += 1;
    total_latency_ += simulator_.GetTime() - send_time;
  }

  Task<> GenerateLoad() {
    while (true) {
      const bool is_overloaded = GetElapsedTime() < scenario_.overload_end_time;
      const double rate =
          scenario_.queries_per_second * (is_overloaded ? scenario_.overload_factor : 1);
      co_await process_.SleepFor(DrawExponential(random_, 1 / rate));
      tasks_.AddTask(MeasureQuery());
    }
  }

  Task<> SendBatchQueries() {
    while (true) {
      const CallResult result = co_await SendQuery(clients_.back(), /*is_batch=*/true);
      if (result.status.ok() && IsMeasuring()) batch_answer_count_ += 1;
      if (!result.status.ok()) ++batch_error_count_;
      co_await process_.SleepFor(microseconds(100));
    }
  }

  Task<> InjectFault() {
    co_await process_.SleepFor(scenario_.fault_time);
    for (const size_t index : scenario_.faulty_nodes) {
      if (scenario_.fault == FaultKind::kKill) nodes_[index].server().Kill();
      nodes_[index].process().Pause();
    }
  }

  Task<> InjectStalls() {
    // Independent of the load, so that variants are compared under the same stalls.
    Random random(~scenario_.seed);
    std::vector<NodeIndex> nodes = all_nodes_;
    std::erase_if(nodes,
                  [&](size_t index) { return absl::c_contains(scenario_.faulty_nodes, index); });
    while (true) {
      random.Shuffle(nodes);
      for (size_t i = 0; i < kStallingNodeCount; ++i) {
        tasks_.AddTask(
            StallProcess(nodes_[nodes[i]].process(), random.NextBits(), 5000, 0.015, kStallPeriod));
      }
      co_await process_.SleepFor(kStallPeriod);
    }
  }

  Task<> StealCpu(size_t node) {
    for (Random random(CombineHashes(scenario_.seed, node));;) {
      const double share = std::min(0.03 * std::exp(1.4 * random.NextGaussian()), 0.6);
      co_await StallProcess(nodes_[node].process(), random.NextBits(), 1500, 0.003 / share - 0.003,
                            kStallPeriod);
    }
  }

  // A stall lasts one to three times `min_stall_us`.
  Task<> StallProcess(SimulatedProcess& process, uint64_t seed, uint64_t min_stall_us,
                      double mean_gap_seconds, Duration duration) {
    Random random(seed);
    for (const Duration end_time = GetElapsedTime() + duration; GetElapsedTime() < end_time;) {
      process.Pause();
      co_await process_.SleepFor(microseconds(min_stall_us + random.NextBelow(2 * min_stall_us)));
      process.Resume();
      co_await process_.SleepFor(DrawExponential(random, mean_gap_seconds));
    }
  }

  const Scenario& scenario_;
  Random random_{scenario_.seed};
  Simulator simulator_;
  std::vector<NodeIndex> all_nodes_;
  // The replicas of each shard.
  Placement placement_;
  std::deque<SimulatedNode> nodes_;
  // Runs the load generator and the faults.
  SimulatedProcess process_{simulator_};
  // Runs the clients, of which the last sends the batch queries.
  SimulatedProcess client_process_{simulator_};
  std::deque<Dispatcher> clients_;

  double query_count_ = 0;
  double attempt_count_ = 0;
  double answer_count_ = 0;
  double timeout_count_ = 0;
  double client_refusal_count_ = 0;
  Duration total_latency_{0};
  double batch_answer_count_ = 0;
  size_t batch_error_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace

SimulationResult RunSimulation(const Scenario& scenario) {
  return ClusterSimulation(scenario).Run();
}

}  // namespace flashvec
