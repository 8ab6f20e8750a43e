#include "serve/coordinator/bulk_queue.h"

#include <iterator>

namespace flashvec {

void BulkQueue::RemoveQuery(QueryId id, TimePoint expiry_time) {
  waiting_.erase({expiry_time, id});
  std::erase_if(running_, [&](const RunningQuery& query) { return query.id == id; });
}

std::optional<BulkQueue::QueryId> BulkQueue::PopExpiredQuery(TimePoint now) {
  if (waiting_.empty()) return std::nullopt;
  if (waiting_.size() <= kMaxWaitingCount && now <= waiting_.begin()->first) return std::nullopt;
  reversal_end_time_ = now + kReversalTime;
  return waiting_.extract(waiting_.begin()).value().second;
}

std::optional<BulkQueue::QueryId> BulkQueue::PopStartableQuery(TimePoint now) {
  std::erase_if(running_, [&](const RunningQuery& query) {
    return now - query.start_time > kMaxRunningTime;
  });
  if (waiting_.empty() || running_.size() == kMaxRunningCount) return std::nullopt;
  const auto next = now < reversal_end_time_ ? std::prev(waiting_.end()) : waiting_.begin();
  return running_.emplace_back(waiting_.extract(next).value().second, now).id;
}

}  // namespace flashvec
