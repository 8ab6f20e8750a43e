#include "dispatch/node_queue.h"

#include <list>

#include <gmock/gmock.h>

#include "dispatch/testing/simulated_network.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Until it has measured anything, the queue assumes that each of its threads takes 1 ms for a
// query.
class NodeQueueTest : public ::testing::Test {
 protected:
  static constexpr size_t kThreadCount = 4;
  static constexpr size_t kReceiverIndex = 3;

  NodeQueueTest() {
    for (size_t index = 0; index < kThreadCount; ++index) queue_.MarkThreadBusy(index);
  }

  std::shared_ptr<QueuedQuery> AddQuery(Duration timeout = milliseconds(20),
                                        Priority priority = Priority::kInteractive) {
    const TimePoint now = simulator_.GetTime();
    auto query = std::make_shared<QueuedQuery>(priority, now, now + timeout);
    decision_ = queue_.AddQuery(query, kReceiverIndex, is_receiver_free_, admission_);
    return query;
  }

  size_t FillQueue(Duration timeout = milliseconds(20),
                   Priority priority = Priority::kInteractive) {
    for (size_t count = 0;; ++count) {
      AddQuery(timeout, priority);
      if (!decision_.status.ok()) return count;
    }
  }

  std::shared_ptr<QueuedQuery> TakeQuery(bool would_block = false) {
    return queue_.TakeQuery(/*thread_index=*/1, admission_, would_block, simulator_.GetTime());
  }

  void DrainQueue(Duration start_interval = microseconds(250)) {
    while (TakeQuery() != nullptr) simulator_.RunFor(start_interval);
  }

  Simulator simulator_;
  SimulatedProcess process_{simulator_};
  AdmissionQueue admission_{process_};
  NodeQueue queue_{kThreadCount};
  bool is_receiver_free_ = false;
  NodeQueue::Decision decision_;
};

TEST_F(NodeQueueTest, PrefersAFreeReceiverAndThenTheNearestIdleThread) {
  for (const size_t index : {0, 1, 2}) ASSERT_TRUE(queue_.MarkThreadIdle(index));
  queue_.MarkThreadBusy(1);
  for (const size_t expected_index : {3, 2, 0}) {
    is_receiver_free_ = expected_index == kReceiverIndex;
    EXPECT_EQ(AddQuery()->thread_index, expected_index);
    EXPECT_EQ(decision_.thread_index, expected_index);
  }
  const auto query = AddQuery();
  EXPECT_EQ(decision_.thread_index, std::nullopt);
  EXPECT_FALSE(queue_.MarkThreadIdle(1));
  EXPECT_EQ(TakeQuery(), query);
}

TEST_F(NodeQueueTest, OrdersQueriesByPriorityAndDeadline) {
  const auto batch_query = AddQuery(milliseconds(10), Priority::kBatch);
  const auto later_query = AddQuery(milliseconds(100));
  const auto earlier_query = AddQuery(milliseconds(20));
  EXPECT_EQ(queue_.GetLoad(admission_), microseconds(500));
  for (const auto& query : {earlier_query, later_query, batch_query}) EXPECT_EQ(TakeQuery(), query);
  EXPECT_EQ(queue_.GetLoad(admission_), Duration::zero());
}

TEST_F(NodeQueueTest, RemovesAQueryOnlyUntilAThreadTakesIt) {
  const auto removed_query = AddQuery();
  const auto taken_query = AddQuery();
  EXPECT_TRUE(queue_.RemoveQuery(*removed_query));
  EXPECT_EQ(TakeQuery(), taken_query);
  EXPECT_FALSE(queue_.RemoveQuery(*taken_query));
  EXPECT_EQ(taken_query->thread_index, 1);
}

TEST_F(NodeQueueTest, OnlyEarlierBytesInFlightKeepAThreadFromTakingAQuery) {
  AdmissionTicket ticket(admission_, Priority::kInteractive, simulator_.GetTime() + seconds(1));
  ticket.StartReading(/*byte_count=*/10'000'000);
  const auto later_query = AddQuery(seconds(2));
  const auto earlier_query = AddQuery(milliseconds(20));
  EXPECT_EQ(TakeQuery(), earlier_query);
  EXPECT_EQ(TakeQuery(), nullptr);
  EXPECT_EQ(TakeQuery(/*would_block=*/true), later_query);
  ticket.StartReading(/*byte_count=*/17'000'000);
  AddQuery(seconds(2));
  EXPECT_EQ(TakeQuery(/*would_block=*/true), nullptr);
}

TEST_F(NodeQueueTest, BatchWorkDoesNotSerializeInteractiveQueries) {
  const auto query = AddQuery();
  AdmissionTicket interactive_ticket(admission_, Priority::kInteractive, query->deadline);
  interactive_ticket.StartReading(/*byte_count=*/1'000'000);
  EXPECT_EQ(TakeQuery(), nullptr);
  AdmissionTicket batch_ticket(admission_, Priority::kBatch, query->deadline);
  batch_ticket.StartReading(/*byte_count=*/100'000'000);
  EXPECT_EQ(TakeQuery(), query);
}

TEST_F(NodeQueueTest, ALargeQueryOnTheReceiverCausesNoRefusal) {
  AdmissionTicket ticket(admission_, Priority::kInteractive,
                         simulator_.GetTime() + milliseconds(20));
  ticket.StartReading(/*byte_count=*/19'000'000);
  EXPECT_GT(FillQueue(), 40);
}

