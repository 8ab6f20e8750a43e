#include "serve/shard/shard_searcher.h"

#include <absl/cleanup/cleanup.h>

#include "serve/state/local_shard.h"

namespace flashvec {

GroupSet ShardSearcher::FindGroups(const ShardScope& scope, std::span<const GroupId> ids) const {
  GroupSet groups;
  groups.blocks.reserve(ids.size());
  for (const GroupId id : ids) {
    const GroupBlock* block = scope.FindLocalBlock(&LocalShard::FindGroupBlock, id);
    block != nullptr ? groups.blocks.push_back(block) : groups.missing_ids.push_back(id);
  }
  if (group_cache_ != nullptr && !groups.missing_ids.empty()) {
    group_cache_->FindGroups(scope.data().list_set_id(), groups);
  }
  return groups;
}

Task<absl::Status> ShardSearcher::FetchMissingGroups(ShardScope scope, GroupSet& groups) {
  const std::vector<GroupId> ids = std::exchange(groups.missing_ids, {});
  CO_ASSIGN_OR_RETURN(
      const pb::ShardResponse response,
      co_await context_.peers.FetchBlocks(scope, pb::NODE_METHOD_FETCH_GROUPS, PackBlockIds(ids)));
  for (size_t i = 0; i < ids.size(); ++i) {
    CO_ASSIGN_OR_RETURN(GroupBlock block,
                        GroupBlock::Parse(scope.data().codec().dimension(), response.blocks(i)));
    groups.AddCopy(std::make_shared<const GroupBlock>(std::move(block)));
    if (group_cache_ == nullptr) continue;
    group_cache_->Insert(scope.data().list_set_id(), ids[i], groups.copies.back());
  }
  context_.counters.RecordEvent(Event::kBlockFetched, ids.size());
  co_return absl::OkStatus();
}

Task<absl::Status> ShardSearcher::ScoreGroups(ShardScope scope, std::span<const float> query,
                                              ShardTask& task) {
  GroupSet groups = FindGroups(scope, task.groups);
  if (!groups.missing_ids.empty()) CO_RETURN_IF_ERROR(co_await FetchMissingGroups(scope, groups));
  const auto score_blocks = [&] {
    task.ScoreBlocks(scope.data().codec(), scope.data().probe_model().proto().redundancy_penalty(),
                     query, groups.blocks);
  };
  if (IsLongTask(task)) {
    CO_RETURN_IF_ERROR(
        co_await offloader_.RunComputation(score_blocks, scope.priority, scope.deadline));
  } else {
    score_blocks();
  }
  if (task.threshold) task.SelectLists();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ReadCost>> ShardSearcher::ScanLists(ShardScope scope,
                                                        std::span<const float> query,
                                                        ShardTask& task, AdmissionTicket& ticket) {
  Duration selection_time{0};
  // Also if the scan misses its deadline or is cancelled.
  const absl::Cleanup record_service_time = [&] {
    if (task.filter == nullptr) return;
    ServiceTimeSample sample = ticket.TakeServiceTimeSample();
    sample.duration += selection_time;
    GetScanTimeEstimator(scope.data().codec(), task).AddSample(sample);
  };
  const auto scanner = scanners_.AcquireObject();
  scanner->Reset(scope.data().codec(), query, task.limit, task.filter, task.estimates_errors);
  const auto scan_list = [&](size_t /*index*/, std::string_view list, std::string_view next_data) {
    scanner->Scan(list, next_data);
  };
  CO_ASSIGN_OR_RETURN(const ListLoader::ReadResult read,
                      co_await lists_.ReadLists(scope, task.lists, ticket, scan_list));
  if (!read.missing_ids.empty()) {
    CO_RETURN_IF_ERROR(co_await lists_.FetchLists(scope, read.missing_ids, scan_list));
  }
  const auto select_results = [&](ShardTask& output) {
    const TimePoint start_time = task.NeedsStatistics() ? Clock::now() : TimePoint();
    scanner->Finish(output.result);
    if (!task.NeedsStatistics()) return;
    scanner->ComputeStatistics(task.lists, output.result, output.statistics);
    selection_time = Clock::now() - start_time;
  };
  if (IsLongTask(task)) {
    // A hedge may write the output of `task` meanwhile.
    ShardTask output;
    const auto select_output = [&] { select_results(output); };
    CO_RETURN_IF_ERROR(
        co_await offloader_.RunComputation(select_output, scope.priority, scope.deadline));
    task.result = std::move(output.result);
    task.statistics = std::move(output.statistics);
  } else {
    select_results(task);
  }
  scanner->ReleaseEntries();
  context_.counters.RecordEvent(Event::kListScanned, task.lists.size());
  co_return read.cost;
}

}  // namespace flashvec
