#include "serve/threads/connection_monitor.h"

#include <utility>

#include <asio/post.hpp>

#include "catalog/replication/lease_clock.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kSampleInterval(100);

}  // namespace

ConnectionMonitor::ConnectionMonitor(ServingThread& thread,
                                     std::function<void(pb::ConnectionReport)> on_report)
    : state_(std::make_shared<State>()),
      sample_thread_(kSampleInterval, [state = state_, &thread, on_report = std::move(on_report)] {
        std::unique_lock lock(state->mutex);
        std::optional<pb::ConnectionReport> report = std::exchange(state->report, std::nullopt);
        lock.unlock();
        if (!report) return;
        on_report(*std::move(report));
        asio::post(thread.io(), [state, &thread] { state->SampleConnections(thread.peers()); });
      }) {}

void ConnectionMonitor::State::SampleConnections(PeerClient& peers) {
  const TimePoint now = Clock::now();
  const ServingView& view = *peers.view();
  if (view.has_catalog && !start_time) start_time = now;
  for (MemberIndex index = kLocalMember + 1; index < view.members.size(); ++index) {
    const Channel* channel = peers.dispatcher().FindChannel(index);
    if (channel != nullptr && channel->IsConnected()) {
      connection_times[view.members[index].id] = now;
    }
  }
  // The leader tolerates a silence of the same duration.
  std::erase_if(connection_times,
                [&](const auto& entry) { return now - entry.second >= kFencingDelay; });
  const std::lock_guard lock(mutex);
  report.emplace();
  for (const auto& [node_id, time] : connection_times) report->add_connected_nodes(node_id);
  report->set_is_complete(start_time && now - *start_time >= kFencingDelay);
}

}  // namespace flashvec
