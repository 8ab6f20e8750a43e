#include "serve/shard/list_loader.h"

#include <algorithm>
#include <deque>
#include <iterator>

#include <absl/cleanup/cleanup.h>

#include "index/encoding/list_format.h"
#include "serve/state/local_shard.h"

namespace flashvec {
namespace {

// The drives serve the earliest deadline first, so this puts batch reads behind all others.
constexpr Duration kBatchReadDeadlineOffset = std::chrono::hours(1);
// Reading the clock for every list would take 1% of a query's time.
constexpr size_t kProgressReportBytes = size_t{64} << 10;
// One read in this many is timed, for the same reason. It is coprime with the reads of a poll, of
// which the first is not prefetched.
constexpr int kScanTimeSampleInterval = 13;

// A part takes about AdmissionQueue::kSliceTime, without the first scan of each list, which the
// drive reader limits. Until a scan has been timed, it is assumed to take this long for each byte.
constexpr double kInitialSecondsPerByte = 2e-9;
constexpr size_t kMaxPendingPartCount = 4;
// A list counts once toward the thread's time per byte for this many scans, which take about as
// long as a read from the drives. That time would otherwise overstate the cost of other queries.
constexpr size_t kScansPerRead = 8;
// The drive reader orders the delivery of this many cached bytes among the other batches.
constexpr size_t kMaxCachedSliceBytes = size_t{2} << 20;

// Delays the replies behind it by 4 ms at 1 Gbit/s.
constexpr size_t kFetchChunkBytes = size_t{512} << 10;

struct ListRead {
  ListId id;
  // Among the requested lists.
  uint32_t index = 0;
  bool is_hot = false;
};

CacheKey MakeCacheKey(const VersionData& version, ListId id) {
  return {.space = version.contents_id(), .block = id.Pack()};
}

}  // namespace

std::vector<ListId> ListLoader::FindMissingLists(const ShardScope& scope,
                                                 std::span<const ListId> ids) const {
  std::vector<ListId> missing_ids;
  std::ranges::remove_copy_if(ids, std::back_inserter(missing_ids), [&](ListId id) {
    return scope.FindLocalBlock(&LocalShard::FindList, id).has_value() ||
           (cache_ != nullptr && cache_->Contains(MakeCacheKey(scope.data(), id)));
  });
  return missing_ids;
}

Task<absl::StatusOr<ListLoader::ReadResult>> ListLoader::ReadLists(ShardScope scope,
                                                                   std::span<const ListId> ids,
                                                                   AdmissionTicket& ticket,
                                                                   ListConsumer consume_list) {
  const VersionData& version = scope.data();
  const TimePoint start_time = context_.loop.GetTime();
  ReadResult result;
  std::vector<std::pair<size_t, ListCache::Block>> cached_lists;
  std::vector<ListRead> reads;
  std::vector<DriveLocation> locations;
  reads.reserve(ids.size());
  locations.reserve(ids.size());
  if (cache_ != nullptr) {
    for (const ListId id : ids) cache_->PrefetchCounters(MakeCacheKey(version, id));
  }
  for (size_t i = 0; i < ids.size(); ++i) {
    bool is_hot = false;
    if (auto list =
            cache_ ? cache_->Lookup(MakeCacheKey(version, ids[i]), start_time, &is_hot) : nullptr) {
      cached_lists.emplace_back(i, std::move(list));
    } else if (const auto location = scope.FindLocalBlock(&LocalShard::FindList, ids[i])) {
      reads.push_back({ids[i], static_cast<uint32_t>(i), is_hot});
      locations.push_back(*location);
    } else {
      result.missing_ids.push_back(ids[i]);
    }
  }

  size_t unreported_bytes = 0;
  const auto deliver_list = [&](size_t index, std::string_view list, std::string_view next_data) {
    consume_list(index, list, next_data);
    unreported_bytes += list.size();
    if (unreported_bytes < kProgressReportBytes) return;
    ticket.CompleteBytes(std::exchange(unreported_bytes, 0), context_.loop.GetTime());
  };
  Duration sampled_scan_time{0};
  int64_t sample_count = 0;
  int64_t delivered_count = 0;
  const auto on_read = [&](size_t read, const absl::StatusOr<std::string_view>& data,
                           std::string_view next_data) {
    const bool is_sampled = ++delivered_count % kScanTimeSampleInterval == 0;
    const TimePoint scan_start_time = is_sampled ? Clock::now() : TimePoint();
    const auto [id, index, is_hot] = reads[read];
    if (!data.ok() || !VerifyList(version.codec(), version.list_set_id(), id, *data).ok()) {
      context_.counters.RecordEvent(Event::kDamagedList);
      context_.options.report_damaged_list(version, id);
      result.missing_ids.push_back(id);
      return;
    }
    deliver_list(index, *data, next_data);
    if (is_hot) cache_->Offer(MakeCacheKey(version, id), *data, start_time);
    if (!is_sampled) return;
    sampled_scan_time += Clock::now() - scan_start_time;
    ++sample_count;
  };
  const size_t list_bytes = version.codec().list_bytes();
  const size_t slice_count = kMaxCachedSliceBytes / list_bytes + 1;
  size_t cached_index = 0;
  const auto deliver_cached_slice = [&] {
    const TimePoint scan_start_time = Clock::now();
    const size_t end_index = std::min(cached_index + slice_count, cached_lists.size());
    while (cached_index < end_index) {
      const auto& [index, list] = cached_lists[cached_index++];
      const bool is_last = cached_index == end_index;
      deliver_list(index, *list, is_last ? std::string_view() : *cached_lists[cached_index].second);
    }
    result.cost.scan_time += Clock::now() - scan_start_time;
    if (unreported_bytes == 0) return;
    ticket.CompleteBytes(std::exchange(unreported_bytes, 0), context_.loop.GetTime());
  };
  Signal batch_finished(context_.loop);
  absl::Status status;
  const auto on_done = [&](absl::Status batch_status, const ReadCost& cost) {
    status = std::move(batch_status);
    result.cost = cost;
    result.cost.scan_time =
        sampled_scan_time * delivered_count / std::max<int64_t>(sample_count, 1);
    if (status.ok()) deliver_cached_slice();
    batch_finished.Notify();
  };

  const bool is_batch = scope.priority == Priority::kBatch;
  CO_ASSIGN_OR_RETURN(
      const DriveReader::BatchId batch_id,
      context_.drive_reader->Submit(
          {.locations = locations,
           .read_bytes = list_bytes,
           .deadline = scope.deadline + (is_batch ? kBatchReadDeadlineOffset : Duration()),
           .on_read = on_read,
           .on_done = on_done,
           .cached_bytes = std::min(cached_lists.size(), slice_count) * list_bytes}));
  const absl::Cleanup cancel_batch = [&] { context_.drive_reader->Cancel(batch_id); };
  if (!co_await batch_finished.WaitUntil(scope.deadline)) {
    co_return absl::DeadlineExceededError("the lists were not read before the deadline");
  }
  CO_RETURN_IF_ERROR(status);
  while (cached_index < cached_lists.size()) {
    CO_RETURN_IF_ERROR(
        co_await context_.admission.YieldToUrgentWork(scope.priority, scope.deadline));
    deliver_cached_slice();
  }
  context_.counters.RecordEvent(Event::kListCacheHit, cached_lists.size());
  co_return result;
}

Task<absl::StatusOr<ListLoader::ReadResult>> ListLoader::ReadListsInParts(
    ShardScope scope, std::span<const ListId> ids, AdmissionTicket& ticket,
    ListConsumer consume_list, absl::FunctionRef<size_t(size_t)> get_scan_count) {
  const size_t list_bytes = scope.data().codec().list_bytes();
  ReadResult result;
  size_t scan_count = 1;
  double scan_seconds = kInitialSecondsPerByte * static_cast<double>(list_bytes);
  std::deque<Task<absl::StatusOr<ReadResult>>> parts;
  for (size_t end = 0; end < ids.size() || !parts.empty();) {
    while (end < ids.size() && parts.size() < kMaxPendingPartCount) {
      const size_t begin = end;
      const size_t max_end = std::min(ids.size(), begin + kMaxPartListCount);
      const double max_count = ToSeconds(AdmissionQueue::kSliceTime) * scan_count / scan_seconds;
      for (size_t count = 0; end < max_end && count <= max_count; ++end) {
        count += get_scan_count(end) - 1;
      }
      const auto consume_part = [&, begin](size_t index, std::string_view list,
                                           std::string_view next_data) {
        const TimePoint start_time = Clock::now();
        consume_list(begin + index, list, next_data);
        const TimePoint end_time = Clock::now();
        const size_t count = get_scan_count(begin + index);
        scan_count += count;
        scan_seconds += ToSeconds(end_time - start_time);
        if (count <= kScansPerRead) return;
        ticket.CompleteBytes((count - kScansPerRead) * list_bytes / kScansPerRead, end_time);
      };
      parts.push_back(ReadLists(scope, ids.subspan(begin, end - begin), ticket, consume_part));
    }
    CO_ASSIGN_OR_RETURN(const ReadResult part, co_await parts.front());
    parts.pop_front();
    result.cost.read_count += part.cost.read_count;
    result.cost.byte_count += part.cost.byte_count;
    result.cost.scan_time += part.cost.scan_time;
    std::ranges::copy(part.missing_ids, std::back_inserter(result.missing_ids));
  }
  co_return result;
}

Task<absl::Status> ListLoader::FetchLists(ShardScope scope, std::span<const ListId> ids,
                                          ListConsumer consume_list) {
  const VersionData& version = scope.data();
  const size_t chunk_size = kFetchChunkBytes / version.codec().list_bytes() + 1;
  pb::ShardResponse response;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i % chunk_size == 0) {
      const auto chunk = ids.subspan(i, std::min(chunk_size, ids.size() - i));
      CO_ASSIGN_OR_RETURN(response, co_await context_.peers.FetchBlocks(
                                        scope, pb::NODE_METHOD_FETCH_LISTS, PackBlockIds(chunk)));
    }
    const std::string_view list = response.blocks(i % chunk_size);
    CO_RETURN_IF_ERROR(VerifyList(version.codec(), version.list_set_id(), ids[i], list));
    const CacheKey key = MakeCacheKey(version, ids[i]);
    if (cache_ != nullptr) cache_->Insert(key, list, context_.loop.GetTime());
    consume_list(i, list, /*next_data=*/{});
  }
  context_.counters.RecordEvent(Event::kBlockFetched, ids.size());
  co_return absl::OkStatus();
}

}  // namespace flashvec
