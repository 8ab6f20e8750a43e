#include "cli/monitoring/http_listener.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include <asio/post.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>

#include "rpc/native/tcp_acceptors.h"
#include "rpc/tls_material.h"

namespace flashvec {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxConnectionCount = 256;
constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
// For the handshake and the request together, and again for the response.
constexpr std::chrono::seconds kTransferTimeout(10);
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);

}  // namespace

// Its pending operation owns it, and destruction closes the connection.
class HttpListener::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(HttpListener& listener, tcp::socket socket)
      : listener_(listener), socket_(std::move(socket)), timer_(listener.context_) {}

  bool is_in_handler() const { return is_in_handler_; }

  void StartHandshake() {
    RestartTimer();
    if (!listener_.tls_context_) return ReadRequest();
    tls_stream_ = std::make_unique<TlsStream>(socket_, *listener_.tls_context_);
    tls_stream_->async_handshake(TlsStream::server,
                                 [self = shared_from_this()](const asio::error_code& error) {
                                   if (!error) self->ReadRequest();
                                 });
  }

  void CloseSocket() {
    asio::error_code ignored;
    std::ignore = socket_.close(ignored);
  }

 private:
  using TlsStream = asio::ssl::stream<tcp::socket&>;

  void RestartTimer() {
    timer_.expires_after(kTransferTimeout);
    timer_.async_wait([weak_self = weak_from_this()](const asio::error_code& error) {
      const std::shared_ptr<Exchange> self = weak_self.lock();
      if (!error && self != nullptr && !self->is_in_handler_) self->CloseSocket();
    });
  }

  void ReadRequest() {
    const auto on_read = [self = shared_from_this()](const asio::error_code& error, size_t) {
      if (!error) self->RunHandler();
    };
    auto buffer = asio::dynamic_buffer(message_, kMaxHeaderBytes);
    tls_stream_ ? asio::async_read_until(*tls_stream_, buffer, "\r\n\r\n", on_read)
                : asio::async_read_until(socket_, buffer, "\r\n\r\n", on_read);
  }

  void RunHandler() {
    is_in_handler_ = true;
    asio::post(listener_.handler_pool_, [this, self = shared_from_this()]() mutable {
      message_ = listener_.handler_(message_);
      asio::post(listener_.context_, [self = std::move(self)] { self->WriteResponse(); });
    });
  }

  void WriteResponse() {
    is_in_handler_ = false;
    RestartTimer();
    const auto on_written = [self = shared_from_this()](const asio::error_code& error, size_t) {
      if (error || !self->tls_stream_) return;
      self->tls_stream_->async_shutdown([self](const asio::error_code&) {});
    };
    tls_stream_ ? asio::async_write(*tls_stream_, asio::buffer(message_), on_written)
                : asio::async_write(socket_, asio::buffer(message_), on_written);
  }

  HttpListener& listener_;
  tcp::socket socket_;
  std::unique_ptr<TlsStream> tls_stream_;
  asio::steady_timer timer_;
  // The request, and then the response.
  std::string message_;
  bool is_in_handler_ = false;
};

HttpListener::HttpListener(const HostPort& address, const Security& security, Handler handler)
    : handler_(std::move(handler)) {
  auto sockets = OpenAcceptors(context_, address);
  if (!sockets.ok()) throw std::runtime_error(std::string(sockets.status().message()));
  // The context of `security` would negotiate HTTP/2.
  if (const Security::TlsMaterial& tls = security.tls(); tls.server_context) {
    asio::ssl::context& tls_context = tls_context_.emplace(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(tls_context.native_handle(), TLS1_2_VERSION);
    tls_context.use_certificate_chain(asio::buffer(tls.certificate_pem));
    tls_context.use_private_key(asio::buffer(tls.key_pem), asio::ssl::context::pem);
  }
  for (tcp::acceptor& socket : *sockets) {
    acceptors_.push_back({std::move(socket), asio::steady_timer(context_)});
    AcceptConnection(acceptors_.back());
  }
  thread_ = std::jthread([this] { context_.run(); });
}

void HttpListener::AcceptConnection(Acceptor& acceptor) {
  acceptor.socket.async_accept(
      [this, &acceptor](const asio::error_code& error, tcp::socket socket) {
        if (error) {
          acceptor.retry_timer.expires_after(kAcceptRetryDelay);
          acceptor.retry_timer.async_wait(
              [this, &acceptor](const asio::error_code&) { AcceptConnection(acceptor); });
          return;
        }
        StartExchange(std::move(socket));
        AcceptConnection(acceptor);
      });
}

void HttpListener::StartExchange(tcp::socket socket) {
  exchanges_.remove_if([](const auto& exchange) { return exchange.expired(); });
  if (exchanges_.size() >= kMaxConnectionCount) {
    const auto oldest = std::ranges::find_if(
        exchanges_, [](const auto& exchange) { return !exchange.lock()->is_in_handler(); });
    if (oldest == exchanges_.end()) return;
    oldest->lock()->CloseSocket();
    exchanges_.erase(oldest);
  }
  const auto exchange = std::make_shared<Exchange>(*this, std::move(socket));
  exchanges_.push_back(exchange);
  exchange->StartHandshake();
}

}  // namespace flashvec
