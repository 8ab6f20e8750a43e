#include "catalog/revision_tracker.h"

#include <algorithm>

namespace flashvec {

RevisionTracker::State RevisionTracker::GetState() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

void RevisionTracker::RecordRevision(const State& state_at_request, EtcdRevision revision) {
  const std::lock_guard lock(mutex_);
  // The response may be from before a regression that was detected while it was in flight.
  if (state_at_request.regression_count != state_.regression_count) return;
  if (revision < state_at_request.revision) {
    state_ = {.regression_count = state_.regression_count + 1, .revision = revision};
  } else {
    state_.revision = std::max(state_.revision, revision);
  }
}

void RevisionTracker::RecordRegression() {
  const std::lock_guard lock(mutex_);
  state_ = {.regression_count = state_.regression_count + 1};
}

}  // namespace flashvec
