// verify and export-ids: the commands that read a version's lists from the object store.
#include <algorithm>

#include <absl/strings/str_format.h>

#include "build/verification/verify_version.h"
#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/output/id_writer.h"
#include "util/parallel.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

struct ReadBackArguments {
  VersionSelector selector;
  size_t thread_count = std::min<size_t>(GetAvailableCpuCount(), 8);
  std::filesystem::path output;
};

// A version, and the writes after it up to `revision`.
struct LiveVersion : StoredVersion {
  WriteOverlay writes;
  uint64_t revision = 0;
};

absl::StatusOr<LiveVersion> OpenVersion(const GlobalOptions& global,
                                        const VersionSelector& selector) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(StoredVersion version, cluster.OpenVersion(selector));
  ASSIGN_OR_RETURN(const v1::IndexInfo index, cluster.GetIndex(selector.index));
  uint64_t revision = version.manifest.base_revision();
  if (index.has_writes()) {
    ASSIGN_OR_RETURN(const LogRange range, ReadLogRange(*version.store, selector.index));
    // The store alone cannot show that it has lost the end of the log.
    revision = std::max(range.head_revision, index.revision());
  }
  ASSIGN_OR_RETURN(WriteOverlay writes, WriteOverlay::Read(*version.store, version.manifest,
                                                           revision, /*keeps_vectors=*/false));
  return LiveVersion{std::move(version), std::move(writes), revision};
}

absl::StatusOr<CommandResult> RunVerify(const GlobalOptions& global,
                                        const ReadBackArguments& arguments) {
  ASSIGN_OR_RETURN(const LiveVersion version, OpenVersion(global, arguments.selector));
  ASSIGN_OR_RETURN(
      const VerificationReport report,
      VerifyVersion(*version.store, version.manifest, arguments.thread_count, version.writes));
  CommandResult result{
      .json = {{"version", version.manifest.version()},
               {"vector_count", report.primary_count},
               {"entry_count", report.entry_count},
               {"list_count", report.list_count},
               {"list_bytes", report.list_bytes},
               {"revision", version.revision},
               {"live_row_count", report.live_row_count}},
      .text = absl::StrFormat(
          "Version %d is intact: each of %d ids has exactly one primary entry in %d lists.\n",
          version.manifest.version(), report.primary_count, report.list_count)};
  if (version.revision > version.manifest.base_revision()) {
    absl::StrAppendFormat(&result.text,
                          "So is the write log up to revision %d, with which %d rows are live.\n",
                          version.revision, report.live_row_count);
  }
  return result;
}

absl::StatusOr<CommandResult> RunExportIds(const GlobalOptions& global,
                                           const ReadBackArguments& arguments) {
  ASSIGN_OR_RETURN(const LiveVersion version, OpenVersion(global, arguments.selector));
  const bool has_signed_ids = version.manifest.has_signed_ids() || version.writes.has_signed_ids();
  ASSIGN_OR_RETURN(const auto writer, IdWriter::Create(arguments.output, has_signed_ids,
                                                       version.manifest.vector_count()));
  uint64_t id_count = 0;
  RETURN_IF_ERROR(ExportLiveIds(*version.store, version.manifest, version.writes,
                                arguments.thread_count, [&](std::span<const uint64_t> ids) {
                                  id_count += ids.size();
                                  return writer->AppendIds(ids);
                                }));
  RETURN_IF_ERROR(writer->Finish());
  return CommandResult{.json = {{"version", version.manifest.version()},
                                {"revision", version.revision},
                                {"id_count", id_count},
                                {"has_signed_ids", has_signed_ids}},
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
      "verify", "Check every checksum of a version and its writes, and that it has each id once",
      RunVerify);
  AddReadBackOptions(verify, verify_arguments);
  auto [export_ids, export_arguments] = command_line.AddCommand(
      "export-ids", "Write the ids in a version's lists, with all later writes", RunExportIds);
  AddReadBackOptions(export_ids, export_arguments);
  export_ids.add_option("--output", export_arguments.output, "A .parquet, .csv or .u64bin file")
      ->type_name("FILE")
      ->required();
}

}  // namespace flashvec
