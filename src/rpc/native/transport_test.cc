// Tests of RpcServer and RpcChannel together. The test thread runs both event loops, so a test can
// pause either side.
#include <array>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "rpc/native/rpc_channel.h"
#include "rpc/native/rpc_server.h"
#include "rpc/testing/frames.h"
#include "rpc/testing/loopback_security.h"
#include "rpc/testing/test_certificate.h"
#include "util/reserved_port.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;
using Reply = std::optional<absl::StatusOr<std::string>>;

enum Method : MethodNumber { kEcho = 1, kHold, kDrop, kClusterEcho };
constexpr uint32_t kLoad = 1234;

google::protobuf::BytesValue CreateMessage(const std::string& bytes) {
  google::protobuf::BytesValue message;
  message.set_value(bytes);
  return message;
}

std::string ParseMessage(std::string_view serialized) {
  google::protobuf::BytesValue message;
  EXPECT_TRUE(message.ParseFromString(serialized));
  return message.value();
}

class TransportTest : public testing::Test {
 protected:
  TransportTest() { server_options_.address = port_.GetAddress(); }

  void StartServer() {
    const auto echo = [this](size_t, std::string_view request, ServerCall call) {
      ++echo_count_;
      call.Reply(CreateMessage(ParseMessage(request)));
    };
    const auto hold = [this](size_t, std::string_view, ServerCall call) {
      call.SetCancelCallback([this] { ++cancel_count_; });
      held_calls_.push_back(std::move(call));
    };
    RpcService service{.methods = {{kEcho, Role::kQuery, echo},
                                   {kHold, Role::kQuery, hold},
                                   {kDrop, Role::kQuery, [](auto...) {}},
                                   {kClusterEcho, Role::kCluster, echo}},
                       .get_load = [](size_t) { return kLoad; }};
    server_ = RpcServer::Start(server_options_, Security::Load(server_security_).value(),
                               std::move(service), {&server_context_})
                  .value();
  }

  std::unique_ptr<RpcChannel> Connect(const SecurityOptions& security = {}) {
    return RpcChannel::Create(client_context_, port_.GetAddress(), Security::Load(security).value(),
                              channel_options_)
        .value();
  }

  template <typename Condition>
  void RunUntil(Condition condition) {
    const TimePoint deadline = Clock::now() + std::chrono::seconds(120);
    while (!condition()) {
      if (Clock::now() > deadline) throw std::runtime_error("the condition did not become true");
      client_context_.restart();
      server_context_.restart();
      const size_t client_handler_count = client_context_.poll();
      const size_t server_handler_count = is_server_paused_ ? 0 : server_context_.poll();
      server_handler_count_ += server_handler_count;
      if (client_handler_count + server_handler_count == 0) {
        std::this_thread::sleep_for(std::chrono::microseconds(100));
      }
    }
  }

  static CallId StartCall(RpcChannel& channel, Method method, const std::string& bytes,
                          Reply& reply) {
    return channel.Call(method, CreateMessage(bytes), [&reply](const auto& response) {
      EXPECT_FALSE(reply.has_value());
      reply =
          response.ok() ? absl::StatusOr<std::string>(ParseMessage(*response)) : response.status();
    });
  }

  absl::StatusOr<std::string> Call(RpcChannel& channel, Method method,
                                   const std::string& bytes = "") {
    Reply reply;
    StartCall(channel, method, bytes, reply);
    EXPECT_FALSE(reply.has_value());
    RunUntil([&] { return reply.has_value(); });
    return *reply;
  }

  asio::ip::tcp::socket SendRawBytes(const std::string& bytes) {
    asio::ip::tcp::socket socket(client_context_);
    socket.connect({asio::ip::address_v4::loopback(), port_.port()});
    asio::write(socket, asio::buffer(bytes));
    return socket;
  }

  std::vector<OwnedFrame> ReadUntilClosed(asio::ip::tcp::socket socket) {
    std::string input;
    bool is_closed = false;
    asio::async_read(socket, asio::dynamic_buffer(input), [&](auto...) { is_closed = true; });
    RunUntil([&] { return is_closed; });
    return ParseStream(input, input.size(), input.size()).frames;
  }

