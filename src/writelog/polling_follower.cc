#include "writelog/polling_follower.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "util/parallel.h"
#include "writelog/freshness_tracker.h"
#include "writelog/log_cursor.h"
#include "writelog/poll_transfer.h"
#include "writelog/write_cost.h"

namespace flashvec {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(250);
constexpr Duration kPollRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kReadRetryDelay = std::chrono::milliseconds(500);
// The store is read once the leader's last observation is this old. It is normally under 1.5 s.
constexpr Duration kMaxObservationAge = std::chrono::seconds(3);
// The leader sends a segment to all nodes within milliseconds. The store is read for a requested
// revision that takes longer, and at most once in the second duration if the store lacks it.
constexpr Duration kRequestedRevisionDelay = std::chrono::milliseconds(20);
constexpr Duration kMissingRevisionDelay = std::chrono::milliseconds(250);
// The speed of a subscription is a moving average over about this many bytes of WriteCost, and
// starts at that of upserts.
constexpr double kSpeedWindowBytes = 4 << 20;
constexpr double kInitialSecondsPerByte = 20e-9;
// Of one log, and of all logs if only subscriptions that are catching up need the segments.
constexpr size_t kMaxReceivedBytes = size_t{128} << 20;
constexpr uint64_t kMaxAppliedRowCount = 10'000;
// Below this share of the CPUs, queries find a free one.
constexpr double kMinQueryCpuShare = 0.2;
constexpr size_t kStoreThreadCount = 16;

uint64_t CountRows(const Segment& segment) {
  uint64_t row_count = 0;
  for (const pb::WriteRecord& record : segment.message.records()) row_count += record.ids_size();
  return row_count;
}

}  // namespace

struct PollingFollower::Subscription : std::enable_shared_from_this<Subscription> {
  Subscription(Log& log, SubscriptionOptions options) : log(log), options(std::move(options)) {}

  Log& log;
  // Held during the two callbacks, which the handle's destructor clears.
  std::mutex apply_mutex;
  std::mutex notification_mutex;
  SubscriptionOptions options;
  // Used only by the running delivery.
  LogCursor cursor{options.after_revision};
  const uint64_t base_revision = options.after_revision;
  // Log::head_revision at the first delivery. The repairs up to it precede every read.
  std::optional<uint64_t> initial_head_revision;
  std::atomic<uint64_t> applied_record_count = 0;

  // These require PollingFollower::mutex_ for a change.
  FreshnessTracker freshness{options.current_time};
  std::atomic<bool> has_caught_up = false;
  uint64_t applied_revision = options.after_revision;
  bool is_delivering = false;
  absl::Status error;
  TimePoint retry_time;
  // From the start, an error or a loss of freshness until the subscription is near the head.
  bool is_catching_up = true;
  double seconds_per_byte = kInitialSecondsPerByte;
};

class PollingFollower::SubscriptionHandle final : public LogSubscription {
 public:
  SubscriptionHandle(PollingFollower& follower, std::shared_ptr<Subscription> subscription)
      : follower_(follower), subscription_(std::move(subscription)) {}

  ~SubscriptionHandle() override {
    {
      const std::lock_guard lock(follower_.mutex_);
      std::erase(subscription_->log.subscriptions, subscription_);
      follower_.UpdateLog(subscription_->log);
    }
    const std::scoped_lock lock(subscription_->apply_mutex, subscription_->notification_mutex);
    subscription_->options = {};
  }

  absl::Status CheckFreshness() const override {
    if (subscription_->freshness.IsFreshSince(GetLeaseTime() - kMaxStaleness)) {
      return absl::OkStatus();
    }
    const absl::Status error = GetError();
    return absl::UnavailableError(absl::StrCat(
        "this node may be over 10 s behind the writes of index ", subscription_->log.stored.index(),
        ": ",
        error.ok() ? "it is catching up, or reaches neither a controller nor the object store"
                   : error.message()));
  }

  bool HasCaughtUp() const override { return subscription_->has_caught_up; }

  uint64_t GetHeadRevision() const override {
    const std::lock_guard lock(follower_.mutex_);
    return subscription_->log.head_revision;
  }

  void RequestRevision(uint64_t revision) const override {
    // The caller repeats the call while it waits.
    const std::unique_lock lock(follower_.mutex_, std::try_to_lock);
    if (!lock) return;
    Log& log = subscription_->log;
    if (log.requested_revision <= log.head_revision && revision > log.head_revision) {
      log.requested_revision = revision;
      log.request_read_time =
          std::max(log.request_read_time, GetLeaseTime() + kRequestedRevisionDelay);
    }
    follower_.StartRequestedHeadRead(log);
  }

