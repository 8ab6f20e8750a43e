#include "serve/shard/shard_searcher.h"

namespace flashvec {

Task<absl::Status> ShardSearcher::ScoreGroups(ShardScope scope, std::span<const float> query,
                                              ShardTask& task) {
  GroupLoader::Groups groups = groups_.FindGroups(scope, task.groups);
  if (!groups.missing_ids.empty()) {
    CO_RETURN_IF_ERROR(co_await groups_.FetchGroups(scope, groups.missing_ids, groups));
  }
  task.ScoreBlocks(scope.data().codec(), query, groups.blocks);
  if (task.threshold) task.SelectLists();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ReadCost>> ShardSearcher::ScanLists(ShardScope scope,
                                                        std::span<const float> query,
                                                        ShardTask& task, AdmissionTicket& ticket) {
  const auto scanner = scanners_.AcquireObject();
  scanner->Reset(scope.data().codec(), query, task.limit, task.filter);
  const auto scan_list = [&](size_t /*index*/, std::string_view list, std::string_view next_data) {
    scanner->Scan(list, next_data);
  };
  CO_ASSIGN_OR_RETURN(const ListLoader::ReadResult read,
                      co_await lists_.ReadLists(scope, task.lists, ticket, scan_list));
  if (!read.missing_ids.empty()) {
    CO_RETURN_IF_ERROR(co_await lists_.FetchLists(scope, read.missing_ids, scan_list));
  }
  scanner->Finish(task.result);
  counters_.RecordEvent(Event::kListScanned, task.lists.size());
  co_return read.cost;
}

}  // namespace flashvec
