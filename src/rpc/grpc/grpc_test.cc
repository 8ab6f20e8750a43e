// Tests of GrpcServer and CreateGrpcChannel together.

#include <gtest/gtest.h>

#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/testing/test_certificate.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;

constexpr Duration kTimeout = std::chrono::seconds(120);

class AdminOnlyService : public v1::SearchService::Service {
 public:
  explicit AdminOnlyService(const SecurityOptions& options)
      : security(Security::Load(options).value()) {}

  grpc::Status Search(grpc::ServerContext* context, const v1::SearchRequest*,
                      v1::SearchResponse*) override {
    return ToGrpcStatus(AuthorizeCall(*security, *context, Role::kAdmin));
  }

  const std::shared_ptr<const Security> security;
};

absl::Status Call(const GrpcServer& server, const SecurityOptions& options,
                  std::optional<Role> role, const v1::SearchRequest& request = {}) {
  ASSIGN_OR_RETURN(const auto channel,
                   CreateGrpcChannel(server.address(), *Security::Load(options).value(), role));
  grpc::ClientContext context;
  SetCallTimeout(context, kTimeout);
  v1::SearchResponse response;
  return FromGrpcStatus(v1::SearchService::NewStub(channel)->Search(&context, request, &response));
}

TEST(GrpcTest, EnforcesTokensWithAndWithoutTls) {
  const TestCertificate certificate;
  const SecurityOptions plaintext{.query_token = kTestQueryToken,
                                  .admin_token = kTestAdminToken,
                                  .cluster_token = kTestClusterToken};
  for (SecurityOptions options : {plaintext, certificate.GetOptions()}) {
    AdminOnlyService service(options);
    ASSERT_OK_AND_ASSIGN(const auto server, GrpcServer::Start({}, *service.security, {&service}));
    EXPECT_OK(Call(*server, options, Role::kAdmin));
    EXPECT_EQ(Call(*server, options, Role::kQuery).code(), StatusCode::kPermissionDenied);
    EXPECT_EQ(Call(*server, options, Role::kCluster).code(), StatusCode::kPermissionDenied);
    EXPECT_EQ(Call(*server, options, std::nullopt).code(), StatusCode::kUnauthenticated);
    options.admin_token += "x";
    EXPECT_EQ(Call(*server, options, Role::kAdmin).code(), StatusCode::kUnauthenticated);
  }
}

TEST(GrpcTest, RefusesPlaintextAndUntrustedCertificates) {
  const TestCertificate certificate;
  AdminOnlyService service(certificate.GetOptions());
  ASSERT_OK_AND_ASSIGN(const auto server, GrpcServer::Start({}, *service.security, {&service}));
  EXPECT_EQ(Call(*server, {.admin_token = kTestAdminToken}, Role::kAdmin).code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(Call(*server, TestCertificate().GetOptions(), Role::kAdmin).code(),
            StatusCode::kUnavailable);
}

TEST(GrpcTest, RefusesOversizedRequestsAndAUsedPort) {
  AdminOnlyService service({});
  ASSERT_OK_AND_ASSIGN(const auto server, GrpcServer::Start({.max_request_bytes = 1000},
                                                            *service.security, {&service}));
  v1::SearchRequest request;
  request.mutable_query()->Resize(1000, 1);
  EXPECT_EQ(Call(*server, {}, Role::kAdmin, request).code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(GrpcServer::Start({.address = server->address()}, *service.security, {}),
              IsError(StatusCode::kUnavailable, server->address()));
}

// The size limit applies only to a request that has been received.
TEST(GrpcTest, RefusesAMissingTokenBeforeItReceivesTheRequest) {
  const TestCertificate certificate;
  const SecurityOptions options = certificate.GetOptions();
  AdminOnlyService service(options);
  ASSERT_OK_AND_ASSIGN(const auto server, GrpcServer::Start({.max_request_bytes = 1000},
                                                            *service.security, {&service}));
  v1::SearchRequest request;
  request.mutable_query()->Resize(1000, 1);
  EXPECT_EQ(Call(*server, options, std::nullopt, request).code(), StatusCode::kUnauthenticated);
  EXPECT_EQ(Call(*server, options, Role::kAdmin, request).code(), StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace flashvec
