#include <array>
#include <atomic>
#include <future>
#include <mutex>
#include <set>

#include <gmock/gmock.h>

#include "client/client.h"
#include "client/testing/fake_node.h"
#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "flashvec/v1/row_service.pb.h"
#include "flashvec/v1/write_service.pb.h"
#include "util/reserved_port.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using WriteHandler = std::function<void(const v1::WriteRequest& request, ServerCall call)>;

constexpr std::chrono::seconds kTimeout{120};
constexpr std::array<uint64_t, 2> kIds = {17, UINT64_MAX};
constexpr std::array<float, 4> kVectors = {1, 2, 3, 4};
constexpr WriteBatch kBatch{
    .index = "items", .ids = kIds, .vectors = kVectors, .timeout = kTimeout};
constexpr uint64_t kWriteRevision = 5;
constexpr uint64_t kHeadRevision = 9;

void Acknowledge(const v1::WriteRequest&, ServerCall call) {
  v1::WriteResponse response;
  response.set_revision(kWriteRevision);
  call.Reply(response);
}

void AnswerAtMinRevision(const v1::SearchRequest& request, ServerCall call) {
  v1::SearchResponse response = CreateFakeAnswer(request.k());
  response.set_revision(request.min_revision());
  call.Reply(response);
}

FakeNode StartNode(WriteHandler upsert, const SecurityOptions& security = {},
                   FakeNode::Handler search = AnswerAtMinRevision) {
  const auto parse_upsert = [upsert = std::move(upsert)](size_t, std::string_view bytes,
                                                         ServerCall call) {
    v1::WriteRequest request;
    ASSERT_TRUE(request.ParseFromString(bytes));
    upsert(request, std::move(call));
  };
  const auto get_revision = [](size_t, std::string_view, ServerCall call) {
    v1::GetRevisionResponse response;
    response.set_revision(kHeadRevision);
    call.Reply(response);
  };
  const auto get_node_key = [](size_t, std::string_view, ServerCall call) {
    call.Reply(pb::GetNodeKeyResponse());
  };
  return FakeNode(std::move(search), security,
                  {{pb::NODE_METHOD_UPSERT, Role::kWrite, parse_upsert},
                   {pb::NODE_METHOD_GET_REVISION, Role::kQuery, get_revision},
                   {pb::NODE_METHOD_GET_NODE_KEY, Role::kQuery, get_node_key}});
}

SearchResult SearchIndex(Client& client, std::string_view index, uint64_t min_revision = 0) {
  return client.Search({.index = index, .k = 1, .timeout = kTimeout, .min_revision = min_revision});
}

