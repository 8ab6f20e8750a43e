#include "serve/threads/serving_thread.h"

#include <future>
#include <utility>

#include <spdlog/spdlog.h>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "rpc/native/load_word.h"
#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::vector<std::unique_ptr<ServingThread>>> ServingThread::StartGroup(
    const ServingThreadOptions& options, size_t count) {
  std::vector<std::unique_ptr<ServingThread>> threads(count);
  std::vector<SearchBalancer*> balancers;
  for (auto& thread : threads) {
    thread.reset(new ServingThread(options));
    ASSIGN_OR_RETURN(thread->context_.drive_reader,
                     DriveReader::Create(thread->io(), *options.drives, options.drive_reader));
    balancers.push_back(&thread->search_balancer_);
  }
  for (const auto& thread : threads) {
    thread->search_balancer_.SetSiblings(balancers);
    thread->thread_ = std::jthread([&io = thread->io()] {
      pthread_setname_np(pthread_self(), "serving");
      const auto work_guard = asio::make_work_guard(io);
      io.run();
    });
  }
  return threads;
}

ServingThread::ServingThread(ServingThreadOptions options)
    : security_(std::move(options.security)),
      peer_channel_options_(options.peer_channel),
      coordinator_(context_, std::move(options.query_observer)) {
  context_.cache = options.cache;
  context_.group_cache = options.group_cache;
  context_.local_endpoint = &shard_service_;
  context_.report_damaged_list = std::move(options.report_damaged_list);
  context_.random = Random(GenerateRandomId());
}

ServingThread::~ServingThread() { Stop(); }

void ServingThread::PostView(std::shared_ptr<const ServingView> view) {
  asio::post(io(), [this, view = std::move(view)]() mutable { InstallView(std::move(view)); });
}

void ServingThread::PostSearch(v1::SearchRequest request, SearchOptions options,
                               SearchCallback on_done) {
  search_balancer_.Post(std::move(request), std::move(options), std::move(on_done));
}

bool ServingThread::IsIdle() {
  return asio::post(io(), asio::use_future([this] {
                      return coordinator_.GetRunningCount() == 0 &&
                             shard_service_.GetRunningCount() == 0 &&
                             search_balancer_.GetPendingCount() == 0;
                    }))
      .get();
}

void ServingThread::Stop() {
  if (!thread_.joinable()) return;
  asio::post(io(), [this] {
    const absl::Status error = absl::UnavailableError("the node is shutting down");
    coordinator_.FailAll(error);
    search_balancer_.FailAll(error);
    shard_service_.CancelAll();
    io().stop();
  });
  thread_.join();
}

uint32_t ServingThread::GetLoadWord() {
  const TimePoint now = Clock::now();
  return EncodeLoadWord(context_.backlog.GetReportedLoad(now), context_.AreDrivesStalled(now));
}

void ServingThread::InstallView(std::shared_ptr<const ServingView> view) {
  if (view->generation < context_.view->generation) return;
  context_.view = std::move(view);
  const std::vector<Member>& members = context_.view->members;
  context_.peers.resize(members.size());
  for (MemberIndex index = kLocalMember + 1; index < members.size(); ++index) {
    const Member& member = members[index];
    std::shared_ptr<Peer>& peer = context_.peers[index];
    if (peer != nullptr && peer->address() == member.peer_address) continue;
    peer = nullptr;
    if (member.peer_address.empty()) continue;
    auto channel = RpcChannel::Create(io(), member.peer_address, security_, peer_channel_options_);
    if (channel.ok()) {
      peer = std::make_shared<Peer>(*std::move(channel));
    } else {
      spdlog::error("cannot connect to node {}: {}", member.id, channel.status().message());
    }
  }
}

}  // namespace flashvec
