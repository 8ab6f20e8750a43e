#include "control/builds/catch_up.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/builds/write_backlog.h"
#include "control/fleet/publication.h"
#include "control/fleet/request_log.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The share of the budget at which a loaded version is compacted.
constexpr double kMaxBudgetShare = 1.0 / 3;
// Each leaves the writes that arrived while it ran. If those still exceed the share after this
// many, further ones would not help, and the nodes decide whether the version fits.
constexpr int kMaxCompactionCount = 4;
constexpr double kPollSeconds = 1;

// A node loads a version into the RAM that the loaded ones leave, or into an eighth of its budget.
double GetLoadLimit(const v1::NodeStats& node, double budget_share) {
  const auto budget_bytes = static_cast<double>(node.write_memory_budget_bytes());
  double free_bytes = budget_bytes;
  for (const v1::VersionWriteStats& writes : node.version_writes()) {
    free_bytes -= static_cast<double>(writes.memory_bytes());
  }
  return std::min(budget_share * budget_bytes, std::max(free_bytes, budget_bytes / 8));
}

class CatchUp {
 public:
  CatchUp(BuildManager& builds, LiveTraffic& traffic, const v1::PublishRequest& request,
          PublicationSource source)
      : builds_(builds), traffic_(traffic), request_(request), source_(source) {}

  absl::Status CompactUntilVersionFits(const std::stop_token& stop_token) {
    for (int count = 0; count < kMaxCompactionCount; ++count) {
      ASSIGN_OR_RETURN(bool is_needed, RefreshVersion());
      if (is_needed) {
        ASSIGN_OR_RETURN(is_needed, ExceedsLimits(kMaxBudgetShare, GetUpsertLimit()));
      }
      if (!is_needed) break;
      ASSIGN_OR_RETURN(v1::BuildInfo build,
                       builds_.StartCatchUpCompaction(index_.name(), version_));
      spdlog::info("build {} compacts version {} of index {} before it is loaded", build.version(),
                   version_, index_.name());
      while (!IsFinal(build.state())) {
        if (stop_token.stop_requested()) return absl::CancelledError("the compaction continues");
        ASSIGN_OR_RETURN(build, PollBuild(build));
        ASSIGN_OR_RETURN(is_needed, RefreshVersion());
        if (!is_needed) return absl::OkStatus();
      }
      if (build.error_code() != 0) return EvaluateFailure(build);
    }
    return absl::OkStatus();
  }

 private:
  // Returns whether the request would now load a stored version of an index with writes.
  absl::StatusOr<bool> RefreshVersion() {
    ASSIGN_OR_RETURN(index_, builds_.context().fleet.ReadIndexRecord(request_.index()));
    version_ = FollowCompactions(index_, request_.version());
    if (!index_.has_writes() || !index_.versions().contains(version_) ||
        std::ranges::count(ListLoadedVersions(index_), version_) != 0) {
      return false;
    }
    pb::IndexRecord result = index_;
    if (source_ == PublicationSource::kBuild) {
      RETURN_IF_ERROR(
          RequestAutomaticPublication(result, request_.version(), {.allow_shrink = true}));
    } else {
      if (RequestKey(request_).IsRecorded(index_.request_log()).value_or(true)) return false;
      RETURN_IF_ERROR(CheckNotSuperseded());
      v1::PublishRequest request = request_;
      request.set_allow_shrink(true);
      if (!RequestPublication(result, request).ok()) return false;
    }
    return IsPending(result, version_) && !result.tags().at(GetModelTag()).is_pending_compaction();
  }

  // A rollback or a publication ends the loading of a version, and so this step before it too.
  absl::Status CheckNotSuperseded() {
    const uint64_t version = FindCurrentVersion(index_, GetModelTag());
    const uint64_t input = version == 0 ? 0 : GetInputVersion(index_.versions().at(version));
    if (std::exchange(served_input_, input).value_or(input) == input ||
        request_.mode() == v1::PUBLISH_MODE_LOAD) {
      return absl::OkStatus();
    }
    return CreateError("the served version changed during its compaction");
  }

