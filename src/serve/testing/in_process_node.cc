#include "serve/testing/in_process_node.h"

#include <chrono>
#include <utility>

#include <absl/log/check.h>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "rpc/testing/loopback_security.h"
#include "serve/frontend/native_service.h"
#include "util/testing/wait_until.h"

namespace flashvec {

InProcessNode::InProcessNode(ObjectStore& store, const std::shared_ptr<const VersionData>& version,
                             const std::vector<uint32_t>& shards, size_t cache_bytes,
                             uint32_t drive_count, size_t thread_count)
    : drives_(drive_count, /*capacity_bytes=*/size_t{4} << 20),
      loader_({.layout_directory = layout_directory_.path()}, store, drives_.array(),
              change_signal_) {
  ShardAssignments assignments;
  for (const uint32_t shard : shards) assignments[version->shard_ids()[shard]] = {version, shard};
  for (const uint32_t shard : shards) {
    CHECK(WaitUntil([&] {
      shards_[shard] = loader_.AssignShards(assignments)[version->shard_ids()[shard]].local_shard;
      return shards_[shard] != nullptr;
    }));
  }

  if (cache_bytes > 0) {
    group_cache_.emplace(cache_bytes);
    cache_.emplace(
        ListCacheOptions{.capacity_bytes = cache_bytes, .decay_period = std::chrono::hours(1)});
  }
  const auto security = CreateLoopbackSecurity();
  threads_ = ServingThread::StartGroup(
                 {.security = security,
                  .drives = &drives(),
                  // A paused node keeps its connections for 80 s, longer than any query waits.
                  .peer_channel = {.keepalive_interval = std::chrono::seconds(20)},
                  .cache = cache_ ? &*cache_ : nullptr,
                  .group_cache = group_cache_ ? &*group_cache_ : nullptr,
                  .report_damaged_list = [this](auto&&...) { ++damage_report_count_; },
                  .sampler = &sampler_},
                 thread_count)
                 .value();
  server_ = RpcServer::Start({}, security, CreateNativeService(threads_), {&thread().io()}).value();
  address_ = server_->address();
}

InProcessNode::~InProcessNode() {
  Resume();
  StopListening();
  for (const auto& thread : threads_) thread->Stop();
}

std::shared_ptr<const LocalShard> InProcessNode::GetShard(uint32_t shard) const {
  return shards_.contains(shard) ? shards_.at(shard) : nullptr;
}

std::future<absl::StatusOr<v1::SearchResponse>> InProcessNode::StartSearch(
    v1::SearchRequest request, SearchOptions options) {
  std::promise<absl::StatusOr<v1::SearchResponse>> promise;
  auto future = promise.get_future();
  const auto store_response = [](SearchTask search, auto response) -> Task<> {
    response.set_value(co_await search);
  };
  asio::post(thread().io(), [=, this, request = std::move(request),
                             promise = std::move(promise)]() mutable {
    thread().requests().AddTask(store_response(
        thread().search_scheduler().Search(std::move(request), options), std::move(promise)));
  });
  return future;
}

uint64_t InProcessNode::GetEventCount(const std::string& name) const {
  v1::NodeStats stats;
  threads_.front()->counters().AddTo(stats);
  return stats.event_counts().at(name);
}

uint32_t InProcessNode::GetLoadWord() {
  return asio::post(thread().io(), asio::use_future([this] { return thread().GetLoadWord(); }))
      .get();
}

size_t InProcessNode::CountResponsivePeers() {
  const auto count_peers = [this] {
    size_t count = 0;
    for (MemberIndex member = 0; member < thread().view().members.size(); ++member) {
      count += thread().peers().dispatcher().GetHealth(member) == Health::kHealthy;
    }
    return count;
  };
  return asio::post(thread().io(), asio::use_future(count_peers)).get();
}

void InProcessNode::Pause() {
  std::promise<void> paused;
  const std::future<void> is_paused = paused.get_future();
  asio::post(thread().io(), [paused = std::move(paused),
                             resumed = resume_promise_.emplace().get_future()]() mutable {
    paused.set_value();
    resumed.wait();
  });
  is_paused.wait();
}

}  // namespace flashvec
