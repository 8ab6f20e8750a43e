#include "serve/coordinator/bulk_queue.h"

#include <iterator>

namespace flashvec {

void BulkQueue::RemoveQuery(const Entry& entry) {
  waiting_.erase(entry);
  std::erase_if(running_, [&](const RunningQuery& query) { return query.id == entry.id; });
}

std::optional<BulkQueue::QueryId> BulkQueue::PopExpiredQuery(TimePoint now) {
  const bool is_full = waiting_.size() > kMaxWaitingCount;
  if (waiting_.empty() || (!is_full && now <= waiting_.begin()->expiry_time)) return std::nullopt;
  const Entry entry = waiting_.extract(waiting_.begin()).value();
  // The reversal itself makes queries expire. If they extended it, a closed loop would never end
  // it.
  if (is_full || now >= reversal_end_time_) reversal_end_time_ = now + entry.max_wait;
  return entry.id;
}

std::optional<BulkQueue::QueryId> BulkQueue::PopStartableQuery(TimePoint now) {
  std::erase_if(running_, [&](const RunningQuery& query) {
    return now - query.start_time > kMaxRunningTime;
  });
  if (waiting_.empty() || running_.size() == kMaxRunningCount) return std::nullopt;
  const auto next = now < reversal_end_time_ ? std::prev(waiting_.end()) : waiting_.begin();
  return running_.emplace_back(waiting_.extract(next).value().id, now).id;
}

}  // namespace flashvec
