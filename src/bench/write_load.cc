#include "bench/write_load.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <ranges>
#include <thread>

#include <absl/cleanup/cleanup.h>

#include "bench/row_writer.h"
#include "util/clock.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr auto kProbeInterval = std::chrono::milliseconds(5);
// That of an interactive query, for which a node may pin an older revision than for a batch query.
constexpr auto kProbeTimeout = std::chrono::milliseconds(250);
// A node refuses queries before it is this far behind.
constexpr auto kMaxVisibilityDelay = std::chrono::seconds(10);

DelaySummary SummarizeDelays(std::vector<double> delays_ms) {
  if (delays_ms.empty()) return {};
  return {GetQuantile(delays_ms, 0.5), GetQuantile(delays_ms, 0.99), GetQuantile(delays_ms, 0.999),
          std::ranges::max(delays_ms)};
}

void WaitUntilZero(const std::atomic<size_t>& pending_count) {
  while (pending_count > 0) std::this_thread::sleep_for(kProbeInterval);
}

// Asks every node for its revision periodically, from construction until Finish.
class RevisionProber {
 public:
  explicit RevisionProber(const WriteLoad& load)
      : load_(load),
        node_revisions_(load.node_transports.size()),
        thread_([this](const std::stop_token& stop) { SendProbes(stop); }) {}

  // Waits until each node has `revision` or fails. Returns, for each revision that was seen, the
  // send time of the last probe whose answer had that or a lower one.
  std::map<uint64_t, TimePoint> Finish(uint64_t revision) {
    const TimePoint deadline = Clock::now() + kMaxVisibilityDelay;
    while (Clock::now() < deadline &&
           std::ranges::any_of(node_revisions_, [&](uint64_t value) { return value < revision; })) {
      std::this_thread::sleep_for(kProbeInterval);
    }
    thread_ = {};
    WaitUntilZero(pending_count_);
    TimePoint latest_time;
    for (TimePoint& time : last_seen_times_ | std::views::values) {
      time = latest_time = std::max(latest_time, time);
    }
    return last_seen_times_;
  }

 private:
  void SendProbes(const std::stop_token& stop) {
    const SearchQuery query{.index = load_.index,
                            .vector = load_.probe_vector,
                            .k = 1,
                            .timeout = kProbeTimeout,
                            .model_tag = load_.model_tag,
                            .skip_search = true,
                            .allow_below_target = true};
    while (!stop.stop_requested()) {
      const TimePoint send_time = Clock::now();
      for (size_t node = 0; node < node_revisions_.size(); ++node) {
        ++pending_count_;
        load_.node_transports[node]->SearchAsync(
            query, [this, node, send_time](const SearchResult& result) {
              if (result.ok()) {
                const std::lock_guard lock(mutex_);
                last_seen_times_[result.revision] =
                    std::max(last_seen_times_[result.revision], send_time);
              }
              node_revisions_[node] = result.ok() ? result.revision : UINT64_MAX;
              --pending_count_;
            });
      }
      std::this_thread::sleep_until(send_time + kProbeInterval);
    }
  }

  const WriteLoad& load_;
  // UINT64_MAX after an error.
  std::vector<std::atomic<uint64_t>> node_revisions_;
  std::atomic<size_t> pending_count_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, TimePoint> last_seen_times_;
  std::jthread thread_;
};

struct CallOutcome {
  size_t row_count = 0;
  TimePoint scheduled_time;
  TimePoint end_time;
  WriteResult result;
};

// Returns when `stop` is requested and all calls have finished.
absl::Status SendWrites(WriteLoad& load, TimePoint start_time, const std::stop_token& stop,
                        std::deque<CallOutcome>& outcomes) {
  std::atomic<size_t> pending_count = 0;
  const absl::Cleanup wait_for_calls = [&] { WaitUntilZero(pending_count); };
  for (uint64_t sent_row_count = 0;;) {
    ASSIGN_OR_RETURN(const VectorBatch rows, load.input.ReadRows(load.rows_per_call));
    if (rows.ids.empty()) {
      load.input.SeekToStart();
      continue;
    }
    const TimePoint scheduled_time =
        start_time + FromSeconds(sent_row_count / load.rows_per_second);
    while (!stop.stop_requested() && Clock::now() < scheduled_time) {
      std::this_thread::sleep_until(std::min(scheduled_time, Clock::now() + kProbeInterval));
    }
    if (stop.stop_requested()) return absl::OkStatus();
    CallOutcome& outcome = outcomes.emplace_back(rows.ids.size(), scheduled_time);
    sent_row_count += rows.ids.size();
    ++pending_count;
    SendRows(*load.client, load.operation, {.index = load.index, .model_tag = load.model_tag},
             load.input.attribute_names(), rows, [&](WriteResult result) {
               outcome.end_time = Clock::now();
               outcome.result = std::move(result);
               --pending_count;
             });
  }
}

}  // namespace

absl::StatusOr<WriteSummary> WriteLoad::RunBesideQueries(absl::FunctionRef<void()> send_queries) {
  RevisionProber prober(*this);
  std::deque<CallOutcome> outcomes;
  absl::Status status;
  const TimePoint start_time = Clock::now();
  std::jthread sender(
      [&](const std::stop_token& stop) { status = SendWrites(*this, start_time, stop, outcomes); });
  send_queries();
  TimePoint end_time = Clock::now();
  sender = {};

  WriteSummary summary;
  for (const CallOutcome& call : outcomes) {
    summary.last_revision = std::max(summary.last_revision, call.result.revision);
  }
  const std::map<uint64_t, TimePoint> last_seen_times = prober.Finish(summary.last_revision);
  RETURN_IF_ERROR(status);

  std::vector<double> latencies_ms;
  std::vector<double> visibility_delays_ms;
  for (const CallOutcome& call : outcomes) {
    if (!call.result.ok()) {
      summary.failed_row_counts[GetErrorCodeName(call.result.code)] += call.row_count;
      if (summary.first_error.empty()) summary.first_error = call.result.error_message;
      continue;
    }
    summary.written_row_count += call.row_count;
    end_time = std::max(end_time, call.end_time);
    latencies_ms.push_back(ToMilliseconds(call.end_time - call.scheduled_time));
    TimePoint visible_time = call.end_time;
    if (const auto entry = last_seen_times.lower_bound(call.result.revision);
        entry != last_seen_times.begin()) {
      visible_time = std::max(visible_time, std::prev(entry)->second + kProbeInterval);
    }
    visibility_delays_ms.push_back(ToMilliseconds(visible_time - call.end_time));
  }
  summary.rows_per_second = summary.written_row_count / ToSeconds(end_time - start_time);
  summary.acknowledgement = SummarizeDelays(std::move(latencies_ms));
  summary.visibility = SummarizeDelays(std::move(visibility_delays_ms));
  return summary;
}

}  // namespace flashvec
