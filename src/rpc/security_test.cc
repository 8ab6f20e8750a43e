#include "rpc/security.h"

#include <fstream>

#include <absl/time/clock.h>
#include <gtest/gtest.h>

#include "rpc/address.h"
#include "rpc/certificate_expiry.h"
#include "rpc/testing/loopback_security.h"
#include "rpc/testing/test_certificate.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;

TEST(AddressTest, ParsesNamesAndBothIpVersions) {
  for (const char* address : {"localhost:1", "127.0.0.9:65535", "[::1]:80"}) {
    ASSERT_OK_AND_ASSIGN(const HostPort host_port, ParseHostPort(address));
    EXPECT_EQ(host_port.ToString(), address);
    EXPECT_TRUE(host_port.IsLoopback()) << address;
  }
  for (const char* address :
       {"0.0.0.0:1", "[::]:1", "127.0.0.1.example:1", "localhost.example:1"}) {
    EXPECT_FALSE(ParseHostPort(address).value().IsLoopback()) << address;
  }
}

TEST(AddressTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "host", ":80", "host:", "host:65536", "host:-1", "::1:80", "[]:1",
                              "http://host:80", "unix:/socket"}) {
    EXPECT_THAT(ParseHostPort(address), IsError(StatusCode::kInvalidArgument, "host:port"))
        << address;
  }
}

TEST(SecurityTest, NonLoopbackListenerNeedsTlsAndTokensOrAnOptOut) {
  const TestCertificate certificate;
  const auto check = [](const SecurityOptions& options) {
    return Security::Load(options).value()->CheckListenAddress("0.0.0.0:1");
  };
  SecurityOptions only_tls = certificate.GetOptions();
  only_tls.query_token = only_tls.admin_token = only_tls.cluster_token = "";

  EXPECT_THAT(check({}), IsError(StatusCode::kFailedPrecondition, "0.0.0.0:1"));
  EXPECT_THAT(check(only_tls), IsError(StatusCode::kFailedPrecondition, "tokens"));
  EXPECT_THAT(check({.query_token = kTestQueryToken}),
              IsError(StatusCode::kFailedPrecondition, "tls"));
  EXPECT_OK(check(certificate.GetOptions()));
  EXPECT_OK(check({.allow_insecure = true}));
}

TEST(SecurityTest, NonLoopbackConnectionNeedsTlsOrAnOptOut) {
  const TestCertificate certificate;
  const auto check = [](const SecurityOptions& options) {
    return Security::Load(options).value()->CheckConnectAddress("node.invalid:1");
  };
  EXPECT_THAT(check({}), IsError(StatusCode::kFailedPrecondition, "tls_ca_file"));
  EXPECT_OK(check(certificate.GetOptions()));
  EXPECT_OK(check({.allow_insecure = true}));
}

TEST(SecurityTest, EachTokenGrantsItsOwnRoleAndQueries) {
  const auto security = Security::Load(TestCertificate().GetOptions()).value();
  for (const Role holder : {Role::kQuery, Role::kAdmin, Role::kCluster}) {
    for (const Role required : {Role::kQuery, Role::kAdmin, Role::kCluster}) {
      const bool is_granted = required == holder || required == Role::kQuery;
      EXPECT_EQ(security->AuthorizeHeader("Bearer " + security->GetToken(holder), required).code(),
                is_granted ? StatusCode::kOk : StatusCode::kPermissionDenied);
    }
  }
}

TEST(SecurityTest, RefusesMissingAndUnknownTokens) {
  const std::string token = kTestQueryToken;
  const auto security = Security::Load({.query_token = token}).value();
  for (const std::string& header : {std::string(), std::string("Bearer "), token, "Basic " + token,
                                    "Bearer " + token + "x", "Bearer " + token.substr(0, 18)}) {
    const absl::Status status = security->AuthorizeHeader(header, Role::kQuery);
    EXPECT_EQ(status.code(), StatusCode::kUnauthenticated) << header;
    EXPECT_THAT(status.message(), testing::Not(testing::HasSubstr("0123")));
  }
  EXPECT_EQ(security->AuthorizeHeader("", Role::kAdmin).code(), StatusCode::kUnauthenticated);
}

TEST(SecurityTest, WithoutTokensEveryCallerHasEveryRole) {
  EXPECT_OK(CreateLoopbackSecurity()->AuthorizeHeader("", Role::kAdmin));
  EXPECT_OK(CreateLoopbackSecurity()->AuthorizeHeader("", Role::kCluster));
}