  uint64_t GetAppliedRecordCount() const override { return subscription_->applied_record_count; }

  absl::Status GetError() const override {
    const std::lock_guard lock(follower_.mutex_);
    if (!subscription_->error.ok()) return subscription_->error;
    const Log& log = subscription_->log;
    // A version that has the lost writes loads once the leader has verified the head.
    const bool awaits_leader = log.head_revision > 0 && absl::IsDataLoss(log.head_error) &&
                               subscription_->applied_revision >= log.head_revision;
    return awaits_leader ? absl::UnavailableError(log.head_error.message()) : log.head_error;
  }

 private:
  PollingFollower& follower_;
  const std::shared_ptr<Subscription> subscription_;
};

auto PollingFollower::Log::FindSegment(uint64_t revision) const
    -> std::map<uint64_t, ReceivedSegment>::const_iterator {
  const auto entry = segments.upper_bound(revision);
  const bool is_found =
      entry != segments.end() && entry->second.segment->message.previous_revision() <= revision;
  return is_found ? entry : segments.end();
}

PollingFollower::PollingFollower(ObjectStore& store, LogClient& client, std::string node_id,
                                 RecordedHeadReader read_recorded_head,
                                 std::vector<clockid_t> query_clocks)
    : store_(store),
      client_(client),
      node_id_(std::move(node_id)),
      read_recorded_head_(std::move(read_recorded_head)),
      reported_thread_count_(GetAvailableCpuCount() / 2),
      query_usage_([clocks = std::move(query_clocks)] { return SumCpuClocks(clocks); }),
      reporter_(client, [this] { return MeasureLoad(); }),
      apply_pool_(std::max<size_t>(GetAvailableCpuCount(), 4)),
      store_pool_(kStoreThreadCount),
      maintenance_thread_(kMaintenanceInterval, [this] { MaintainLogs(); }),
      poll_thread_([this](const std::stop_token& stop_token) { PollUntilStopped(stop_token); }) {}

PollingFollower::~PollingFollower() {
  poll_thread_.request_stop();
  const std::lock_guard lock(mutex_);
  poll_cancellation_.request_stop();
}

PollingFollower::Log& PollingFollower::GetLog(const std::string& index) {
  if (logs_.empty()) log_added_.NotifyAll();
  const auto [entry, is_new] = logs_.try_emplace(index, store_, index);
  if (is_new) ++unobserved_log_count_;
  return entry->second;
}

std::unique_ptr<LogSubscription> PollingFollower::Subscribe(SubscriptionOptions options) {
  const std::lock_guard lock(mutex_);
  Log& log = GetLog(options.index);
  log.head_revision = std::max(log.head_revision, options.after_revision);
  const auto subscription = std::make_shared<Subscription>(log, std::move(options));
  log.subscriptions.push_back(subscription);
  ObserveHead(log, log.head_revision, log.observation_time);
  StartHeadReadIfStale(log);
  return std::make_unique<SubscriptionHandle>(*this, subscription);
}

void PollingFollower::SetWriteRefusal(const std::string& index, std::string reason) {
  const std::lock_guard lock(mutex_);
  if (reason.empty() && !logs_.contains(index)) return;
  Log& log = GetLog(index);
  if (log.refusal.empty() != reason.empty()) poll_cancellation_.request_stop();
  log.refusal = std::move(reason);
  changed_logs_.insert(&log);
}

absl::StatusOr<uint64_t> PollingFollower::ReadHeadRevision(const std::string& index) {
  const LeaseTime start_time = GetLeaseTime();
  std::unique_lock lock(mutex_);
  Log& log = GetLog(index);
  const bool is_first_observation = log.observation_time == LeaseTime::min();
  lock.unlock();
  const uint64_t recorded_revision =
      is_first_observation && read_recorded_head_ ? read_recorded_head_(index) : 0;
  const absl::StatusOr<LogHead> head = log.stored.ReadHead();
  lock.lock();
  SetHeadError(log, head.status());
  if (!head.ok()) return head.status();
  if (head->end.revision > log.head_revision) log.growth_time = start_time;
  ObserveHead(log, std::max(head->end.revision, recorded_revision), start_time);
  return log.head_revision;
}

void PollingFollower::SetHeadError(Log& log, const absl::Status& error) {
  if (std::exchange(log.head_error, error).code() == error.code()) return;
  for (const auto& subscription : log.subscriptions) NotifyStateChange(subscription);
}