  const ReservedPort port_;
  asio::io_context server_context_;
  asio::io_context client_context_;
  RpcServerOptions server_options_{.handshake_timeout = std::chrono::seconds(120)};
  SecurityOptions server_security_;
  RpcChannelOptions channel_options_{.role = Role::kQuery,
                                     .connect_timeout = std::chrono::seconds(120),
                                     .keepalive_interval = std::chrono::seconds(120)};
  std::unique_ptr<RpcServer> server_;
  std::vector<ServerCall> held_calls_;
  size_t server_handler_count_ = 0;
  int echo_count_ = 0;
  int cancel_count_ = 0;
  bool is_server_paused_ = false;
};

TEST_F(TransportTest, PipelinesCallsOfAllSizesWithAndWithoutTls) {
  const TestCertificate certificate;
  for (const SecurityOptions& security : {SecurityOptions(), certificate.GetOptions()}) {
    server_security_ = security;
    StartServer();
    const auto channel = Connect(security);
    std::vector<Reply> replies(24);
    const auto create_bytes = [](size_t i) { return std::string((size_t{1} << i) - 1, 'a' + i); };
    for (size_t i = 0; i < replies.size(); ++i) {
      StartCall(*channel, kEcho, create_bytes(i), replies[i]);
    }
    RunUntil([&] { return channel->GetPendingCallCount() == 0; });
    for (size_t i = 0; i < replies.size(); ++i) EXPECT_TRUE(replies[i]->value() == create_bytes(i));
    EXPECT_EQ(channel->GetLoad(), kLoad);
    EXPECT_GT(channel->GetRoundTripTime(), Duration::zero());
    server_->Stop();
    RunUntil([&] { return !channel->IsConnected(); });
  }
}

// A busy thread runs a scan between any two handlers of a connection. If each handler transferred
// one message, the others would wait in the socket, before their timeouts start.
TEST_F(TransportTest, TransfersManyMessagesPerHandlerWithAndWithoutTls) {
  constexpr size_t kCallCount = 500;
  const TestCertificate certificate;
  for (const SecurityOptions& security : {SecurityOptions(), certificate.GetOptions()}) {
    server_security_ = security;
    StartServer();
    const auto channel = Connect(security);
    EXPECT_OK(Call(*channel, kEcho));
    std::vector<Reply> replies(kCallCount);
    for (Reply& reply : replies) {
      StartCall(*channel, kHold, std::string(60, 'x'), reply);
      // Completes the write, so that each request has its own TLS record.
      client_context_.poll();
    }
    server_handler_count_ = 0;
    RunUntil([&] { return held_calls_.size() == kCallCount; });
    EXPECT_LE(std::exchange(server_handler_count_, 0), 20);

    for (ServerCall& call : held_calls_) call.Reply(CreateMessage(std::string(4000, 'x')));
    RunUntil([&] { return channel->GetPendingCallCount() == 0; });
    EXPECT_LE(server_handler_count_, 40);
    held_calls_.clear();
    server_->Stop();
    RunUntil([&] { return !channel->IsConnected(); });
  }
}

TEST_F(TransportTest, DeliversRepliesAndErrorsOutOfOrder) {
  StartServer();
  const auto channel = Connect();
  Reply first;
  Reply second;
  StartCall(*channel, kHold, "", first);
  StartCall(*channel, kHold, "", second);
  RunUntil([&] { return held_calls_.size() == 2; });
  held_calls_[1].Fail(absl::NotFoundError("no such index"));
  RunUntil([&] { return second.has_value(); });
  EXPECT_EQ(second->status(), absl::NotFoundError("no such index"));
  EXPECT_FALSE(first.has_value());
  held_calls_[0].Reply(CreateMessage("answer"));
  RunUntil([&] { return first.has_value(); });
  EXPECT_EQ(first->value(), "answer");
}

