// Establishes a TCP connection to a host that may have several addresses and a slow name server.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "rpc/address.h"
#include "util/clock.h"

namespace flashvec {

using IpAddresses = std::vector<asio::ip::address>;
// Blocks, and returns at least one address. NOT_FOUND means that the name does not exist.
using HostResolver = absl::StatusOr<IpAddresses> (*)(const std::string& host);

absl::StatusOr<IpAddresses> ResolveHost(const std::string& host);

// One connection attempt, without a timeout; destruction cancels it without waiting. Must be owned
// by a shared_ptr. Confined to the thread of its context.
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  struct Callbacks {
    // The addresses are known. It may run inside Start.
    std::function<void()> on_resolved;
    // Runs from the context, and may destroy the connector.
    std::function<void(absl::StatusOr<asio::ip::tcp::socket>)> on_finished;
  };

  // The addresses are tried cyclically, from `first_address_index` modulo their number.
  TcpConnector(asio::io_context& context, HostPort server, uint64_t first_address_index,
               Callbacks callbacks);

  void Start(HostResolver resolve_host = ResolveHost);

  bool WereAllAddressesRefused() const {
    return !addresses_.empty() && refusal_count_ == addresses_.size();
  }

 private:
  void PollLookup();
  void ConnectToAddresses(IpAddresses addresses);
  void ConnectToNextAddress();
  void ScheduleAction(Duration delay, void (TcpConnector::*action)());
  void ReportResult(absl::StatusOr<asio::ip::tcp::socket> result);

  asio::io_context& context_;
  const HostPort server_;
  const uint64_t first_address_index_;
  Callbacks callbacks_;
  const TimePoint start_time_ = Clock::now();
  asio::steady_timer timer_;
  IpAddresses addresses_;
  // One for each address that has been tried.
  std::deque<asio::ip::tcp::socket> sockets_;
  size_t failure_count_ = 0;
  // The failures with ECONNREFUSED.
  size_t refusal_count_ = 0;
};

}  // namespace flashvec
