#include "cli/local_cluster/daemon_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <deque>
#include <fstream>
#include <string_view>

#include <absl/strings/str_join.h>

#include "util/file_descriptor.h"

namespace flashvec {
namespace {

constexpr size_t kLogTailLineCount = 5;

// Both functions run between fork and exec in a process that had threads, so they may only make
// system calls.

// With kernel.sched_autogroup_enabled, each session is a scheduling group, and the niceness of a
// process counts only within its group.
void SetAutogroupNiceness(int niceness) {
  const FileDescriptor file(open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC));
  std::array<char, 16> text{};
  const size_t size = std::to_chars(text.begin(), text.end(), niceness).ptr - text.data();
  // Without privileges, the kernel accepts one such change every 100 ms.
  while (write(file.get(), text.data(), size) < 0 && errno == EAGAIN) usleep(10'000);
}

[[noreturn]] void ExecuteChild(const LaunchOptions& options, char* const* argv, int log) {
  setsid();
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  for (const int descriptor : options.inherited_descriptors) fcntl(descriptor, F_SETFD, 0);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + options.niceness);
  if (options.niceness != 0) SetAutogroupNiceness(options.niceness);

  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (const uint32_t cpu : options.cpus) CPU_SET(cpu, &cpus);
  std::string_view error = "none of the requested CPUs is available\n";
  if (options.cpus.empty() || sched_setaffinity(0, sizeof(cpus), &cpus) == 0) {
    execv(argv[0], argv);
    error = "cannot execute the program\n";
  }
  [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, error.data(), error.size());
  _exit(EXIT_FAILURE);
}

}  // namespace

std::optional<pid_t> DaemonProcess::FindPid() const {
  const FileDescriptor pid_file(open((directory_ / "pid").c_str(), O_RDONLY | O_CLOEXEC));
  if (pid_file.get() < 0) return std::nullopt;
  const bool is_locked = flock(pid_file.get(), LOCK_SH | LOCK_NB) != 0;
  pid_t pid = 0;
  if (!is_locked || !(std::ifstream(directory_ / "pid") >> pid) || pid <= 0) return std::nullopt;
  return pid;
}

absl::Status DaemonProcess::Start(LaunchOptions options) const {
  std::filesystem::create_directories(directory_);
  const std::string context = "cannot start the process of " + directory_.string();
  const FileDescriptor pid_file(
      open((directory_ / "pid").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (pid_file.get() < 0) return absl::ErrnoToStatus(errno, context);
  if (flock(pid_file.get(), LOCK_EX | LOCK_NB) != 0) {
    return absl::AlreadyExistsError(context + ": it is running");
  }
  if (ftruncate(pid_file.get(), 0) != 0) return absl::ErrnoToStatus(errno, context);
  options.inherited_descriptors.push_back(pid_file.get());

  const FileDescriptor log(
      open(GetLogPath().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (log.get() < 0) return absl::ErrnoToStatus(errno, context);

  std::vector<char*> argv;
  argv.reserve(options.arguments.size() + 1);
  for (std::string& argument : options.arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  const pid_t pid = fork();
  if (pid < 0) return absl::ErrnoToStatus(errno, context);
  if (pid == 0) ExecuteChild(options, argv.data(), log.get());

  if (dprintf(pid_file.get(), "%d\n", pid) < 0) {
    const absl::Status error = absl::ErrnoToStatus(errno, context);
    kill(pid, SIGKILL);
    return error;
  }
  return absl::OkStatus();
}

void DaemonProcess::SendSignal(int signal_number) const {
  if (const std::optional<pid_t> pid = FindPid()) kill(*pid, signal_number);
}

std::string DaemonProcess::ReadLogTail() const {
  std::deque<std::string> lines;
  std::ifstream log(GetLogPath());
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace flashvec
