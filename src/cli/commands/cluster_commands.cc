// cluster up and cluster down.
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "cli/command.h"
#include "cli/local_cluster/local_cluster.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct UpArguments {
  std::filesystem::path directory;
  LocalClusterOptions options;
  double timeout_seconds = ToSeconds(LocalClusterOptions().ready_timeout);
};

struct DownArguments {
  std::filesystem::path directory;
};

absl::StatusOr<CommandResult> RunUp(const GlobalOptions& global, const UpArguments& arguments) {
  LocalClusterOptions options = arguments.options;
  options.ready_timeout = FromSeconds(arguments.timeout_seconds);
  std::ranges::copy(global.assignments, std::back_inserter(options.layout.assignments));
  ASSIGN_OR_RETURN(const auto processes, StartLocalCluster(arguments.directory, options));

  const std::string config_path =
      GetClusterConfigPath(std::filesystem::canonical(arguments.directory));
  ASSIGN_OR_RETURN(const std::string status_url, GetStatusPageUrl(arguments.directory));
  CommandResult result{
      .json = {{"config", config_path}, {"status_url", status_url}, {"processes", Json::array()}}};
  for (const LocalProcessState& process : processes) {
    result.json["processes"].push_back(
        {{"name", process.name}, {"pid", process.pid}, {"started", process.was_started}});
  }
  result.text = absl::StrFormat(
      "Started %d of %d processes. Status page: %s\nTo use the cluster:\n  export "
      "FLASHVEC_CONFIG=%s\n",
      std::ranges::count(processes, true, &LocalProcessState::was_started), processes.size(),
      status_url, config_path);
  return result;
}

absl::StatusOr<CommandResult> RunDown(const GlobalOptions&, const DownArguments& arguments) {
  ASSIGN_OR_RETURN(const size_t process_count, StopLocalCluster(arguments.directory));
  return CommandResult{.json = {{"stopped_process_count", process_count}},
                       .text = absl::StrCat("Stopped ", process_count, " processes.\n")};
}

// Returns "[0,1,2,8]" for "0-2,8".
std::string FormatCpuArray(const std::string& cpu_list) {
  std::vector<uint16_t> cpus;
  for (const std::string_view range : absl::StrSplit(cpu_list, ',')) {
    const std::vector<std::string_view> bounds = absl::StrSplit(range, '-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (bounds.size() > 2 || !absl::SimpleAtoi(bounds.front(), &first) ||
        !absl::SimpleAtoi(bounds.back(), &last) || first > last || last >= CPU_SETSIZE) {
      throw CLI::ValidationError("expected a CPU list such as 0-3,8, got " + cpu_list);
    }
    for (uint32_t cpu = first; cpu <= last; ++cpu) cpus.push_back(cpu);
  }
  return absl::StrCat("[", absl::StrJoin(cpus, ","), "]");
}

std::string FormatAbsolutePath(const std::string& path) {
  return path.find("://") == std::string::npos ? std::filesystem::absolute(path).string() : path;
}

// Adds the options that abbreviate a --set.
void AddSettingOptions(CLI::App& command, std::vector<std::string>& assignments) {
  using Formatter = std::string (*)(const std::string&);
  const auto add_setting = [&](const std::string& flag, const std::string& type_name,
                               const std::string& key, const std::string& description,
                               Formatter format = nullptr) {
    const auto assign = [&assignments, key, format](const std::string& value) {
      assignments.push_back(absl::StrCat(key, "=", format != nullptr ? format(value) : value));
    };
    command.add_option_function<std::string>(flag, assign, description)->type_name(type_name);
  };
  add_setting("--threads-per-node", "N", "node.threads", "Serving threads (default 1)");
  add_setting("--threads-per-worker", "N", "worker.threads", "Concurrent tasks (default 1)");
  add_setting("--replicas", "N", "controller.replicas", "Replicas of each shard (default 2)");
  add_setting("--list-cache-mb", "N", "node.list_cache_mb", "0 disables the cache (default 64)");
  add_setting("--drive-profile", "reference|unlimited", "node.drive_profile",
              "reference (the default) limits each drive to 125 MB/s and 26,000 reads/s");
  add_setting("--drive-size-mb", "N", "node.drive_size_mb",
              "Size of each sparse drive file (default 8192)");
  add_setting("--drive-directory", "DIR", "local_cluster.drive_directory",
              "Location of the drive files of new nodes (default: --directory)",
              FormatAbsolutePath);
  add_setting("--store", "DIR|s3://BUCKET", "store.uri",
              "The object store; S3 also needs --set store.s3_...", FormatAbsolutePath);
  add_setting("--node-cpus", "LIST", "local_cluster.node_cpus",
              "CPUs to divide among the nodes, such as 4-7", FormatCpuArray);
  add_setting("--worker-cpus", "LIST", "local_cluster.worker_cpus", "CPUs that the workers share",
              FormatCpuArray);
}

void AddUpCommand(CommandLine& command_line, CLI::App& parent) {
  auto [command, arguments] = command_line.AddCommand(
      "up",
      "Start the processes that are not running and wait until they are ready. Options and --set "
      "are stored in --directory and apply to the processes started from then on",
      RunUp, &parent);
  LayoutOptions& layout = arguments.options.layout;
  command.add_option("--directory", arguments.directory, "Holds all files of the cluster")
      ->type_name("DIR")
      ->required();
  command.add_option("--nodes", layout.node_count, "Serving nodes (default 2)")
      ->check(CLI::Range(1, 200));
  command.add_option("--workers", layout.worker_count, "Build workers (default: CPUs, up to 16)")
      ->check(CLI::Range(0, 1000));
  command.add_option("--controllers", layout.controller_count, "Controllers (default 1)")
      ->check(CLI::Range(1, 9));
  command.add_option("--etcd-members", layout.etcd_member_count, "etcd members (default 1)")
      ->check(CLI::Range(1, 7));
  command.add_option("--drives-per-node", layout.drive_count, "Drive files of each new node")
      ->check(CLI::Range(1, 64));
  command.add_option("--zones", layout.zone_count, "Zones that new nodes join in turn")
      ->check(CLI::Range(1, 64));
  AddSettingOptions(command, layout.assignments);
  command
      .add_option("--only", arguments.options.process_names,
                  "Start and await only these processes, such as node1")
      ->default_str("");
  command.add_option("--timeout-s", arguments.timeout_seconds, "0 does not wait for readiness")
      ->check(MakeRangeValidator(0, 1e6));
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  CLI::App& parent =
      *command_line.root().add_subcommand("cluster", "Run a cluster on this machine");
  parent.require_subcommand(1);
  AddUpCommand(command_line, parent);
  auto [command, arguments] =
      command_line.AddCommand("down", "Stop all processes and keep the files", RunDown, &parent);
  command.add_option("--directory", arguments.directory, "The directory of cluster up")
      ->type_name("DIR")
      ->required();
}

}  // namespace flashvec
