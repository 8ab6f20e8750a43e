#include "serve/threads/serving_thread.h"

#include <future>
#include <utility>

#include <absl/log/check.h>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "rpc/native/load_word.h"
#include "serve/threads/cpu_affinity.h"
#include "util/process_memory.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::vector<std::unique_ptr<ServingThread>>> ServingThread::StartGroup(
    const ServingThreadOptions& options, size_t count) {
  std::vector<std::unique_ptr<ServingThread>> threads(count);
  const auto group = std::make_shared<SearchScheduler::Group>(count);
  const auto start_thread = [&](size_t index) -> absl::Status {
    BindToNumaNode(index, count);
    PopulateThreadHeap();
    auto io = std::make_unique<asio::io_context>(/*concurrency_hint=*/1);
    ASSIGN_OR_RETURN(auto drive_reader,
                     DriveReader::Create(*io, *options.drives, options.drive_reader));
    threads[index].reset(
        new ServingThread(options, std::move(io), std::move(drive_reader), group, index));
    threads[index]->thread_ = std::jthread([&thread = *threads[index]] {
      pthread_setname_np(pthread_self(), "serving");
      PopulateThreadHeap();
      thread.search_scheduler_.RunEventLoop();
    });
    return absl::OkStatus();
  };
  for (size_t index = 0; index < count; ++index) {
    // On a temporary thread, so that the caller keeps its CPUs.
    RETURN_IF_ERROR(std::async(std::launch::async, start_thread, index).get());
  }
  return threads;
}

ServingThread::~ServingThread() { Stop(); }

void ServingThread::PostView(std::shared_ptr<const ServingView> view) {
  asio::post(io(), [this, view = std::move(view)]() mutable {
    context_.peers.InstallView(std::move(view));
  });
}

bool ServingThread::IsIdle() {
  const auto is_idle = [this] { return requests_.GetRunningCount() == 0; };
  return asio::post(io(), asio::use_future(is_idle)).get();
}

clockid_t ServingThread::GetCpuClock() {
  clockid_t clock = 0;
  CHECK_EQ(pthread_getcpuclockid(thread_.native_handle(), &clock), 0);
  return clock;
}

void ServingThread::Stop() {
  if (!thread_.joinable()) return;
  asio::post(io(), [this] {
    requests_.CancelAll();
    io().stop();
  });
  thread_.join();
}

uint32_t ServingThread::GetLoadWord() {
  return EncodeLoadWord(search_scheduler_.GetLoad(), searcher_.lists().AreDrivesStalled());
}

}  // namespace flashvec
