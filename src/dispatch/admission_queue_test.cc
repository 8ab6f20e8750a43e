#include "dispatch/admission_queue.h"

#include <list>
#include <optional>

#include <gmock/gmock.h>

#include "dispatch/testing/simulated_network.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Until it has measured anything, the queue assumes 1 ms for a query.
class AdmissionQueueTest : public ::testing::Test {
 protected:
  struct Request {
    Request(AdmissionQueue& queue, Priority priority, TimePoint deadline)
        : ticket(queue, priority, deadline), admission(Admit()) {}

    Task<> Admit() { status = co_await ticket.AdmitQuery(); }
    bool HasStarted() const { return status && status->ok(); }

    AdmissionTicket ticket;
    // Unset while the request waits.
    std::optional<absl::Status> status;
    Task<> admission;
  };

  // Returns the last of the requests.
  Request& AddQueries(size_t count, Priority priority, Duration timeout) {
    for (size_t i = 0; i < count; ++i) {
      requests_.emplace_back(queue_, priority, simulator_.GetTime() + timeout);
    }
    return requests_.back();
  }

  // Returns how many of `count` simultaneous queries are admitted, and then ends them all.
  size_t CountAdmittedQueries(size_t count) {
    AddQueries(count, Priority::kInteractive, milliseconds(20));
    return std::ranges::count_if(std::exchange(requests_, {}), &Request::HasStarted);
  }

  Simulator simulator_;
  SimulatedProcess process_{simulator_};
  AdmissionQueue queue_{process_};
  std::list<Request> requests_;
};

TEST_F(AdmissionQueueTest, AbsorbsABurstAndRefusesTheRestOnArrival) {
  EXPECT_TRUE(AddQueries(11, Priority::kInteractive, milliseconds(20)).HasStarted());
  EXPECT_THAT(AddQueries(3, Priority::kInteractive, milliseconds(20)).status.value(),
              IsError(StatusCode::kResourceExhausted, "overloaded"));
}

TEST_F(AdmissionQueueTest, ASliceWaitsForMoreUrgentWorkOrForAnIdleThread) {
  for (const Priority priority : {Priority::kInteractive, Priority::kBatch}) {
    const TimePoint deadline = simulator_.GetTime() + seconds(1);
    AddQueries(2, Priority::kInteractive, milliseconds(20));
    const auto first_slice = queue_.YieldToUrgentWork(priority, deadline);
    const auto second_slice = queue_.YieldToUrgentWork(priority, deadline);
    simulator_.RunFor(milliseconds(1));
    EXPECT_TRUE(first_slice.IsRunning());

    queue_.StartThrottledRequest();
    simulator_.RunFor(milliseconds(1));
    EXPECT_FALSE(first_slice.IsRunning());
    EXPECT_TRUE(second_slice.IsRunning());

    requests_.clear();
    simulator_.RunFor(milliseconds(1));
    EXPECT_FALSE(second_slice.IsRunning());
  }
}

TEST_F(AdmissionQueueTest, AnIdleThreadStartsASliceBehindAnyAmountOfReads) {
  AddQueries(100, Priority::kBatch, seconds(2));
  const auto slice = queue_.YieldToUrgentWork(Priority::kBatch, simulator_.GetTime() + seconds(60));
  simulator_.RunFor(milliseconds(1));
  EXPECT_TRUE(queue_.HasThrottledRequest());
  queue_.StartThrottledRequest();
  simulator_.RunFor(milliseconds(1));
  EXPECT_FALSE(slice.IsRunning());
  EXPECT_FALSE(queue_.HasThrottledRequest());
}

TEST_F(AdmissionQueueTest, AQueryOfLoweredPriorityDelaysNoInteractiveOneNearItsDeadline) {
  AdmissionTicket ticket(queue_, Priority::kInteractive, simulator_.GetTime() + milliseconds(10));
  ticket.StartReading(/*byte_count=*/100'000'000);
  EXPECT_EQ(CountAdmittedQueries(1), 0);
  ticket.LowerPriority();
  ticket.StartReading(/*byte_count=*/100'000'000);
  EXPECT_EQ(CountAdmittedQueries(1), 1);
  EXPECT_EQ(queue_.GetLoad(), Duration::zero());
}

TEST_F(AdmissionQueueTest, ShortensTheQueueOnlyDuringASustainedOverload) {
  for (int burst = 0; burst < 10; ++burst) EXPECT_GE(CountAdmittedQueries(20), 11);
  CountAdmittedQueries(500);
  EXPECT_LE(CountAdmittedQueries(20), 3);
  for (int i = 0; i < 200; ++i) EXPECT_EQ(CountAdmittedQueries(1), 1);
  EXPECT_GE(CountAdmittedQueries(20), 11);
}

