// A read-only HTTP listener under the same rules as the other listeners: TLS if a certificate is
// configured, a bearer token if tokens are, and only loopback otherwise.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "rpc/http/http_route.h"
#include "rpc/security.h"

namespace flashvec {

class HttpListener;

class HttpServer {
 public:
  // Answers GET requests for `routes`, and their errors with status 503. Fails if
  // Security::CheckListenAddress does or `address`
  // ("host:port") is in use.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(const std::string& address,
                                                           std::shared_ptr<const Security> security,
                                                           const std::vector<HttpRoute>& routes);

  // Waits for the running `get_body` calls, and closes the connections.
  ~HttpServer();

 private:
  explicit HttpServer(std::unique_ptr<HttpListener> listener);

  std::unique_ptr<HttpListener> listener_;
};

}  // namespace flashvec
