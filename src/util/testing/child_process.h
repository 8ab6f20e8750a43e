#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace flashvec {

// Runs `arguments[0]`, found on PATH, with stdout and stderr appended to `log_file`. The child is
// killed on destruction, and also when the creating thread exits, so a crashed test leaks nothing.
class ChildProcess {
 public:
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log_file);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  void SendSignal(int signal_number) const;

 private:
  pid_t pid_;
};

}  // namespace flashvec