TEST_F(AdmissionQueueTest, ShortTimeoutsDoNotShortenTheQueueForLongerOnes) {
  AddQueries(3, Priority::kInteractive, milliseconds(10));
  AddQueries(1000, Priority::kInteractive, milliseconds(4));
  requests_.clear();
  EXPECT_GE(CountAdmittedQueries(20), 11);
}

TEST_F(AdmissionQueueTest, TimeoutsWithinAFactorOfTwoDoNotShareTheirCredit) {
  AddQueries(3, Priority::kInteractive, milliseconds(15));
  AddQueries(1000, Priority::kInteractive, milliseconds(9));
  requests_.clear();
  EXPECT_TRUE(AddQueries(8, Priority::kInteractive, milliseconds(15)).HasStarted());
}

TEST_F(AdmissionQueueTest, LongTimeoutsDoNotDelayShortOnes) {
  EXPECT_FALSE(AddQueries(50, Priority::kInteractive, milliseconds(200)).status);
  EXPECT_TRUE(AddQueries(10, Priority::kInteractive, milliseconds(20)).HasStarted());
}

TEST_F(AdmissionQueueTest, ALateHedgeDoesNotOvertakeAFullQueue) {
  AddQueries(10, Priority::kInteractive, milliseconds(20));
  EXPECT_THAT(AddQueries(1, Priority::kInteractive, milliseconds(8)).status.value(),
              IsError(StatusCode::kResourceExhausted, "overloaded"));
}

TEST_F(AdmissionQueueTest, AllowsAWaitOfTwoServiceTimesUnderOverload) {
  AddQueries(1, Priority::kInteractive, milliseconds(20))
      .ticket.StartReading(/*byte_count=*/4'000'000);
  AddQueries(400, Priority::kInteractive, milliseconds(20));
  requests_.clear();
  EXPECT_TRUE(AddQueries(3, Priority::kInteractive, milliseconds(20)).HasStarted());
  EXPECT_THAT(AddQueries(1, Priority::kInteractive, milliseconds(20)).status.value(),
              IsError(StatusCode::kResourceExhausted, "overloaded"));
}

TEST_F(AdmissionQueueTest, RefusesAHardQueryOnlyIfOtherWorkMakesItLate) {
  const AdmissionTicket& ticket = AddQueries(1, Priority::kInteractive, milliseconds(20)).ticket;
  EXPECT_OK(ticket.CheckDeadline(/*byte_count=*/30'000'000));
  AddQueries(6, Priority::kInteractive, milliseconds(20));
  EXPECT_OK(ticket.CheckDeadline(/*byte_count=*/11'000'000));
  EXPECT_THAT(ticket.CheckDeadline(/*byte_count=*/15'000'000),
              IsError(StatusCode::kResourceExhausted, "new work"));
}

TEST_F(AdmissionQueueTest, BatchWorkDoesNotDelayAnInteractiveQuery) {
  EXPECT_FALSE(AddQueries(500, Priority::kBatch, seconds(2)).status);
  EXPECT_EQ(queue_.GetLoad(), Duration::zero());
  EXPECT_TRUE(AddQueries(1, Priority::kInteractive, seconds(10)).HasStarted());
}

TEST_F(AdmissionQueueTest, RunsOneBatchQueryAtATimeOnlyBesideInteractiveTraffic) {
  CountAdmittedQueries(1);
  EXPECT_TRUE(AddQueries(1, Priority::kBatch, seconds(2)).HasStarted());
  EXPECT_FALSE(AddQueries(1, Priority::kBatch, seconds(2)).status);
  requests_.clear();
  simulator_.RunFor(seconds(1));
  EXPECT_TRUE(AddQueries(10, Priority::kBatch, seconds(2)).HasStarted());
}

TEST_F(AdmissionQueueTest, AnIdleThreadStartsBatchQueriesUpToTheLimitOfRunningWork) {
  CountAdmittedQueries(1);
  AddQueries(100, Priority::kBatch, seconds(2));
  queue_.StartThrottledRequest();
  simulator_.RunFor(milliseconds(1));
  EXPECT_EQ(std::ranges::count_if(requests_, &Request::HasStarted), 2);
  while (queue_.HasThrottledRequest()) queue_.StartThrottledRequest();
  simulator_.RunFor(milliseconds(1));
  EXPECT_EQ(std::ranges::count_if(requests_, &Request::HasStarted), 17);
}

