#include "control/scheduling/worker_registry.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(WorkerRegistryTest, ConcurrentFailuresDoubleTheQuarantineOnce) {
  const BuildControlOptions options;
  WorkerRegistry registry(options);
  const pb::WorkerIdentity worker;
  TimePoint now = Clock::now();
  registry.RecordContact(worker, now);
  for (const int factor : {1, 2, 4}) {
    for (int thread = 0; thread < 8; ++thread) {
      registry.RecordFailure(worker.session_id(), "stage", "the store is full", now);
    }
    now += factor * options.quarantine_duration;
    EXPECT_EQ(registry.GetEntry(worker.session_id()).quarantine_end_time, now);
  }
}

}  // namespace
}  // namespace flashvec
