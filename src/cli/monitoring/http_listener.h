// The connections of an HttpServer, with one request on each. All I/O is asynchronous, so an idle
// or slow client occupies no thread.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "rpc/address.h"
#include "rpc/security.h"

namespace flashvec {

class HttpListener {
 public:
  // Maps the bytes of a request, at least to the end of its headers, to those of the response. Runs
  // on any of several threads.
  using Handler = std::function<std::string(const std::string& request)>;

  // Throws std::runtime_error.
  HttpListener(const HostPort& address, const Security& security, Handler handler);
  // Waits for the running handlers.
  ~HttpListener() { context_.stop(); }

 private:
  class Exchange;
  static constexpr size_t kHandlerThreadCount = 4;

  struct Acceptor {
    asio::ip::tcp::acceptor socket;
    asio::steady_timer retry_timer;
  };

  void AcceptConnection(Acceptor& acceptor);
  void StartExchange(asio::ip::tcp::socket socket);

  const Handler handler_;
  std::optional<asio::ssl::context> tls_context_;
  asio::io_context context_{1};
  std::list<Acceptor> acceptors_;
  // Oldest first.
  std::list<std::weak_ptr<Exchange>> exchanges_;
  asio::thread_pool handler_pool_{kHandlerThreadCount};
  std::jthread thread_;
};

}  // namespace flashvec