TEST_F(AdmissionQueueTest, StartsAWaitingRequestWhenEarlierReadsComplete) {
  constexpr size_t kByteCount = 20'000'000;
  AdmissionTicket& running = AddQueries(1, Priority::kBatch, seconds(2)).ticket;
  running.StartReading(kByteCount);
  const Request& waiting = AddQueries(1, Priority::kBatch, seconds(2));
  simulator_.RunFor(milliseconds(1));
  ASSERT_FALSE(waiting.status);
  // The ticket outlives its reads while the query waits for the scan of another node.
  running.CompleteBytes(kByteCount, simulator_.GetTime());
  simulator_.RunFor(milliseconds(1));
  EXPECT_TRUE(waiting.HasStarted());
}

TEST_F(AdmissionQueueTest, StartsTheEarliestDeadlineFirst) {
  const Request& later = AddQueries(500, Priority::kBatch, seconds(60));
  const Request& earlier = AddQueries(1, Priority::kBatch, milliseconds(100));
  requests_.pop_front();
  simulator_.RunFor(milliseconds(1));
  EXPECT_TRUE(earlier.HasStarted());
  EXPECT_FALSE(later.status);
}

TEST_F(AdmissionQueueTest, RefusesABatchQueryThatHasWaitedForHalfOfItsTimeout) {
  const Request& request = AddQueries(100, Priority::kBatch, seconds(2));
  simulator_.RunFor(milliseconds(999));
  EXPECT_FALSE(request.status);
  simulator_.RunFor(milliseconds(1));
  EXPECT_THAT(request.status.value(), IsError(StatusCode::kResourceExhausted, "within 1000 ms"));
}

TEST_F(AdmissionQueueTest, BoundsTheWaitingRequests) {
  EXPECT_FALSE(AddQueries(AdmissionQueue::kMaxWaitingCount, Priority::kBatch, seconds(60)).status);
  EXPECT_THAT(AddQueries(1, Priority::kBatch, seconds(60)).status.value(),
              IsError(StatusCode::kResourceExhausted, "1024 waiting"));
}

TEST_F(AdmissionQueueTest, IgnoresTheWaitForAStalledDrive) {
  constexpr size_t kListBytes = 10'000;
  // Of each query's two lists, one takes 10 us and the other is abandoned after 10 ms.
  for (int query = 0; query < 100; ++query) {
    AdmissionTicket ticket(queue_, Priority::kInteractive, simulator_.GetTime() + seconds(1));
    ticket.StartReading(2 * kListBytes);
    simulator_.RunFor(std::chrono::microseconds(10));
    ticket.CompleteBytes(kListBytes, simulator_.GetTime());
    simulator_.RunFor(milliseconds(10));
  }
  EXPECT_NEAR(ToMilliseconds(queue_.EstimateServiceTime(100 * kListBytes)), 1, 0.01);
  EXPECT_EQ(queue_.GetLoad(), Duration::zero());
}

TEST_F(AdmissionQueueTest, TheServiceTimeSampleOmitsTheLatencyOfTheFirstRead) {
  constexpr size_t kListBytes = 100'000;
  AdmissionTicket ticket(queue_, Priority::kInteractive, simulator_.GetTime() + seconds(1));
  ticket.StartReading(3 * kListBytes);
  for (const int gap_us : {900, 100, 100}) {
    simulator_.RunFor(std::chrono::microseconds(gap_us));
    ticket.CompleteBytes(kListBytes, simulator_.GetTime());
  }
  const ServiceTimeSample sample = ticket.TakeServiceTimeSample();
  EXPECT_EQ(sample.byte_count, 2 * kListBytes);
  EXPECT_EQ(sample.duration, std::chrono::microseconds(200));
  EXPECT_EQ(ticket.TakeServiceTimeSample().byte_count, 0);
}

TEST_F(AdmissionQueueTest, LoadFollowsTheMeasuredTimePerByteButNotAPause) {
  constexpr size_t kListBytes = 100'000;
  AdmissionTicket ticket(queue_, Priority::kInteractive, simulator_.GetTime() + seconds(60));
  ticket.StartReading(2010 * kListBytes);
  for (int i = 0; i < 2000; ++i) {
    simulator_.RunFor(i == 1990 ? seconds(5) : milliseconds(1));
    ticket.CompleteBytes(kListBytes, simulator_.GetTime());
  }
  EXPECT_NEAR(ToMilliseconds(queue_.GetLoad()), 10, 0.2);
  ticket.ReleaseBytes();
  EXPECT_EQ(queue_.GetLoad(), Duration::zero());
  // An idle thread admits even a query that it expects to be late, or it could never learn better.
  EXPECT_TRUE(AddQueries(1, Priority::kInteractive, milliseconds(1)).HasStarted());
}

}  // namespace
}  // namespace flashvec