TEST_F(TransportTest, AnswersAbandonedCallsAndUnknownMethods) {
  StartServer();
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kDrop), IsError(StatusCode::kUnavailable, "abandoned"));
  EXPECT_THAT(Call(*channel, static_cast<Method>(99)), IsError(StatusCode::kUnimplemented, "99"));
}

TEST_F(TransportTest, CancellationAndDisconnectionReachTheServer) {
  StartServer();
  auto channel = Connect();
  Reply reply;
  const CallId id = StartCall(*channel, kHold, "", reply);
  StartCall(*channel, kHold, "", reply);
  channel->Cancel(id);
  RunUntil([&] { return cancel_count_ == 1; });
  held_calls_[0].Reply(CreateMessage("late"));
  EXPECT_OK(Call(*channel, kEcho));
  channel.reset();
  RunUntil([&] { return cancel_count_ == 2; });
  EXPECT_FALSE(reply.has_value());
}

TEST_F(TransportTest, FailsPendingCallsAndReconnectsAfterARestart) {
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, port_.GetAddress()));
  for (size_t restart = 0; restart < 2; ++restart) {
    StartServer();
    RunUntil([&] { return channel->IsConnected(); });
    Reply reply;
    StartCall(*channel, kHold, "", reply);
    RunUntil([&] { return held_calls_.size() > restart; });
    server_.reset();
    RunUntil([&] { return reply.has_value(); });
    EXPECT_EQ(reply->status().code(), StatusCode::kUnavailable);
  }
}

TEST_F(TransportTest, CallDuringTheBackoffReachesARestartedServer) {
  channel_options_.min_reconnect_delay = milliseconds(100);
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, "refused"));
  StartServer();
  // The client's event loop is not running, so the scheduled attempt cannot precede the call.
  std::this_thread::sleep_for(channel_options_.min_reconnect_delay);
  EXPECT_OK(Call(*channel, kEcho));
  EXPECT_EQ(server_->GetConnectionCount(), 1);
}

TEST_F(TransportTest, CallStartsNoConnectionAttemptWithinTheMinimumDelay) {
  channel_options_.min_reconnect_delay = std::chrono::hours(1);
  channel_options_.max_reconnect_delay = std::chrono::hours(1);
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, "refused"));
  StartServer();
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, "refused"));
}

TEST_F(TransportTest, RefusedConnectionEndsTheSilence) {
  channel_options_.min_reconnect_delay = std::chrono::hours(1);
  channel_options_.max_reconnect_delay = std::chrono::hours(1);
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, "refused"));
  EXPECT_EQ(channel->GetSilenceDuration(Clock::now() + std::chrono::hours(1)), Duration::zero());
}

// The call should start a new attempt instead of waiting for a retransmission; see README.md.
TEST_F(TransportTest, KnownIssueACallAfterPacketLossWaitsForThePendingConnectionAttempt) {
  // The kernel drops the SYN packets of a listener whose accept queue is full.
  asio::ip::tcp::acceptor acceptor(server_context_,
                                   {asio::ip::address_v4::loopback(), port_.port()});
  acceptor.listen(0);
  const asio::ip::tcp::socket queued_socket = SendRawBytes("");
  const TimePoint retransmission_time = Clock::now() + std::chrono::seconds(1);
  const auto channel = Connect();
  std::this_thread::sleep_for(2 * channel_options_.min_reconnect_delay);
  acceptor.close();
  StartServer();
  EXPECT_OK(Call(*channel, kEcho));
  EXPECT_GE(Clock::now(), retransmission_time - milliseconds(50));
}

TEST_F(TransportTest, CallbackMayDestroyTheChannel) {
  StartServer();
  auto channel = Connect();
  int callback_count = 0;
  for (int i = 0; i < 3; ++i) {
    channel->Call(kEcho, CreateMessage(""), [&](const auto&) {
      ++callback_count;
      channel.reset();
    });
  }
  RunUntil([&] { return channel == nullptr && server_->GetConnectionCount() == 0; });
  EXPECT_EQ(callback_count, 1);
  // Neither side leaves work behind.
  server_.reset();
  RunUntil([&] { return client_context_.stopped() && server_context_.stopped(); });
}

