#include "serve/shard/row_lookup.h"

#include <algorithm>
#include <chrono>
#include <future>
#include <map>
#include <string>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/attribute_tuple.h"
#include "index/id_index/id_pages.h"
#include "serve/delta/delta_follower.h"
#include "storage/objects/version_files.h"
#include "util/thread_pool.h"

namespace flashvec {
namespace {

constexpr size_t kMaxLookupIdCount = 128;
constexpr size_t kMaxLookupBytes = size_t{4} << 20;
constexpr Duration kStorePollInterval = std::chrono::microseconds(200);

// The indices of the lookups that need each page.
using PageReaders = std::map<ListId, std::vector<int>>;
using PageConsumer = absl::FunctionRef<void(ListId, std::string_view page)>;

Task<absl::Status> ReadPagesFromStore(ThreadContext& context, ShardScope scope,
                                      std::span<const ListId> ids, PageConsumer consume_page) {
  if (ids.empty()) co_return absl::OkStatus();
  // These reads are not in the admission queue, or a slow store would look like an overload.
  const auto priority_index = static_cast<size_t>(scope.priority);
  DeadlineSemaphore::Permit permit(context.store_reads[priority_index],
                                   std::min(ids.size(), ThreadContext::kMaxStoreReadCount));
  const TimePoint start_time = context.loop.GetTime();
  const Duration max_wait = GetUsableTime(scope.priority, scope.deadline - start_time);
  if (!co_await permit.AcquireUntil(start_time + max_wait)) {
    co_return CreateStartTimeoutError(max_wait);
  }
  std::vector<std::future<absl::StatusOr<std::string>>> pages;
  // A read that has not started is skipped once this task has ended.
  const auto version =
      std::make_shared<std::shared_ptr<const VersionData>>(scope.pinned.version->data);
  for (const ListId id : ids) {
    std::packaged_task read(
        [id, store = context.options.store,
         weak_version = std::weak_ptr(version)]() -> absl::StatusOr<std::string> {
          const auto data = weak_version.lock();
          if (data == nullptr) return absl::CancelledError();
          return ReadLists(*store, (*data)->manifest(), (*data)->codec(), id, /*list_count=*/1);
        });
    pages.push_back(read.get_future());
    context.options.store_pools[priority_index]->PostTask(std::move(read));
  }
  for (size_t i = 0; i < ids.size(); ++i) {
    while (pages[i].wait_for(Duration::zero()) != std::future_status::ready) {
      if (context.loop.GetTime() >= scope.deadline) {
        co_return absl::DeadlineExceededError("the store did not return the id index in time");
      }
      co_await context.loop.SleepFor(kStorePollInterval);
    }
    CO_ASSIGN_OR_RETURN(const std::string page, pages[i].get());
    consume_page(ids[i], page);
  }
  co_return absl::OkStatus();
}

// The store supplies the pages that this node's drives lack or have damaged.
Task<absl::Status> ReadPages(ShardSearcher& searcher, ShardScope scope, std::vector<ListId> ids,
                             PageConsumer consume_page) {
  if (scope.data().manifest().id_index().is_on_drives() && scope.route().local != nullptr) {
    const size_t byte_count = ids.size() * scope.data().codec().list_bytes();
    AdmissionTicket ticket(searcher.context().admission, scope.priority, scope.deadline);
    CO_RETURN_IF_ERROR(co_await ticket.AdmitScan(byte_count));
    ticket.StartReading(byte_count);
    const auto consume_list = [&](size_t index, std::string_view page, std::string_view) {
      consume_page(ids[index], page);
    };
    CO_ASSIGN_OR_RETURN(ListLoader::ReadResult read,
                        co_await searcher.lists().ReadLists(scope, ids, ticket, consume_list));
    ids = std::move(read.missing_ids);
  }
  co_return co_await ReadPagesFromStore(searcher.context(), scope, ids, consume_page);
}

Task<absl::Status> LookUpStoredRows(ShardSearcher& searcher, ShardScope scope, const PackedIds& ids,
                                    pb::ShardResponse& response) {
  const pb::VersionManifest& manifest = scope.data().manifest();
  std::vector<IdLookup> lookups(ids.begin(), ids.end());
  PageReaders next_readers;
  for (int i = 0; i < ids.size() && !manifest.id_index().buckets().empty(); ++i) {
    next_readers[FindHomePage(manifest, ids[i])].push_back(i);
  }
  while (!next_readers.empty()) {
    const PageReaders readers = std::exchange(next_readers, {});
    std::vector<ListId> page_ids;
    for (const auto& [id, indices] : readers) {
      if (id.index >= GetPartitionOrBucket(manifest, id.partition).list_count()) {
        co_return absl::DataLossError("the last page of a bucket of the id index is full");
      }
      page_ids.push_back(id);
    }
    const auto add_page = [&](ListId id, std::string_view page) {
      for (const int i : readers.at(id)) {
        if (!lookups[i].AddPage(page)) next_readers[{id.partition, id.index + 1}].push_back(i);
      }
    };
    CO_RETURN_IF_ERROR(co_await ReadPages(searcher, scope, std::move(page_ids), add_page));
  }
  for (IdLookup& lookup : lookups) response.add_blocks(lookup.TakeRecord());
  co_return absl::OkStatus();
}

// The written or the stored rows that one shard has.
struct ShardLookup {
  pb::ShardRequest request;
  // Parallel to its `block_ids`.
  std::vector<std::string*> records;
};

Task<absl::Status> RunLookup(ShardSearcher& searcher, ShardScope scope, const ShardLookup& lookup) {
  const bool has_written_rows = lookup.request.revision() > 0;
  bool is_local = has_written_rows ? scope.pinned.delta->shard_rows.contains(scope.shard)
                                   : scope.route().local != nullptr ||
                                         !scope.data().manifest().id_index().is_on_drives();
  pb::ShardResponse response;
  if (!is_local) {
    const CallResult call = co_await searcher.context().peers.CallShard(
        scope, pb::NODE_METHOD_LOOK_UP_ROWS, lookup.request, response);
    // The store replaces a shard without a replica.
    is_local = absl::IsUnavailable(call.status) && !has_written_rows;
    if (!is_local) CO_RETURN_IF_ERROR(call.status);
  }
  if (is_local) {
    CO_ASSIGN_OR_RETURN(response, co_await AnswerRowLookup(searcher, scope, lookup.request));
  }
  if (response.blocks_size() != lookup.request.block_ids_size()) {
    co_return absl::InternalError(absl::StrFormat("shard %d returned %d rows for %d ids",
                                                  scope.shard, response.blocks_size(),
                                                  lookup.records.size()));
  }
  for (int i = 0; i < response.blocks_size(); ++i) {
    *lookup.records[i] = std::move(*response.mutable_blocks(i));
  }
  co_return absl::OkStatus();
}

}  // namespace

size_t GetMaxLookupIdCount(const Codec& codec) {
  size_t row_bytes = codec.dimension() * sizeof(float);
  for (const pb::AttributeColumn& column : codec.ToProto().attributes()) {
    row_bytes +=
        (IsListColumn(column) ? kMaxAttributeListSize : 1) * (kMaxAttributeStringBytes + 2);
  }
  return std::min(kMaxLookupIdCount, kMaxLookupBytes / row_bytes);
}

Task<absl::StatusOr<pb::ShardResponse>> AnswerRowLookup(ShardSearcher& searcher, ShardScope scope,
                                                        const pb::ShardRequest& request) {
  pb::ShardResponse response;
  if (request.revision() == 0) {
    CO_RETURN_IF_ERROR(co_await LookUpStoredRows(searcher, scope, request.block_ids(), response));
    co_return response;
  }
  const DeltaSnapshot* delta = scope.pinned.delta.get();
  if (delta == nullptr || !delta->shard_rows.contains(scope.shard)) {
    co_return absl::UnavailableError(
        absl::StrFormat("the node does not hold the written rows of shard %d", scope.shard));
  }
  for (const uint64_t id : request.block_ids()) {
    response.add_blocks(delta->EncodeWrittenRow(
        scope.data().codec(), delta->shard_rows.at(scope.shard), id, request.revision()));
  }
  co_return response;
}

Task<absl::StatusOr<std::vector<std::optional<DecodedRow>>>> LookUpRows(
    ShardSearcher& searcher, ShardScope scope, std::span<const uint64_t> ids) {
  const pb::VersionManifest& manifest = scope.data().manifest();
  if (!manifest.has_id_index()) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "version %d was built before release 0.5.0 and has no id index; run `flashvec rebuild %s`",
        manifest.version(), manifest.index()));
  }
  const DeltaSnapshot* delta = scope.pinned.delta.get();
  const auto is_written = [delta](uint64_t id) { return delta != nullptr && delta->IsHidden(id); };
  std::vector<std::string> records(ids.size());
  // By the shard, and whether the rows are written ones.
  std::map<std::pair<uint32_t, bool>, ShardLookup> lookups;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (scope.pinned.index->denylist->Contains(ids[i])) continue;
    ShardLookup* lookup = nullptr;
    if (is_written(ids[i])) {
      records[i] = delta->EncodeWrittenRow(scope.data().codec(), delta->common_rows, ids[i],
                                           delta->revision);
      const uint32_t shard = GetWrittenRowShard(ids[i], manifest.shards_size());
      if (!records[i].empty() || !delta->has_sharded_rows[shard]) continue;
      lookup = &lookups[{shard, true}];
      lookup->request.set_revision(delta->revision);
    } else {
      if (manifest.id_index().buckets().empty()) continue;
      lookup =
          &lookups[{GetBucketShard(manifest, FindHomePage(manifest, ids[i]).partition), false}];
    }
    lookup->request.add_block_ids(ids[i]);
    lookup->records.push_back(&records[i]);
  }
  std::vector<Task<absl::Status>> tasks;
  for (const auto& [key, lookup] : lookups) {
    scope.shard = key.first;
    tasks.push_back(RunLookup(searcher, scope, lookup));
  }
  CO_RETURN_IF_ERROR(co_await AwaitAll(std::move(tasks)));

  std::vector<std::optional<DecodedRow>> rows(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) {
    if (records[i].empty()) continue;
    CO_ASSIGN_OR_RETURN(DecodedRow row, DecodeRowRecord(records[i], manifest.dimension()));
    if (delta != nullptr && !is_written(ids[i])) {
      row.tuple = delta->ApplyUpdates(ids[i], row.tuple, /*after_revision=*/0, delta->revision);
    }
    rows[i] = std::move(row);
  }
  co_return rows;
}

Task<absl::Status> VisitRows(ShardSearcher& searcher, ShardScope scope,
                             std::span<const uint64_t> ids,
                             absl::FunctionRef<bool(const std::optional<DecodedRow>&)> visit_row) {
  AdmissionQueue& admission = searcher.context().admission;
  const size_t max_id_count = GetMaxLookupIdCount(scope.data().codec());
  // So few rows take about as long as receiving their request.
  const bool needs_slices = ids.size() > max_id_count / 8;
  while (!ids.empty()) {
    if (needs_slices) {
      CO_RETURN_IF_ERROR(co_await admission.YieldToUrgentWork(scope.priority, scope.deadline));
    }
    const std::span part = ids.first(std::min(ids.size(), max_id_count));
    ids = ids.subspan(part.size());
    CO_ASSIGN_OR_RETURN(const auto rows, co_await LookUpRows(searcher, scope, part));
    if (!std::ranges::all_of(rows, visit_row)) break;
  }
  co_return absl::OkStatus();
}

}  // namespace flashvec