void PollingFollower::StartHeadReadIfStale(Log& log) {
  const LeaseTime now = GetLeaseTime();
  // Other nodes may have received segments that this one has missed, and pin their revisions.
  const bool may_miss_segments =
      disconnection_time_ &&
      (log.observation_time < *disconnection_time_ || log.growth_time > now - kMaxStaleness);
  if (!may_miss_segments && log.observation_time >= now - kMaxObservationAge) {
    return SetHeadError(log, absl::OkStatus());
  }
  StartHeadRead(log);
}

void PollingFollower::StartRequestedHeadRead(Log& log) {
  if (log.requested_revision > log.head_revision && GetLeaseTime() >= log.request_read_time) {
    StartHeadRead(log);
  }
}

void PollingFollower::StartHeadRead(Log& log) {
  if (log.subscriptions.empty() || std::exchange(log.is_reading_head, true)) return;
  store_pool_.PostTask([this, &log, requested_revision = log.requested_revision] {
    ReadHeadRevision(log.stored.index()).IgnoreError();
    const std::lock_guard lock(mutex_);
    log.is_reading_head = false;
    if (requested_revision <= log.head_revision) return;
    log.requested_revision = 0;
    log.request_read_time = GetLeaseTime() + kMissingRevisionDelay;
  });
}

void PollingFollower::ObserveHead(Log& log, uint64_t head_revision, LeaseTime time) {
  log.head_revision = std::max(log.head_revision, head_revision);
  if (log.observation_time == LeaseTime::min() && time != LeaseTime::min()) --unobserved_log_count_;
  log.observation_time = std::max(log.observation_time, time);
  if (time != LeaseTime::min()) {
    for (const auto& subscription : log.subscriptions) {
      subscription->freshness.AddObservation(log.head_revision, time);
    }
  }
  UpdateLog(log);
}

void PollingFollower::MaintainLogs() {
  const std::lock_guard lock(mutex_);
  for (auto& [index, log] : logs_) {
    const LeaseTime report_time =
        log.observation_time == LeaseTime::min() ? LeaseTime::min() : report_time_;
    ObserveHead(log, log.leader_revision, log.is_verified ? leader_time_ : report_time);
    StartHeadReadIfStale(log);
    StartRequestedHeadRead(log);
  }
}

void PollingFollower::UpdateLog(Log& log) {
  const LeaseTime now = GetLeaseTime();
  uint64_t min_applied_revision = UINT64_MAX;
  uint64_t min_current_revision = UINT64_MAX;
  for (const std::shared_ptr<Subscription>& subscription : log.subscriptions) {
    const uint64_t revision = subscription->applied_revision;
    min_applied_revision = std::min(min_applied_revision, revision);
    subscription->freshness.SetAppliedRevision(revision);
    const bool is_fresh = subscription->freshness.IsFreshSince(now - kMaxStaleness);
    // Under continuous writes, no subscription is ever exactly at the head.
    const bool is_near_head = revision >= log.head_revision ||
                              subscription->freshness.IsFreshSince(now - kMaxObservationAge / 2);
    if (is_fresh && is_near_head && !subscription->has_caught_up.exchange(true)) {
      NotifyStateChange(subscription);
    }
    const bool is_catching_up = !subscription->error.ok() || !subscription->has_caught_up ||
                                (!is_near_head && (subscription->is_catching_up || !is_fresh));
    if (std::exchange(subscription->is_catching_up, is_catching_up) != is_catching_up) {
      reporter_.NotifyProgress();
    }
    if (!is_catching_up) min_current_revision = std::min(min_current_revision, revision);
    StartDelivery(subscription);
  }
  while (!log.segments.empty()) {
    const auto& [last_revision, segment] = *log.segments.begin();
    const size_t byte_count =
        last_revision <= min_current_revision ? received_bytes_ : log.segment_bytes;
    if (last_revision > min_applied_revision && byte_count <= kMaxReceivedBytes) break;
    log.segment_bytes -= segment.byte_count;
    received_bytes_ -= segment.byte_count;
    log.segments.erase(log.segments.begin());
  }
  if (log.head_revision > log.leader_revision) changed_logs_.insert(&log);
}

pb::FollowerLoad PollingFollower::MeasureLoad() {
  pb::FollowerLoad load;
  load.set_follower_id(follower_id_);
  load.set_thread_count(reported_thread_count_);
  load.set_query_cpu_share(query_usage_.MeasureShare());
  should_apply_at_low_priority_ = load.query_cpu_share() >= kMinQueryCpuShare;
  const std::lock_guard lock(mutex_);
  for (const auto& [index, log] : logs_) {
    for (const std::shared_ptr<Subscription>& subscription : log.subscriptions) {
      pb::IndexLoad& report = (*load.mutable_indexes())[index];
      report.set_subscription_count(log.subscriptions.size());
      report.set_seconds_per_byte(
          std::max(report.seconds_per_byte(), subscription->seconds_per_byte));
      if (subscription->is_catching_up) {
        report.set_is_catching_up(true);
      } else if (!report.has_applied_revision() ||
                 subscription->applied_revision < report.applied_revision()) {
        report.set_applied_revision(subscription->applied_revision);
      }
    }
  }
  return load;
}

