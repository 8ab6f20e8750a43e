// The loaded TLS files of a Security, in the forms that gRPC and Asio need.
#pragma once

#include <optional>
#include <string>

#include <asio/ssl/context.hpp>

#include "rpc/security.h"

namespace flashvec {

struct Security::TlsMaterial {
  // Empty if the option is not set.
  std::string ca_pem;
  std::string certificate_pem;
  std::string key_pem;

  // Absent for plaintext. Any thread may create streams from them.
  std::optional<asio::ssl::context> server_context;
  std::optional<asio::ssl::context> client_context;
};

}  // namespace flashvec
