#include "serve/audit/traffic_sampler.h"

#include <set>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class TrafficSamplerTest : public testing::Test {
 protected:
  explicit TrafficSamplerTest(const TrafficSamplerOptions& options = {}) : sampler_(options) {
    manifest_.set_index("items");
    request_.add_query(0);
  }

  void RecordAnswers(int count) {
    for (int i = 0; i < count; ++i) {
      request_.set_query(0, request_.query(0) + 1);
      recorder_.RecordAnswer(manifest_, request_, response_);
    }
  }

  pb::AnswerSample TakeAnswers(const std::string& index = "items", uint64_t denylist_revision = 0) {
    pb::TakeAnswersRequest request;
    request.set_index(index);
    request.set_denylist_revision(denylist_revision);
    request.set_max_answer_count(10'000);
    return sampler_.TakeAnswers(request);
  }

  int CountQueries() {
    pb::GetLiveQueriesRequest request;
    request.set_index("items");
    request.set_max_query_count(10'000);
    return sampler_.GetLiveQueries(request).weights().size();
  }

  TrafficSampler sampler_;
  TrafficSampler::Recorder recorder_{sampler_};
  pb::VersionManifest manifest_;
  v1::SearchRequest request_;
  v1::SearchResponse response_;
};

TEST_F(TrafficSamplerTest, KeepsTheRequestAndTheAnswerUntilTheyAreTaken) {
  request_.set_k(2);
  request_.add_exclude_ids(5);
  response_.add_ids(8);
  response_.add_ids(3);
  RecordAnswers(1);
  EXPECT_THAT(sampler_.ReportAudits({}).pending_streams(), SizeIs(1));
  const pb::AnswerSample sample = TakeAnswers();
  ASSERT_THAT(sample.answers(), SizeIs(1));
  EXPECT_EQ(sample.answers(0).k(), 2);
  EXPECT_THAT(sample.answers(0).exclude_ids(), ElementsAre(5));
  EXPECT_THAT(sample.answers(0).ids(), ElementsAre(8, 3));
  EXPECT_THAT(sampler_.ReportAudits({}).pending_streams(), IsEmpty());
  EXPECT_EQ(CountQueries(), 1);
}

TEST_F(TrafficSamplerTest, ReturnsEachAnswerInOnePageOfBoundedSize) {
  response_.mutable_ids()->Resize(1000, 0);
  RecordAnswers(100);
  pb::TakeAnswersRequest request;
  request.set_index("items");
  request.set_max_answer_count(1000);
  request.set_page_bytes(20'000);
  std::multiset<float> queries;
  do {
    const pb::AnswerSample page = sampler_.TakeAnswers(request);
    EXPECT_LE(page.answers_size(), 3);
    EXPECT_EQ(page.population_size(), 100);
    for (const pb::SampledAnswer& answer : page.answers()) queries.insert(answer.query(0));
    if (request.page_token() != 0) {
      EXPECT_THAT(sampler_.TakeAnswers(request).answers(), IsEmpty());
    }
    request.set_page_token(page.next_page_token());
    RecordAnswers(1);
  } while (request.page_token() != 0);
  EXPECT_THAT(queries, SizeIs(100));
  for (int query = 1; query <= 100; ++query) EXPECT_EQ(queries.count(query), 1);
  EXPECT_THAT(TakeAnswers().answers(), SizeIs(34));
}

TEST_F(TrafficSamplerTest, SamplesEveryIndexOfARotatingClient) {
  const std::vector<std::string> indexes = {"a", "b", "c", "d"};
  for (int i = 0; i < 12'000; ++i) {
    manifest_.set_index(indexes[i % indexes.size()]);
    RecordAnswers(1);
  }
  for (const std::string& index : indexes) {
    EXPECT_THAT(TakeAnswers(index).answers(), SizeIs(1000)) << index;
  }
}

TEST_F(TrafficSamplerTest, EstimatesTheRequestCountFromFewSamples) {
  RecordAnswers(4'000'000);
  EXPECT_NEAR(TakeAnswers().population_size(), 4e6, 1.5e6);
}

TEST_F(TrafficSamplerTest, LimitsTheBytesOfLargeAnswers) {
  response_.mutable_ids()->Resize(100'000, 0);
  RecordAnswers(100);
  EXPECT_THAT(TakeAnswers().answers(), SizeIs(20));
}

TEST_F(TrafficSamplerTest, ReturnsOnlyAnswersOfTheRequestedDenylistRevision) {
  RecordAnswers(5);
  EXPECT_THAT(TakeAnswers("items", 1).answers(), IsEmpty());
  RecordAnswers(5);
  response_.set_epoch(1);
  response_.set_denylist_revision(1);
  RecordAnswers(3);
  // A slow query that started before the denial.
  response_.Clear();
  RecordAnswers(1);
  EXPECT_THAT(TakeAnswers("items", 1).answers(), SizeIs(3));
}

TEST_F(TrafficSamplerTest, NewEmbeddingSpaceReplacesTheQueries) {
  RecordAnswers(5);
  manifest_.set_space_version(2);
  RecordAnswers(3);
  EXPECT_EQ(CountQueries(), 3);
}

class AuditsOffTest : public TrafficSamplerTest {
 protected:
  AuditsOffTest() : TrafficSamplerTest({.queries_per_audit = 0}) {}
};

TEST_F(AuditsOffTest, StillSamplesQueries) {
  RecordAnswers(5);
  EXPECT_THAT(TakeAnswers().answers(), IsEmpty());
  EXPECT_EQ(CountQueries(), 5);
}

}  // namespace
}  // namespace flashvec
