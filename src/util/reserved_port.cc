#include "util/reserved_port.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <absl/log/check.h>

namespace flashvec {

ReservedPort::ReservedPort() : ReservedPort(0) { PCHECK(port_ != 0); }

std::optional<ReservedPort> ReservedPort::ReservePort(uint16_t port) {
  ReservedPort reservation(port);
  if (reservation.port() == 0) return std::nullopt;
  return reservation;
}

ReservedPort::ReservedPort(uint16_t port)
    : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const int enable = 1;
  PCHECK(setsockopt(descriptor(), SOL_SOCKET, SO_REUSEADDR, &enable, sizeof(enable)) == 0);
  sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  if (bind(descriptor(), reinterpret_cast<sockaddr*>(&address), address_size) != 0) return;
  PCHECK(getsockname(descriptor(), reinterpret_cast<sockaddr*>(&address), &address_size) == 0);
  port_ = ntohs(address.sin_port);
}

}  // namespace flashvec
