// verify and export-ids: the commands that read a version's lists from the object store.
#include <algorithm>

#include <absl/strings/str_format.h>

#include "build/verification/verify_version.h"
#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/output/id_writer.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct ReadBackArguments {
  VersionSelector selector;
  size_t thread_count = std::min<size_t>(GetAvailableCpuCount(), 8);
  std::filesystem::path output;
};

absl::StatusOr<StoredVersion> OpenVersion(const GlobalOptions& global,
                                          const VersionSelector& selector) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  return cluster.OpenVersion(selector);
}

absl::StatusOr<CommandResult> RunVerify(const GlobalOptions& global,
                                        const ReadBackArguments& arguments) {
  ASSIGN_OR_RETURN(const StoredVersion version, OpenVersion(global, arguments.selector));
  ASSIGN_OR_RETURN(const VerificationReport report,
                   VerifyVersion(*version.store, version.manifest, arguments.thread_count));
  return CommandResult{
      .json = {{"version", version.manifest.version()},
               {"vector_count", report.primary_count},
               {"entry_count", report.entry_count},
               {"list_count", report.list_count},
               {"list_bytes", report.list_bytes}},
      .text = absl::StrFormat(
          "Version %d is intact: each of %d ids has exactly one primary entry in %d lists.\n",
          version.manifest.version(), report.primary_count, report.list_count)};
}

absl::StatusOr<CommandResult> RunExportIds(const GlobalOptions& global,
                                           const ReadBackArguments& arguments) {
  ASSIGN_OR_RETURN(const StoredVersion version, OpenVersion(global, arguments.selector));
  ASSIGN_OR_RETURN(const auto writer,
                   IdWriter::Create(arguments.output, version.manifest.has_signed_ids(),
                                    version.manifest.vector_count()));
  uint64_t id_count = 0;
  RETURN_IF_ERROR(ExportPrimaryIds(*version.store, version.manifest, arguments.thread_count,
                                   [&](std::span<const uint64_t> ids) {
                                     id_count += ids.size();
                                     return writer->AppendIds(ids);
                                   }));
  RETURN_IF_ERROR(writer->Finish());
  return CommandResult{.json = {{"version", version.manifest.version()},
                                {"id_count", id_count},
                                {"has_signed_ids", version.manifest.has_signed_ids()}},
                       .text = absl::StrFormat("Wrote %d ids of version %d to %s.\n", id_count,
                                               version.manifest.version(), arguments.output)};
}

void AddReadBackOptions(CLI::App& command, ReadBackArguments& arguments) {
  command.add_option("INDEX", arguments.selector.index)->required();
  command.add_option("VERSION", arguments.selector.version, "0 selects the served version");
  command.add_option("--model-tag", arguments.selector.model_tag);
  command.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 1024));
}

}  // namespace

void AddVerifyCommands(CommandLine& command_line) {
  auto [verify, verify_arguments] = command_line.AddCommand(
      "verify", "Check every checksum of a version, and that it has each id once", RunVerify);
  AddReadBackOptions(verify, verify_arguments);
  auto [export_ids, export_arguments] = command_line.AddCommand(
      "export-ids", "Write the id of every primary entry in a version's lists", RunExportIds);
  AddReadBackOptions(export_ids, export_arguments);
  export_ids.add_option("--output", export_arguments.output, "A .parquet, .csv or .u64bin file")
      ->required();
}

}  // namespace flashvec
