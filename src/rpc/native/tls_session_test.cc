#include "rpc/native/tls_session.h"

#include <array>

#include <gtest/gtest.h>

#include "rpc/testing/test_certificate.h"
#include "rpc/tls_material.h"
#include "util/status_macros.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

absl::Status TransferOutput(TlsSession& sender, TlsSession& receiver) {
  std::string ciphertext;
  sender.FlushOutput(ciphertext);
  receiver.AddInput(ciphertext);
  std::array<char, 16> plaintext{};
  return receiver.Decrypt(plaintext).status();
}

absl::Status RunHandshake(const TestCertificate& authority, const TestCertificate& certificate) {
  TlsSession client(*Security::Load(authority.GetOptions()).value()->tls().client_context);
  const auto server_security = Security::Load(certificate.GetOptions()).value();
  TlsSession server(*server_security->tls().server_context);
  RETURN_IF_ERROR(client.StartAsClient("localhost"));
  RETURN_IF_ERROR(TransferOutput(client, server));
  RETURN_IF_ERROR(TransferOutput(server, client));
  EXPECT_TRUE(client.IsHandshakeComplete());
  return absl::OkStatus();
}

TEST(TlsSessionTest, TrustsAnIntermediateAuthorityButNotItsSibling) {
  const TestCertificate root("DNS:root.invalid");
  const TestCertificate intermediate("DNS:intermediate.invalid", &root);
  const TestCertificate sibling("DNS:sibling.invalid", &root);
  const TestCertificate leaf("DNS:localhost", &intermediate);
  EXPECT_OK(RunHandshake(intermediate, leaf));
  EXPECT_THAT(RunHandshake(sibling, leaf), IsError(absl::StatusCode::kUnavailable, "issuer"));
}

TEST(TlsSessionTest, ReportsAnExpiredCertificate) {
  const TestCertificate root("DNS:root.invalid");
  const TestCertificate leaf("DNS:localhost", &root, std::chrono::seconds(-60));
  EXPECT_THAT(RunHandshake(root, leaf), IsError(absl::StatusCode::kUnavailable, "has expired"));
}

TEST(TlsSessionTest, SendsAHostNameButNoIpAddressAsTheServerName) {
  const auto security = Security::Load(TestCertificate().GetOptions()).value();
  for (const std::string host : {"localhost", "127.0.0.1"}) {
    TlsSession client(*security->tls().client_context);
    ASSERT_OK(client.StartAsClient(host));
    std::string client_hello;
    client.FlushOutput(client_hello);
    EXPECT_EQ(client_hello.find(host) != std::string::npos, host == "localhost");
  }
}

}  // namespace
}  // namespace flashvec