TEST_F(TransportTest, SilenceGrowsOnlyWhileTheServerOwesAnAnswer) {
  StartServer();
  const auto channel = Connect();
  EXPECT_OK(Call(*channel, kEcho));
  const auto get_silence_in_an_hour = [&] {
    return channel->GetSilenceDuration(Clock::now() + std::chrono::hours(1));
  };
  EXPECT_EQ(get_silence_in_an_hour(), Duration::zero());
  Reply reply;
  channel->Cancel(StartCall(*channel, kHold, "", reply));
  EXPECT_GE(get_silence_in_an_hour(), std::chrono::hours(1));
  RunUntil([&] { return get_silence_in_an_hour() == Duration::zero(); });

  const TimePoint ping_time = Clock::now();
  channel->Ping();
  RunUntil([&] { return channel->GetLastReceiveTime() > ping_time; });
}

TEST_F(TransportTest, ReplacesTheConnectionToAPausedServer) {
  channel_options_.keepalive_interval = milliseconds(20);
  StartServer();
  const auto channel = Connect();
  RunUntil([&] { return channel->IsConnected(); });
  is_server_paused_ = true;
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kUnavailable, "does not answer pings"));
  is_server_paused_ = false;
  RunUntil([&] { return channel->IsConnected(); });
}

TEST_F(TransportTest, ConnectionAttemptTimesOut) {
  channel_options_.connect_timeout = milliseconds(20);
  StartServer();
  is_server_paused_ = true;
  EXPECT_THAT(Call(*Connect(), kEcho), IsError(StatusCode::kUnavailable, "timed out"));
}

TEST_F(TransportTest, EnforcesTokensAndRoles) {
  server_security_ = {.query_token = kTestQueryToken, .cluster_token = kTestClusterToken};
  StartServer();
  EXPECT_THAT(Call(*Connect(), kEcho), IsError(StatusCode::kUnauthenticated, "required"));
  EXPECT_THAT(Call(*Connect({.query_token = kTestAdminToken}), kEcho, std::string(1 << 20, 'x')),
              IsError(StatusCode::kUnauthenticated, "invalid token"));
  const auto query_channel = Connect({.query_token = kTestQueryToken});
  EXPECT_THAT(Call(*query_channel, kClusterEcho),
              IsError(StatusCode::kPermissionDenied, "cluster"));
  EXPECT_EQ(echo_count_, 0);
  EXPECT_OK(Call(*query_channel, kEcho));
  EXPECT_OK(Call(*Connect({.cluster_token = kTestClusterToken}), kClusterEcho));
}

TEST_F(TransportTest, RefusesUntrustedCertificatesAndPlaintext) {
  const TestCertificate certificate("DNS:other.invalid");
  server_security_ = certificate.GetOptions();
  StartServer();
  EXPECT_THAT(Call(*Connect(certificate.GetOptions()), kEcho),
              IsError(StatusCode::kUnavailable, "certificate verify failed"));
  EXPECT_THAT(Call(*Connect({.query_token = kTestQueryToken}), kEcho),
              IsError(StatusCode::kUnavailable, ""));
  server_.reset();
  RunUntil([&] { return server_context_.stopped(); });

  const TestCertificate untrusted_certificate;
  server_security_ = untrusted_certificate.GetOptions();
  StartServer();
  EXPECT_THAT(Call(*Connect(certificate.GetOptions()), kEcho),
              IsError(StatusCode::kUnavailable, "certificate verify failed"));
  EXPECT_EQ(echo_count_, 0);
}

TEST_F(TransportTest, VerifiesTheHostNameOfTheCertificate) {
  for (const std::string name : {"DNS:localhost", "DNS:other.invalid,IP:127.0.0.1"}) {
    const TestCertificate certificate(name);
    server_security_ = certificate.GetOptions();
    StartServer();
    const auto channel =
        RpcChannel::Create(client_context_, "localhost:" + std::to_string(port_.port()),
                           Security::Load(server_security_).value(), channel_options_)
            .value();
    EXPECT_EQ(Call(*channel, kEcho).ok(), name == "DNS:localhost") << name;
    server_.reset();
    RunUntil([&] { return server_context_.stopped(); });
  }
}

