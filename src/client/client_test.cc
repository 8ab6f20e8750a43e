#include "client/client.h"

#include <array>
#include <atomic>
#include <future>
#include <optional>
#include <stdexcept>
#include <thread>

#include <gmock/gmock.h>

#include "client/testing/fake_node.h"
#include "rpc/testing/test_certificate.h"
#include "util/reserved_port.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr std::chrono::seconds kTimeout{120};
constexpr std::array<float, 2> kVector = {1, 2};
constexpr SearchQuery kQuery{.index = "items", .vector = kVector, .k = 3, .timeout = kTimeout};

void Answer(const v1::SearchRequest& request, ServerCall call) {
  call.Reply(CreateFakeAnswer(request.k()));
}

FakeNode::Handler CreateRefusal(const absl::Status& error) {
  return [error](const v1::SearchRequest&, ServerCall call) { call.Fail(error); };
}

// Keeps each call unanswered until it is cancelled, and counts the cancellations.
FakeNode::Handler CreateHold(std::atomic<int>& cancel_count) {
  return [&cancel_count](const v1::SearchRequest&, ServerCall call) {
    const auto pending_call = std::make_shared<ServerCall>(std::move(call));
    pending_call->SetCancelCallback([pending_call, &cancel_count] { ++cancel_count; });
  };
}

// Runs `count` concurrent queries and returns how many ended with `code`.
int CountResults(Client& client, int count, ErrorCode code) {
  std::atomic<int> finished_count = 0;
  std::atomic<int> match_count = 0;
  for (int i = 0; i < count; ++i) {
    client.SearchAsync(kQuery, [&](const SearchResult& result) {
      match_count += result.code == code;
      ++finished_count;
    });
  }
  EXPECT_TRUE(WaitUntil([&] { return finished_count == count; }, 2 * kTimeout));
  return match_count;
}

// Completes `request` with the fields of kQuery.
SearchResult SearchWithMessage(Client& client, v1::SearchRequest request) {
  request.set_index(kQuery.index);
  request.set_k(kQuery.k);
  request.set_timeout_us(kQuery.timeout.count());
  const auto promise = std::make_shared<std::promise<SearchResult>>();
  std::future<SearchResult> future = promise->get_future();
  client.SearchSerialized(request.SerializeAsString(), [promise](SearchResult result) {
    promise->set_value(std::move(result));
  });
  return future.get();
}

TEST(ClientTest, SendsEveryFieldOverTlsAndReturnsTheAnswer) {
  const TestCertificate certificate;
  const FakeNode node(
      [](const v1::SearchRequest& request, ServerCall call) {
        EXPECT_EQ(request.index(), "items");
        EXPECT_EQ(request.model_tag(), "tag");
        EXPECT_THAT(request.query(), testing::ElementsAre(1, 2));
        EXPECT_THAT(request.exclude_ids(), testing::ElementsAre(9));
        EXPECT_THAT(request.timeout_us(),
                    testing::AllOf(testing::Gt(0U), testing::Lt(120'000'000U)));
        Answer(request, std::move(call));
      },
      certificate.GetOptions());
  ClientOptions options{.addresses = {node.address()},
                        .token = kTestQueryToken,
                        .tls_ca_file = certificate.GetOptions().tls_ca_file};
  const uint64_t excluded_id = 9;
  SearchQuery query = kQuery;
  query.model_tag = "tag";
  query.exclude_ids = {&excluded_id, 1};

  const SearchResult result = Client(options).Search(query);
  ASSERT_TRUE(result.ok()) << result.error_message;
  EXPECT_THAT(result.ids, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(result.distances, testing::ElementsAre(0, 0.5, 1));
  EXPECT_EQ(result.version, 7U);
  EXPECT_EQ(result.drive_reads, 3U);

  options.token.clear();
  EXPECT_EQ(GetErrorCodeName(Client(options).Search(query).code), "UNAUTHENTICATED");
}

TEST(ClientTest, ThrowsForInvalidOptions) {
  EXPECT_THROW(Client({}), std::invalid_argument);
  EXPECT_THROW(Client({.addresses = {"no port"}}), std::invalid_argument);
  EXPECT_THROW(Client({.addresses = {"127.0.0.1:1"}, .thread_count = 0}), std::invalid_argument);
}

TEST(ClientTest, SpreadsQueriesOverNodesAndThreads) {
  const FakeNode first(Answer);
  const FakeNode second(Answer);
  Client client({.addresses = {first.address(), second.address()}, .thread_count = 2});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_EQ(CountResults(client, 500, ErrorCode::kOk), 500);
    return first.request_count() > 200 && second.request_count() > 200;
  }));
}

TEST(ClientTest, SkipsNodesThatAreDown) {
  const std::array<ReservedPort, 4> ports;
  ClientOptions options;
  for (const ReservedPort& port : ports) options.addresses.push_back(port.GetAddress());
  EXPECT_EQ(Client(options).Search(kQuery).code, ErrorCode::kUnavailable);
  EXPECT_FALSE(Client(options).WaitUntilConnected(milliseconds(5)));

  const FakeNode node(Answer);
  options.addresses.push_back(node.address());
  Client client(options);
  EXPECT_EQ(CountResults(client, 1000, ErrorCode::kOk), 1000);
}

