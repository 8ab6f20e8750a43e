#include <csignal>

#include <absl/log/globals.h>
#include <absl/log/initialize.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"

int main(int argc, char** argv) {
  // A closed connection or pipe is reported by the write that meets it.
  std::signal(SIGPIPE, SIG_IGN);
  absl::InitializeLog();
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kError);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("flashvec"));

  flashvec::CommandLine command_line;
  flashvec::AddClusterCommands(command_line);
  flashvec::AddRoleCommands(command_line);
  flashvec::AddStatusCommands(command_line);
  flashvec::AddBuildCommands(command_line);
  flashvec::AddAdminCommands(command_line);
  flashvec::AddVerifyCommands(command_line);
  flashvec::AddSearchCommand(command_line);
  flashvec::AddGenerateCommand(command_line);
  flashvec::AddBenchCommand(command_line);
  flashvec::AddPlanCommand(command_line);
  return command_line.Run(argc, argv);
}
