#include "cli/monitoring/http_server.h"

#include <utility>

#include <httplib.h>

#include "cli/monitoring/http_listener.h"
#include "rpc/address.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The library's parser and router without its listener, which needs a thread for each connection.
class RequestProcessor : public httplib::Server {
 public:
  RequestProcessor() {
    set_payload_max_length(1);
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Content-Security-Policy",
                          "default-src 'self'; form-action 'none'; frame-ancestors 'none'"},
                         {"X-Content-Type-Options", "nosniff"}});
  }

  std::string CreateResponse(const std::string& request) {
    httplib::detail::BufferStream stream;
    stream.write(request.data(), request.size());
    bool is_closed = false;
    process_request(stream, "", 0, "", 0, /*close_connection=*/true, is_closed, nullptr);
    return stream.get_buffer().substr(request.size());
  }
};

void AnswerRequest(const HttpRoute& route, const Security& security,
                   const httplib::Request& request, httplib::Response& response) {
  if (route.requires_token) {
    const absl::Status status =
        security.AuthorizeHeader(request.get_header_value("Authorization"), Role::kQuery);
    if (!status.ok()) {
      response.status = httplib::Unauthorized_401;
      response.set_header("WWW-Authenticate", "Bearer");
      response.set_content(status.ToString(), "text/plain");
      return;
    }
  }
  absl::StatusOr<std::string> body = route.get_body();
  if (body.ok()) {
    response.set_content(*std::move(body), route.content_type);
  } else {
    response.status = httplib::ServiceUnavailable_503;
    response.set_content(body.status().ToString(), "text/plain");
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(
    const std::string& address, std::shared_ptr<const Security> security,
    const std::vector<HttpRoute>& routes) {
  RETURN_IF_ERROR(security->CheckListenAddress(address));
  ASSIGN_OR_RETURN(const HostPort host_port, ParseHostPort(address));
  const auto server = std::make_shared<RequestProcessor>();
  for (const HttpRoute& route : routes) {
    server->Get(route.path, [route, security](const auto& request, auto& response) {
      AnswerRequest(route, *security, request, response);
    });
  }
  try {
    return std::unique_ptr<HttpServer>(new HttpServer(std::make_unique<HttpListener>(
        host_port, *security, std::bind_front(&RequestProcessor::CreateResponse, server))));
  } catch (const std::runtime_error& error) {
    return absl::UnavailableError("cannot listen for HTTP on " + address + ": " + error.what());
  }
}

HttpServer::HttpServer(std::unique_ptr<HttpListener> listener) : listener_(std::move(listener)) {}

HttpServer::~HttpServer() = default;

}  // namespace flashvec
