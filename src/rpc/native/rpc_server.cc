#include "rpc/native/rpc_server.h"

#include <algorithm>
#include <thread>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "rpc/address.h"
#include "rpc/native/server_session.h"
#include "rpc/native/tcp_acceptors.h"
#include "util/file_descriptor.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using asio::ip::tcp;

constexpr std::chrono::minutes kWarningInterval(1);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(5);
// The connections above the limit whose thread has not yet evicted another.
constexpr size_t kMaxPendingEvictionCount = 32;

size_t CountConnections(const ServerState& state) {
  size_t count = 0;
  for (const ServerState::Thread& thread : state.threads) count += thread.connection_count;
  return count;
}

void StartSession(const std::shared_ptr<ServerState>& state, size_t thread_index, tcp protocol,
                  FileDescriptor descriptor, bool exceeds_limit) {
  const auto session = std::make_shared<ServerSession>(state, thread_index);
  if (exceeds_limit) {
    ServerSession* oldest_session = state->threads[thread_index].unauthenticated_sessions.front();
    if (oldest_session == session.get()) return;
    oldest_session->EvictConnection();
  }
  asio::error_code error;
  if (state->is_stopped || session->socket().assign(protocol, descriptor.get(), error)) return;
  descriptor.Release();
  session->Serve();
}

}  // namespace

// Runs on the first context.
class RpcServer::Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(std::shared_ptr<ServerState> state, tcp::acceptor acceptor)
      : state_(std::move(state)),
        acceptor_(std::move(acceptor)),
        endpoint_(acceptor_.local_endpoint()),
        retry_timer_(GetContext()) {}

  uint16_t GetPort() const { return endpoint_.port(); }

  void Accept() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept(
        [self = shared_from_this()](const asio::error_code& error, tcp::socket socket) {
          if (!self->acceptor_.is_open()) return;
          if (error) {
            self->RetryAccept(error);
            return;
          }
          self->AssignToThread(std::move(socket));
          self->Accept();
        });
  }

  void Close() {
    acceptor_.close();
    retry_timer_.cancel();
  }

 private:
  asio::io_context& GetContext() const { return *state_->threads.front().context; }

  // The usual cause, the limit on file descriptors, would make an immediate retry spin.
  void RetryAccept(const asio::error_code& error) {
    spdlog::warn("cannot accept a connection on port {}: {}", GetPort(), error.message());
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait(
        [self = shared_from_this()](const asio::error_code&) { self->Accept(); });
  }

  void AssignToThread(tcp::socket socket) {
    const RpcServerOptions& options = state_->options;
    const size_t connection_count = CountConnections(*state_);
    const size_t client_limit = options.max_connection_count - options.reserved_connection_count;
    const bool exceeds_limit = connection_count >= options.max_connection_count;
    if ((exceeds_limit || state_->client_count >= client_limit) &&
        Clock::now() >= next_warning_time_) {
      spdlog::warn(
          "refusing connections of clients, or evicting unauthenticated ones, on port {}: "
          "the limit of {} is reached",
          GetPort(), client_limit);
      next_warning_time_ = Clock::now() + kWarningInterval;
    }
    if (connection_count >= options.max_connection_count + kMaxPendingEvictionCount) return;
    const auto thread = std::ranges::min_element(state_->threads, {}, [&](const auto& candidate) {
      return exceeds_limit ? -static_cast<int64_t>(candidate.unauthenticated_count)
                           : static_cast<int64_t>(candidate.connection_count);
    });
    ++thread->connection_count;
    asio::post(*thread->context, [state = state_, index = thread - state_->threads.begin(),
                                  protocol = endpoint_.protocol(), exceeds_limit,
                                  descriptor = FileDescriptor(socket.release())]() mutable {
      StartSession(state, index, protocol, std::move(descriptor), exceeds_limit);
    });
  }

  const std::shared_ptr<ServerState> state_;
  tcp::acceptor acceptor_;
  const tcp::endpoint endpoint_;
  asio::steady_timer retry_timer_;
  TimePoint next_warning_time_;
};

absl::StatusOr<std::unique_ptr<RpcServer>> RpcServer::Start(
    const RpcServerOptions& options, std::shared_ptr<const Security> security, RpcService service,
    const std::vector<asio::io_context*>& contexts) {
  CHECK(!contexts.empty());
  auto state = std::make_shared<ServerState>(options, std::move(security), std::move(service),
                                             std::vector<ServerState::Thread>(contexts.size()));
  for (size_t i = 0; i < contexts.size(); ++i) state->threads[i].context = contexts[i];
  std::unique_ptr<RpcServer> server(new RpcServer(std::move(state)));
  ASSIGN_OR_RETURN(server->address_, server->AddListener(options.address));
  return server;
}

absl::StatusOr<std::string> RpcServer::AddListener(const std::string& address) {
  RETURN_IF_ERROR(state_->security->CheckListenAddress(address));
  ASSIGN_OR_RETURN(HostPort host_port, ParseHostPort(address));
  asio::io_context& context = *state_->threads.front().context;
  auto acceptors = OpenAcceptors(context, host_port);
  if (!acceptors.ok()) {
    return absl::UnavailableError(
        absl::StrCat("cannot listen on ", address, ": ", acceptors.status().message()));
  }
  for (tcp::acceptor& acceptor : *acceptors) {
    auto listener = std::make_shared<Listener>(state_, std::move(acceptor));
    host_port.port = listener->GetPort();
    listeners_.push_back(listener);
    asio::post(context, [listener = std::move(listener)] { listener->Accept(); });
  }
  return host_port.ToString();
}

RpcServer::~RpcServer() { Stop(); }

size_t RpcServer::GetConnectionCount() const { return CountConnections(*state_); }

void RpcServer::Drain() {
  asio::post(*state_->threads.front().context, [listeners = listeners_] {
    for (const auto& weak_listener : listeners) {
      if (const auto listener = weak_listener.lock()) listener->Close();
    }
  });
  for (ServerState::Thread& thread : state_->threads) {
    asio::post(*thread.context, [state = state_, &thread] {
      for (ServerSession* session : thread.sessions) session->Drain();
    });
  }
}

void RpcServer::Shutdown(Duration timeout) {
  if (state_->is_stopped) return;
  const TimePoint deadline = Clock::now() + timeout;
  Drain();
  while (GetConnectionCount() > 0 && Clock::now() < deadline) {
    for (ServerState::Thread& thread : state_->threads) {
      const auto drain_sessions = [&thread] {
        for (ServerSession* session : thread.sessions) session->CloseIfDrained();
      };
      asio::post(*thread.context, asio::use_future(drain_sessions)).wait();
    }
    std::this_thread::sleep_for(kDrainPollInterval);
  }
  Stop();
}

void RpcServer::Stop() {
  if (state_->is_stopped.exchange(true)) return;
  Drain();
  for (ServerState::Thread& thread : state_->threads) {
    asio::post(*thread.context, [state = state_, &thread] {
      for (ServerSession* session : thread.sessions) {
        session->Close(absl::UnavailableError("the server has stopped"));
      }
    });
  }
}

}  // namespace flashvec