TEST_F(TransportTest, RefusesOversizedMessages) {
  server_options_.limits.max_message_bytes = 1000;
  channel_options_.limits.max_message_bytes = 2000;
  StartServer();
  const auto channel = Connect();
  EXPECT_THAT(Call(*channel, kEcho, std::string(3000, 'x')),
              IsError(StatusCode::kResourceExhausted, "limit of 2000"));
  Reply reply;
  StartCall(*channel, kHold, "", reply);
  RunUntil([&] { return !held_calls_.empty(); });
  held_calls_[0].Reply(CreateMessage(std::string(1500, 'x')));
  RunUntil([&] { return reply.has_value(); });
  EXPECT_THAT(*reply, IsError(StatusCode::kResourceExhausted, "limit of 1000"));
  EXPECT_THAT(Call(*channel, kEcho, std::string(1500, 'x')),
              IsError(StatusCode::kUnavailable, "limit of 1000"));
}

TEST_F(TransportTest, ClosesConnectionsThatSkipOrDelayTheHandshake) {
  server_options_.handshake_timeout = milliseconds(200);
  StartServer();
  EXPECT_TRUE(ReadUntilClosed(SendRawBytes("")).empty());
  for (const std::string& bytes :
       {EncodeFrame({.type = FrameType::kRequest, .method = kEcho, .call_id = 1}),
        EncodeFrame({.type = FrameType::kHello},
                    std::string(kProtocolName) + std::string(600, 'x'))}) {
    for (const OwnedFrame& frame : ReadUntilClosed(SendRawBytes(bytes))) {
      EXPECT_EQ(frame.header.type, FrameType::kReject);
    }
  }
  EXPECT_EQ(echo_count_, 0);
}

TEST_F(TransportTest, LimitsConnectionsAndPendingCalls) {
  server_options_.max_connection_count = 1;
  server_options_.max_calls_per_connection = 1;
  StartServer();
  const auto channel = Connect();
  Reply reply;
  StartCall(*channel, kHold, "", reply);
  EXPECT_THAT(Call(*channel, kEcho), IsError(StatusCode::kResourceExhausted, "unanswered calls"));
  EXPECT_THAT(Call(*Connect(), kEcho), IsError(StatusCode::kUnavailable, ""));
}

TEST_F(TransportTest, ReservesConnectionsForTheClusterToken) {
  server_security_ = {.query_token = kTestQueryToken, .cluster_token = kTestClusterToken};
  server_options_.max_connection_count = 2;
  server_options_.reserved_connection_count = 1;
  channel_options_.role = Role::kQuery;
  StartServer();
  const auto client = Connect({.query_token = kTestQueryToken});
  ASSERT_OK(Call(*client, kEcho).status());
  EXPECT_THAT(Call(*Connect({.query_token = kTestQueryToken}), kEcho),
              IsError(StatusCode::kUnavailable, "limit of 1 connections"));
  RunUntil([&] { return server_->GetConnectionCount() == 1; });
  EXPECT_OK(Call(*Connect({.cluster_token = kTestClusterToken}), kClusterEcho).status());
}

TEST_F(TransportTest, EvictsUnauthenticatedConnectionsAtTheConnectionLimit) {
  server_security_ = {.query_token = kTestQueryToken};
  server_options_.max_connection_count = 4;
  server_options_.reserved_connection_count = 1;
  StartServer();
  std::vector<asio::ip::tcp::socket> sockets;
  std::vector<std::unique_ptr<RpcChannel>> channels;
  while (channels.size() < 3) {
    for (int i = 0; i < 4; ++i) sockets.push_back(SendRawBytes(""));
    RunUntil([&] { return server_->GetConnectionCount() == 4; });
    channels.push_back(Connect(server_security_));
    for (const auto& channel : channels) ASSERT_OK(Call(*channel, kEcho).status());
  }
  RunUntil([&] { return server_->GetConnectionCount() == 4; });
}

