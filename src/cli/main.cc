#include <csignal>
#include <cstdio>
#include <cstdlib>

#include <absl/log/globals.h>
#include <absl/log/initialize.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "util/log_formatter.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

namespace {

// gRPC's threads are detached and outlive every channel. OpenSSL's exit handler would free their
// thread-local state while they free it too, and OpenSSL registers that handler before main().
[[noreturn]] void ExitWithoutHandlers(int exit_code) {
#ifdef __SANITIZE_ADDRESS__
  __lsan_do_leak_check();
#endif
  std::_Exit(std::fflush(nullptr) == 0 ? exit_code : EXIT_FAILURE);
}

}  // namespace

int main(int argc, char** argv) {
  // A closed connection or pipe is reported by the write that meets it.
  std::signal(SIGPIPE, SIG_IGN);
  absl::InitializeLog();
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kError);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("flashvec"));
  spdlog::set_formatter(flashvec::CreateLogFormatter());

  flashvec::CommandLine command_line;
  flashvec::AddClusterCommands(command_line);
  flashvec::AddRoleCommands(command_line);
  flashvec::AddStatusCommands(command_line);
  flashvec::AddBuildCommands(command_line);
  flashvec::AddAdminCommands(command_line);
  flashvec::AddRecoveryCommands(command_line);
  flashvec::AddVerifyCommands(command_line);
  flashvec::AddDescribeCommand(command_line);
  flashvec::AddSearchCommand(command_line);
  flashvec::AddGetCommand(command_line);
  flashvec::AddWriteCommands(command_line);
  flashvec::AddGenerateCommand(command_line);
  flashvec::AddBenchCommands(command_line);
  flashvec::AddPlanCommand(command_line);
  ExitWithoutHandlers(command_line.Run(argc, argv));
}
