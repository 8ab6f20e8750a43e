#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "util/file_descriptor.h"

namespace flashvec {

// A loopback TCP port that the kernel assigns to no other socket while this object exists. A server
// that sets SO_REUSEADDR, as gRPC, Asio and Go do, can listen on it, also after a restart.
class ReservedPort {
 public:
  ReservedPort();

  // Returns nullopt if another socket listens on `port` or otherwise prevents its use.
  static std::optional<ReservedPort> ReservePort(uint16_t port);

  uint16_t port() const { return port_; }
  // Close-on-exec. A child process that inherits a duplicate keeps the port reserved.
  int descriptor() const { return socket_.get(); }
  std::string GetAddress() const { return "127.0.0.1:" + std::to_string(port_); }

 private:
  // Leaves `port_` 0 after a failure.
  explicit ReservedPort(uint16_t port);

  FileDescriptor socket_;
  uint16_t port_ = 0;
};

}  // namespace flashvec
