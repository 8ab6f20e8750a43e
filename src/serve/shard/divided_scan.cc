#include "serve/shard/divided_scan.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;

// A part returns this many entries for each of its expected results, and kEntrySlack more. That is
// about twice what the selection averages if the results have few copies.
constexpr double kEntriesPerResult = 7;
constexpr double kEntrySlack = 1024;
// At most about one divided scan in 4,000 then lacks entries.
constexpr double kEntryFactorGrowth = 1.5;
constexpr double kEntryFactorDecay = 0.9999;
// The entries of any part fit in a message.
constexpr double kMaxEntryCount = 500'000;

constexpr Duration kHealthCheckInterval = microseconds(1500);

void WriteNearEntries(NearEntries entries, pb::ShardResponse& response) {
  response.set_max_distance(entries.max_distance);
  response.mutable_list_ids()->Assign(entries.list_ids.begin(), entries.list_ids.end());
  response.mutable_entry_counts()->Assign(entries.entry_counts.begin(), entries.entry_counts.end());
  response.mutable_distances()->Assign(entries.distances.begin(), entries.distances.end());
  response.set_packed_ids(std::move(entries.packed_ids));
  response.mutable_sample()->Assign(entries.sample.begin(), entries.sample.end());
}

NearEntries ReadNearEntries(pb::ShardResponse response) {
  return {.max_distance = response.max_distance(),
          .list_ids = {response.list_ids().begin(), response.list_ids().end()},
          .entry_counts = {response.entry_counts().begin(), response.entry_counts().end()},
          .distances = {response.distances().begin(), response.distances().end()},
          .packed_ids = std::move(*response.mutable_packed_ids()),
          .sample = {response.sample().begin(), response.sample().end()}};
}

ListConsumer CreateListConsumer(ShardScanner& scanner) {
  return [&scanner](size_t /*index*/, std::string_view list, std::string_view next_data) {
    scanner.Scan(list, next_data);
  };
}

}  // namespace

struct DividedScanner::Scan {
  Task<absl::Status> ScanLocally(std::span<const ListId> lists) {
    CO_ASSIGN_OR_RETURN(
        const ListLoader::ReadResult read,
        co_await loader.ReadLists(scope, lists, ticket, CreateListConsumer(scanner)));
    cost.read_count += read.cost.read_count;
    cost.byte_count += read.cost.byte_count;
    cost.scan_time += read.cost.scan_time;
    if (read.missing_ids.empty()) co_return absl::OkStatus();
    co_return co_await loader.FetchLists(scope, read.missing_ids, CreateListConsumer(scanner));
  }

  Task<> CallHelper(const ScanPart& part, bool& is_imported, Signal& finished) {
    pb::ShardRequest request;
    request.mutable_query()->Assign(query.begin(), query.end());
    *request.mutable_block_ids() = PackBlockIds(part.lists);
    request.set_limit(std::llround(std::min(
        kMaxEntryCount, entry_factor * (kEntriesPerResult * part.result_count + kEntrySlack))));
    request.set_max_wait_us(division.max_helper_wait / microseconds(1));
    const ShardScope helper_scope{scope.pinned, part.shard, scope.deadline, scope.priority};
    pb::ShardResponse response;
    const CallResult result = co_await context.peers.CallMember(
        part.helper, helper_scope, pb::NODE_METHOD_SCAN_PART, std::move(request), response);
    if (result.status.ok()) {
      cost.read_count += response.drive_reads();
      cost.byte_count += response.drive_bytes_read();
      is_imported = scanner.ImportEntries(ReadNearEntries(std::move(response)));
    }
    finished.Notify();
  }

  Task<absl::Status> RunPart(const ScanPart& part) {
    bool is_imported = false;
    Signal finished(context.loop);
    Task<> call = CallHelper(part, is_imported, finished);
    while (call.IsRunning() &&
           context.peers.dispatcher().GetHealth(part.helper) == Health::kHealthy) {
      co_await finished.WaitUntil(context.loop.GetTime() + kHealthCheckInterval);
    }
    if (is_imported) co_return absl::OkStatus();
    call = {};
    local_byte_count += CountBytes(part.lists);
    CO_RETURN_IF_ERROR(ticket.CheckDeadline(local_byte_count));
    ticket.ExtendReading(CountBytes(part.lists));
    co_return co_await ScanLocally(part.lists);
  }

