// Answers queries synchronously, in one process, with exactly the answers that a cluster serving
// the same version gives. Calibration and tests use it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "index/encoding/codec.h"
#include "index/query/query_plan.h"
#include "index/query/task_scanner.h"

namespace flashvec {

class RequestPlan;
struct RequestSpec;

// Supplies a version's data. Results are in the order of the request and must stay valid until the
// next call of the same method.
class IndexSource {
 public:
  virtual ~IndexSource() = default;

  virtual absl::StatusOr<std::vector<const GroupBlock*>> GetGroupBlocks(
      std::span<const GroupId> groups) = 0;

  // Every list must have passed VerifyList.
  virtual absl::StatusOr<std::vector<std::string_view>> GetLists(std::span<const ListId> lists) = 0;
};

struct LocalAnswer {
  std::vector<uint64_t> ids;
  std::vector<float> distances;
  size_t scanned_list_count = 0;
  size_t scan_step_count = 0;
  // The excluded and denied ids that precede the last result.
  size_t excluded_count = 0;
  // See ListPlanner::ExceedsRankingLimit. The answer is then empty.
  bool is_refused = false;
};

// Not thread-safe; use one per thread. Errors are those of the source.
class LocalSearcher {
 public:
  // `routing` needs no probe model. What it points to, and `source`, must outlive the searcher.
  LocalSearcher(Codec codec, const RoutingData& routing, IndexSource& source)
      : codec_(std::move(codec)), routing_(routing), source_(source) {}

  absl::StatusOr<LocalAnswer> Search(const ProbeModel& model, const QuerySpec& query);

  // The lists of all shards that Search reads in its first batch.
  absl::StatusOr<std::vector<ListId>> FindFirstLists(const ProbeModel& model,
                                                     const QuerySpec& query);
  // The groups among which the last FindFirstLists has chosen.
  std::span<const ScoredGroup> ranked_groups() const { return plan_.planner().ranking().groups(); }

  // The first half of Search: the candidate lists, ascending. `fixed_model` is a result of
  // ProbeModel::CopyWithFixedCounts.
  absl::StatusOr<std::vector<ScoredList>> FindCandidates(const ProbeModel& fixed_model,
                                                         std::span<const float> query);

  // The same for a query with a filter. The result is valid until the next call other than
  // SearchLists, and null if a node would refuse to rank so many lists.
  absl::StatusOr<const FilteredRanking*> RankFilteredLists(const ProbeModel& model,
                                                           const QuerySpec& query);

  const Codec& codec() const { return codec_; }

  // The result of FindNearestGroups for the query of the last Search or FindCandidates.
  std::span<const ScoredGroup> nearest_groups() const { return plan_.planner().nearest_groups(); }

  // The second half: answers from exactly `lists`, a non-empty prefix of the candidates.
  absl::StatusOr<LocalAnswer> SearchLists(const QuerySpec& query,
                                          std::span<const ScoredList> lists);

  // Runs `plan` for `request`, which has no written rows. Returns the number of lists
  // that a cluster would read.
  absl::StatusOr<size_t> RunRequest(const ProbeModel& model, RequestSpec request,
                                    RequestPlan& plan);

 private:
  // The lists that `scanner` has scanned for these arguments. A recall curve searches growing
  // prefixes of the same candidates, so its next search scans only the additional lists.
  struct ResumableScan {
    TaskScanner scanner;
    std::vector<float> query;
    size_t limit = 0;
    const CodeFilter* filter = nullptr;
    bool estimates_errors = false;
    std::vector<ListId> lists;
  };

  RoutingData PrepareQuery(const ProbeModel& model, const QuerySpec& query);
  void StartPlan(const ProbeModel& model, const QuerySpec& query);
  absl::StatusOr<LocalAnswer> RunPlan();
  absl::Status RunTasks(QueryPlan::Step step, std::span<ShardTask* const> tasks);
  absl::Status RunScoreTask(ShardTask& task);
  // Sets the lists of a deferred shard's `task`.
  absl::Status SelectDeferredLists(ShardTask& task);
  absl::Status RunScanTask(ResumableScan& scan, ShardTask& task);

  Codec codec_;
  RoutingData routing_;
  IndexSource& source_;
  float redundancy_penalty_ = 0;  // Of the last model.
  QueryPlan plan_;
  std::vector<ResumableScan> scans_;  // One for each task of a step.
};

}  // namespace flashvec
