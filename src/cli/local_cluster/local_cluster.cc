#include "cli/local_cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <span>
#include <thread>
#include <utility>

#include <absl/strings/str_cat.h>

#include "cli/cluster_connection.h"
#include "cli/local_cluster/etcd_peers.h"
#include "cli/local_cluster/stored_ports.h"
#include "cli/output/proto_json.h"
#include "flashvec/v1/node_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_status.h"
#include "util/file_descriptor.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

constexpr auto kPollInterval = std::chrono::milliseconds(20);
constexpr auto kProbeTimeout = std::chrono::seconds(2);
constexpr auto kGracefulStopTimeout = std::chrono::seconds(10);
constexpr auto kKillTimeout = std::chrono::seconds(60);

// Serializes commands on one cluster. Returns the descriptor that holds the lock.
absl::StatusOr<FileDescriptor> LockDirectory(const fs::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.get() < 0) return absl::ErrnoToStatus(errno, "cannot open " + directory.string());
  flock(descriptor.get(), LOCK_EX);
  return descriptor;
}

size_t CountRunning(std::span<const LocalProcess> processes) {
  return std::ranges::count_if(
      processes, [](const LocalProcess& process) { return process.daemon.FindPid().has_value(); });
}

// Returns false if a process still runs after `timeout`.
bool SignalAndWait(std::span<const LocalProcess> processes, int signal_number, Duration timeout) {
  for (const LocalProcess& process : processes) {
    process.daemon.SendSignal(signal_number);
    process.daemon.SendSignal(SIGCONT);
  }
  const TimePoint deadline = Clock::now() + timeout;
  while (CountRunning(processes) > 0) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// Stops etcd last, so that the others can deregister.
absl::Status StopProcesses(std::span<const LocalProcess> processes) {
  const auto first_client = std::ranges::find_if(
      processes, [](const LocalProcess& process) { return process.role != ProcessRole::kEtcd; });
  SignalAndWait({first_client, processes.end()}, SIGTERM, kGracefulStopTimeout);
  // etcd recovers from its log. Its graceful stop waits for a leadership transfer that cannot
  // succeed when all members stop.
  if (SignalAndWait(processes, SIGKILL, kKillTimeout)) return absl::OkStatus();
  return absl::DeadlineExceededError("a process is still running after SIGKILL");
}

// Returns the element of `members` that describes the present incarnation of `process`, or null.
template <typename Member>
const Member* FindMember(const google::protobuf::RepeatedPtrField<Member>& members,
                         const LocalProcess& process) {
  const auto member = std::ranges::find_if(members, [&](const Member& candidate) {
    return candidate.id() == process.name &&
           static_cast<pid_t>(candidate.pid()) == process.daemon.FindPid();
  });
  return member == members.end() ? nullptr : &*member;
}

class Launcher {
 public:
  Launcher(fs::path directory, ClusterConnection cluster, std::vector<LocalProcess> processes,
           const std::deque<ReservedPort>& ports)
      : directory_(std::move(directory)),
        cluster_(std::move(cluster)),
        processes_(std::move(processes)),
        ports_(ports) {}

  absl::StatusOr<std::vector<LocalProcessState>> Run(Duration ready_timeout) {
    const TimePoint deadline = Clock::now() + ready_timeout;
    // A process that was killed just before this call may still be exiting, so each iteration
    // looks for dead processes again.
    while (true) {
      RETURN_IF_ERROR(StartDeadProcesses());
      const absl::Status readiness =
          ready_timeout == Duration::zero() ? absl::OkStatus() : CheckReadiness();
      if (readiness.ok()) break;
      if (Clock::now() > deadline || absl::IsUnauthenticated(readiness) ||
          absl::IsPermissionDenied(readiness)) {
        return AddContext(readiness, "the cluster is not ready");
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    std::vector<LocalProcessState> states;
    states.reserve(processes_.size());
    for (const LocalProcess& process : processes_) {
      states.push_back({process.name, process.daemon.FindPid().value_or(0),
                        started_names_.contains(process.name)});
    }
    return states;
  }

 private:
  absl::Status StartDeadProcesses() {
    for (const LocalProcess& process : processes_) {
      if (process.daemon.FindPid()) continue;
      if (!started_names_.insert(process.name).second) {
        return absl::UnavailableError(absl::StrCat(process.name, " has exited; ",
                                                   process.daemon.GetLogPath().string(),
                                                   " ends with:\n", process.daemon.ReadLogTail()));
      }
      ASSIGN_OR_RETURN(LaunchOptions launch,
                       GetLaunchOptions(directory_, cluster_.config(), process));
      // Every process holds every reservation, so the ports of one that dies stay free for it.
      for (const ReservedPort& port : ports_) {
        launch.inherited_descriptors.push_back(port.descriptor());
      }
      RETURN_IF_ERROR(process.daemon.Start(std::move(launch)));
    }
    return absl::OkStatus();
  }

  absl::Status CheckReadiness() const {
    const LeaderCallOptions one_attempt{.request_timeout = kProbeTimeout,
                                        .retry_timeout = Duration::zero()};
    ASSIGN_OR_RETURN(const v1::ClusterStatus status, cluster_.GetClusterStatus(one_attempt));
    ASSIGN_OR_RETURN(const v1::ListWorkersResponse workers, cluster_.ListWorkers(one_attempt));
    for (const LocalProcess& process : processes_) {
      if (process.role == ProcessRole::kNode) {
        RETURN_IF_ERROR(AddContext(CheckNode(FindMember(status.nodes(), process)), process.name));
      } else if (process.role == ProcessRole::kWorker) {
        const v1::WorkerInfo* worker = FindMember(workers.workers(), process);
        if (worker == nullptr || worker->state() == v1::WORKER_STATE_DOWN) {
          return absl::UnavailableError(process.name + ": not registered");
        }
      }
    }
    return ports_.empty() ? absl::OkStatus() : UpdateEtcdPeerUrls(cluster_);
  }

  absl::Status CheckNode(const v1::NodeInfo* node) const {
    if (node == nullptr) return absl::UnavailableError("not registered");
    if (node->state() == v1::NODE_STATE_LOADING || node->state() == v1::NODE_STATE_DOWN) {
      return absl::UnavailableError(absl::StrCat("state is ", GetEnumName(node->state()), " ",
                                                 node->errors().empty() ? "" : node->errors(0)));
    }
    // The registration of a killed node lasts until its lease expires.
    ASSIGN_OR_RETURN(const auto channel, CreateGrpcChannel(node->addresses().grpc(),
                                                           cluster_.security(), Role::kQuery));
    grpc::ClientContext context;
    SetCallTimeout(context, kProbeTimeout);
    v1::NodeStats stats;
    return FromGrpcStatus(v1::NodeService::NewStub(channel)->GetNodeStats(&context, {}, &stats));
  }

  const fs::path directory_;
  const ClusterConnection cluster_;
  const std::vector<LocalProcess> processes_;
  const std::deque<ReservedPort>& ports_;
  std::set<std::string> started_names_;
};

absl::StatusOr<std::vector<LocalProcess>> SelectProcesses(
    const std::vector<LocalProcess>& processes, const std::vector<std::string>& names) {
  if (names.empty()) return processes;
  std::vector<LocalProcess> selection;
  for (const std::string& name : names) {
    const auto process = std::ranges::find(processes, name, &LocalProcess::name);
    if (process == processes.end()) return absl::NotFoundError("no process is named " + name);
    selection.push_back(*process);
  }
  return selection;
}

}  // namespace

absl::StatusOr<std::vector<LocalProcessState>> StartLocalCluster(
    const fs::path& directory, const LocalClusterOptions& options) {
  fs::create_directories(directory);
  const fs::path absolute_directory = fs::canonical(directory);
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(absolute_directory));

  std::deque<ReservedPort> ports;
  // UpdateLayout creates a missing file, and reports an invalid one.
  const absl::StatusOr<Config> stored_config =
      LoadConfig({GetClusterConfigPath(absolute_directory)});
  if (stored_config.ok() &&
      stored_config->etcd.endpoints.size() ==
          stored_config->local_cluster.etcd_peer_addresses.size() &&
      CountRunning(ListProcesses(absolute_directory, *stored_config)) == 0) {
    const bool can_update_peers =
        options.process_names.empty() && options.ready_timeout > Duration::zero();
    RETURN_IF_ERROR(
        ReserveStoredPorts(absolute_directory, *stored_config, can_update_peers, ports));
  }
  ASSIGN_OR_RETURN(const Config config, UpdateLayout(absolute_directory, options.layout, ports));
  const std::vector<LocalProcess> processes = ListProcesses(absolute_directory, config);
  ASSIGN_OR_RETURN(auto selection, SelectProcesses(processes, options.process_names));
  ASSIGN_OR_RETURN(ClusterConnection cluster, ClusterConnection::Create(config));
  const bool was_stopped = CountRunning(processes) == 0;
  auto states = Launcher(absolute_directory, std::move(cluster), std::move(selection), ports)
                    .Run(options.ready_timeout);
  if (!states.ok() && was_stopped) SignalAndWait(processes, SIGKILL, kKillTimeout);
  return states;
}

absl::StatusOr<size_t> StopLocalCluster(const fs::path& directory) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  ASSIGN_OR_RETURN(const Config config, LoadConfig({GetClusterConfigPath(directory)}));
  const std::vector<LocalProcess> processes = ListProcesses(directory, config);
  const size_t running_count = CountRunning(processes);
  RETURN_IF_ERROR(StopProcesses(processes));
  return running_count;
}

}  // namespace flashvec
