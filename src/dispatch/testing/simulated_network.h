// Processes and channels in virtual time. The same seed and calls give the same order of events.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "dispatch/async/event_loop.h"
#include "dispatch/async/task_group.h"
#include "rpc/native/channel.h"

namespace flashvec {

class Simulator {
 public:
  using Action = absl::AnyInvocable<void()>;

  // Far from TimePoint(), which stands for "never".
  static constexpr TimePoint kStartTime = TimePoint(std::chrono::hours(1));

  TimePoint GetTime() const { return now_; }
  void ScheduleAction(TimePoint time, Action action) {
    actions_.emplace(std::max(time, now_), std::move(action));
  }
  void RunFor(Duration duration);

 private:
  TimePoint now_ = kStartTime;
  std::multimap<TimePoint, Action> actions_;
};

// One thread. The simulator must not run after its destruction.
class SimulatedProcess : public EventLoop {
 public:
  explicit SimulatedProcess(Simulator& simulator) : simulator_(simulator) {}

  TimePoint GetTime() const override { return simulator_.GetTime(); }

  // Runs `action` at `time` or, if the process is paused then, when it resumes.
  void DeliverAt(TimePoint time, Simulator::Action action);
  void Pause() { is_paused_ = true; }
  void Resume();

 private:
  void RequestWakeup(TimePoint time) override;

  Simulator& simulator_;
  TimePoint wakeup_time_ = TimePoint::max();
  bool is_paused_ = false;
  std::vector<Simulator::Action> deferred_actions_;
};

// A listener of `process`. It must be destroyed before what its handler's tasks use.
class SimulatedServer {
 public:
  using Reply = absl::StatusOr<std::string>;

  struct Options {
    std::function<Task<Reply>(MethodNumber method, std::string request)> handle_request;
    std::function<uint32_t()> get_load_word = [] { return 0; };
    Duration round_trip = std::chrono::microseconds(100);
    // How long an answer occupies the server's link, which all of its channels share.
    Duration answer_transmission_time{0};
  };

  SimulatedServer(SimulatedProcess& process, Options options)
      : process_(process), options_(std::move(options)) {}

  // The simulator must not run after the channel's destruction.
  std::unique_ptr<Channel> Connect(SimulatedProcess& client);
  // Cancels the running requests and closes the connections.
  void Kill();
  // Reconnects the channels after Kill.
  void Restart();

  size_t request_count() const { return request_count_; }
  size_t GetRunningCount() const { return requests_.GetRunningCount(); }

 private:
  class SimulatedChannel;

  SimulatedProcess& process_;
  const Options options_;
  std::vector<SimulatedChannel*> channels_;
  TimePoint link_free_time_;
  bool is_killed_ = false;
  size_t request_count_ = 0;
  TaskGroup requests_;
};

}  // namespace flashvec
