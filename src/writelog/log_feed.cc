#include "writelog/log_feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "util/status_macros.h"
#include "writelog/poll_transfer.h"

namespace flashvec {
namespace {

// A follower that is further behind reads the store.
constexpr Duration kUpdateRetention = std::chrono::seconds(60);
constexpr size_t kMaxRetainedBytes = size_t{256} << 20;
// These bound the effect of a node that dies after its report.
constexpr Duration kReportLifetime = std::chrono::seconds(3);
constexpr Duration kBacklogReportLifetime = std::chrono::seconds(1);

uint64_t GetAgeMicroseconds(LeaseTime time, LeaseTime now) {
  return std::chrono::ceil<std::chrono::microseconds>(std::max(now - time, Duration::zero()))
      .count();
}

}  // namespace

void LogFeed::PublishUpdate(pb::LogUpdate update) {
  const std::lock_guard lock(mutex_);
  AddUpdate(std::move(update));
}

void LogFeed::AddUpdate(pb::LogUpdate update) {
  const auto [entry, is_new] = heads_.try_emplace(update.index());
  pb::LogUpdate& head = entry->second;
  update.set_head_revision(std::max(update.head_revision(), head.head_revision()));
  if (!is_new && update.segment().empty() && head.head_revision() == update.head_revision() &&
      head.is_verified() == update.is_verified()) {
    return;
  }
  head.set_index(update.index());
  head.set_head_revision(update.head_revision());
  head.set_is_verified(update.is_verified());
  ++update_count_;
  segment_bytes_ += update.segment().size();
  updates_.push_back({GetLeaseTime(), std::make_shared<const pb::LogUpdate>(std::move(update))});
  EvictUpdates();
  ReleaseWaitingPolls();
}

void LogFeed::EvictUpdates() {
  const LeaseTime min_time = GetLeaseTime() - kUpdateRetention;
  while (!updates_.empty() &&
         (segment_bytes_ > kMaxRetainedBytes || updates_.front().time < min_time)) {
    segment_bytes_ -= updates_.front().update->segment().size();
    updates_.pop_front();
  }
}

void LogFeed::SetConfirmationTime(LeaseTime time) {
  const std::lock_guard lock(mutex_);
  confirmation_time_ = std::max(confirmation_time_, time);
}

LeaseTime LogFeed::GetConfirmationTime() const {
  const std::lock_guard lock(mutex_);
  return confirmation_time_;
}

void LogFeed::SetNodeIds(const std::set<std::string>& node_ids) {
  const std::lock_guard lock(mutex_);
  std::erase_if(report_times_, [&](const auto& entry) { return !node_ids.contains(entry.first); });
  for (const std::string& node_id : node_ids) report_times_.try_emplace(node_id, LeaseTime::min());
}

void LogFeed::AcceptRevisions(const pb::PollLogsRequest& request) {
  for (const auto& [index, report] : request.reports()) {
    uint64_t& known_revision = known_revisions_[index];
    if (report.known_revision() <= known_revision) continue;
    known_revision = report.known_revision();
    const auto head = heads_.find(index);
    if (head != heads_.end() && head->second.is_verified()) continue;
    pb::LogUpdate update;
    update.set_index(index);
    update.set_head_revision(known_revision);
    AddUpdate(std::move(update));
  }
  if (request.cursor().feed_id() != feed_id_) return;
  if (reporting_followers_.insert(request.follower_id()).second) follower_added_.NotifyAll();
  if (const auto node = report_times_.find(request.node_id()); node != report_times_.end()) {
    node->second =
        std::max(node->second, LeaseTime(std::chrono::nanoseconds(request.cursor().time_ns())));
  }
}

LeaseTime LogFeed::GetOldestReportTime() const {
  return report_times_.empty() ? LeaseTime::min()
                               : std::ranges::min(report_times_ | std::views::values);
}

bool LogFeed::IsRetained(const pb::FeedCursor& cursor) const {
  return cursor.feed_id() == feed_id_ && cursor.update_count() <= update_count_ &&
         update_count_ - cursor.update_count() <= updates_.size();
}

void LogFeed::StartPoll(const pb::PollLogsRequest& request, pb::PollLogsResponse& response,
                        PollCallback on_done) {
  const LeaseTime now = GetLeaseTime();
  Poll poll = {request.cursor(), request.max_segment_bytes(), now, &response, std::move(on_done)};
  const std::lock_guard lock(mutex_);
  if (!request.reports_load()) last_poll_without_load_reports_ = now;
  followers_.erase(request.follower_id());
  if (!request.reports().empty()) followers_[request.follower_id()] = {now, request.reports()};
  AcceptRevisions(request);
  if (stop_error_.ok() && IsRetained(poll.cursor) && poll.cursor.update_count() == update_count_) {
    waiting_polls_.push_back(std::move(poll));
  } else {
    response_pool_.PostTask([this, poll = std::move(poll)] { poll.on_done(FillResponse(poll)); });
  }
}

void LogFeed::ReleaseWaitingPolls() {
  for (Poll& poll : std::exchange(waiting_polls_, {})) {
    response_pool_.PostTask([this, poll = std::move(poll)] { poll.on_done(FillResponse(poll)); });
  }
}

absl::Status LogFeed::FillResponse(const Poll& poll) const {
  pb::PollLogsResponse& response = *poll.response;
  std::vector<std::shared_ptr<const pb::LogUpdate>> updates;
  std::shared_ptr<const pb::LogUpdate> partial_update;
  size_t offset = 0;
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(stop_error_);
  size_t omitted_count = 0;
  if (IsRetained(poll.cursor)) {
    omitted_count = update_count_ - poll.cursor.update_count();
    const size_t max_bytes =
        poll.max_segment_bytes > 0 ? poll.max_segment_bytes : kMaxPollSegmentBytes;
    for (size_t byte_count = 0; omitted_count > 0; --omitted_count) {
      const auto& update = updates_[updates_.size() - omitted_count].update;
      if (updates.empty()) {
        offset = std::min(poll.cursor.segment_offset(), update->segment().size());
      }
      byte_count += update->segment().size();
      const bool exceeds_limit = byte_count - offset > max_bytes;
      if (exceeds_limit && !updates.empty()) break;
      if (exceeds_limit && poll.max_segment_bytes > 0) {
        partial_update = update;
        break;
      }
      updates.push_back(update);
    }
  } else {
    for (const auto& [index, head] : heads_) *response.add_updates() = head;
  }
  response.mutable_cursor()->set_feed_id(feed_id_);
  response.mutable_cursor()->set_time_ns(GetLeaseTime().time_since_epoch() /
                                         std::chrono::nanoseconds(1));
  response.mutable_cursor()->set_update_count(update_count_ - omitted_count);
  if (omitted_count == 0 && confirmation_time_ != LeaseTime::min()) {
    response.set_age_us(GetAgeMicroseconds(confirmation_time_, poll.arrival_time));
  }
  if (const LeaseTime time = GetOldestReportTime();
      omitted_count == 0 && time != LeaseTime::min()) {
    response.set_report_age_us(GetAgeMicroseconds(time, poll.arrival_time));
  }
  lock.unlock();
  for (const auto& update : updates) *response.add_updates() = *update;
  if (partial_update != nullptr) {
    response.set_segment_part(partial_update->segment().substr(offset, poll.max_segment_bytes));
    response.mutable_cursor()->set_segment_offset(offset + poll.max_segment_bytes);
  } else if (offset > 0) {
    response.mutable_updates(0)->mutable_segment()->erase(0, offset);
  }
  return absl::OkStatus();
}

void LogFeed::SendHeartbeats() {
  const std::lock_guard lock(mutex_);
  EvictUpdates();
  const LeaseTime min_time = GetLeaseTime() - kReportLifetime;
  std::erase_if(followers_, [&](const auto& entry) { return entry.second.time < min_time; });
  ReleaseWaitingPolls();
}

void LogFeed::Stop(const absl::Status& error) {
  const std::lock_guard lock(mutex_);
  stop_error_ = error;
  ReleaseWaitingPolls();
  follower_added_.NotifyAll();
}

void LogFeed::WaitForReports(size_t follower_count, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  follower_added_.WaitUntil(lock, {}, deadline, [&] {
    return !stop_error_.ok() || reporting_followers_.size() >= follower_count;
  });
}

bool LogFeed::HasFollowerWithoutLoadReports() const {
  const std::lock_guard lock(mutex_);
  return last_poll_without_load_reports_ > GetLeaseTime() - kReportLifetime;
}

pb::LogReport LogFeed::GetReport(const std::string& index) const {
  pb::LogReport result;
  const std::lock_guard lock(mutex_);
  if (const auto known = known_revisions_.find(index); known != known_revisions_.end()) {
    result.set_known_revision(known->second);
  }
  for (const auto& [id, follower] : followers_) {
    const auto entry = follower.reports.find(index);
    if (entry == follower.reports.end()) continue;
    const pb::LogReport& report = entry->second;
    if (!report.refusal().empty()) result.set_refusal(report.refusal());
    if (report.is_behind() && GetLeaseTime() - follower.time < kBacklogReportLifetime) {
      result.set_is_behind(true);
    }
  }
  return result;
}

}  // namespace flashvec