TEST_F(TransportTest, LimitsIncompleteRequestsAndReleasesTheirBudget) {
  server_options_.max_buffer_bytes = 2 << 20;
  StartServer();
  EXPECT_THAT(Call(*Connect(), kEcho, std::string(3 << 20, 'x')),
              IsError(StatusCode::kUnavailable, "incomplete requests exceed"));
  const std::array channels = {Connect(), Connect(), Connect()};
  for (const auto& channel : channels) {
    EXPECT_OK(Call(*channel, kEcho, std::string(1 << 20, 'x')).status());
  }
}

TEST_F(TransportTest, ClosesAConnectionThatDoesNotReadItsReplies) {
  server_options_.limits.max_pending_output_bytes = 2 << 20;
  StartServer();
  std::string requests = EncodeFrame({.type = FrameType::kHello}, kProtocolName);
  for (CallId id = 1; id <= 64; ++id) {
    requests += EncodeFrame({.type = FrameType::kRequest, .method = kHold, .call_id = id});
  }
  const auto socket = SendRawBytes(requests);
  RunUntil([&] { return held_calls_.size() == 64; });
  for (ServerCall& call : held_calls_) call.Reply(CreateMessage(std::string(1 << 20, 'x')));
  RunUntil([&] { return server_->GetConnectionCount() == 0; });
}

TEST_F(TransportTest, QueuesRequestsThatExceedTheOutputLimitAndDropsCancelledOnes) {
  channel_options_.limits.max_pending_output_bytes = 2 << 20;
  StartServer();
  const auto channel = Connect();
  std::vector<Reply> replies(64);
  CallId last_id = kNoCallId;
  for (size_t i = 0; i < replies.size(); ++i) {
    last_id = StartCall(*channel, kEcho, std::string(100'000 + i, 'x'), replies[i]);
  }
  channel->Cancel(last_id);
  ASSERT_OK(Call(*channel, kEcho).status());
  for (size_t i = 0; i + 1 < replies.size(); ++i) {
    ASSERT_OK(replies[i].value().status());
    EXPECT_EQ(replies[i].value()->size(), 100'000 + i);
  }
  EXPECT_EQ(echo_count_, 64);
}

TEST(RpcServerTest, SpreadsConnectionsOverThreadsAndRefusesAUsedPort) {
  std::array<asio::io_context, 2> contexts;
  asio::io_context client_context;
  const auto security = CreateLoopbackSecurity();
  const auto reply_with_thread = [](size_t thread_index, std::string_view, ServerCall call) {
    call.Reply(CreateMessage(std::to_string(thread_index)));
  };
  ASSERT_OK_AND_ASSIGN(const auto server,
                       RpcServer::Start({}, security, {{{kEcho, Role::kQuery, reply_with_thread}}},
                                        {&contexts[0], &contexts[1]}));
  EXPECT_THAT(RpcServer::Start({.address = server->address()}, security, {}, {&contexts[0]}),
              IsError(StatusCode::kUnavailable, "in use"));

  std::vector<std::unique_ptr<RpcChannel>> channels;
  std::vector<std::string> threads;
  const std::string address = "localhost" + server->address().substr(server->address().find(':'));
  for (int i = 0; i < 4; ++i) {
    channels.push_back(RpcChannel::Create(client_context, address, security,
                                          {.connect_timeout = std::chrono::seconds(120)})
                           .value());
    channels.back()->Call(kEcho, CreateMessage(""), [&](const auto& response) {
      threads.push_back(ParseMessage(response.value()));
    });
  }
  while (threads.size() < channels.size()) {
    client_context.run_for(milliseconds(1));
    for (asio::io_context& context : contexts) {
      context.restart();
      context.poll();
    }
  }
  EXPECT_THAT(threads, testing::UnorderedElementsAre("0", "0", "1", "1"));
}

}  // namespace
}  // namespace flashvec
