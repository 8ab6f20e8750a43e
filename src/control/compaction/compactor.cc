#include "control/compaction/compactor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "control/builds/build_kind.h"
#include "control/fleet/publication.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kMinBackoff = std::chrono::seconds(2);
constexpr Duration kMaxBackoff = std::chrono::minutes(10);
// Builds share the workers equally, so more would only delay the most urgent ones.
constexpr int kMaxRunningCount = 4;

// Reads the store only if no node is known to follow the log. Returns 0 if that fails: TrimLogs
// reports the error, and one damaged log must not stop the compaction of other indexes.
uint64_t FindHeadRevision(const std::string& index, std::span<const v1::NodeStats> nodes,
                          WriteLogs& logs) {
  uint64_t revision = 0;
  for (const v1::NodeStats& node : nodes) {
    for (const v1::VersionWriteStats& stats : node.version_writes()) {
      if (stats.index() != index || stats.is_stale()) continue;
      revision = std::max(revision, stats.head_revision());
    }
  }
  return revision != 0 ? revision : logs.GetRange(index).value_or(LogRange()).head_revision;
}

}  // namespace

Compactor::Compactor(const CompactionOptions& options, BuildManager& builds, LiveTraffic& traffic,
                     WriteLogs& logs)
    : options_(options),
      builds_(builds),
      fleet_(builds.context().fleet),
      traffic_(traffic),
      logs_(logs),
      poll_thread_(kPollInterval,
                   [this] {
                     const absl::Status status = PollWrites();
                     if (std::exchange(poll_status_, status) == status || status.ok()) return;
                     spdlog::warn("cannot check the writes for compaction: {}", status.message());
                   }),
      trim_thread_(builds.context().options.garbage_collection_interval, [this] { TrimLogs(); }) {}

absl::Status Compactor::PollWrites() {
  std::map<std::string, std::shared_ptr<const pb::IndexRecord>> indexes;
  for (const auto& index : fleet_.ListIndexesWithWrites()) {
    if (!IsDropped(*index)) indexes[index->name()] = index;
  }
  std::erase_if(progress_, [&](const auto& entry) { return !indexes.contains(entry.first); });
  std::vector<v1::NodeStats> nodes;
  if (!indexes.empty()) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, fleet_.GetClusterStatus());
    nodes = traffic_.FetchNodeStats(cluster);
  }

  WriteReport report;
  for (const v1::NodeStats& node : nodes) {
    report.nodes[node.node_id()].set_used_bytes(node.write_memory_bytes());
    report.nodes[node.node_id()].set_budget_bytes(node.write_memory_budget_bytes());
  }
  std::map<VersionKey, CompactionCandidate> candidates;
  for (const auto& [name, index] : indexes) {
    const uint64_t head_revision = FindHeadRevision(name, nodes, logs_);
    report.indexes[name] = progress_[name].AddSample(*index, head_revision, nodes, Clock::now());
    TrackCompactions(*index, report.indexes[name], candidates);
  }
  fleet_.ReportWrites(std::move(report));
  std::erase_if(attempts_, [&](const auto& entry) { return !candidates.contains(entry.first); });

  if (const auto key = SelectVersionToUnload(candidates, nodes)) {
    UnloadVersion(*key);
    candidates.erase(*key);
  }

  // The refusals stay while no node answers.
  if (!nodes.empty() || indexes.empty()) {
    logs_.SetCompactionState(DescribeCompactions(options_, candidates, nodes));
  }

  const auto is_running = [](const auto& entry) { return entry.second.build_version != 0; };
  for (const auto& [name, version] : SelectCompactions(options_, candidates, nodes)) {
    if (std::ranges::count_if(attempts_, is_running) >= kMaxRunningCount) break;
    StartCompaction(*indexes.at(name), version);
  }
  return absl::OkStatus();
}

