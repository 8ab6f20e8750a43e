#include "serve/shard/shard_searcher.h"

#include <memory>

#include "index/attributes/group_summary.h"
#include "index/scan/filtered_scanner.h"

namespace flashvec {

Task<absl::Status> ShardSearcher::ScoreGroups(ShardScope scope, std::span<const float> query,
                                              ShardTask& task) {
  GroupLoader::Groups groups = groups_.FindGroups(scope, task.groups);
  if (!groups.missing_ids.empty()) {
    CO_RETURN_IF_ERROR(co_await groups_.FetchGroups(scope, groups.missing_ids, groups));
  }
  flashvec::ScoreGroups(scope.data().codec().metric(), query, groups.blocks,
                        task.GetCandidateLimit(), task.candidates);
  if (task.threshold) task.SelectLists();
  if (task.filter != nullptr) {
    EstimateEligibleShares(scope.data().codec(), *task.filter, groups.blocks, task.candidates,
                           task.eligible_shares);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ReadCost>> ShardSearcher::ScanLists(ShardScope scope,
                                                        std::span<const float> query,
                                                        ShardTask& task, AdmissionTicket& ticket) {
  const auto scanner = scanners_.AcquireObject();
  std::unique_ptr<FilteredScanner> filtered_scanner;
  if (task.filter != nullptr) {
    filtered_scanner =
        std::make_unique<FilteredScanner>(scope.data().codec(), query, *task.filter, task.lists);
  } else {
    scanner->Reset(scope.data().codec(), query, task.limit);
  }
  const auto scan_list = [&](size_t /*index*/, std::string_view list, std::string_view next_data) {
    filtered_scanner ? filtered_scanner->Scan(list, next_data) : scanner->Scan(list, next_data);
  };
  CO_ASSIGN_OR_RETURN(const ListLoader::ReadResult read,
                      co_await lists_.ReadLists(scope, task.lists, ticket, scan_list));
  if (!read.missing_ids.empty()) {
    CO_RETURN_IF_ERROR(co_await lists_.FetchLists(scope, read.missing_ids, scan_list));
  }
  filtered_scanner ? filtered_scanner->Finish(task.limit, task.result, task.sources)
                   : scanner->Finish(task.result);
  counters_.RecordEvent(Event::kListScanned, task.lists.size());
  co_return read.cost;
}

}  // namespace flashvec