TEST_F(NodeQueueTest, RefusesOnlyALargeQueryAfterALongWait) {
  AdmissionTicket ticket(admission_, Priority::kInteractive,
                         simulator_.GetTime() + milliseconds(6));
  const auto admission = ticket.AdmitQueuedQuery(/*queue_time=*/milliseconds(14));
  EXPECT_OK(ticket.CheckDeadline(/*byte_count=*/1'000'000));
  EXPECT_THAT(ticket.CheckDeadline(/*byte_count=*/5'000'000),
              IsError(StatusCode::kResourceExhausted, "new work"));
}

TEST_F(NodeQueueTest, ShortensTheQueueOnlyDuringASustainedOverload) {
  EXPECT_GT(FillQueue(), 55);
  EXPECT_THAT(decision_.status, IsError(StatusCode::kResourceExhausted, "overloaded"));
  for (int i = 0; i < 2000; ++i) AddQuery();
  DrainQueue();
  EXPECT_LT(FillQueue(), 12);
  for (int i = 0; i < 1000; ++i) {
    DrainQueue();
    AddQuery();
  }
  EXPECT_GT(FillQueue(), 55);
}

TEST_F(NodeQueueTest, TheExpectedWaitFollowsTheMeasuredStartIntervalButNotAPause) {
  for (int i = 0; i < 100; ++i) {
    FillQueue();
    DrainQueue(/*start_interval=*/milliseconds(1));
  }
  for (int i = 0; i < 12; ++i) AddQuery(seconds(10));
  TakeQuery();
  simulator_.RunFor(seconds(5));
  TakeQuery();
  AddQuery(seconds(10));
  EXPECT_NEAR(ToMilliseconds(decision_.expected_wait), 10, 1);
}

TEST_F(NodeQueueTest, BoundsTheWaitingQueriesOfEachPriority) {
  EXPECT_EQ(FillQueue(seconds(60), Priority::kBatch),
            kThreadCount * AdmissionQueue::kMaxWaitingCount);
  EXPECT_GT(FillQueue(), 55);
}

// The threads scan 4 MB in each ms. Index 0 offers three times that.
TEST_F(NodeQueueTest, AnOverloadOfOneIndexRefusesNoQueryOfAnother) {
  struct Stream {
    int interval_steps;
    uint64_t byte_count;
  };
  // The second has the most queries, and a fifth of the capacity.
  const std::vector<Stream> streams = {{5, 6'000'000}, {4, 320'000}, {50, 1'000'000}};
  constexpr microseconds kStep(100);
  std::vector<int> refusal_counts(streams.size());
  // The queue first learns the service time and the usage.
  const TimePoint warm_time = simulator_.GetTime() + milliseconds(100);
  TimePoint free_time;
  for (int step = 0; step < 50'000; ++step) {
    const TimePoint now = simulator_.GetTime();
    for (size_t index = 0; index < streams.size(); ++index) {
      if (step % streams[index].interval_steps != 0) continue;
      const auto query =
          std::make_shared<QueuedQuery>(Priority::kInteractive, now, now + milliseconds(20), index);
      const bool is_admitted =
          queue_.AddQuery(query, kReceiverIndex, false, admission_).status.ok();
      refusal_counts[index] += !is_admitted && now > warm_time;
    }
    while (free_time <= now) {
      const auto query = TakeQuery();
      if (query == nullptr) break;
      const uint64_t byte_count = streams[query->index_key].byte_count;
      free_time = std::max(free_time, now - kStep) + microseconds(byte_count / 4000);
      queue_.RecordWork(*query, byte_count);
      if (query->index_key == 0 || query->arrival_time <= warm_time) continue;
      ASSERT_LT(ToMilliseconds(now - query->arrival_time), 5) << "step " << step;
    }
    simulator_.RunFor(kStep);
  }
  EXPECT_THAT(refusal_counts, ::testing::ElementsAre(::testing::Gt(6000), 0, 0));
}

// The thread scans 1 MB in each ms for other nodes. Index 0 offers twice that.
TEST_F(NodeQueueTest, AnOverloadOfOneIndexRefusesNoScanOfAnother) {
  constexpr size_t kScanBytes = 1'000'000;
  std::list<AdmissionTicket> tickets;
  std::list<Task<>> admissions;
  std::vector<int> refusal_counts(2);
  const auto admit_scan = [&](uint64_t index_key) -> Task<> {
    const TimePoint now = simulator_.GetTime();
    const auto ticket =
        tickets.emplace(tickets.end(), admission_, Priority::kInteractive, now + milliseconds(17));
    const bool is_refused =
        !(co_await ticket->AdmitScan(kScanBytes, queue_.IsScanLimited(index_key, now))).ok();
    queue_.RecordScan(index_key, kScanBytes, is_refused, now);
    refusal_counts[index_key] += is_refused;
    if (is_refused) tickets.erase(ticket);
  };
  const auto run_steps = [&](int step_count, int heavy_scan_count) {
    refusal_counts = {0, 0};
    for (int step = 0; step < step_count; ++step) {
      for (int i = 0; i < heavy_scan_count; ++i) admissions.push_back(admit_scan(0));
      if (step % 10 == 0) admissions.push_back(admit_scan(1));
      simulator_.RunFor(milliseconds(1));
      if (!tickets.empty()) tickets.pop_front();
    }
  };
  run_steps(/*step_count=*/100, /*heavy_scan_count=*/2);
  run_steps(/*step_count=*/3000, /*heavy_scan_count=*/2);
  EXPECT_THAT(refusal_counts, ::testing::ElementsAre(::testing::Gt(3000), 0));
  EXPECT_LT(refusal_counts[0], 3400);

  run_steps(/*step_count=*/300, /*heavy_scan_count=*/0);
  EXPECT_FALSE(queue_.IsScanLimited(0, simulator_.GetTime()));
}

}  // namespace
}  // namespace flashvec
