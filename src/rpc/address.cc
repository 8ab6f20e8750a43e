#include "rpc/address.h"

#include <limits>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <asio/ip/address.hpp>

namespace flashvec {

bool HostPort::IsLoopback() const {
  asio::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

std::string HostPort::ToString() const {
  return absl::StrContains(host, ':') ? absl::StrCat("[", host, "]:", port)
                                      : absl::StrCat(host, ":", port);
}

absl::StatusOr<HostPort> ParseHostPort(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);

  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      host.find_first_of(is_bracketed ? "[]/ " : "[]/ :") != std::string_view::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return absl::InvalidArgumentError(
        absl::StrCat("address \"", absl::CEscape(address), "\" is not of the form host:port"));
  }
  return HostPort{std::string(host), static_cast<uint16_t>(port)};
}

}  // namespace flashvec
