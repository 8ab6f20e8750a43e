#include "dispatch/node_queue.h"

#include <algorithm>
#include <chrono>

#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

// The longest expected wait of an interactive query, as a share of its timeout. Large queries no
// longer fit behind a shorter one, so a burst loses much work with few refusals.
constexpr double kMaxWaitShare = 0.8;
// A full queue without refusals on arrival counts as a sustained overload after about 2 s. From
// then on, queries of all sizes are refused alike.
constexpr double kLongWaitWeight = 0.25;
// Less urgent work may keep a thread from ever blocking. Its urgent queries must still wait for the
// drives and for other nodes concurrently, so it takes them up to this much work.
constexpr Duration kMaxOvertakingWork = std::chrono::milliseconds(2);
// For this long after a refusal or a wait of half a timeout, light indexes are protected.
constexpr Duration kOverloadDuration = std::chrono::milliseconds(250);
// A protected query cannot overtake the reads that a thread has started, so for this long after one
// the threads start fewer.
constexpr Duration kProtectionDuration = std::chrono::seconds(1);
constexpr Duration kMaxRunningWorkDuringProtection = AdmissionQueue::kMaxRunningWork / 4;

// The mean start interval begins as this many samples of kInitialServiceTime on each thread.
constexpr int64_t kInitialSampleCount = 16;
constexpr Duration kInitialServiceTime = std::chrono::milliseconds(1);
constexpr int64_t kMaxSampleCount = 256;
// Limits a sample to this multiple of the mean, since it may include a pause of the process.
constexpr int kMaxSampleRatio = 16;
constexpr Duration kMinStartInterval = std::chrono::microseconds(1);

}  // namespace

NodeQueue::NodeQueue(size_t thread_count)
    : credit_(kMaxWaitShare, kLongWaitWeight),
      protected_credit_(credit_),
      is_thread_idle_(thread_count) {
  for (std::atomic<bool>& is_idle : is_thread_idle_) is_idle = true;
  for (Level& level : levels_) {
    level.start_interval = kInitialServiceTime / std::ssize(is_thread_idle_);
    level.sample_count = kInitialSampleCount;
  }
  PublishState();
}

NodeQueue::Decision NodeQueue::AddQuery(const std::shared_ptr<QueuedQuery>& query,
                                        size_t receiver_index, bool is_receiver_free,
                                        const AdmissionQueue& admission) {
  const Duration timeout = query->deadline - query->arrival_time;
  // The receiver's AdmissionQueue fails an expired query.
  if (timeout <= Duration::zero()) return {.thread_index = query->thread_index = receiver_index};
  const bool is_interactive = query->priority == Priority::kInteractive;
  const Duration receiver_work = admission.EstimateWorkAhead(query->priority, query->deadline);
  Level& level = GetLevel(query->priority);
  Decision decision;

  std::unique_lock lock(mutex_);
  const size_t waiting_count = level.queries.size();
  // The distance between iterators takes linear time, and few queries have a later deadline.
  const auto later_count =
      level.queries.end() -
      level.queries.lower_bound({query->deadline + AdmissionQueue::kMaxRunningWork, 0});
  int64_t earlier_count = std::ssize(level.queries) - later_count;
  const TimePoint now = query->arrival_time;
  if (earlier_count * level.start_interval > timeout / 2) {
    level.overload_end_time = now + kOverloadDuration;
  }
  const bool is_protected = now < level.overload_end_time.load(std::memory_order_relaxed) &&
                            usage_.IsLight(query->index_key, now);
  query->order_time = is_protected ? TimePoint::min() : query->deadline;
  if (is_protected) {
    protection_end_time_.store(now + kProtectionDuration, std::memory_order_relaxed);
    earlier_count =
        level.queries.upper_bound({TimePoint::min(), UINT64_MAX}) - level.queries.begin();
  }
  if (earlier_count == 0 && (is_interactive || GetLevel(Priority::kInteractive).queries.empty())) {
    decision.thread_index = is_receiver_free && receiver_work == Duration::zero()
                                ? receiver_index
                                : FindIdleThread(receiver_index);
  }
  if (!decision.thread_index) {
    decision.expected_wait = earlier_count * level.start_interval +
                             std::clamp(level.last_work_ahead,
                                        receiver_work / std::ssize(is_thread_idle_), receiver_work);
  }
  WaitCredit& credit = is_protected ? protected_credit_ : credit_;
  const bool may_wait =
      is_interactive ? credit.AdmitWait(decision.expected_wait, timeout, level.start_interval)
                     : decision.expected_wait <= GetUsableTime(query->priority, timeout);
  if (decision.thread_index) {
    query->thread_index = *decision.thread_index;
    level.last_work_ahead = Duration::zero();
    MarkThreadBusy(query->thread_index);
  } else if (may_wait && (is_protected ? earlier_count : waiting_count) <
                             AdmissionQueue::kMaxWaitingCount * is_thread_idle_.size()) {
    query->sequence_number = ++query_count_;
    level.queries.emplace(std::pair(query->order_time, query->sequence_number), query);
    PublishState();
  } else {
    level.overload_end_time = now + kOverloadDuration;
    lock.unlock();
    decision.status = CreateRefusal(absl::StrCat("a query and ", waiting_count, " waiting ones"),
                                    decision.expected_wait, timeout);
  }
  return decision;
}

