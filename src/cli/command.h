// How subcommands are declared. Each *_commands.cc file adds one family of them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

namespace flashvec {

using Json = nlohmann::ordered_json;

// The options that every command accepts.
struct GlobalOptions {
  std::vector<std::filesystem::path> config_files;
  std::vector<std::string> assignments;
  bool print_json = false;
};

struct CommandResult {
  // One of the two is printed on stdout.
  Json json = Json::object();
  std::string text;
  // Not OK for a command that fails but still has a result to show.
  absl::Status status;
};

using CommandFunction = std::function<absl::StatusOr<CommandResult>(const GlobalOptions&)>;

class CommandLine {
 public:
  CommandLine();

  CLI::App& root() { return root_; }

  // Adds a command to `parent`, or to the root, whose flags the caller binds to the returned
  // arguments. `run` is called with them if the command is selected.
  template <typename Arguments>
  std::pair<CLI::App&, Arguments&> AddCommand(
      std::string name, std::string description,
      absl::StatusOr<CommandResult> (*run)(const GlobalOptions&, const Arguments&),
      CLI::App* parent = nullptr) {
    const auto arguments = std::make_shared<Arguments>();
    CLI::App& command =
        AddSubcommand(parent != nullptr ? *parent : root_, std::move(name), std::move(description),
                      [run, arguments](const auto& global) { return run(global, *arguments); });
    return {command, *arguments};
  }

  // Parses the arguments, runs the command and returns the exit code: 0, 1 if the command failed,
  // or 2 for a usage error.
  int Run(int argc, const char* const* argv);

 private:
  CLI::App& AddSubcommand(CLI::App& parent, std::string name, std::string description,
                          CommandFunction run);

  CLI::App root_;
  GlobalOptions global_;
  CommandFunction selected_command_;
};

struct NoArguments {};

struct KRange {
  uint32_t min = 0;
  uint32_t max = 0;
};

// Adds an option that takes "MIN:MAX" or one number.
CLI::Option* AddKRangeOption(CLI::App& command, const std::string& name, KRange& range,
                             const std::string& description);

// CLI::Range for numbers, which also rejects NaN.
CLI::Validator MakeRangeValidator(double min, double max);

// Returns `rows`, the first of which is the header, in aligned columns.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

void AddClusterCommands(CommandLine& command_line);
void AddRoleCommands(CommandLine& command_line);
void AddStatusCommands(CommandLine& command_line);
void AddBuildCommands(CommandLine& command_line);
void AddAdminCommands(CommandLine& command_line);
void AddRecoveryCommands(CommandLine& command_line);
void AddVerifyCommands(CommandLine& command_line);
void AddDescribeCommand(CommandLine& command_line);
void AddSearchCommand(CommandLine& command_line);
void AddGetCommand(CommandLine& command_line);
void AddWriteCommands(CommandLine& command_line);
void AddGenerateCommand(CommandLine& command_line);
void AddBenchCommands(CommandLine& command_line);
void AddPlanCommand(CommandLine& command_line);

}  // namespace flashvec