TEST(ClientTest, RepeatsTheQueriesOfAKilledNode) {
  std::atomic<int> cancel_count = 0;
  FakeNode killed(CreateHold(cancel_count));
  const FakeNode healthy(Answer);
  Client client({.addresses = {killed.address(), healthy.address()}});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  auto answer_count = std::async([&] { return CountResults(client, 1000, ErrorCode::kOk); });
  EXPECT_TRUE(WaitUntil([&] { return killed.request_count() > 0; }));
  killed.Stop();
  EXPECT_EQ(answer_count.get(), 1000);
}

TEST(ClientTest, AvoidsAPausedNodeUntilItResponds) {
  // The node pauses with a query in progress. An idle node's pause may be noticed before any query.
  std::promise<void> resumption;
  const FakeNode paused([resumed = resumption.get_future().share()](
                            const v1::SearchRequest& request, ServerCall call) {
    resumed.wait_for(kTimeout);
    Answer(request, std::move(call));
  });
  const FakeNode healthy(Answer);
  Client client({.addresses = {paused.address(), healthy.address()}});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  int repeated_count = 0;
  const auto search = [&] {
    const SearchResult result = client.Search(kQuery);
    EXPECT_TRUE(result.ok()) << result.error_message;
    repeated_count += result.attempt_count > 1;
  };
  EXPECT_TRUE(WaitUntil([&] {
    search();
    return paused.request_count() > 0;
  }));
  for (int i = 0; i < 200; ++i) search();
  EXPECT_GE(repeated_count, 1);
  EXPECT_LE(repeated_count, 20);

  resumption.set_value();
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_EQ(CountResults(client, 50, ErrorCode::kOk), 50);
    return paused.request_count() > 50;
  }));
}

TEST(ClientTest, RetriesUnavailableOnAnotherNode) {
  const FakeNode refusing(CreateRefusal(absl::UnavailableError("catching up")));
  const FakeNode healthy(Answer);
  Client client({.addresses = {refusing.address(), healthy.address()}});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  EXPECT_EQ(CountResults(client, 100, ErrorCode::kOk), 100);
  EXPECT_GT(refusing.request_count(), 0);
}

TEST(ClientTest, RetriesAddABoundedLoad) {
  const FakeNode first(CreateRefusal(absl::UnavailableError("no replica")));
  const FakeNode second(CreateRefusal(absl::UnavailableError("no replica")));
  Client client({.addresses = {first.address(), second.address()}});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  EXPECT_EQ(CountResults(client, 5000, ErrorCode::kUnavailable), 5000);
  EXPECT_LE(first.request_count() + second.request_count(), 5000 + 500 + 256);
}

TEST(ClientTest, DoesNotRetryOverloadWithoutARouteOrBadInput) {
  for (const absl::Status& error :
       {absl::ResourceExhaustedError("overloaded"), absl::InvalidArgumentError("k is 0")}) {
    const FakeNode first(CreateRefusal(error));
    const FakeNode second(CreateRefusal(error));
    Client client({.addresses = {first.address(), second.address()}});
    // A node that is descheduled for a few milliseconds causes a hedge.
    EXPECT_TRUE(WaitUntil([&] {
      const SearchResult result = client.Search(kQuery);
      EXPECT_EQ(static_cast<int>(result.code), error.raw_code());
      EXPECT_EQ(result.error_message, error.message());
      return result.attempt_count == 1;
    }));
  }
}