  size_t CountBytes(std::span<const ListId> lists) const {
    return lists.size() * scope.data().codec().list_bytes();
  }

  Task<> RecordResult(Task<absl::Status> run) {
    status.Update(co_await run);
    run_finished.Notify();
  }

  ThreadContext& context;
  ListLoader& loader;
  const ShardScope scope;
  const std::span<const float> query;
  const ScanDivision division;
  const double entry_factor;
  ShardScanner& scanner;
  AdmissionTicket& ticket;
  ReadCost cost;
  size_t local_byte_count = CountBytes(division.local_lists);
  // The first error.
  absl::Status status;
  Signal run_finished{context.loop};
};

Task<absl::StatusOr<ReadCost>> DividedScanner::ScanLists(ShardScope scope,
                                                         std::span<const float> query,
                                                         ScanDivision division,
                                                         ShardScanner& scanner,
                                                         AdmissionTicket& ticket) {
  context_.counters.RecordEvent(Event::kDividedScan);
  entry_factor_ = std::max(1.0, entry_factor_ * kEntryFactorDecay);
  Scan scan{context_, loader_, scope, query, std::move(division), entry_factor_, scanner, ticket};
  std::vector<Task<>> runs;
  runs.reserve(scan.division.parts.size() + 1);
  for (const ScanPart& part : scan.division.parts) {
    runs.push_back(scan.RecordResult(scan.RunPart(part)));
  }
  runs.push_back(scan.RecordResult(scan.ScanLocally(scan.division.local_lists)));
  // Unlike AwaitAll, this ends the other runs as soon as any is refused.
  while (scan.status.ok() && std::ranges::any_of(runs, &Task<>::IsRunning)) {
    co_await scan.run_finished.WaitUntil(TimePoint::max());
  }
  CO_RETURN_IF_ERROR(scan.status);
  co_return scan.cost;
}

void DividedScanner::RecordLackOfEntries() {
  context_.counters.RecordEvent(Event::kRepeatedScan);
  entry_factor_ = std::min(entry_factor_ * kEntryFactorGrowth, kMaxEntryCount / kEntrySlack);
}

Task<absl::StatusOr<pb::ShardResponse>> DividedScanner::AnswerPart(ShardScope scope,
                                                                   const ShardTask& task,
                                                                   Duration max_wait,
                                                                   ShardScanner& scanner) {
  const Duration wait = context_.admission.EstimateWorkAhead(scope.priority, scope.deadline);
  if (wait > max_wait || loader_.AreDrivesStalled()) {
    co_return CreateRefusal("a part of a scan", wait, scope.deadline - context_.loop.GetTime());
  }
  const size_t byte_count = task.lists.size() * scope.data().codec().list_bytes();
  AdmissionTicket ticket(context_.admission, scope.priority, scope.deadline);
  CO_RETURN_IF_ERROR(co_await ticket.AdmitScan(byte_count));
  ticket.StartReading(byte_count);
  scanner.Reset(scope.data().codec(), task.vector, task.limit);
  CO_ASSIGN_OR_RETURN(
      const ListLoader::ReadResult read,
      co_await loader_.ReadLists(scope, task.lists, ticket, CreateListConsumer(scanner)));
  // The caller has these lists itself.
  if (!read.missing_ids.empty()) {
    co_return absl::DataLossError(absl::StrFormat("%d lists of shard %d are missing or damaged",
                                                  read.missing_ids.size(), scope.shard));
  }
  context_.counters.RecordEvent(Event::kScanPart);
  pb::ShardResponse response;
  WriteNearEntries(scanner.ExportEntries(task.limit), response);
  response.set_drive_reads(read.cost.read_count);
  response.set_drive_bytes_read(read.cost.byte_count);
  co_return response;
}

}  // namespace flashvec
