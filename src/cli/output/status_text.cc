#include "cli/output/status_text.h"

#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include "cli/command.h"
#include "cli/output/proto_json.h"

namespace flashvec {
namespace {

using absl::StrCat;
using absl::StrFormat;
using Rows = std::vector<std::vector<std::string>>;

std::string FormatBytes(uint64_t byte_count) {
  if (byte_count < 1e5) return StrFormat("%.0f KB", byte_count / 1e3);
  return byte_count < 1e9 ? StrFormat("%.1f MB", byte_count / 1e6)
                          : StrFormat("%.1f GB", byte_count / 1e9);
}

std::string FormatTime(int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%d %H:%M", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

std::string FormatPrecision(const v1::RecallSummary& recall) {
  constexpr std::string_view kSubject =
      "Queries far from all rows, or behind many denied, excluded or filtered rows,";
  if (recall.has_raw_lists()) return StrCat(kSubject, " are answered from raw vectors.\n");
  if (recall.max_bits_per_dimension() == 0) return "";
  return StrFormat(
      "%s are refused if %.3g bits per dimension cannot rank their results. To answer all of them, "
      "build with --encoding raw.\n",
      kSubject, recall.max_bits_per_dimension());
}

void AddWriteNotes(const v1::IndexInfo& index, const v1::VersionInfo& version,
                   std::vector<std::string>& notes) {
  if (version.compacted_version() != 0) {
    notes.push_back(StrCat("compaction of build ", version.summary().input_version()));
  }
  if (version.summary().base_revision() < index.trimmed_revision()) {
    notes.emplace_back("lacks writes that the log no longer has");
  }
  const v1::VersionWriteInfo& writes = version.writes();
  if (writes.changed_row_count() != 0) {
    notes.push_back(StrCat(writes.changed_row_count(), " changed rows in ",
                           FormatBytes(writes.memory_bytes())));
  }
  if (writes.lag_seconds() >= 1) {
    notes.push_back(StrFormat("a node is %.0f s behind the writes", writes.lag_seconds()));
  }
  if (writes.compaction_version() != 0) {
    notes.push_back(StrCat("compacting into version ", writes.compaction_version()));
  }
  if (!writes.compaction_error().empty()) {
    notes.push_back("the last compaction failed: " + writes.compaction_error());
  }
}

std::string FormatWriteMemory(const v1::WriteMemoryInfo& memory) {
  if (memory.budget_bytes() == 0) return "-";
  return StrCat(100 * memory.used_bytes() / memory.budget_bytes(), "%");
}

}  // namespace

std::string FormatNodes(const v1::ClusterStatus& status) {
  Rows rows = {
      {"NODE", "PID", "STATE", "GRPC", "SHARDS", "USED", "CAPACITY", "WRITE RAM", "ERRORS"}};
  for (const v1::NodeInfo& node : status.nodes()) {
    std::vector<std::string> errors(node.errors().begin(), node.errors().end());
    for (const uint32_t drive : node.failed_drives()) {
      errors.push_back(StrCat("drive ", drive, " failed"));
    }
    rows.push_back(
        {node.id(), StrCat(node.pid()), GetEnumName(node.state()), node.addresses().grpc(),
         StrCat(node.ready_shard_count(), "/", node.assigned_shard_count()),
         FormatBytes(node.drive_assigned_bytes()), FormatBytes(node.drive_capacity_bytes()),
         FormatWriteMemory(node.write_memory()), absl::StrJoin(errors, "; ")});
  }
  return FormatTable(rows);
}

std::string FormatWorkers(const v1::ListWorkersResponse& workers) {
  Rows rows = {{"WORKER", "PID", "STATE", "HOST", "RUNNING", "SUCCEEDED", "FAILED", "LAST ERROR"}};
  for (const v1::WorkerInfo& worker : workers.workers()) {
    rows.push_back({worker.id(), StrCat(worker.pid()), GetEnumName(worker.state()), worker.host(),
                    StrCat(worker.running_attempt_count()),
                    StrCat(worker.succeeded_attempt_count()), StrCat(worker.failed_attempt_count()),
                    worker.last_error()});
  }
  return FormatTable(rows);
}

std::string FormatIndex(const v1::IndexInfo& index) {
  Rows rows = {{"VERSION", "STATE", "TAG", "VECTORS", "DIM", "METRIC", "K", "RECALL", "LISTS",
                "CREATED (UTC)", "INPUT", "NOTES"}};
  for (const v1::VersionInfo& version : index.versions()) {
    const v1::VersionSummary& summary = version.summary();
    std::vector<std::string> notes;
    if (!version.refusal().empty()) notes.push_back(version.refusal());
    if (version.is_publication_held() && version.state() == v1::VERSION_STATE_SERVING) {
      notes.emplace_back("publication held");
    }
    if (index.default_version() == 0 && version.state() == v1::VERSION_STATE_SERVING) {
      notes.emplace_back("requests without a model tag are refused until `flashvec set-default`");
    }
    if (index.default_version() == version.version() && !summary.model_tag().empty()) {
      notes.emplace_back("default tag");
    }
    AddWriteNotes(index, version, notes);
    if (summary.recall().is_verified_on_base_vectors_only()) {
      notes.emplace_back("recall verified on base vectors only");
    }
    rows.push_back({StrCat(version.version()), GetEnumName(version.state()), summary.model_tag(),
                    StrCat(summary.vector_count()), StrCat(summary.dimension()),
                    GetEnumName(summary.metric()), StrCat(summary.min_k(), ":", summary.max_k()),
                    StrCat(">=", summary.recall().target()), FormatBytes(summary.list_bytes()),
                    FormatTime(summary.creation_unix_seconds()), summary.input(),
                    absl::StrJoin(notes, "; ")});
  }
  return StrFormat("Index %s: epoch %d, %s%d denied ids%s%s\n%s", index.name(), index.epoch(),
                   index.revision() == 0 ? "" : StrCat("revision ", index.revision(), ", "),
                   index.denied_id_count(),
                   index.drive_quota_bytes() == 0
                       ? ""
                       : ", drive quota " + FormatBytes(index.drive_quota_bytes()),
                   index.is_publication_held() ? ", publication held until `flashvec release`" : "",
                   FormatTable(rows));
}

std::string FormatRecall(const v1::RecallSummary& recall) {
  Rows rows = {{"K", "MEAN", "95% INTERVAL", "P01", "READS", "MB", "ROUTING", "LISTS"}};
  for (const v1::RecallSummary::Result& result : recall.results()) {
    rows.push_back(
        {StrCat(result.k()), StrFormat("%.3f", result.recall_mean()),
         StrFormat("%.3f-%.3f", result.recall_mean_lower(), result.recall_mean_upper()),
         StrFormat("%.3f", result.recall_p01()), StrFormat("%.1f", result.reads_mean()),
         result.read_bytes_mean() > 0 ? StrFormat("%.2f", result.read_bytes_mean() / 1e6) : "-",
         result.routing_bytes_mean() > 0 ? FormatBytes(result.routing_bytes_mean()) : "-",
         result.uses_precise_lists() ? "precise" : "main"});
  }
  return StrFormat("Recall on %d held-out %s:\n%s%s", recall.query_count(),
                   recall.is_verified_on_base_vectors_only()
                       ? "base vectors only (real queries may be harder; see --queries)"
                       : "queries",
                   FormatTable(rows), FormatPrecision(recall));
}

std::string FormatBuilds(const v1::ListBuildsResponse& builds) {
  Rows rows = {{"INDEX", "VERSION", "STATE", "PROGRESS", "STARTED (UTC)", "ELAPSED", "CPU", "INPUT",
                "ERROR"}};
  for (const v1::BuildInfo& build : builds.builds()) {
    rows.push_back(
        {build.index(), StrCat(build.version()), GetEnumName(build.state()),
         StrFormat("%.0f%%", 100 * build.progress()), FormatTime(build.start_unix_seconds()),
         StrFormat("%.0f s", build.elapsed_seconds()), StrFormat("%.0f s", build.cpu_seconds()),
         build.compacted_version() == 0 ? build.input()
                                        : StrCat("compaction of ", build.compacted_version()),
         build.error()});
  }
  return FormatTable(rows);
}

std::string FormatBuildProgress(const v1::BuildInfo& build) {
  std::string line = StrFormat("%5.0f s %3.0f%% ", build.elapsed_seconds(), 100 * build.progress());
  if (build.state() != v1::BUILD_STATE_RUNNING || build.stages().empty()) {
    return line + GetEnumName(build.state());
  }
  const v1::BuildStage& stage = *build.stages().rbegin();
  absl::StrAppendFormat(&line, "%s: %d/%d tasks, %d running", stage.name(),
                        stage.committed_task_count(), stage.task_count(),
                        stage.running_attempt_count());
  if (build.has_remaining_seconds()) {
    absl::StrAppendFormat(&line, ", about %.0f s left", build.remaining_seconds());
  }
  if (!stage.last_error().empty()) absl::StrAppend(&line, "; last error: ", stage.last_error());
  return line;
}

}  // namespace flashvec