TEST(WriteSenderTest, SendsEveryField) {
  std::promise<v1::WriteRequest> promise;
  const FakeNode node = StartNode([&](const v1::WriteRequest& request, ServerCall call) {
    promise.set_value(request);
    Acknowledge(request, std::move(call));
  });
  const std::vector<AttributeArray> attributes = {{"price", {int64_t{-3}, int64_t{4}}},
                                                  {"country", {std::nullopt, "us"}},
                                                  {"active", {true, false}},
                                                  {"seller", {std::nullopt, std::nullopt}}};
  WriteBatch batch = kBatch;
  batch.attributes = attributes;
  batch.has_signed_ids = true;
  batch.model_tag = "tag";
  batch.request_id = "call-1";
  EXPECT_EQ(Client({.addresses = {node.address()}}).Upsert(batch).revision, kWriteRevision);

  const v1::WriteRequest request = promise.get_future().get();
  EXPECT_EQ(request.model_tag(), "tag");
  EXPECT_EQ(request.request_id(), "call-1");
  EXPECT_THAT(request.ids(), ElementsAre(17, UINT64_MAX));
  EXPECT_TRUE(request.has_signed_ids());
  EXPECT_EQ(request.dimension(), 2U);
  EXPECT_THAT(request.vectors(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(request.attributes(0).int_values(), ElementsAre(-3, 4));
  EXPECT_THAT(request.attributes(1).is_null(), ElementsAre(true, false));
  EXPECT_THAT(request.attributes(1).string_sizes(), ElementsAre(0, 2));
  EXPECT_EQ(request.attributes(1).string_data(), "us");
  EXPECT_THAT(request.attributes(2).bool_values(), ElementsAre(true, false));
  EXPECT_THAT(request.attributes(3).is_null(), ElementsAre(true, true));
}

TEST(WriteSenderTest, RefusesInconsistentAndOversizedBatchesWithoutSending) {
  const FakeNode node = StartNode([](const v1::WriteRequest&, ServerCall) { ADD_FAILURE(); });
  Client client({.addresses = {node.address()}});
  const auto expect_refusal = [&](const WriteBatch& batch, const std::string& message) {
    const WriteResult result = client.Upsert(batch);
    EXPECT_EQ(result.code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(result.error_message, HasSubstr(message));
  };
  const AttributeArray mixed_types{"price", {int64_t{1}, "2"}};
  const AttributeArray one_value{"price", {int64_t{1}}};
  expect_refusal({.ids = kIds, .attributes = {&mixed_types, 1}}, "row 1, attribute 'price'");
  expect_refusal({.ids = kIds, .attributes = {&one_value, 1}}, "1 values for 2 ids");
  expect_refusal({.ids = kIds, .vectors = std::span(kVectors).first(3)}, "vectors has 3 values");
  expect_refusal({.vectors = kVectors}, "the 0 ids");
  expect_refusal({.ids = std::vector<uint64_t>(10'001)}, "10001 rows");
  expect_refusal({.ids = kIds, .vectors = std::vector<float>(16 << 20)}, "bytes");
}

TEST(WriteSenderTest, SearchesRequireTheHighestRevisionOfTheirIndex) {
  const FakeNode node = StartNode(Acknowledge);
  Client client({.addresses = {node.address()}});
  ASSERT_TRUE(client.Upsert(kBatch).ok());
  EXPECT_EQ(SearchIndex(client, "items").revision, kWriteRevision);
  EXPECT_EQ(client.GetRevision("items").revision, kHeadRevision);
  ASSERT_TRUE(client.Upsert(kBatch).ok());
  EXPECT_EQ(SearchIndex(client, "items").revision, kHeadRevision);
  EXPECT_EQ(SearchIndex(client, "items", 20).revision, 20U);
  EXPECT_EQ(SearchIndex(client, "items", 1).revision, 20U);
  EXPECT_EQ(SearchIndex(client, "other").revision, 0U);
}

TEST(WriteSenderTest, LargeWriteOfASearchingClientWaitsUntilTheNodeHasAppliedIt) {
  std::atomic<uint64_t> awaited_revision = 0;
  const auto reply = [](size_t, std::string_view, ServerCall call) {
    Acknowledge({}, std::move(call));
  };
  const auto get = [&](size_t, std::string_view bytes, ServerCall call) {
    v1::GetRequest request;
    ASSERT_TRUE(request.ParseFromString(bytes));
    awaited_revision = request.min_revision();
    call.Fail(absl::UnavailableError("the node is still behind"));
  };
  const FakeNode node(AnswerAtMinRevision, {},
                      {{pb::NODE_METHOD_DELETE, Role::kWrite, reply},
                       {pb::NODE_METHOD_GET_NODE_KEY, Role::kQuery, reply},
                       {pb::NODE_METHOD_GET, Role::kQuery, get}});
  Client client({.addresses = {node.address()}, .discover_nodes = false});
  const std::vector<uint64_t> ids(1000);
  const WriteBatch large_batch{.index = "items", .ids = ids, .timeout = kTimeout};
  ASSERT_TRUE(client.Delete(large_batch).ok());
  EXPECT_EQ(awaited_revision, 0U);

  ASSERT_TRUE(SearchIndex(client, "items").ok());
  ASSERT_TRUE(client.Delete({.index = "items", .ids = kIds, .timeout = kTimeout}).ok());
  EXPECT_EQ(awaited_revision, 0U);
  // The client records its searches on another thread.
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(client.Delete(large_batch).ok());
    return awaited_revision == kWriteRevision;
  }));
}

TEST(WriteSenderTest, RejectsAnAnswerWithoutTheOwnWrite) {
  const FakeNode node = StartNode(Acknowledge, {}, [](const v1::SearchRequest&, ServerCall call) {
    call.Reply(CreateFakeAnswer(1));
  });
  Client client({.addresses = {node.address()}});
  ASSERT_TRUE(client.Upsert(kBatch).ok());
  EXPECT_EQ(SearchIndex(client, "items").code, ErrorCode::kUnavailable);
}

TEST(WriteSenderTest, RetriesCarryOneRequestId) {
  std::mutex mutex;
  std::multiset<std::string> request_ids;
  const auto refuse_seven_times = [&](const v1::WriteRequest& request, ServerCall call) {
    const std::lock_guard lock(mutex);
    request_ids.insert(request.request_id());
    if (request_ids.size() > 7) return Acknowledge(request, std::move(call));
    call.Fail(absl::UnavailableError("there is no leader"));
  };
  const FakeNode first = StartNode(refuse_seven_times);
  const FakeNode second = StartNode(refuse_seven_times);
  EXPECT_TRUE(Client({.addresses = {first.address(), second.address()}}).Upsert(kBatch).ok());
  const std::lock_guard lock(mutex);
  EXPECT_NE(*request_ids.begin(), "");
  EXPECT_EQ(*request_ids.begin(), *request_ids.rbegin());
}

TEST(WriteSenderTest, FailsOverFromDeadAndPausedNodes) {
  const ReservedPort dead_port;
  std::promise<void> resumption;
  std::atomic<bool> is_paused = false;
  const FakeNode paused = StartNode(
      [&, resumed = resumption.get_future().share()](const v1::WriteRequest&, ServerCall) {
        is_paused = true;
        resumed.wait_for(2 * kTimeout);
      });
  const FakeNode healthy = StartNode(Acknowledge);
  Client client({.addresses = {dead_port.GetAddress(), paused.address(), healthy.address()}});
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(client.Upsert(kBatch).ok());
    return is_paused.load();
  }));
  resumption.set_value();
}

