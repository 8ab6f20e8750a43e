#include "serve/coordinator/query_execution.h"

#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>

#include "util/status_macros.h"

namespace flashvec {

void QueryExecution::Start(AdmittedQuery query) {
  query_ = std::move(query);
  involved_members_ = {kLocalMember};
  drive_read_count_ = 0;
  drive_byte_count_ = 0;
  cache_replica_keys_.clear();

  const RoutingData routing = query_.pinned.data().GetRoutingData();
  const Denylist* denylist = query_.pinned.index->denylist.get();
  plan_.Start(routing, {.vector = query_.request->query(),
                        .k = query_.request->k(),
                        .exclude_ids = query_.request->exclude_ids(),
                        .denied_count = denylist->size(),
                        .is_denied = [denylist](uint64_t id) { return denylist->Contains(id); }});
  if (absl::Status status = StartStep(); !status.ok()) callbacks_.on_done(std::move(status));
}

absl::Status QueryExecution::StartStep() {
  const std::span<ShardTask* const> tasks = plan_.tasks();
  if (plan_.step() == QueryPlan::Step::kScanLists) {
    if (plan_.scan_step_count() == 0) {
      RecordPlan();
    } else {
      context_.counters.RecordEvent(Event::kRepeatedScan);
    }
  }
  while (calls_.size() < tasks.size()) calls_.push_back(std::make_unique<ReplicaCall>(context_));

  // No call starts unless every shard can take its part, so a refused query reads nothing. All are
  // prepared even after a refusal, because that is how hot spots are detected.
  const TimePoint now = Clock::now();
  absl::Status status;
  for (size_t i = 0; i < tasks.size(); ++i) status.Update(PrepareCall(*tasks[i], *calls_[i], now));
  RETURN_IF_ERROR(status);

  running_call_count_ = tasks.size();
  for (size_t i = 0; i < tasks.size(); ++i) {
    calls_[i]->Start(
        [this, task = tasks[i]](const auto& response) { HandleResponse(*task, response); });
  }
  return absl::OkStatus();
}

void QueryExecution::RecordPlan() {
  const size_t byte_count = plan_.scanned_list_count() * query_.pinned.data().codec().list_bytes();
  callbacks_.on_planned(byte_count);
  cache_replica_keys_ =
      hot_regions_.RecordQuery(query_.pinned,
                               {.query = {query_.request->query(), query_.request->k()},
                                .home = plan_.home(),
                                .groups = plan_.groups(),
                                .service_time = context_.backlog.EstimateServiceTime(byte_count),
                                .candidate_node_count = query_.request->candidate_node_count()},
                               Clock::now());
}

absl::Status QueryExecution::PrepareCall(const ShardTask& task, ReplicaCall& call, TimePoint now) {
  const bool is_scan = plan_.step() == QueryPlan::Step::kScanLists;
  const ShardScope scope = {
      .pinned = query_.pinned, .shard = task.shard, .deadline = query_.deadline};
  pb::ShardRequest& request =
      call.Prepare(scope, is_scan ? pb::NODE_METHOD_SCAN_LISTS : pb::NODE_METHOD_SCORE_GROUPS);
  *request.mutable_query() = query_.request->query();
  request.set_limit(task.limit);
  if (is_scan) {
    for (const ListId list : task.lists) request.add_block_ids(list.Pack());
    scope.data().RecordShardLoad(task.shard, task.lists.size());
  } else {
    for (const GroupId group : task.groups) request.add_block_ids(group.Pack());
  }

  const LocalExecution local_execution = takeover_.RouteBlocks(
      scope, is_scan ? BlockKind::kList : BlockKind::kGroup, request.block_ids(), now);
  ASSIGN_OR_RETURN(const MemberIndex member,
                   call.ChooseReplica(local_execution, involved_members_, now));
  if (!absl::c_linear_search(involved_members_, member)) involved_members_.push_back(member);
  return absl::OkStatus();
}

absl::Status QueryExecution::AcceptResponse(ShardTask& task,
                                            const absl::StatusOr<pb::ShardResponse*>& response) {
  RETURN_IF_ERROR(response.status());
  const pb::ShardResponse& message = **response;
  const bool is_scan = plan_.step() == QueryPlan::Step::kScanLists;
  if (message.distances_size() != message.ids_size() ||
      (!is_scan && message.primary_counts_size() != message.ids_size())) {
    return absl::InternalError(
        absl::StrFormat("the response of shard %d has arrays of different sizes", task.shard));
  }
  if (is_scan) {
    task.result.ids.assign(message.ids().begin(), message.ids().end());
    task.result.distances.assign(message.distances().begin(), message.distances().end());
    task.result.is_truncated = message.is_truncated();
    drive_read_count_ += message.drive_reads();
    drive_byte_count_ += message.drive_bytes_read();
    return absl::OkStatus();
  }
  task.candidates.resize(message.ids_size());
  for (int i = 0; i < message.ids_size(); ++i) {
    task.candidates[i] = {.score = message.distances(i),
                          .id = ListId::Unpack(message.ids(i)),
                          .primary_count = message.primary_counts(i)};
  }
  return absl::OkStatus();
}

void QueryExecution::HandleResponse(ShardTask& task,
                                    const absl::StatusOr<pb::ShardResponse*>& response) {
  absl::Status status = AcceptResponse(task, response);
  if (status.ok()) {
    if (--running_call_count_ > 0) return;
    plan_.Advance();
    if (plan_.step() != QueryPlan::Step::kDone) {
      status = StartStep();
      if (status.ok()) return;
    }
  }
  callbacks_.on_done(std::move(status));
}

void QueryExecution::WriteResponse(v1::SearchResponse& response) const {
  const MergedResult& answer = plan_.answer();
  response.set_version(query_.pinned.data().version());
  response.set_epoch(query_.pinned.index->epoch);
  response.set_denylist_revision(query_.pinned.index->denylist_revision);
  response.mutable_ids()->Assign(answer.ids.begin(), answer.ids.end());
  response.mutable_distances()->Assign(answer.distances.begin(), answer.distances.end());
  response.mutable_cache_replica_keys()->Assign(cache_replica_keys_.begin(),
                                                cache_replica_keys_.end());
  v1::SearchCost& cost = *response.mutable_cost();
  cost.set_lists_scanned(plan_.scanned_list_count());
  cost.set_drive_reads(drive_read_count_);
  cost.set_drive_bytes_read(drive_byte_count_);
  cost.set_node_count(involved_members_.size());
}

void QueryExecution::Reset() {
  for (const auto& call : calls_) call->Cancel();
  query_ = {};
}

}  // namespace flashvec