void PollingFollower::NotifyStateChange(const std::shared_ptr<Subscription>& subscription) {
  apply_pool_.PostTask([subscription] {
    const std::lock_guard lock(subscription->notification_mutex);
    if (subscription->options.on_state_change) subscription->options.on_state_change();
  });
}

void PollingFollower::StartDelivery(const std::shared_ptr<Subscription>& subscription) {
  const Log& log = subscription->log;
  if (subscription->is_delivering || subscription->applied_revision >= log.head_revision ||
      absl::IsAborted(subscription->error)) {
    return;
  }
  if (!subscription->initial_head_revision) subscription->initial_head_revision = log.head_revision;
  std::vector<std::shared_ptr<const Segment>> segments;
  const auto first = log.FindSegment(subscription->applied_revision);
  for (auto entry = first; entry != log.segments.end() &&
                           entry->second.first_row - first->second.first_row < kMaxAppliedRowCount;
       entry = log.FindSegment(entry->first)) {
    segments.push_back(entry->second.segment);
  }
  if (!segments.empty()) {
    apply_pool_.PostTask([this, subscription, segments = std::move(segments)] {
      ApplySegments(*subscription, segments, absl::OkStatus());
    });
  } else if (Clock::now() >= subscription->retry_time) {
    store_pool_.PostTask(
        [this, subscription, head = log.head_revision] { ReadAndApply(*subscription, head); });
  } else {
    return;
  }
  subscription->is_delivering = true;
}

void PollingFollower::ReadAndApply(Subscription& subscription, uint64_t head_revision) {
  absl::StatusOr<std::vector<Segment>> result =
      subscription.cursor.ReadNextSegments(subscription.log.stored, head_revision);
  if (!result.ok()) return ApplySegments(subscription, {}, result.status());
  std::vector<std::shared_ptr<const Segment>> segments;
  segments.reserve(result->size());
  for (Segment& segment : *result) {
    segments.push_back(std::make_shared<Segment>(std::move(segment)));
  }
  ApplySegments(subscription, segments, absl::OkStatus());
}

void PollingFollower::ApplySegments(Subscription& subscription,
                                    std::span<const std::shared_ptr<const Segment>> segments,
                                    absl::Status status) {
  std::vector<const pb::WriteRecord*> records;
  for (const std::shared_ptr<const Segment>& segment : segments) {
    if (segment->message.last_lost_revision() > subscription.base_revision &&
        segment->end.revision > subscription.initial_head_revision) {
      status = absl::AbortedError("a repair has given up writes that may have been applied");
      break;
    }
    const auto new_records = subscription.cursor.Advance(*segment);
    status = new_records.status();
    if (!status.ok()) break;
    records.insert(records.end(), new_records->begin(), new_records->end());
  }
  WriteCost cost;
  for (const pb::WriteRecord* record : records) cost += EstimateWriteCost(*record);
  const TimePoint start_time = Clock::now();
  if (const std::lock_guard lock(subscription.apply_mutex);
      subscription.options.apply && !records.empty()) {
    subscription.options.apply(records);
  }
  const double seconds = ToSeconds(Clock::now() - start_time);

  const std::lock_guard lock(mutex_);
  subscription.seconds_per_byte = (subscription.seconds_per_byte * kSpeedWindowBytes + seconds) /
                                  (kSpeedWindowBytes + cost.GetBytes());
  subscription.applied_revision = subscription.cursor.revision();
  subscription.applied_record_count += records.size();
  subscription.is_delivering = false;
  if (absl::IsAborted(status)) {
    // The next subscription must not apply lost segments either.
    subscription.log.segments.clear();
    received_bytes_ -= std::exchange(subscription.log.segment_bytes, 0);
  }
  // Until a leader has sent it a write, this node may have taken a shortened log for the whole.
  if (absl::IsDataLoss(status) && subscription.log.received_row_count == 0) {
    subscription.freshness.DiscardAppliedObservations();
  }
  if (!status.ok()) subscription.retry_time = Clock::now() + kReadRetryDelay;
  if (std::exchange(subscription.error, status).code() != status.code()) {
    if (!status.ok()) {
      spdlog::warn("cannot follow the write log of index {}: {}", subscription.log.stored.index(),
                   status.message());
    }
    NotifyStateChange(subscription.shared_from_this());
  }
  UpdateLog(subscription.log);
  reporter_.NotifyProgress();
}

