#include "cli/command.h"

#include <algorithm>
#include <cstdlib>
#include <iostream>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "index/kernels/simd_target.h"
#include "index/types.h"
#include "serve/json/json_string.h"
#include "util/release.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr int kUsageExitCode = 2;
constexpr std::string_view kLayoutCharacters = "\n\t";

absl::Status PrintResult(const absl::StatusOr<CommandResult>& result, bool print_json) {
  if (!result.ok()) return result.status();
  if (print_json && !result->json.is_null()) {
    std::cout << FormatJson(result->json, /*indent=*/2) << '\n';
  } else {
    std::cout << EscapeUnprintableBytes(result->text, kLayoutCharacters);
  }
  // EPIPE means that the reader, such as `head`, needs no more output.
  if (!std::cout.flush() && errno != EPIPE) {
    return absl::ErrnoToStatus(errno, "cannot write to stdout");
  }
  return result->status;
}

// CLI11 would read an integer with a leading zero as octal.
std::string StripLeadingZeros(std::string text) {
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)) {
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  }
  return text;
}

// An unset shell variable must neither select the working directory nor omit the option.
std::string CheckPathIsNotEmpty(const std::string& path) {
  return path.empty() ? "the path is empty" : "";
}

// Adds the rules that follow from the type name of an option, also in all subcommands.
void AddTypeRules(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const auto has_type = [&](std::string_view prefix) { return type_name.starts_with(prefix); };
    if (has_type("INT") || has_type("UINT")) option->transform(StripLeadingZeros);
    if (has_type("PATH") || has_type("FILE") || has_type("DIR") || has_type("GLOB")) {
      option->check(CheckPathIsNotEmpty);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    AddTypeRules(*subcommand);
  }
}

}  // namespace

CommandLine::CommandLine()
    : root_("A sharded vector search engine that keeps its index on flash.", "flashvec") {
  root_.set_version_flag("--version", [this] {
    // Otherwise the command would exit with 0 without having run.
    if (!root_.get_subcommands().empty()) {
      throw CLI::ValidationError("--version", "this command has no such option");
    }
    return "flashvec " + std::string(GetRelease());
  });
  root_.require_subcommand(1);
  root_.fallthrough();
  root_.option_defaults()->always_capture_default();
  root_
      .add_option("--config", global_.config_files,
                  "TOML configuration; repeat it to apply several files in order "
                  "(default: the colon-separated paths in FLASHVEC_CONFIG)")
      ->allow_extra_args(false)
      ->type_name("FILE")
      ->default_str("");
  root_.add_option("--set", global_.assignments, "Override one configuration key")
      ->allow_extra_args(false)
      ->type_name("SECTION.KEY=VALUE")
      ->default_str("");
  root_.add_flag("--json", global_.print_json, "Print the result as one JSON object");
}

CLI::App& CommandLine::AddSubcommand(CLI::App& parent, std::string name, std::string description,
                                     CommandFunction run) {
  CLI::App& command = *parent.add_subcommand(std::move(name), std::move(description));
  command.footer("Every command also accepts --config FILE, --set SECTION.KEY=VALUE and --json.");
  command.callback([this, run = std::move(run)] { selected_command_ = run; });
  return command;
}

int CommandLine::Run(int argc, const char* const* argv) {
  AddTypeRules(root_);
  try {
    root_.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (const char* paths = std::getenv("FLASHVEC_CONFIG");
      paths != nullptr && global_.config_files.empty()) {
    for (const std::string_view path : absl::StrSplit(paths, ':', absl::SkipEmpty())) {
      global_.config_files.emplace_back(path);
    }
  }

  absl::Status status = SetSimdTargetFromEnvironment();
  try {
    if (status.ok()) status = PrintResult(selected_command_(global_), global_.print_json);
  } catch (const std::filesystem::filesystem_error& error) {
    status = absl::Status(absl::ErrnoToStatusCode(error.code().value()), error.what());
  }
  if (status.ok()) return EXIT_SUCCESS;
  // The indentation keeps a quoted name or log from starting a line of its own.
  const std::string message = EscapeUnprintableBytes(status.ToString(), kLayoutCharacters);
  std::cerr << "flashvec: " << absl::StrReplaceAll(message, {{"\n", "\n  "}}) << '\n';
  return EXIT_FAILURE;
}

CLI::Option* AddKRangeOption(CLI::App& command, const std::string& name, KRange& range,
                             const std::string& description) {
  const auto parse_range = [name, &range](const std::string& text) {
    const std::vector<std::string_view> bounds = absl::StrSplit(text, ':');
    if (bounds.size() > 2 || !absl::SimpleAtoi(bounds.front(), &range.min) ||
        !absl::SimpleAtoi(bounds.back(), &range.max) || range.min < 1 || range.min > range.max ||
        range.max > kMaxK) {
      throw CLI::ValidationError(
          name, absl::StrCat("expected K or MIN:MAX from 1 to ", kMaxK, ", got ", text));
    }
  };
  return command.add_option_function<std::string>(name, parse_range, description)
      ->type_name("MIN:MAX");
}

CLI::Validator MakeRangeValidator(double min, double max) {
  const auto check_range = [min, max](const std::string& text) {
    double value = 0;
    if (absl::SimpleAtod(text, &value) && value >= min && value <= max) return std::string();
    return absl::StrCat("expected a number from ", min, " to ", max, ", got ", text);
  };
  return {check_range, ""};
}

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], EscapeUnprintableBytes(row[column]).size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = EscapeUnprintableBytes(row[column]);
      line += cell + std::string(widths[column] - cell.size() + 2, ' ');
    }
    absl::StrAppend(&text, absl::StripTrailingAsciiWhitespace(line), "\n");
  }
  return text;
}

}  // namespace flashvec
