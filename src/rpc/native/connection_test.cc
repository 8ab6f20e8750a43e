#include "rpc/native/connection.h"

#include <gtest/gtest.h>
#include <asio/read.hpp>

namespace flashvec {
namespace {

using asio::ip::tcp;

class SendingConnection : public Connection {
 public:
  explicit SendingConnection(asio::io_context& context) : Connection(context, nullptr, {}) {}

 protected:
  void OnBytesReceived() override {}
  void OnFrame(const Frame&) override {}
  void OnProtocolError(const absl::Status&) override {}
  void OnClosed(const absl::Status&) override {}
};

TEST(ConnectionTest, KeepsTheCapacityOfABurstOnlyWhileWritesUseIt) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const auto connection = std::make_shared<SendingConnection>(context);
  connection->socket().connect(acceptor.local_endpoint());
  tcp::socket peer = acceptor.accept();
  connection->StartAsServer();
  // The second message is queued during the write of the first, so both buffers are used.
  const auto send_pair = [&](size_t message_bytes) {
    std::string expected_bytes;
    for (const char value : {'a', 'b'}) {
      connection->AppendOutput(std::string(message_bytes, value));
      connection->WriteOutput();
      expected_bytes.append(message_bytes, value);
    }
    std::string bytes(expected_bytes.size(), '\0');
    bool is_read = false;
    asio::async_read(peer, asio::buffer(bytes), [&](const auto&, size_t) { is_read = true; });
    while (!is_read || connection->GetPendingOutputBytes() > 0) context.run_one();
    EXPECT_TRUE(bytes == expected_bytes);
  };

  constexpr size_t kBurstBytes = 200'000;
  for (int i = 0; i < 200; ++i) {
    send_pair(i % 10 == 0 ? kBurstBytes : 100);
    ASSERT_GE(connection->GetOutputCapacity(), 2 * kBurstBytes);
  }
  for (int i = 0; i < 200; ++i) send_pair(100);
  EXPECT_LT(connection->GetOutputCapacity(), 1000);
}

}  // namespace
}  // namespace flashvec