void PollingFollower::AddReports(bool may_have_new_leader, pb::PollLogsRequest& request) {
  request.clear_reports();
  for (const auto& [index, revision] : client_.TakeAcknowledgedRevisions()) {
    Log& log = GetLog(index);
    log.acknowledged_revision = std::max(log.acknowledged_revision, revision);
    changed_logs_.insert(&log);
  }
  request.set_node_id(unobserved_log_count_ == 0 ? node_id_ : "");
  if (may_have_new_leader) {
    for (auto& [index, log] : logs_) changed_logs_.insert(&log);
  }
  std::erase_if(changed_logs_, [&](const Log* log) {
    pb::LogReport report;
    const uint64_t revision = std::max(log->head_revision, log->acknowledged_revision);
    if (may_have_new_leader || revision > log->leader_revision) report.set_known_revision(revision);
    report.set_refusal(log->refusal);
    if (report.ByteSizeLong() == 0) return true;
    (*request.mutable_reports())[log->stored.index()] = std::move(report);
    return false;
  });
}

void PollingFollower::AcceptResponse(const pb::PollLogsResponse& response, bool is_new_leader) {
  std::unique_lock lock(mutex_);
  disconnection_time_.reset();
  if (is_new_leader) {
    reporter_.NotifyProgress();
    leader_time_ = report_time_ = LeaseTime::min();
    for (auto& [index, log] : logs_) {
      log.leader_revision = 0;
      log.is_verified = false;
      changed_logs_.insert(&log);
    }
  }
  for (const pb::LogUpdate& update : response.updates()) {
    lock.unlock();
    // Without a valid segment, the subscriptions read the store.
    absl::StatusOr<Segment> segment = DecodeSegment(update.segment());
    lock.lock();
    Log& log = GetLog(update.index());
    log.leader_revision = update.head_revision();
    log.is_verified = update.is_verified();
    log.head_revision = std::max(log.head_revision, update.head_revision());
    if (segment.ok() && !log.segments.contains(segment->end.revision)) {
      ReceivedSegment& received = log.segments[segment->end.revision];
      received = {std::make_shared<Segment>(*std::move(segment)), update.segment().size(),
                  log.received_row_count};
      log.segment_bytes += received.byte_count;
      received_bytes_ += received.byte_count;
      log.received_row_count += CountRows(*received.segment);
    }
    UpdateLog(log);
  }
}

void PollingFollower::RecordDisconnection() {
  const std::lock_guard lock(mutex_);
  if (disconnection_time_) return;
  disconnection_time_ = GetLeaseTime();
  for (auto& [index, log] : logs_) StartHeadReadIfStale(log);
}

void PollingFollower::PollUntilStopped(const std::stop_token& stop_token) {
  pb::PollLogsRequest request;
  request.set_follower_id(follower_id_);
  request.set_reports_load(true);
  PollTransfer transfer;
  bool has_poll_failed = true;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    if (logs_.empty()) {
      log_added_.WaitUntil(lock, stop_token, Clock::now() + std::chrono::hours(1),
                           [this] { return !logs_.empty(); });
      continue;
    }
    AddReports(has_poll_failed, request);
    poll_cancellation_ = std::stop_source();
    const std::stop_token cancellation = poll_cancellation_.get_token();
    lock.unlock();

    const LeaseTime send_time = GetLeaseTime();
    request.set_max_segment_bytes(transfer.max_segment_bytes());
    absl::StatusOr<pb::PollLogsResponse> response = client_.PollLogs(request, cancellation);
    transfer.FinishPoll(response, GetLeaseTime() - send_time);
    has_poll_failed = !response.ok() && !cancellation.stop_requested();
    if (has_poll_failed) {
      RecordDisconnection();
      SleepUnlessStopped(kPollRetryDelay, stop_token);
    }
    if (response.ok()) {
      AcceptResponse(*response, response->cursor().feed_id() != request.cursor().feed_id());
      *request.mutable_cursor() = response->cursor();
    }
    lock.lock();
    if (response.ok() && response->has_age_us()) {
      leader_time_ = send_time - std::chrono::microseconds(response->age_us());
    }
    if (response.ok() && response->has_report_age_us()) {
      report_time_ = send_time - std::chrono::microseconds(response->report_age_us());
    }
  }
}

}  // namespace flashvec
