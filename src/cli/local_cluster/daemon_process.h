// A background process that outlives its launcher, identified by a directory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

namespace flashvec {

struct LaunchOptions {
  // The first is the path of the executable.
  std::vector<std::string> arguments;
  // Empty allows all CPUs of the launcher.
  std::vector<uint32_t> cpus;
  int niceness = 0;
  // Descriptors that stay open in the process.
  std::vector<int> inherited_descriptors;
};

// The directory holds the files `pid` and `log`. The process holds a lock on `pid` for as long as
// it lives, so neither a zombie nor a reused pid is mistaken for it.
class DaemonProcess {
 public:
  explicit DaemonProcess(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path GetLogPath() const { return directory_ / "log"; }

  // Returns nullopt unless the process is running.
  std::optional<pid_t> FindPid() const;

  // Starts the process in a new session. Returns ALREADY_EXISTS if it is running.
  absl::Status Start(LaunchOptions options) const;

  // Does nothing unless the process is running.
  void SendSignal(int signal_number) const;

  // The last lines of the log.
  std::string ReadLogTail() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace flashvec
