#include "rpc/native/tcp_acceptors.h"

#include <set>
#include <string>

#include <spdlog/spdlog.h>
#include <asio/ip/v6_only.hpp>

namespace flashvec {
namespace {

using asio::ip::tcp;

// Throws std::system_error.
tcp::acceptor OpenAcceptor(asio::io_context& context, const tcp::endpoint& endpoint) {
  tcp::acceptor acceptor(context, endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  // The default depends on net.ipv6.bindv6only.
  if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

}  // namespace

absl::StatusOr<std::vector<tcp::acceptor>> OpenAcceptors(asio::io_context& context,
                                                         HostPort address) {
  std::vector<tcp::acceptor> acceptors;
  std::set<asio::ip::address> bound_addresses;
  asio::error_code error;
  for (const auto& entry : tcp::resolver(context).resolve(
           address.host, std::to_string(address.port), tcp::resolver::passive, error)) {
    const tcp::endpoint endpoint(entry.endpoint().address(), address.port);
    if (bound_addresses.contains(endpoint.address())) continue;
    try {
      acceptors.push_back(OpenAcceptor(context, endpoint));
      bound_addresses.insert(endpoint.address());
      address.port = acceptors.back().local_endpoint().port();
    } catch (const std::system_error& bind_error) {
      // A name may also have addresses of other hosts, or of a disabled address family.
      error = bind_error.code();
      if (error != asio::error::address_in_use) continue;
      if (acceptors.empty()) break;
      spdlog::warn("cannot listen on {} of {}: {}", endpoint.address().to_string(),
                   address.ToString(), error.message());
    }
  }
  if (acceptors.empty()) return absl::UnavailableError(error.message());
  return acceptors;
}

}  // namespace flashvec
