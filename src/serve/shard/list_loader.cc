#include "serve/shard/list_loader.h"

#include <functional>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/encoding/list_format.h"
#include "serve/state/local_shard.h"
#include "util/status_macros.h"

namespace flashvec {

ListLoader::~ListLoader() {
  if (batch_id_) context_.drive_reader->Cancel(*batch_id_);
  DiscardBacklogBytes();
}

absl::Status ListLoader::Start(std::span<const uint64_t> list_ids, bool may_fetch) {
  list_ids_ = list_ids;
  may_fetch_ = may_fetch;
  const TimePoint now = Clock::now();
  std::vector<DriveLocation> locations;
  locations.reserve(list_ids.size());
  read_indices_.reserve(list_ids.size());
  if (const ListCache* cache = context_.cache) {
    for (size_t i = 0; i < list_ids.size(); ++i) cache->PrefetchCounters(GetCacheKey(i));
  }
  for (size_t i = 0; i < list_ids.size(); ++i) {
    if (auto list = context_.cache ? context_.cache->Lookup(GetCacheKey(i), now) : nullptr) {
      cached_lists_.emplace_back(i, std::move(list));
    } else if (auto location = scope_.FindLocalList(ListId::Unpack(list_ids[i]))) {
      read_indices_.push_back(i);
      locations.push_back(*location);
    } else {
      missing_indices_.push_back(i);
    }
  }

  const size_t list_bytes = scope_.data().codec().list_bytes();
  ASSIGN_OR_RETURN(batch_id_,
                   context_.drive_reader->Submit({
                       .locations = locations,
                       .read_bytes = list_bytes,
                       .deadline = scope_.deadline,
                       .on_read =
                           [this](size_t read, const auto& data, std::string_view next_data) {
                             HandleRead(read_indices_[read], data, next_data);
                           },
                       .on_done = std::bind_front(&ListLoader::HandleBatchEnd, this),
                       .cached_bytes = cached_lists_.size() * list_bytes,
                   }));
  backlog_bytes_ = list_ids.size() * list_bytes;
  context_.backlog.AddBytes(backlog_bytes_, scope_.priority, now);
  return absl::OkStatus();
}

CacheKey ListLoader::GetCacheKey(size_t index) const {
  return MakeCacheKey(scope_.data(), BlockKind::kList, list_ids_[index]);
}

void ListLoader::HandleRead(size_t index, const absl::StatusOr<std::string_view>& data,
                            std::string_view next_data) {
  const VersionData& version = scope_.data();
  const ListId list_id = ListId::Unpack(list_ids_[index]);
  if (!data.ok() || !VerifyList(version.codec(), version.list_set_id(), list_id, *data).ok()) {
    context_.counters.RecordEvent(Event::kDamagedList);
    context_.report_damaged_list(version, list_id);
    missing_indices_.push_back(index);
    return;
  }
  const TimePoint now = Clock::now();
  if (context_.cache != nullptr) context_.cache->Offer(GetCacheKey(index), *data, now);
  Deliver(index, *data, next_data, now);
}

void ListLoader::HandleBatchEnd(absl::Status status, const ReadCost& cost) {
  read_cost_ = cost;
  batch_id_.reset();
  if (status.ok() && !missing_indices_.empty()) status = FetchMissingLists();
  if (status.ok()) {
    DeliverCachedLists();
    if (!missing_indices_.empty()) {
      // Waiting for another node is not this node's load.
      DiscardBacklogBytes();
      return;
    }
  }
  consumer_.FinishLoading(std::move(status));
}

absl::Status ListLoader::FetchMissingLists() {
  if (!may_fetch_ ||
      missing_indices_.size() * scope_.data().codec().list_bytes() > kMaxFetchBytes) {
    return absl::DataLossError(absl::StrFormat("%d lists of shard %d are missing or damaged",
                                               missing_indices_.size(), scope_.shard));
  }
  std::vector<uint64_t> ids;
  ids.reserve(missing_indices_.size());
  for (const size_t index : missing_indices_) ids.push_back(list_ids_[index]);
  return fetch_.emplace(context_).Start(
      scope_, BlockKind::kList, ids, [this](absl::StatusOr<const BlockFetch::Blocks*> lists) {
        for (int i = 0; lists.ok() && i < (*lists)->size(); ++i) {
          consumer_.ConsumeList(missing_indices_[i], (*lists)->Get(i), /*next_data=*/{});
        }
        consumer_.FinishLoading(lists.status());
      });
}

void ListLoader::DeliverCachedLists() {
  for (size_t i = 0; i < cached_lists_.size(); ++i) {
    std::string_view next_data;
    if (i + 1 < cached_lists_.size()) next_data = *cached_lists_[i + 1].second;
    Deliver(cached_lists_[i].first, *cached_lists_[i].second, next_data, Clock::now());
  }
  context_.counters.RecordEvent(Event::kListCacheHit, cached_lists_.size());
}

void ListLoader::Deliver(size_t index, std::string_view list, std::string_view next_data,
                         TimePoint now) {
  consumer_.ConsumeList(index, list, next_data);
  backlog_bytes_ -= list.size();
  context_.backlog.CompleteBytes(list.size(), scope_.priority, now);
}

void ListLoader::DiscardBacklogBytes() {
  if (backlog_bytes_ == 0) return;
  context_.backlog.DiscardBytes(std::exchange(backlog_bytes_, 0), scope_.priority, Clock::now());
}

}  // namespace flashvec
