#include "control/drift/audit_verdict.h"

#include <gmock/gmock.h>

#include "util/random.h"

namespace flashvec {
namespace {

using testing::HasSubstr;

class AuditVerdictTest : public testing::Test {
 protected:
  AuditVerdictTest() {
    version_.set_metric(v1::METRIC_L2);
    version_.mutable_recall()->set_target(0.9);
  }

  // Returns the new answers, which have Gaussian queries and recalls.
  std::span<AuditedAnswer> AddAnswers(size_t count, double recall_mean) {
    for (size_t i = 0; i < count; ++i) {
      AuditedAnswer answer{.query = std::vector<float>(8),
                           .k = 1000,
                           .recall = recall_mean + 0.03 * random_.NextGaussian()};
      for (float& value : answer.query) value = random_.NextGaussian();
      answers_.push_back(answer);
    }
    return std::span(answers_).last(count);
  }

  RecallViolation GetViolation() {
    random_.Shuffle(answers_);
    return FindRecallViolation(answers_, version_).value_or(RecallViolation{"none"});
  }

  Random random_{1};
  v1::VersionSummary version_;
  std::vector<AuditedAnswer> answers_;
};

TEST_F(AuditVerdictTest, AcceptsNoiseAroundAHealthyMean) {
  for (const size_t count : {0, 30, 100, 1000, 4000}) {
    for (int trial = 0; trial < 10; ++trial) {
      answers_.clear();
      AddAnswers(count, 0.903);
      EXPECT_EQ(GetViolation().description, "none");
    }
  }
}

TEST_F(AuditVerdictTest, JudgesTheWrittenRowsAlone) {
  for (const double written_recall : {0.9, 0.88}) {
    answers_.clear();
    for (AuditedAnswer& answer : AddAnswers(1000, 0.92)) {
      for (; answer.written_neighbor_count < 10; ++answer.written_neighbor_count) {
        if (random_.NextUniform() < written_recall) ++answer.written_hit_count;
      }
    }
    EXPECT_NEAR(ComputeWrittenRowRecall(answers_).value_or(0), written_recall, 0.01);
    EXPECT_EQ(GetViolation().concerns_written_rows, written_recall < 0.9);
  }
}

// An expected failure. Without a `silent_shortfall`, no answer changes before a rebuild ends.
TEST_F(AuditVerdictTest, KnownIssueAShortfallAmongWrittenRowsGetsNoRegion) {
  for (AuditedAnswer& answer : AddAnswers(1000, 0.92)) {
    answer.written_neighbor_count = 10;
    answer.written_hit_count = 8;
  }
  EXPECT_TRUE(GetViolation().concerns_written_rows);
  EXPECT_FALSE(GetViolation().silent_shortfall.has_value());
}

TEST_F(AuditVerdictTest, DetectsASingleQueryNearDeniedIds) {
  AddAnswers(2000, 0.91)[0].is_near_denied_ids = true;
  EXPECT_EQ(GetViolation().description, "none");
  std::ranges::find_if(answers_, &AuditedAnswer::is_near_denied_ids)->recall = 0.7;
  EXPECT_THAT(GetViolation().description, HasSubstr("near denied ids"));
}

TEST_F(AuditVerdictTest, JudgesTrafficThatRepeatsAFewQueries) {
  for (const double recall : {0.88, 0.8}) {
    answers_.clear();
    AddAnswers(10, recall);
    EXPECT_EQ(GetViolation().description, "none");
    const std::vector<AuditedAnswer> distinct = answers_;
    for (int repeat = 0; repeat < 10; ++repeat) {
      answers_.insert(answers_.end(), distinct.begin(), distinct.end());
    }
    EXPECT_THAT(GetViolation().description, HasSubstr(recall < 0.85 ? "10 queries" : "none"));
  }
}

TEST_F(AuditVerdictTest, NamesFewRepeatedQueriesOnlyIfTheirMeanMissesTheTarget) {
  for (const float other_recall : {1.0F, 0.9F}) {
    answers_.clear();
    for (const float recall : {0.8F, other_recall}) {
      answers_.insert(answers_.end(), 60,
                      {.query = std::vector<float>(8, recall), .k = 10, .recall = recall});
    }
    EXPECT_EQ(GetViolation().lacks_distinct_queries, other_recall < 1);
  }
  EXPECT_THAT(GetViolation().queries.values(), testing::Each(0.8F));
}

TEST_F(AuditVerdictTest, FlaggedAnswersAreNoSilentShortfall) {
  AddAnswers(1000, 0.92);
  for (AuditedAnswer& answer : AddAnswers(500, 0.5)) answer.is_flagged = true;
  EXPECT_NE(GetViolation().description, "none");
  EXPECT_FALSE(GetViolation().silent_shortfall.has_value());
  AddAnswers(500, 0.5);
  EXPECT_TRUE(GetViolation().silent_shortfall.has_value());
}

TEST_F(AuditVerdictTest, NamesTheSmallestHealthyKAboveAllThatMissTheTarget) {
  version_.set_min_k(1000);
  for (const auto& [k, recall] : {std::pair{1, 0.95}, {2, 0.5}, {5, 0.95}, {20, 0.95}}) {
    for (AuditedAnswer& answer : AddAnswers(100, recall)) answer.k = k;
  }
  EXPECT_EQ(GetViolation().min_healthy_k, 5);
}

TEST_F(AuditVerdictTest, DetectsASmallShortfallOfTheMean) {
  AddAnswers(1000, 0.894);
  EXPECT_THAT(GetViolation().description, HasSubstr("1000 answers have a mean"));
}

TEST_F(AuditVerdictTest, OneRepeatedQueryIsNoEvidenceButManyActiveUsersAre) {
  AddAnswers(2000, 0.903);
  const std::vector<AuditedAnswer> unweighted = answers_;
  const AuditedAnswer popular = AddAnswers(1, 0.88)[0];
  answers_.insert(answers_.end(), 2000, popular);
  EXPECT_EQ(GetViolation().description, "none");

  answers_ = unweighted;
  for (const AuditedAnswer& answer : unweighted) {
    if (answer.recall < 0.89) answers_.insert(answers_.end(), 3, answer);
  }
  EXPECT_THAT(GetViolation().description, HasSubstr("answers have a mean"));
}

TEST_F(AuditVerdictTest, NamesOneQueryWithTwoPercentOfTheRequests) {
  AddAnswers(3920, 0.92);
  answers_.resize(4000, {.query = std::vector<float>(8, 0.5F), .k = 10, .recall = 0.8});
  const RecallViolation violation = GetViolation();
  EXPECT_THAT(violation.description, HasSubstr("80 of 4000 requests"));
  EXPECT_THAT(violation.queries.values(), testing::Each(0.5F));
}

TEST_F(AuditVerdictTest, AcceptsFrequentQueriesWithinTheSpreadOfAHealthyVersion) {
  AddAnswers(3500, 0.91);
  for (const float recall : {0.88F, 0.85F}) {
    answers_.insert(answers_.end(), 200,
                    {.query = std::vector<float>(8, recall), .k = 1000, .recall = recall});
  }
  EXPECT_EQ(GetViolation().description, "none");
}

TEST_F(AuditVerdictTest, NamesAFrequentQueryThatMakesTheMeanMissTheTarget) {
  AddAnswers(2000, 0.91);
  answers_.resize(4000, {.query = std::vector<float>(8, 0.5F), .k = 1000, .recall = 0.88});
  EXPECT_THAT(GetViolation().description, HasSubstr("2000 of 4000 requests"));
}

TEST_F(AuditVerdictTest, TailRuleCountsARepeatedQueryByItsRequests) {
  AddAnswers(3880, 0.92);
  for (const float value : {0.1F, 0.2F, 0.3F}) {
    answers_.insert(answers_.end(), 40,
                    {.query = std::vector<float>(8, value), .k = 1000, .recall = 0.6});
  }
  EXPECT_THAT(GetViolation().description, HasSubstr("120 of 4000 queries"));
}

TEST_F(AuditVerdictTest, DetectsAViolatedTailRuleOnlyForLargeK) {
  AddAnswers(1940, 0.92);
  AddAnswers(60, 0.7);
  EXPECT_THAT(GetViolation().description, HasSubstr("60 of 2000 queries"));
  for (AuditedAnswer& answer : answers_) answer.k = 100;
  EXPECT_EQ(GetViolation().description, "none");
}

TEST_F(AuditVerdictTest, DetectsAViolatedQuantile) {
  AddAnswers(1000, 0.92);
  version_.mutable_recall()->set_quantile(0.9);
  EXPECT_THAT(GetViolation().description, HasSubstr("below 0.9"));
}

TEST_F(AuditVerdictTest, NamesARegionWithTwoPercentOfTheTraffic) {
  AddAnswers(3920, 0.92);
  for (AuditedAnswer& answer : AddAnswers(80, 0.86)) answer.query[0] += 10;
  const RecallViolation violation = GetViolation();
  ASSERT_EQ(violation.queries.values().size(), 80 * 8);
  EXPECT_GT(violation.queries.values(0), 5);
}

TEST_F(AuditVerdictTest, NamesAHardFifthThatIsSlightlyBelowTheTarget) {
  AddAnswers(3200, 0.91);
  for (AuditedAnswer& answer : AddAnswers(800, 0.891)) answer.list_count = 500;
  EXPECT_THAT(GetViolation().description, HasSubstr("with the most lists"));
}

TEST_F(AuditVerdictTest, NamesRequestsWithExclusions) {
  AddAnswers(3920, 0.92);
  for (AuditedAnswer& answer : AddAnswers(80, 0.86)) answer.excluded_id_count = 3000;
  EXPECT_THAT(GetViolation().description, HasSubstr("80 queries with the most exclusions"));
}

TEST_F(AuditVerdictTest, NamesScatteredQueriesThatAreUnlikeTheOthers) {
  AddAnswers(1900, 0.92);
  for (AuditedAnswer& answer : AddAnswers(100, 0.86)) {
    for (float& value : answer.query) value *= 5;
  }
  EXPECT_THAT(GetViolation().description, HasSubstr("farthest from the others"));
}

}  // namespace
}  // namespace flashvec
