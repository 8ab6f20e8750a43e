#include "rpc/native/tls_session.h"

#include <absl/log/check.h>
#include <absl/log/die_if_null.h>
#include <absl/strings/str_cat.h>
#include <openssl/bio.h>
#include <openssl/err.h>
#include <asio/ip/address.hpp>

#include "util/status_macros.h"

namespace flashvec {
namespace {

BIO* CreateMemoryBio() { return ABSL_DIE_IF_NULL(BIO_new(BIO_s_mem())); }

absl::Status GetTlsError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return absl::UnavailableError(
      absl::StrCat("TLS: ", reason != nullptr ? reason : "the session was closed"));
}

// A proxy may select the backend or the certificate by this name. RFC 6066 forbids IP addresses.
bool SetServerName(SSL* ssl, const std::string& host) {
  asio::error_code parse_error;
  asio::ip::make_address(host, parse_error);
  return !parse_error || SSL_set_tlsext_host_name(ssl, host.c_str()) == 1;
}

}  // namespace

TlsSession::TlsSession(asio::ssl::context& context)
    : ssl_(ABSL_DIE_IF_NULL(SSL_new(context.native_handle())), SSL_free) {
  SSL_set_bio(ssl_.get(), CreateMemoryBio(), CreateMemoryBio());
  // A write returns after each record, which bounds the size of the output BIO.
  SSL_set_mode(ssl_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_accept_state(ssl_.get());
}

absl::Status TlsSession::StartAsClient(const std::string& host) {
  // An empty name would disable the verification.
  if (host.empty() || SSL_set1_host(ssl_.get(), host.c_str()) != 1 ||
      !SetServerName(ssl_.get(), host)) {
    return absl::UnavailableError(absl::StrCat("TLS: invalid host name \"", host, "\""));
  }
  SSL_set_connect_state(ssl_.get());
  ERR_clear_error();
  return CheckResult(SSL_do_handshake(ssl_.get()));
}

void TlsSession::AddInput(std::string_view ciphertext) {
  CHECK_EQ(BIO_write_ex(SSL_get_rbio(ssl_.get()), ciphertext.data(), ciphertext.size(), nullptr),
           1);
}

absl::StatusOr<size_t> TlsSession::Decrypt(std::span<char> plaintext) {
  size_t byte_count = 0;
  ERR_clear_error();
  RETURN_IF_ERROR(
      CheckResult(SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count)));
  return byte_count;
}

absl::Status TlsSession::Encrypt(std::string_view plaintext, std::string& ciphertext) {
  ERR_clear_error();
  while (!plaintext.empty()) {
    size_t byte_count = 0;
    if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
      return GetTlsError();
    }
    plaintext.remove_prefix(byte_count);
    FlushOutput(ciphertext);
  }
  return absl::OkStatus();
}

void TlsSession::FlushOutput(std::string& ciphertext) {
  BIO* output = SSL_get_wbio(ssl_.get());
  size_t byte_count = BIO_ctrl_pending(output);
  if (byte_count == 0) return;
  const size_t offset = ciphertext.size();
  ciphertext.resize(offset + byte_count);
  CHECK_EQ(BIO_read_ex(output, &ciphertext[offset], byte_count, &byte_count), 1);
}

absl::Status TlsSession::CheckResult(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return absl::OkStatus();
  const auto verify_result = SSL_get_verify_result(ssl_.get());
  if (verify_result == X509_V_OK) return GetTlsError();
  return absl::UnavailableError(absl::StrCat("TLS: certificate verify failed: ",
                                             X509_verify_cert_error_string(verify_result)));
}

}  // namespace flashvec
