#include "util/testing/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include <absl/log/check.h>

namespace flashvec {

ChildProcess::ChildProcess(std::vector<std::string> arguments,
                           const std::filesystem::path& log_file) {
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  const int log = open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  PCHECK(log >= 0) << log_file;

  pid_ = fork();
  PCHECK(pid_ >= 0);
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    execvp(argv[0], argv.data());
    _exit(127);
  }
  close(log);
}

ChildProcess::~ChildProcess() {
  SendSignal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void ChildProcess::SendSignal(int signal_number) const { PCHECK(kill(pid_, signal_number) == 0); }

}  // namespace flashvec