void Compactor::TrackCompactions(const pb::IndexRecord& index, IndexWriteReport& report,
                                 std::map<VersionKey, CompactionCandidate>& candidates) {
  const std::vector<pb::BuildRecord> builds = builds_.ListUnfinishedBuilds(index.name());
  for (const pb::BuildRecord& build : builds) {
    // It could not be published, and takes workers from the compaction of the next version.
    if (GetBuildKind(build) == BuildKind::kCompaction && !build.is_catch_up() &&
        build.info().state() == v1::BUILD_STATE_RUNNING &&
        index.last_reserved_version() >= build.info().version() &&
        !report.versions.contains(build.compacted_version())) {
      builds_.CancelCompactions(index.name(), build.compacted_version(),
                                /*includes_catch_up=*/false);
    }
  }
  for (auto& [version, writes] : report.versions) {
    const v1::VersionSummary& summary = index.versions().at(version).summary();
    if (IsPending(index, version) || summary.base_revision() >= report.head_revision) continue;
    const VersionKey key(index.name(), version);
    Attempts& attempts = attempts_[key];
    const auto build = std::ranges::find(builds, version, &pb::BuildRecord::compacted_version);
    if (build != builds.end()) {
      attempts.build_version = build->info().version();
    } else if (attempts.build_version != 0) {
      RecordResult(index.name(), attempts);
    }
    writes.set_compaction_version(attempts.build_version);
    writes.set_compaction_error(attempts.error);

    CompactionCandidate& candidate = candidates[key];
    candidate.vector_count = summary.vector_count();
    candidate.model_tag = summary.model_tag();
    candidate.is_serving = FindCurrentVersion(index, summary.model_tag()) == version;
    if (build != builds.end()) {
      candidate.result_version = build->info().version();
      candidate.result_base_revision = build->base_revision();
    }
    candidate.is_canary = index.tags().at(summary.model_tag()).canary_version() == version;
    candidate.is_expendable = attempts.has_failed && !candidate.is_serving;
    candidate.lacks_space = attempts.lacks_space;
    candidate.expired_revision_count =
        std::max(index.expired_revision(), summary.base_revision()) - summary.base_revision();
    if (attempts.build_version != 0) {
      candidate.state = CompactionCandidate::State::kRunning;
    } else if (Clock::now() < attempts.retry_time) {
      candidate.state = CompactionCandidate::State::kBackingOff;
    }
  }
}

void Compactor::RecordResult(const std::string& index, Attempts& attempts) {
  v1::GetBuildRequest request;
  request.set_index(index);
  request.set_version(std::exchange(attempts.build_version, 0));
  const bool precedes_unload = std::exchange(attempts.precedes_unload, false);
  const absl::StatusOr<v1::BuildInfo> build = builds_.GetBuild(request);
  if (!build.ok()) return attempts.RecordFailure(SanitizeMessage(build.status().message()), {});
  // A publication that lacks space stays refused, unlike one that another has superseded.
  attempts.lacks_space =
      build->state() != v1::BUILD_STATE_FAILED &&
      static_cast<absl::StatusCode>(build->error_code()) == absl::StatusCode::kResourceExhausted;
  if (precedes_unload && std::exchange(attempts.lacks_space, false)) return;
  attempts.has_failed = build->state() == v1::BUILD_STATE_FAILED || attempts.lacks_space;
  if (build->error_code() != 0) {
    attempts.RecordFailure(build->error(), FromSeconds(build->elapsed_seconds()));
  }
}

void Compactor::StartCompaction(const pb::IndexRecord& index, uint64_t version) {
  Attempts& attempts = attempts_.at({index.name(), version});
  const absl::StatusOr<v1::BuildInfo> build = builds_.StartCompaction(index, version);
  if (build.ok()) {
    attempts.build_version = build->version();
    spdlog::info("build {} compacts version {} of index {}", build->version(), version,
                 index.name());
  } else if (absl::IsAborted(build.status())) {
    attempts.retry_time = Clock::now() + kMinBackoff;
  } else {
    attempts.has_failed = !absl::IsUnavailable(build.status());
    attempts.RecordFailure(SanitizeMessage(build.status().message()), {});
  }
}

void Compactor::UnloadVersion(const VersionKey& key) {
  v1::PublishRequest request;
  request.set_index(key.first);
  request.set_version(key.second);
  request.set_mode(v1::PUBLISH_MODE_UNLOAD);
  const absl::Status status = fleet_.Publish(request, /*stop_token=*/{}).status();
  spdlog::warn("unloading version {} of index {}, since writes cannot be compacted: {}; result: {}",
               key.second, key.first, attempts_.at(key).error, status.ToString());
  if (!status.ok()) return;
  // The freed space may suffice, so no other version is unloaded before another attempt.
  for (auto& [other_key, attempts] : attempts_) {
    attempts.precedes_unload = attempts.build_version != 0;
    if (!std::exchange(attempts.lacks_space, false)) continue;
    attempts.has_failed = false;
    attempts.retry_time = Clock::now();
  }
}

void Compactor::Attempts::RecordFailure(std::string message, Duration attempt_duration) {
  // The first failure is usually a publication that has superseded the compaction.
  backoff =
      error.empty() ? kMinBackoff : std::max(std::min(2 * backoff, kMaxBackoff), attempt_duration);
  error = std::move(message);
  retry_time = Clock::now() + backoff;
}

void Compactor::TrimLogs() {
  for (const auto& index : fleet_.ListIndexesWithWrites()) {
    const absl::Status status = builds_.TrimWriteLog(*index);
    if (status.ok()) continue;
    spdlog::warn("cannot trim the write log of index {}: {}", index->name(), status.message());
    if (absl::IsUnavailable(status)) return;
  }
}

}  // namespace flashvec
