#include "control/builds/live_traffic.h"

#include "flashvec/internal/audit_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// Has kPageCount pages of one answer each.
class PagedAuditService final : public pb::AuditService::Service {
 public:
  static constexpr int kPageCount = 3;

  explicit PagedAuditService(bool fails_last_page) : fails_last_page_(fails_last_page) {}

  grpc::Status TakeAnswers(grpc::ServerContext* /*context*/, const pb::TakeAnswersRequest* request,
                           pb::AnswerSample* page) override {
    EXPECT_GT(request->page_bytes(), 0);
    EXPECT_LE(request->page_bytes(), 128 << 10);
    page->set_population_size(kPageCount);
    page->add_answers()->set_k(request->page_token() + 1);
    if (request->page_token() + 1 == kPageCount) {
      return fails_last_page_ ? grpc::Status::CANCELLED : grpc::Status::OK;
    }
    page->set_next_page_token(request->page_token() + 1);
    return grpc::Status::OK;
  }

 private:
  const bool fails_last_page_;
};

TEST(LiveTrafficTest, TakesTheAnswersOfANodeInSmallPagesAndOnlyAsAWhole) {
  ASSERT_OK_AND_ASSIGN(const auto security, Security::Load({}));
  for (const bool fails_last_page : {false, true}) {
    PagedAuditService service(fails_last_page);
    ASSERT_OK_AND_ASSIGN(const auto server, GrpcServer::Start({}, *security, {&service}));
    ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open({.uri = testing::TempDir()}));
    v1::ClusterStatus cluster;
    cluster.add_nodes()->mutable_addresses()->set_grpc(server->address());
    pb::TakeAnswersRequest request;
    request.set_max_answer_count(100);
    LiveTraffic traffic(security, /*fleet=*/nullptr, *store);
    // On a loaded machine, the first call can exceed the timeout of one second.
    pb::AnswerSample sample;
    for (int attempt = 0; attempt < 10 && sample.answers().empty(); ++attempt) {
      sample = traffic.TakeAnswers(cluster, request);
    }
    EXPECT_EQ(sample.answers_size(), fails_last_page ? 0 : PagedAuditService::kPageCount);
  }
}

}  // namespace
}  // namespace flashvec