  // Without automatic compactions, a served version has no such limit either.
  double GetUpsertLimit() const {
    const CompactionOptions& options = builds_.context().options.compaction;
    const uint64_t vector_count = index_.versions().at(version_).summary().vector_count();
    return options.is_enabled ? options.GetUpsertLimit(vector_count) : HUGE_VAL;
  }

  absl::StatusOr<bool> ExceedsLimits(double budget_share, double max_upsert_count) {
    FleetManager& fleet = builds_.context().fleet;
    ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, fleet.GetClusterStatus());
    const auto is_down = [](const v1::NodeInfo& node) {
      return node.state() == v1::NODE_STATE_DOWN;
    };
    if (std::ranges::all_of(cluster.nodes(), is_down)) return false;
    const std::vector<v1::NodeStats> nodes = traffic_.FetchNodeStats(cluster);
    if (nodes.empty()) return absl::UnavailableError("no node has reported node.write_memory_mb");
    double limit_bytes = HUGE_VAL;
    for (const v1::NodeStats& node : nodes) {
      limit_bytes = std::min(limit_bytes, GetLoadLimit(node, budget_share));
    }

    // The upserted rows are spread evenly over the shards.
    ASSIGN_OR_RETURN(const ShardSizes sizes, fleet.ChooseShardSizes(index_.name(), GetModelTag()));
    const pb::VersionRecord& record = index_.versions().at(version_);
    double replica_count = 0;
    for (const pb::ShardRecord& shard : record.shards()) {
      replica_count += std::max(shard.min_replica_count(), sizes.replica_count);
    }
    const double row_share = std::min(
        1.0, std::ceil(replica_count / static_cast<double>(nodes.size())) / record.shards_size());
    absl::StatusOr<bool> is_exceeded =
        ExceedsWriteLimits(builds_.context().store, index_.name(), record.summary(), row_share,
                           static_cast<uint64_t>(limit_bytes), max_upsert_count);
    // A compaction could not read a damaged log either, and the nodes report the damage.
    if (!is_exceeded.ok() && !absl::IsUnavailable(is_exceeded.status())) return false;
    return is_exceeded;
  }

  absl::StatusOr<v1::BuildInfo> PollBuild(const v1::BuildInfo& build) {
    v1::GetBuildRequest request;
    request.set_index(build.index());
    request.set_version(build.version());
    request.set_wait_seconds(kPollSeconds);
    return builds_.GetBuild(request);
  }

  // A version that fits without the compaction is still loaded.
  absl::Status EvaluateFailure(const v1::BuildInfo& build) {
    if (build.state() != v1::BUILD_STATE_CANCELLED) {
      ASSIGN_OR_RETURN(const bool is_too_large,
                       ExceedsLimits(/*budget_share=*/1, /*max_upsert_count=*/HUGE_VAL));
      if (!is_too_large) return absl::OkStatus();
    }
    return CreateError(
        absl::StrFormat("the writes that it lacks need a compaction first, and build %d failed: %s",
                        build.version(), build.error()));
  }

  const std::string& GetModelTag() const {
    return index_.versions().at(version_).summary().model_tag();
  }

  absl::Status CreateError(std::string_view cause) const {
    return absl::FailedPreconditionError(absl::StrFormat(
        "version %d of \"%s\" was not loaded: %s", request_.version(), request_.index(), cause));
  }

  BuildManager& builds_;
  LiveTraffic& traffic_;
  const v1::PublishRequest& request_;
  const PublicationSource source_;

  pb::IndexRecord index_;
  // The latest compaction of the requested version.
  uint64_t version_ = 0;
  // The input version that its tag serves, or 0.
  std::optional<uint64_t> served_input_;
};

}  // namespace

absl::Status CatchUpVersion(BuildManager& builds, LiveTraffic& traffic,
                            const v1::PublishRequest& request, PublicationSource source,
                            const std::stop_token& stop_token) {
  return CatchUp(builds, traffic, request, source).CompactUntilVersionFits(stop_token);
}

}  // namespace flashvec
