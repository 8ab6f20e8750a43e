#include "serve/shard/copy_region_job.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "index/query/query_plan.h"
#include "serve/calls/chunked_fetch.h"

namespace flashvec {
namespace {

// Nearby queries need slightly different blocks, so a copy has this many times the blocks of the
// central one. See journal/hot-spots.md.
constexpr double kGroupMargin = 1.5;
constexpr double kListMargin = 1.75;

size_t ScaleCount(size_t count, double factor) {
  return static_cast<size_t>(static_cast<double>(count) * factor);
}

class CopyRegionJob final : public ShardJob, private JobEnvironment {
 public:
  explicit CopyRegionJob(JobEnvironment environment) : JobEnvironment(std::move(environment)) {}

  ~CopyRegionJob() override {
    if (scoring_id_) context.local_endpoint->Cancel(*scoring_id_);
    if (group_fetch_) context.is_copying_region = false;
  }

  void Start() override {
    if (context.cache == nullptr) {
      return Finish(absl::FailedPreconditionError("the list cache is off"));
    }
    if (context.is_copying_region) return Finish(absl::AbortedError("another copy is running"));
    FindGroups();

    const std::vector<Member>& members = scope.pinned.view->members;
    const auto source = std::ranges::find(members, request.source_node_id(), &Member::id);
    if (source != members.end()) scope.preferred_member = source - members.begin();
    context.is_copying_region = true;
    group_fetch_.emplace(context, scope, BlockKind::kGroup);
    for (const uint64_t id :
         FindMissingBlocks(context, scope.pinned, BlockKind::kGroup, group_ids_)) {
      group_fetch_->AddBlock(FindShard(id), id);
    }
    group_fetch_->Start([this](absl::Status status) {
      if (!status.ok()) return Finish(std::move(status));
      ScoreGroups(/*cover_index=*/0);
    });
  }

 private:
  const ProbeModel& model() const { return scope.data().probe_model(); }

  void FindGroups() {
    RoutingData routing = scope.data().GetRoutingData();
    // Nearby queries may also need a shard that the central one narrowly skips.
    routing.skip_limits = {.max_skipped_share = routing.skip_limits.max_skipped_share / 2};
    std::vector<ScoredGroup> groups;
    FindNearestGroups(*routing.router, request.query(), groups);
    // Nearby queries may be harder than an easy central one.
    const double difficulty = std::max(1.0, model().PredictDifficulty(groups));
    const size_t group_count =
        ScaleCount(model().GetGroupCount(request.limit(), difficulty), kGroupMargin);
    cover_ = FindCandidateGroups(routing, request.query(), scope.shard, group_count,
                                 /*min_primary_count=*/0, groups);
    for (const ScoredGroup& group : groups) group_ids_.push_back(group.id.Pack());
  }

  uint32_t FindShard(uint64_t group_id) const {
    return scope.data()
        .shard_map()
        .FindShard(cover_, GroupId::Unpack(group_id))
        .value_or(scope.shard);
  }

  // Scores one shard after another, which tells where to fetch each list.
  void ScoreGroups(size_t cover_index) {
    if (cover_index == cover_.size()) return FetchLists();
    pb::ShardRequest scoring = request;
    scoring.set_shard(cover_[cover_index]);
    scoring.clear_block_ids();
    for (const uint64_t id : group_ids_) {
      if (FindShard(id) == scoring.shard()) scoring.add_block_ids(id);
    }
    if (scoring.block_ids().empty()) return ScoreGroups(cover_index + 1);
    scoring.set_limit(ScaleCount(model().GetCandidateLimit(request.limit()), kListMargin));
    scoring_id_ = context.local_endpoint->Send(
        pb::NODE_METHOD_SCORE_GROUPS, scoring,
        [this, cover_index](absl::StatusOr<pb::ShardResponse*> response) {
          scoring_id_.reset();
          if (!response.ok()) return Finish(response.status());
          const pb::ShardResponse& scores = **response;
          for (int i = 0; i < scores.ids_size(); ++i) {
            candidates_.push_back({scores.distances(i), ListId::Unpack(scores.ids(i)),
                                   scores.primary_counts(i), cover_[cover_index]});
          }
          ScoreGroups(cover_index + 1);
        });
  }

  void FetchLists() {
    std::ranges::sort(candidates_);
    const auto get_best = [&](size_t count) {
      return std::span(candidates_).first(std::min(count, candidates_.size()));
    };
    const size_t k = request.limit();
    const size_t count = model().CountLists(k, get_best(model().GetCandidateLimit(k)));
    list_fetch_.emplace(context, scope, BlockKind::kList);
    for (const uint32_t shard : cover_) {
      std::vector<uint64_t> ids;
      for (const ScoredList& list : get_best(ScaleCount(count, kListMargin))) {
        if (list.shard == shard) ids.push_back(list.id.Pack());
      }
      for (const uint64_t id : FindMissingBlocks(context, scope.pinned, BlockKind::kList, ids)) {
        list_fetch_->AddBlock(shard, id);
      }
    }
    list_fetch_->Start([this](absl::Status status) { Finish(std::move(status)); });
  }

  // May destroy the job.
  void Finish(absl::Status status) {
    if (status.ok()) context.counters.RecordEvent(Event::kRegionCopied);
    buffers.response.Clear();
    std::exchange(on_done, nullptr)(std::move(status));
  }

  ShardCover cover_;
  std::vector<uint64_t> group_ids_;
  std::vector<ScoredList> candidates_;
  std::optional<ChunkedFetch> group_fetch_;
  std::optional<ShardEndpoint::RequestId> scoring_id_;
  std::optional<ChunkedFetch> list_fetch_;
};

}  // namespace

std::unique_ptr<ShardJob> CreateCopyRegionJob(JobEnvironment environment) {
  return std::make_unique<CopyRegionJob>(std::move(environment));
}

}  // namespace flashvec
