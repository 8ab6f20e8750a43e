// TLS on memory buffers, so that one socket operation transfers any number of records.
// asio::ssl::stream transfers one per turn of the event loop, which leaves a busy thread's requests
// in the socket, where admission control cannot see them; see journal/transport.md.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <openssl/ssl.h>
#include <asio/ssl/context.hpp>

namespace flashvec {

// All errors are UNAVAILABLE and permanent. Not thread-safe.
class TlsSession {
 public:
  // The session is a server unless StartAsClient is called.
  explicit TlsSession(asio::ssl::context& context);

  // The server's certificate must be valid for `host`, a name or an IP address.
  absl::Status StartAsClient(const std::string& host);

  bool IsHandshakeComplete() const { return SSL_is_init_finished(ssl_.get()) == 1; }

  void AddInput(std::string_view ciphertext);
  // Continues the handshake, and decrypts at most one record of the input. Returns the number of
  // bytes written to `plaintext`, which is 0 if more input is needed.
  absl::StatusOr<size_t> Decrypt(std::span<char> plaintext);

  // Appends to `ciphertext`. Requires a complete handshake.
  absl::Status Encrypt(std::string_view plaintext, std::string& ciphertext);
  // Appends the unsent handshake messages and alerts to `ciphertext`.
  void FlushOutput(std::string& ciphertext);

 private:
  // Converts the result of an OpenSSL call. A lack of input is no error.
  absl::Status CheckResult(int result) const;

  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

}  // namespace flashvec
