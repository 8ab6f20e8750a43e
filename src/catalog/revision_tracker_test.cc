#include "catalog/revision_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flashvec {
namespace {

using ::testing::FieldsAre;

TEST(RevisionTrackerTest, ReorderedResponsesAreNotARegression) {
  RevisionTracker tracker;
  const RevisionTracker::State state_at_requests = tracker.GetState();
  tracker.RecordRevision(state_at_requests, 9);
  tracker.RecordRevision(state_at_requests, 8);
  tracker.RecordRevision(tracker.GetState(), 9);
  EXPECT_THAT(tracker.GetState(), FieldsAre(0, 9));
}

TEST(RevisionTrackerTest, ConcurrentResponsesCountOneRegressionOnce) {
  RevisionTracker tracker;
  tracker.RecordRevision(tracker.GetState(), 100);
  const RevisionTracker::State state_at_requests = tracker.GetState();
  tracker.RecordRevision(state_at_requests, 5);
  tracker.RecordRevision(state_at_requests, 4);
  // A delayed response from before the regression.
  tracker.RecordRevision(state_at_requests, 101);
  tracker.RecordRevision(tracker.GetState(), 6);
  EXPECT_THAT(tracker.GetState(), FieldsAre(1, 6));

  tracker.RecordRevision(tracker.GetState(), 1);
  EXPECT_THAT(tracker.GetState(), FieldsAre(2, 1));
}

}  // namespace
}  // namespace flashvec
