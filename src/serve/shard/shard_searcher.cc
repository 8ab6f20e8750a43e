#include "serve/shard/shard_searcher.h"

#include <optional>

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include "dispatch/time_slice.h"
#include "index/query/shared_lists.h"
#include "serve/state/local_shard.h"

namespace flashvec {
namespace {

// Scoring a list against this many vectors of a request takes about as long as one scan of it.
constexpr size_t kVectorsPerScan = 4;
constexpr Duration kSortTimePerList = std::chrono::nanoseconds(100);

}  // namespace

GroupSet ShardSearcher::FindGroups(const ShardScope& scope, std::span<const GroupId> ids) const {
  GroupSet groups;
  groups.blocks.reserve(ids.size());
  for (const GroupId id : ids) {
    const GroupBlock* block = scope.FindLocalBlock(&LocalShard::FindGroupBlock, id);
    block != nullptr ? groups.blocks.push_back(block) : groups.missing_ids.push_back(id);
  }
  if (group_cache_ != nullptr && !groups.missing_ids.empty()) {
    group_cache_->FindGroups(scope.data().contents_id(), groups);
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
    group_cache_->Insert(scope.data().contents_id(), ids[i], groups.copies.back());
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
  CO_RETURN_IF_ERROR(co_await offloader_.RunComputation(score_blocks, scope.priority,
                                                        scope.deadline, EstimateTaskTime(task)));
  if (task.threshold) task.SelectLists();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ReadCost>> ShardSearcher::ScanLists(ShardScope scope,
                                                        std::span<ShardTask* const> tasks,
                                                        AdmissionTicket& ticket,
                                                        ScanDivision division) {
  Duration selection_time{0};
  // Also if the scan misses its deadline or is cancelled.
  const absl::Cleanup record_service_time = [&] {
    if (tasks.front()->filter == nullptr) return;
    ServiceTimeSample sample = ticket.TakeServiceTimeSample();
    sample.duration += selection_time;
    // A shared list takes the time of several scans, which would overstate that of other queries.
    if (tasks.size() > 1) return;
    GetScanTimeEstimator(scope.data().codec(), *tasks.front()).AddSample(sample);
  };
  const Codec& codec = scope.data().codec();
  absl::InlinedVector<ObjectPool<TaskScanner>::Lease, 1> scanners;
  // A scan that fails or is cancelled would otherwise leave its entries in the pool.
  size_t released_count = 0;
  const absl::Cleanup release_entries = [&] {
    while (released_count < scanners.size()) scanners[released_count++]->ReleaseEntries();
  };
  int64_t list_count = 0;
  for (TimeSlice slice(context_.admission, scope.priority, scope.deadline);
       const ShardTask* task : tasks) {
    CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    const TaskScanner* sibling = scanners.empty() ? nullptr : &*scanners.front();
    scanners.emplace_back(scanners_.AcquireObject())->Reset(codec, *task, sibling);
    list_count += std::ssize(task->lists);
  }
  std::optional<SharedLists> shared_lists;
  const auto share_lists = [&] { shared_lists.emplace(tasks); };
  CO_RETURN_IF_ERROR(
      co_await offloader_.RunComputation(share_lists, scope.priority, scope.deadline,
                                         (tasks.size() > 1 ? list_count : 0) * kSortTimePerList));
  const SharedLists& lists = shared_lists.value();
  const auto scan_list = [&](size_t index, std::string_view list, std::string_view next_data) {
    for (const uint32_t i : lists.GetScanIndices(index)) {
      scanners[i]->Scan(list, std::exchange(next_data, {}));
    }
  };
  const bool is_divided = !division.parts.empty();
  ListLoader::ReadResult read;
  if (is_divided) {
    CO_ASSIGN_OR_RETURN(read.cost, co_await divided_scanner_.ScanLists(
                                       scope, tasks.front()->vector, std::move(division),
                                       scanners.front()->shard_scanner(), ticket));
  } else if (const size_t vector_count = tasks.front()->request_vectors.size() / codec.dimension();
             vector_count > 0 || lists.ids().size() > ListLoader::kMaxPartListCount) {
    const auto get_scan_count = [&](size_t index) {
      return lists.GetScanIndices(index).size() + vector_count / kVectorsPerScan;
    };
    CO_ASSIGN_OR_RETURN(read, co_await lists_.ReadListsInParts(scope, lists.ids(), ticket,
                                                               scan_list, get_scan_count));
  } else {
    CO_ASSIGN_OR_RETURN(read, co_await lists_.ReadLists(scope, lists.ids(), ticket, scan_list));
  }
  if (!read.missing_ids.empty()) {
    const auto scan_fetched_list = [&](size_t index, std::string_view list, std::string_view) {
      for (const uint32_t i : lists.FindScanIndices(read.missing_ids[index])) {
        scanners[i]->Scan(list);
      }
    };
    CO_RETURN_IF_ERROR(co_await lists_.FetchLists(scope, read.missing_ids, scan_fetched_list));
  }
  size_t tuple_bytes = 0;
  TimeSlice slice(context_.admission, scope.priority, scope.deadline);
  for (size_t i = 0; i < tasks.size(); ++i) {
    CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    ShardTask& task = *tasks[i];
    const Duration estimated_time =
        EstimateTaskTime(task) + EstimateAttributeTime(codec, task.attribute_columns, task.limit);
    const auto select_results = [&](ShardTask& output) {
      const TimePoint start_time = Clock::now();
      scanners[i]->Finish(task, output, scope.max_tuple_bytes - tuple_bytes);
      const Duration duration = Clock::now() - start_time;
      if (task.NeedsStatistics()) selection_time += duration;
      read.cost.scan_time += duration;
    };
    if (estimated_time > kMaxInlineTime || is_divided) {
      // A hedge may write the output of `task` meanwhile.
      ShardTask output;
      const auto select_output = [&] { select_results(output); };
      CO_RETURN_IF_ERROR(co_await offloader_.RunComputation(select_output, scope.priority,
                                                            scope.deadline, estimated_time));
      if (scanners[i]->shard_scanner().LacksEntries()) {
        divided_scanner_.RecordLackOfEntries();
        ticket.ExtendReading(task.lists.size() * codec.list_bytes());
        co_return co_await ScanLists(scope, tasks, ticket);
      }
      task.result = std::move(output.result);
      task.statistics = std::move(output.statistics);
      task.tuples = std::move(output.tuples);
      task.distance_reductions = std::move(output.distance_reductions);
    } else {
      select_results(task);
    }
    scanners[released_count++]->ReleaseEntries();
    CO_RETURN_IF_ERROR(scope.CheckTupleBytes(tuple_bytes += task.tuples.bytes.size()));
    context_.counters.RecordEvent(Event::kListScanned, task.lists.size());
  }
  co_return read.cost;
}

Task<absl::StatusOr<pb::ShardResponse>> ShardSearcher::ScanPart(ShardScope scope,
                                                                const ShardTask& task,
                                                                Duration max_wait) {
  const auto scanner = scanners_.AcquireObject();
  const absl::Cleanup release_entries = [&] { scanner->ReleaseEntries(); };
  co_return co_await divided_scanner_.AnswerPart(scope, task, max_wait, scanner->shard_scanner());
}

}  // namespace flashvec
