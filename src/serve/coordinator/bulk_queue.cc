#include "serve/coordinator/bulk_queue.h"

namespace flashvec {

void BulkQueue::AddQuery(const Entry& entry) {
  waiting_.insert(entry);
  waiting_by_id_.emplace(entry.id, entry);
}

BulkQueue::QueryId BulkQueue::RemoveWaitingQuery(Entry entry) {
  waiting_.erase(entry);
  waiting_by_id_.erase(entry.id);
  return entry.id;
}

void BulkQueue::RemoveQuery(const Entry& entry) {
  RemoveWaitingQuery(entry);
  std::erase_if(running_, [&](const RunningQuery& query) { return query.id == entry.id; });
}

std::optional<BulkQueue::QueryId> BulkQueue::PopExpiredQuery(TimePoint now) {
  const bool is_full = waiting_.size() > kMaxWaitingCount;
  if (waiting_.empty() || (!is_full && now <= waiting_.begin()->expiry_time)) return std::nullopt;
  const Entry entry = *waiting_.begin();
  // The reversal itself makes queries expire. If they extended it, a closed loop would never end
  // it.
  if (is_full || now >= reversal_end_time_) reversal_end_time_ = now + entry.max_wait;
  return RemoveWaitingQuery(entry);
}

std::optional<BulkQueue::QueryId> BulkQueue::PopStartableQuery(TimePoint now) {
  std::erase_if(running_, [&](const RunningQuery& query) {
    return now - query.start_time > kMaxRunningTime;
  });
  if (waiting_.empty() || running_.size() == kMaxRunningCount) return std::nullopt;
  const Entry next = now < reversal_end_time_ ? waiting_by_id_.rbegin()->second : *waiting_.begin();
  return running_.emplace_back(RemoveWaitingQuery(next), now).id;
}

}  // namespace flashvec
