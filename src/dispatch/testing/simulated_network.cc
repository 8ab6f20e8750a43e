#include "dispatch/testing/simulated_network.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace flashvec {

void Simulator::RunFor(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (!actions_.empty() && actions_.begin()->first <= end_time) {
    auto entry = actions_.extract(actions_.begin());
    now_ = entry.key();
    entry.mapped()();
  }
  now_ = end_time;
}

void SimulatedProcess::DeliverAt(TimePoint time, Simulator::Action action) {
  simulator_.ScheduleAction(time, [this, action = std::move(action)]() mutable {
    is_paused_ ? deferred_actions_.push_back(std::move(action)) : action();
  });
}

void SimulatedProcess::Resume() {
  is_paused_ = false;
  for (Simulator::Action& action : std::exchange(deferred_actions_, {})) action();
  ResumeDueTasks();
}

void SimulatedProcess::RequestWakeup(TimePoint time) {
  if (time >= wakeup_time_) return;
  simulator_.ScheduleAction(wakeup_time_ = time, [this, time] {
    if (time != wakeup_time_) return;
    wakeup_time_ = TimePoint::max();
    if (!is_paused_) ResumeDueTasks();
  });
}

// Follows the protocol of RpcChannel and ServerSession.
class SimulatedServer::SimulatedChannel final : public Channel {
 public:
  SimulatedChannel(SimulatedProcess& client, SimulatedServer& server)
      : client_(client), server_(server) {}

  CallId Call(MethodNumber method, const google::protobuf::MessageLite& request,
              ReplyCallback on_reply) override {
    const CallId id = ++last_call_id_;
    calls_.emplace(id, std::move(on_reply));
    if (!is_connected_) client_.DeliverAt(client_.GetTime(), [this] { Disconnect(); });
    SendToServer([this, id, method, bytes = request.SerializeAsString()] {
      ++server_.request_count_;
      Task<> task = ServeRequest(id, method, bytes);
      if (task.IsRunning()) task_ids_[id] = server_.requests_.AddTask(std::move(task));
    });
    return id;
  }

  void Cancel(CallId id) override {
    if (calls_.erase(id) == 0) return;
    SendToServer([this, id] {
      if (const auto entry = task_ids_.extract(id)) server_.requests_.CancelTask(entry.mapped());
      SendToClient(kNoCallId, std::nullopt);
    });
  }

  void Ping() override {
    if (std::exchange(is_ping_pending_, true)) return;
    SendToServer([this] { SendToClient(kNoCallId, std::nullopt); });
  }

  bool IsConnected() const override { return is_connected_; }
  TimePoint GetLastReceiveTime() const override { return last_receive_time_; }
  Duration GetSilenceDuration(TimePoint now) const override {
    return now - silence_start_.value_or(now);
  }
  uint32_t GetLoad() const override { return load_word_; }
  Duration GetRoundTripTime() const override { return server_.options_.round_trip; }
  size_t GetPendingCallCount() const override { return calls_.size(); }
  const std::string& address() const override { return address_; }

  void Reconnect() {
    is_connected_ = true;
    is_ping_pending_ = false;
    last_receive_time_ = client_.GetTime();
    silence_start_.reset();
  }

  void CloseFromServer() {
    client_.DeliverAt(client_.GetTime() + GetOneWayDelay(), [this] { Disconnect(); });
  }

 private:
  Duration GetOneWayDelay() const { return server_.options_.round_trip / 2; }

  void Disconnect() {
    is_connected_ = false;
    for (auto& [id, on_reply] : std::exchange(calls_, {})) {
      on_reply(absl::UnavailableError("the connection is closed"));
    }
  }

  void SendToServer(Simulator::Action action) {
    if (!silence_start_) silence_start_ = client_.GetTime();
    server_.process_.DeliverAt(client_.GetTime() + GetOneWayDelay(),
                               [this, action = std::move(action)]() mutable {
                                 if (!server_.is_killed_) action();
                               });
  }

  Task<> ServeRequest(CallId id, MethodNumber method, std::string request) {
    SendToClient(id, co_await server_.options_.handle_request(method, std::move(request)));
    task_ids_.erase(id);
  }

  // Without `reply`, this is a pong.
  void SendToClient(CallId id, std::optional<Reply> reply) {
    TimePoint& send_time = server_.link_free_time_;
    send_time = std::max(send_time, client_.GetTime());
    if (reply && reply->ok()) send_time += server_.options_.answer_transmission_time;
    client_.DeliverAt(send_time + GetOneWayDelay(), [this, id, reply = std::move(reply),
                                                     load_word = server_.options_.get_load_word()] {
      silence_start_ = last_receive_time_ = client_.GetTime();
      load_word_ = load_word;
      if (!reply) is_ping_pending_ = false;
      if (auto call = calls_.extract(id)) call.mapped()(*reply);
      if (calls_.empty() && !is_ping_pending_) silence_start_.reset();
    });
  }

  SimulatedProcess& client_;
  SimulatedServer& server_;
  const std::string address_;

  std::map<CallId, ReplyCallback> calls_;
  CallId last_call_id_ = kNoCallId;
  bool is_connected_ = true;
  bool is_ping_pending_ = false;
  TimePoint last_receive_time_;
  std::optional<TimePoint> silence_start_;
  uint32_t load_word_ = 0;

  // The server's side.
  std::map<CallId, TaskId> task_ids_;
};

std::unique_ptr<Channel> SimulatedServer::Connect(SimulatedProcess& client) {
  auto channel = std::make_unique<SimulatedChannel>(client, *this);
  channels_.push_back(channel.get());
  return channel;
}

void SimulatedServer::Kill() {
  is_killed_ = true;
  requests_.CancelAll();
  for (SimulatedChannel* channel : channels_) channel->CloseFromServer();
}

void SimulatedServer::Restart() {
  is_killed_ = false;
  for (SimulatedChannel* channel : channels_) channel->Reconnect();
}

}  // namespace flashvec