TEST(WriteSenderTest, TimeoutOfARetryKeepsTheEarlierCause) {
  std::atomic<int> request_count = 0;
  const FakeNode node = StartNode([&](const v1::WriteRequest&, ServerCall call) {
    call.Fail(request_count++ == 0 ? absl::UnavailableError("the log is damaged")
                                   : absl::DeadlineExceededError("the timeout has passed"));
  });
  Client client({.addresses = {node.address()}});
  ASSERT_TRUE(client.GetRevision("items").ok());
  WriteBatch batch = kBatch;
  batch.timeout = std::chrono::seconds(2);
  const WriteResult result = client.Upsert(batch);
  EXPECT_EQ(result.code, ErrorCode::kUnavailable);
  EXPECT_THAT(result.error_message, HasSubstr("is unknown: the log is damaged"));
}

TEST(WriteSenderTest, DistinguishesARefusalFromAnUnknownOutcome) {
  std::atomic<int> request_count = 0;
  const FakeNode node = StartNode([&](const v1::WriteRequest&, ServerCall call) {
    call.Fail(request_count++ == 0 ? absl::UnavailableError("the store timed out")
                                   : absl::ResourceExhaustedError("the budget is full"));
  });
  Client client({.addresses = {node.address()}});
  WriteBatch batch = kBatch;
  batch.request_id = "call-1";
  const WriteResult result = client.Upsert(batch);
  EXPECT_EQ(result.code, ErrorCode::kUnknown);
  EXPECT_THAT(result.error_message, HasSubstr("'call-1' is unknown: the budget is full"));
  EXPECT_EQ(client.Upsert(batch).code, ErrorCode::kResourceExhausted);

  const ReservedPort dead_port;
  batch.timeout = std::chrono::milliseconds(100);
  const WriteResult unsent_result = Client({.addresses = {dead_port.GetAddress()}}).Upsert(batch);
  EXPECT_FALSE(unsent_result.ok());
  EXPECT_THAT(unsent_result.error_message, Not(HasSubstr("unknown")));
}

