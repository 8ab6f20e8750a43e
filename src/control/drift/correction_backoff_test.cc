#include "control/drift/correction_backoff.h"

#include <chrono>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr Duration kMinInterval = std::chrono::seconds(30);

pb::LiveQueries MakeQueries(float center, float radius) {
  pb::LiveQueries queries;
  queries.set_dimension(1);
  queries.add_values(center - radius);
  queries.add_values(center + radius);
  return queries;
}

class CorrectionBackoffTest : public testing::Test {
 protected:
  // Returns the delay of the correction, as a multiple of kMinInterval.
  int StartCorrection(const pb::LiveQueries& queries) {
    int interval_count = 0;
    for (; !backoff_.IsCorrectionDue(queries, now_); now_ += kMinInterval) ++interval_count;
    backoff_.RecordCorrection(queries, now_);
    return interval_count;
  }

  CorrectionBackoff backoff_{kMinInterval};
  TimePoint now_;
};

TEST_F(CorrectionBackoffTest, IntervalStaysMinimalWhileEachCorrectionHelps) {
  EXPECT_EQ(StartCorrection(MakeQueries(0, 1)), 0);
  for (const float center : {10, 20, 30, 40}) EXPECT_EQ(StartCorrection(MakeQueries(center, 1)), 1);
}

TEST_F(CorrectionBackoffTest, IntervalDoublesOnlyForTheQueriesThatWereCorrected) {
  for (const int expected : {0, 1, 2, 4}) {
    EXPECT_EQ(StartCorrection(MakeQueries(expected, 100)), expected);
  }
  EXPECT_EQ(StartCorrection(MakeQueries(10, 0)), 1);
  for (const int expected : {1, 1, 2}) EXPECT_EQ(StartCorrection({}), expected);
  EXPECT_EQ(StartCorrection(MakeQueries(10, 0)), 4);
}

TEST_F(CorrectionBackoffTest, OutageDoesNotRaiseTheInterval) {
  for (const int expected : {0, 1, 2}) EXPECT_EQ(StartCorrection({}), expected);
  for (int attempt = 0; attempt < 5; ++attempt) {
    backoff_.RecordOutage();
    EXPECT_EQ(StartCorrection({}), 1);
  }
  EXPECT_EQ(StartCorrection({}), 4);
}

}  // namespace
}  // namespace flashvec
