#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

namespace flashvec {

struct HostPort {
  // A name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;

  // True for "localhost", 127.0.0.0/8 and ::1. Resolves no names.
  bool IsLoopback() const;

  std::string ToString() const;
};

// Parses "host:port" or "[IPv6 address]:port". Returns INVALID_ARGUMENT otherwise.
absl::StatusOr<HostPort> ParseHostPort(std::string_view address);

}  // namespace flashvec
