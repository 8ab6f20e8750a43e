#include "rpc/native/tcp_connector.h"

#include <atomic>
#include <optional>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using asio::ip::make_address;
using asio::ip::tcp;
using LookupResult = absl::StatusOr<IpAddresses>;

LookupResult ResolveToLoopback(const std::string& /*host*/) {
  return IpAddresses{make_address("127.0.0.1")};
}

class TcpConnectorTest : public testing::Test {
 protected:
  absl::Status ConnectWithResolver(HostResolver resolve_host) {
    std::optional<absl::Status> status;
    const auto connector = std::make_shared<TcpConnector>(
        context_, HostPort{"node.invalid", acceptor_.local_endpoint().port()},
        /*first_address_index=*/0,
        TcpConnector::Callbacks{[] {}, [&](const auto& socket) { status = socket.status(); }});
    connector->Start(resolve_host);
    context_.restart();
    while (!status && context_.run_one_for(std::chrono::seconds(60)) > 0) {
    }
    return status.value_or(absl::DeadlineExceededError("the connector did not finish"));
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_, {make_address("127.0.0.1"), 0}};
};

TEST_F(TcpConnectorTest, TriesTheNextAddressWhileTheFirstDropsPackets) {
  // The kernel drops the SYN packets of a listener whose accept queue is full.
  tcp::acceptor full_acceptor(context_,
                              {make_address("127.0.0.2"), acceptor_.local_endpoint().port()});
  full_acceptor.listen(0);
  tcp::socket queued_socket(context_);
  queued_socket.connect(full_acceptor.local_endpoint());
  EXPECT_OK(ConnectWithResolver([](const std::string&) -> LookupResult {
    return IpAddresses{make_address("127.0.0.2"), make_address("127.0.0.1")};
  }));
}

TEST_F(TcpConnectorTest, UsesThePreviousAddressesWhileTheNameServerFailsOrHangs) {
  static std::atomic<bool> is_released;
  is_released = false;
  ASSERT_OK(ConnectWithResolver(ResolveToLoopback));
  EXPECT_OK(ConnectWithResolver(
      [](const std::string&) -> LookupResult { return absl::UnavailableError("timed out"); }));
  EXPECT_OK(ConnectWithResolver([](const std::string& host) {
    is_released.wait(false);
    return ResolveToLoopback(host);
  }));
  is_released = true;
  is_released.notify_all();
}

TEST_F(TcpConnectorTest, ReportsAnUnknownHost) {
  EXPECT_THAT(ConnectWithResolver([](const std::string&) -> LookupResult {
                return absl::NotFoundError("unknown host");
              }),
              IsError(absl::StatusCode::kUnavailable, "unknown host"));
}

}  // namespace
}  // namespace flashvec