TEST(WriteSenderTest, AnInvalidRetryLeavesTheOutcomeUnknown) {
  std::atomic<int> request_count = 0;
  const FakeNode node = StartNode([&](const v1::WriteRequest&, ServerCall call) {
    call.Fail(request_count++ == 0 ? absl::UnavailableError("the store timed out")
                                   : absl::InvalidArgumentError("there is no such attribute"));
  });
  Client client({.addresses = {node.address()}});
  EXPECT_TRUE(client.Upsert(kBatch).is_outcome_unknown);
  const WriteResult result = client.Upsert(kBatch);
  EXPECT_EQ(result.code, ErrorCode::kInvalidArgument);
  EXPECT_FALSE(result.is_outcome_unknown);
}

TEST(WriteSenderTest, AnAcknowledgementThatIsReadAfterTheDeadlineIsNoRefusal) {
  constexpr std::chrono::seconds kShortTimeout(1);
  const FakeNode node = StartNode(Acknowledge);
  Client client({.addresses = {node.address()}});
  ASSERT_TRUE(client.Upsert(kBatch).ok());
  std::promise<WriteResult> promise;
  WriteBatch batch = kBatch;
  batch.timeout = kShortTimeout;
  // The first callback blocks the sender's thread while the second write is acknowledged.
  client.WriteAsync(WriteOperation::kUpsert, kBatch,
                    [&](const WriteResult&) { std::this_thread::sleep_for(2 * kShortTimeout); });
  client.WriteAsync(WriteOperation::kUpsert, batch,
                    [&](const WriteResult& result) { promise.set_value(result); });
  const WriteResult result = promise.get_future().get();
  EXPECT_TRUE(result.ok() || result.is_outcome_unknown || result.attempt_count == 0)
      << result.error_message;
}

TEST(WriteSenderTest, PresentsTheWriteTokenOrElseTheToken) {
  const std::string query_token(kMinTokenBytes, 'q');
  const std::string write_token(kMinTokenBytes, 'w');
  const FakeNode node =
      StartNode(Acknowledge, {.query_token = query_token, .write_token = write_token});
  ClientOptions options{.addresses = {node.address()}, .token = write_token};
  EXPECT_TRUE(Client(options).Upsert(kBatch).ok());
  options.token = query_token;
  EXPECT_EQ(Client(options).Upsert(kBatch).code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(Client(options).GetRevision("items").ok());
  options.write_token = write_token;
  EXPECT_TRUE(Client(options).Upsert(kBatch).ok());
  options.write_token += "x";
  EXPECT_EQ(Client(options).Upsert(kBatch).code, ErrorCode::kUnauthenticated);
}

TEST(WriteSenderTest, DestructionCancelsPendingWrites) {
  const FakeNode node = StartNode([](const v1::WriteRequest&, ServerCall call) {
    call.Fail(absl::UnavailableError("there is no leader"));
  });
  ErrorCode code = ErrorCode::kOk;
  Client({.addresses = {node.address()}})
      .WriteAsync(WriteOperation::kUpsert, kBatch,
                  [&](const WriteResult& result) { code = result.code; });
  EXPECT_EQ(code, ErrorCode::kCancelled);
}

}  // namespace
}  // namespace flashvec