TEST(ClientTest, RequestAboveTheMessageLimitIsAnInvalidArgument) {
  const FakeNode node(Answer);
  Client client({.addresses = {node.address()}});
  const std::vector<uint64_t> ids(3 << 20, UINT64_MAX);
  SearchQuery query = kQuery;
  query.exclude_ids = ids;
  const SearchResult result = client.Search(query);
  EXPECT_EQ(result.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(result.error_message, testing::HasSubstr("3145728 exclude_ids"));
}

TEST(ClientTest, NoRequestNearTheMessageLimitIsReportedAsOverload) {
  const FakeNode node(Answer);
  Client client({.addresses = {node.address()}});
  const std::vector<uint64_t> ids(2 << 20, UINT64_MAX);
  SearchQuery query = kQuery;
  query.timeout = std::chrono::seconds(60);
  // The model tag covers the sizes between two counts of ids.
  const std::string model_tag(sizeof(uint64_t), 'a');
  for (size_t byte_count = ids.size() * sizeof(uint64_t);; --byte_count) {
    query.exclude_ids = std::span(ids).first(byte_count / sizeof(uint64_t));
    query.model_tag = std::string_view(model_tag).substr(0, 1 + byte_count % sizeof(uint64_t));
    const SearchResult result = client.Search(query);
    if (result.ok()) break;
    ASSERT_EQ(result.code, ErrorCode::kInvalidArgument) << result.error_message;
  }
}

TEST(ClientTest, NeverReturnsAnOlderEpoch) {
  std::atomic<uint64_t> epoch = 5;
  std::atomic<uint64_t> min_epoch = 0;
  const FakeNode node([&](const v1::SearchRequest& request, ServerCall call) {
    min_epoch = request.min_epoch();
    call.Reply(CreateFakeAnswer(request.k(), epoch));
  });
  Client client({.addresses = {node.address()}});
  EXPECT_EQ(client.Search(kQuery).epoch, 5U);
  epoch = 4;
  EXPECT_EQ(client.Search(kQuery).code, ErrorCode::kUnavailable);
  EXPECT_EQ(min_epoch, 5U);
  SearchQuery other_query = kQuery;
  other_query.index = "other";
  EXPECT_EQ(client.Search(other_query).epoch, 4U);
}

TEST(ClientTest, RemembersAnEpochThatTheCallerRequested) {
  const FakeNode node([](const v1::SearchRequest& request, ServerCall call) {
    call.Reply(CreateFakeAnswer(request.k(), std::max<uint64_t>(request.min_epoch(), 1)));
  });
  Client client({.addresses = {node.address()}});
  v1::SearchRequest request;
  request.set_min_epoch(5);
  EXPECT_EQ(SearchWithMessage(client, request).epoch, 5U);
  EXPECT_EQ(client.Search(kQuery).epoch, 5U);
}

TEST(ClientTest, RejectsAnAnswerFromAnotherVersionThanTheRequestedOne) {
  const FakeNode node(Answer);
  Client client({.addresses = {node.address()}});
  SearchQuery query = kQuery;
  query.version = 7;
  EXPECT_TRUE(client.Search(query).ok());
  query.version = 6;
  EXPECT_THAT(client.Search(query).error_message, testing::HasSubstr("from version 7"));
}

TEST(ClientTest, ReturnsTheFlagsOfTheAnswer) {
  const FakeNode node([](const v1::SearchRequest& request, ServerCall call) {
    v1::SearchResponse response = CreateFakeAnswer(request.k());
    response.set_has_signed_ids(true);
    response.set_is_below_target(request.allow_below_target());
    call.Reply(response);
  });
  Client client({.addresses = {node.address()}});
  SearchQuery query = kQuery;
  EXPECT_TRUE(client.Search(query).has_signed_ids);
  EXPECT_FALSE(client.Search(query).is_below_target);
  query.allow_below_target = true;
  EXPECT_TRUE(client.Search(query).is_below_target);
}

TEST(ClientTest, TimeoutFailsTheQueryAndCancelsItOnTheNode) {
  std::atomic<int> cancel_count = 0;
  const FakeNode node(CreateHold(cancel_count));
  Client client({.addresses = {node.address()}});
  SearchQuery query = kQuery;
  for (const milliseconds timeout : {milliseconds(-1), milliseconds(0), milliseconds(20)}) {
    query.timeout = timeout;
    EXPECT_TRUE(WaitUntil([&] {
      EXPECT_EQ(client.Search(query).code, ErrorCode::kDeadlineExceeded);
      return timeout <= milliseconds(0) || cancel_count > 0;
    }));
  }
}

TEST(ClientTest, AnswerThatIsProcessedLateIsAnError) {
  const FakeNode node(Answer);
  Client client({.addresses = {node.address()}});
  ASSERT_TRUE(client.WaitUntilConnected(kTimeout));
  SearchQuery query = kQuery;
  query.timeout = milliseconds(50);
  // The first callback blocks the client's thread past the deadline of the query behind it.
  std::promise<SearchResult> late;
  client.SearchAsync(kQuery, [&](const SearchResult&) {
    client.SearchAsync(
        kQuery, [&](const SearchResult&) { std::this_thread::sleep_for(2 * query.timeout); });
    client.SearchAsync(query, [&](SearchResult result) { late.set_value(std::move(result)); });
  });
  const SearchResult result = late.get_future().get();
  EXPECT_EQ(result.code, ErrorCode::kDeadlineExceeded);
  EXPECT_TRUE(result.ids.empty());
  EXPECT_TRUE(client.Search(kQuery).ok());
}

TEST(ClientTest, BoundsPendingQueriesAndCancelsThemOnDestruction) {
  std::atomic<int> cancel_count = 0;
  const FakeNode node(CreateHold(cancel_count));
  std::optional<ErrorCode> code;
  {
    Client client({.addresses = {node.address()}, .max_pending_query_count = 1});
    client.SearchAsync(kQuery, [&](const SearchResult& result) { code = result.code; });
    EXPECT_EQ(client.Search(kQuery).code, ErrorCode::kResourceExhausted);
  }
  EXPECT_EQ(code, ErrorCode::kCancelled);
}

}  // namespace
}  // namespace flashvec
