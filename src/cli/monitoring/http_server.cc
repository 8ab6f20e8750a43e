#include "cli/monitoring/http_server.h"

#include <utility>

#include <httplib.h>

#include "rpc/address.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kThreadCount = 4;
constexpr size_t kMaxQueuedConnectionCount = 64;
constexpr time_t kIoTimeoutSeconds = 2;

std::unique_ptr<httplib::Server> CreateServer(const SecurityOptions& security) {
  std::unique_ptr<httplib::Server> server =
      security.tls_certificate_file.empty()
          ? std::make_unique<httplib::Server>()
          : std::make_unique<httplib::SSLServer>(security.tls_certificate_file.c_str(),
                                                 security.tls_key_file.c_str());
  server->new_task_queue = [] {
    return new httplib::ThreadPool(kThreadCount, kThreadCount, kMaxQueuedConnectionCount);
  };
  // The library's default, SO_REUSEPORT, would let two processes share one port unnoticed.
  server->set_socket_options([](int socket) {
    const int enable = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enable, sizeof(enable));
  });
  // An idle connection would occupy a thread.
  server->set_keep_alive_max_count(1);
  server->set_keep_alive_timeout(kIoTimeoutSeconds);
  server->set_read_timeout(kIoTimeoutSeconds);
  server->set_write_timeout(kIoTimeoutSeconds);
  server->set_payload_max_length(1);
  server->set_default_headers({{"Cache-Control", "no-store"},
                               {"Content-Security-Policy",
                                "default-src 'self'; form-action 'none'; frame-ancestors 'none'"},
                               {"X-Content-Type-Options", "nosniff"}});
  return server;
}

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
  std::unique_ptr<httplib::Server> server = CreateServer(security->options());
  for (const HttpRoute& route : routes) {
    server->Get(route.path, [route, security](const auto& request, auto& response) {
      AnswerRequest(route, *security, request, response);
    });
  }
  if (!server->bind_to_port(host_port.host, host_port.port)) {
    return absl::UnavailableError("cannot listen for HTTP on " + address);
  }
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(server)));
}

HttpServer::HttpServer(std::unique_ptr<httplib::Server> server)
    : server_(std::move(server)), thread_([this] { server_->listen_after_bind(); }) {
  // A server that is not yet running would ignore stop().
  server_->wait_until_ready();
}

HttpServer::~HttpServer() { server_->stop(); }

}  // namespace flashvec
