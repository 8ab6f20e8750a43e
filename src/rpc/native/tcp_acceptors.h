#pragma once

#include <vector>

#include <absl/status/statusor.h>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "rpc/address.h"

namespace flashvec {

// Listens on each local IP address of `address.host`, all on one port, which is a free one if
// `address.port` is 0. Returns UNAVAILABLE, with the system's message, if it can listen on none.
absl::StatusOr<std::vector<asio::ip::tcp::acceptor>> OpenAcceptors(asio::io_context& context,
                                                                   HostPort address);

}  // namespace flashvec