TEST(SecurityTest, RefusesInvalidTokensWithoutPrintingThem) {
  for (const SecurityOptions& options :
       {SecurityOptions{.admin_token = "0123"},
        SecurityOptions{.admin_token = "0123456789 0123456789"},
        SecurityOptions{.query_token = kTestAdminToken, .admin_token = kTestAdminToken}}) {
    const absl::Status status = Security::Load(options).status();
    EXPECT_THAT(status, IsError(StatusCode::kInvalidArgument, "admin_token"));
    EXPECT_THAT(status.message(), testing::Not(testing::HasSubstr("0123")));
  }
}

TEST(SecurityTest, NamesTheInvalidTlsFile) {
  const TestCertificate certificate;
  const TestCertificate other_certificate;
  SecurityOptions options = certificate.GetOptions();
  options.tls_key_file = other_certificate.GetOptions().tls_key_file;
  EXPECT_THAT(Security::Load(options), IsError(StatusCode::kInvalidArgument, "tls_key_file"));
  options.tls_key_file.clear();
  EXPECT_THAT(Security::Load(options), IsError(StatusCode::kInvalidArgument, "together"));

  std::ofstream(options.tls_ca_file) << "not a certificate";
  EXPECT_THAT(Security::Load({.tls_ca_file = options.tls_ca_file}),
              IsError(StatusCode::kInvalidArgument, "tls_ca_file"));
  EXPECT_THAT(Security::Load({.tls_ca_file = options.tls_ca_file.string() + ".missing"}),
              IsError(StatusCode::kInvalidArgument, "missing, unreadable"));
}

TEST(SecurityTest, AcceptedTokenGrantsOnlyItsRoleAndIsNotPresented) {
  const std::string new_token = "new-admin-token-0123456789";
  SecurityOptions options{.admin_token = kTestAdminToken, .accepted_admin_tokens = {new_token}};
  ASSERT_OK_AND_ASSIGN(const auto security, Security::Load(options));
  EXPECT_EQ(security->GetToken(Role::kAdmin), kTestAdminToken);
  for (const std::string& token : {options.admin_token, new_token}) {
    EXPECT_OK(security->AuthorizeHeader("Bearer " + token, Role::kAdmin));
    EXPECT_EQ(security->AuthorizeHeader("Bearer " + token, Role::kCluster).code(),
              StatusCode::kPermissionDenied);
  }

  options.query_token = new_token;
  EXPECT_THAT(Security::Load(options), IsError(StatusCode::kInvalidArgument, "must differ"));
  options.accepted_admin_tokens = {""};
  EXPECT_THAT(Security::Load(options),
              IsError(StatusCode::kInvalidArgument, "accepted_admin_tokens must have 16"));
  EXPECT_THAT(Security::Load({.accepted_admin_tokens = {new_token}}),
              IsError(StatusCode::kInvalidArgument, "requires admin_token"));
}

TEST(SecurityTest, ChainExpiresWithItsEarliestCertificateAndAuthoritiesWithTheLatest) {
  const TestCertificate valid;
  const TestCertificate expired("DNS:localhost", nullptr, std::chrono::seconds(-60));
  const auto check_expiry = [](const SecurityOptions& options) {
    return CheckCertificateExpiry(ListCertificateExpiries(*Security::Load(options).value()));
  };
  EXPECT_OK(check_expiry({}));
  EXPECT_OK(check_expiry(valid.GetOptions()));
  EXPECT_THAT(check_expiry({.tls_ca_file = expired.GetOptions().tls_ca_file}),
              IsError(StatusCode::kFailedPrecondition, "tls_ca_file expired at 20"));

  std::ofstream(valid.GetOptions().tls_certificate_file, std::ios::app)
      << std::ifstream(expired.GetOptions().tls_certificate_file).rdbuf();
  EXPECT_OK(check_expiry({.tls_ca_file = valid.GetOptions().tls_certificate_file}));
  EXPECT_THAT(check_expiry(valid.GetOptions()),
              IsError(StatusCode::kFailedPrecondition, "tls_certificate_file expired"));
}

TEST(SecurityTest, RootDoesNotHideTheExpiryOfItsIntermediateAuthority) {
  const TestCertificate root;
  const TestCertificate intermediate("DNS:localhost", &root, std::chrono::hours(1));
  const std::filesystem::path path = root.GetOptions().tls_ca_file;
  std::ofstream(path, std::ios::app)
      << std::ifstream(intermediate.GetOptions().tls_ca_file).rdbuf();
  const auto get_authority_expiry = [&](const TestCertificate& issuer) {
    const TestCertificate host("DNS:localhost", &issuer);
    SecurityOptions options = host.GetOptions();
    options.tls_ca_file = path;
    return ListCertificateExpiries(*Security::Load(options).value()).at(1).expiry_time;
  };
  EXPECT_LT(get_authority_expiry(intermediate), absl::Now() + absl::Hours(2));
  EXPECT_GT(get_authority_expiry(root), absl::Now() + absl::Hours(2));
}

}  // namespace
}  // namespace flashvec
