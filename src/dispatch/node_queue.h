// The queries of a node that no serving thread has started yet. See journal/node-queue.md.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include <absl/base/optimization.h>
#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include "dispatch/admission_queue.h"
#include "dispatch/index_usage.h"
#include "dispatch/wait_credit.h"

namespace flashvec {

struct QueuedQuery {
  // When the receiver must withdraw and refuse the query, unless a thread has taken it.
  TimePoint GetStartDeadline() const {
    return arrival_time + GetUsableTime(priority, deadline - arrival_time);
  }

  Priority priority = Priority::kInteractive;
  TimePoint arrival_time;
  TimePoint deadline;
  // A hash of the index's name.
  uint64_t index_key = 0;
  // NodeQueue sets the rest. `thread_index` is the thread that runs the query.
  TimePoint order_time;
  uint64_t sequence_number = 0;
  size_t thread_index = 0;
};

// A query's size is unknown until a thread has planned it, so it is bound to a thread only when
// that thread can start it. Threads take queries in the order of priority and deadline. During an
// overload, those of the indexes that do not cause it go first.
//
// Thread-safe. A query takes the mutex two or three times, and a thread that finds nothing to take
// does not take it at all. Each `admission` argument is that of the calling thread.
class NodeQueue {
 public:
  struct Decision {
    // RESOURCE_EXHAUSTED if the query is refused.
    absl::Status status;
    // The thread that must start the query now. Unset if the query waits or is refused.
    std::optional<size_t> thread_index;
    Duration expected_wait{0};
  };

  explicit NodeQueue(size_t thread_count);

  // Prefers the receiver if `is_receiver_free`, and then the idle thread with the nearest index,
  // which is usually on the same NUMA node.
  Decision AddQuery(const std::shared_ptr<QueuedQuery>& query, size_t receiver_index,
                    bool is_receiver_free, const AdmissionQueue& admission);
  // Returns false if `query.thread_index` has taken the query.
  bool RemoveQuery(const QueuedQuery& query);
  // Returns the first query, or null if the thread should first finish the work ahead of it.
  // `would_block` means that all of the thread's work waits for the drives or for other nodes.
  std::shared_ptr<QueuedQuery> TakeQuery(size_t thread_index, const AdmissionQueue& admission,
                                         bool would_block, TimePoint now);

  // To be called for each query that a thread has started, with the size of the lists that it read.
  void RecordWork(const QueuedQuery& query, uint64_t byte_count) {
    usage_.AddQuery(query.index_key, byte_count);
  }

  // For the interactive scans of other nodes' queries, which do not wait here. The first returns
  // whether the index causes an overload that a lighter one must be protected from. The second
  // follows the decision of the scan's AdmissionQueue.
  bool IsScanLimited(uint64_t index_key, TimePoint now);
  void RecordScan(uint64_t index_key, uint64_t byte_count, bool is_refused, TimePoint now);

  // Lets AddQuery choose the thread once. Returns false, without that effect, if a query waits.
  // All threads are initially idle.
  bool MarkThreadIdle(size_t thread_index);
  void MarkThreadBusy(size_t thread_index);

  // The thread's load, plus its share of the waiting interactive queries, as average ones.
  Duration GetLoad(const AdmissionQueue& admission) const;

 private:
  // The queries of one priority.
  struct Level {
    absl::btree_map<std::pair<TimePoint, uint64_t>, std::shared_ptr<QueuedQuery>> queries;
    // The mean time between two starts while queries wait.
    Duration start_interval{0};
    int64_t sample_count = 0;
    TimePoint last_start_time;
    // The work ahead of the last started query on its thread. It is zero if the CPUs are the
    // bottleneck, and most of the wait if the drives are.
    Duration last_work_ahead{0};
    // Set by a refusal or a long wait. Also accessed without `mutex_`.
    std::atomic<TimePoint> overload_end_time;
  };

  Level& GetLevel(Priority priority) { return levels_[static_cast<size_t>(priority)]; }
  // These require `mutex_`.
  std::optional<size_t> FindIdleThread(size_t receiver_index) const;
  void PublishState();

  std::mutex mutex_;
  std::array<Level, 2> levels_;
  WaitCredit credit_;
  // For the queries of light indexes during an overload, which together can also be too many.
  WaitCredit protected_credit_;
  IndexUsage usage_;
  uint64_t query_count_ = 0;

  // Read without `mutex_`. The deadline of an empty level is TimePoint::max().
  alignas(ABSL_CACHELINE_SIZE) std::array<std::atomic<TimePoint>, 2> first_deadlines_;
  std::atomic<int64_t> interactive_count_ = 0;
  // Until then, further protected queries are expected.
  std::atomic<TimePoint> protection_end_time_ = TimePoint::min();
  std::vector<std::atomic<bool>> is_thread_idle_;
};

}  // namespace flashvec