bool NodeQueue::RemoveQuery(const QueuedQuery& query) {
  const std::lock_guard lock(mutex_);
  const bool was_waiting =
      GetLevel(query.priority).queries.erase({query.order_time, query.sequence_number}) > 0;
  PublishState();
  return was_waiting;
}

std::shared_ptr<QueuedQuery> NodeQueue::TakeQuery(size_t thread_index,
                                                  const AdmissionQueue& admission, bool would_block,
                                                  TimePoint now) {
  for (const Priority priority : {Priority::kInteractive, Priority::kBatch}) {
    const TimePoint deadline =
        first_deadlines_[static_cast<size_t>(priority)].load(std::memory_order_relaxed);
    if (deadline == TimePoint::max()) continue;
    // If the first query changes meanwhile, the AdmissionQueue still orders the thread's work.
    const Duration max_running_work = now < protection_end_time_.load(std::memory_order_relaxed)
                                          ? kMaxRunningWorkDuringProtection
                                          : AdmissionQueue::kMaxRunningWork;
    const Duration work_ahead = admission.EstimateWorkAhead(priority, deadline);
    const bool may_start = would_block ? work_ahead <= max_running_work
                                       : work_ahead == Duration::zero() ||
                                             (work_ahead <= kMaxOvertakingWork &&
                                              admission.HasWorkBehind(priority, deadline));
    if (!may_start) return nullptr;

    const std::lock_guard lock(mutex_);
    Level& level = GetLevel(priority);
    if (level.queries.empty()) continue;
    auto query = std::move(level.queries.extract(level.queries.begin()).mapped());
    query->thread_index = thread_index;
    if (query->arrival_time <= level.last_start_time) {
      const Duration sample =
          std::max(kMinStartInterval,
                   std::min(now - level.last_start_time, kMaxSampleRatio * level.start_interval));
      level.sample_count = std::min(level.sample_count + 1, kMaxSampleCount);
      level.start_interval += (sample - level.start_interval) / level.sample_count;
    }
    level.last_start_time = std::max(level.last_start_time, now);
    level.last_work_ahead = work_ahead;
    MarkThreadBusy(thread_index);
    PublishState();
    return query;
  }
  return nullptr;
}

bool NodeQueue::IsScanLimited(uint64_t index_key, TimePoint now) {
  if (now >= GetLevel(Priority::kInteractive).overload_end_time.load(std::memory_order_relaxed)) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  if (!usage_.IsLight(index_key, now)) {
    return now < protection_end_time_.load(std::memory_order_relaxed);
  }
  protection_end_time_.store(now + kProtectionDuration, std::memory_order_relaxed);
  return false;
}

void NodeQueue::RecordScan(uint64_t index_key, uint64_t byte_count, bool is_refused,
                           TimePoint now) {
  if (!is_refused) return usage_.AddQuery(index_key, byte_count);
  GetLevel(Priority::kInteractive).overload_end_time = now + kOverloadDuration;
}

bool NodeQueue::MarkThreadIdle(size_t thread_index) {
  // No other thread adds a query to an empty queue while this flag is set.
  if (is_thread_idle_[thread_index].load(std::memory_order_relaxed)) return true;
  const std::lock_guard lock(mutex_);
  const bool is_empty =
      std::ranges::all_of(levels_, [](const Level& level) { return level.queries.empty(); });
  is_thread_idle_[thread_index].store(is_empty, std::memory_order_relaxed);
  return is_empty;
}

void NodeQueue::MarkThreadBusy(size_t thread_index) {
  // The flags share cache lines, which a redundant store would invalidate.
  std::atomic<bool>& is_idle = is_thread_idle_[thread_index];
  if (is_idle.load(std::memory_order_relaxed)) is_idle.store(false, std::memory_order_relaxed);
}

Duration NodeQueue::GetLoad(const AdmissionQueue& admission) const {
  return admission.GetLoad() + interactive_count_.load(std::memory_order_relaxed) *
                                   admission.EstimateMeanQueryTime() / std::ssize(is_thread_idle_);
}

std::optional<size_t> NodeQueue::FindIdleThread(size_t receiver_index) const {
  for (size_t distance = 1; distance < is_thread_idle_.size(); ++distance) {
    // An index below zero wraps around, and is then out of range.
    for (const size_t index : {receiver_index + distance, receiver_index - distance}) {
      if (index < is_thread_idle_.size() &&
          is_thread_idle_[index].load(std::memory_order_relaxed)) {
        return index;
      }
    }
  }
  return std::nullopt;
}

void NodeQueue::PublishState() {
  for (size_t i = 0; i < levels_.size(); ++i) {
    const auto& queries = levels_[i].queries;
    first_deadlines_[i].store(
        queries.empty() ? TimePoint::max() : queries.begin()->second->deadline,
        std::memory_order_relaxed);
  }
  interactive_count_.store(std::ssize(GetLevel(Priority::kInteractive).queries),
                           std::memory_order_relaxed);
}

}  // namespace flashvec
