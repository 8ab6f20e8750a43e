#include "bench/load_generator.h"

#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <latch>
#include <mutex>
#include <thread>
#include <utility>

#include "util/hash.h"

namespace flashvec {
namespace {

// Lets the sending threads start before the first request is due.
constexpr auto kStartDelay = std::chrono::milliseconds(20);

// The state that the requests of one run share. Thread-safe.
class LoadRun {
 public:
  LoadRun(SearchTransport& transport, const Workload& workload, const LoadOptions& options,
          TimePoint start_time, Duration duration)
      : transport_(transport),
        workload_(workload),
        options_(options),
        start_time_(start_time),
        spread_duration_(options.spreads_kept_answers ? duration : Duration::zero()),
        is_answer_final_(options.scored_query_count),
        answers_(options.scored_query_count) {}

  TimePoint start_time() const { return start_time_; }

  // Sends `outcome.request`, fills in the rest of `outcome`, and then calls `on_finished`.
  template <typename Callback>
  void Send(RequestOutcome& outcome, Callback on_finished) {
    thread_local std::vector<float> buffer;
    SearchQuery query{
        .index = options_.index,
        .vector = workload_.GetVector(outcome.request, buffer),
        .k = outcome.request.k,
        .timeout = std::chrono::duration_cast<std::chrono::microseconds>(options_.timeout),
        .model_tag = options_.model_tag,
        .exclude_ids = options_.exclude_ids,
        .version = options_.version,
        .skip_search = options_.skip_search,
        .filter = options_.filter,
        .return_attributes = options_.return_attributes};
    options_.shape.SetFields(query);
    outcome.send_delay = GetTimeSinceScheduled(outcome.request);
    transport_.SearchAsync(query, [this, &outcome, on_finished](SearchResult result) {
      Record(std::move(result), outcome);
      on_finished();
    });
  }

  // Requires that every request has finished.
  LoadRecord Finish(Duration duration, std::vector<RequestOutcome> outcomes) {
    return {duration, std::move(outcomes), std::move(answers_), std::move(first_error_)};
  }

 private:
  Duration GetTimeSinceScheduled(const BenchRequest& request) const {
    return Clock::now() - (start_time_ + request.offset);
  }

  void Record(SearchResult result, RequestOutcome& outcome) {
    const BenchRequest& request = outcome.request;
    outcome.latency = GetTimeSinceScheduled(request);
    outcome.code = result.code;
    outcome.version = result.version;
    outcome.lists_scanned = result.lists_scanned;
    outcome.node_count = result.node_count;
    outcome.attempt_count = result.attempt_count;
    outcome.phase_times_us = std::move(result.phase_times_us);
    if (!result.ok()) {
      outcome.error_message = result.error_message;
      std::call_once(first_error_flag_, [&] { first_error_ = result.error_message; });
    } else if (request.perturbation_seed == 0 && request.query_index < answers_.size() &&
               (options_.scored_version == 0 || result.version == options_.scored_version) &&
               !is_answer_final_[request.query_index]) {
      const std::lock_guard lock(answers_mutex_);
      answers_[request.query_index] = {request.k, std::move(result.ids), result.denylist_revision,
                                       result.revision};
      if (request.offset >= spread_duration_ / std::ssize(answers_) * request.query_index) {
        is_answer_final_[request.query_index] = true;
      }
    }
  }

  SearchTransport& transport_;
  const Workload& workload_;
  const LoadOptions& options_;
  const TimePoint start_time_;
  const Duration spread_duration_;
  std::vector<std::atomic<bool>> is_answer_final_;
  std::mutex answers_mutex_;
  std::vector<KeptAnswer> answers_;
  std::once_flag first_error_flag_;
  std::string first_error_;
};

}  // namespace

LoadRecord RunOpenLoop(SearchTransport& transport, const Workload& workload,
                       std::span<const BenchRequest> schedule, Duration duration,
                       const LoadOptions& options) {
  std::vector<RequestOutcome> outcomes(schedule.size());
  std::latch pending_requests(std::ssize(schedule));
  LoadRun run(transport, workload, options, Clock::now() + kStartDelay, duration);

  const auto send_share = [&](size_t first_index) {
    // The default timer slack of 50 us would count as latency.
    prctl(PR_SET_TIMERSLACK, 1);
    for (size_t index = first_index; index < schedule.size(); index += options.thread_count) {
      outcomes[index].request = schedule[index];
      std::this_thread::sleep_until(run.start_time() + schedule[index].offset);
      run.Send(outcomes[index], [&] { pending_requests.count_down(); });
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads.emplace_back(send_share, index);
  }
  threads.clear();
  pending_requests.wait();
  return run.Finish(duration, std::move(outcomes));
}

LoadRecord RunClosedLoop(SearchTransport& transport, const Workload& workload, size_t concurrency,
                         Duration duration, const LoadOptions& options) {
  // A sequence of requests, each sent when the previous one has finished.
  struct Caller {
    Random random;
    std::deque<RequestOutcome> outcomes;
  };
  std::deque<Caller> callers;
  std::latch active_callers(static_cast<ptrdiff_t>(concurrency));
  LoadRun run(transport, workload, options, Clock::now(), duration);

  const std::function<void(Caller&)> send_next = [&](Caller& caller) {
    const Duration offset = Clock::now() - run.start_time();
    if (offset >= duration || caller.outcomes.size() >= kMaxRequestCount / concurrency) {
      active_callers.count_down();
      return;
    }
    caller.outcomes.push_back({.request = workload.DrawRequest(offset, caller.random)});
    run.Send(caller.outcomes.back(), [&] { send_next(caller); });
  };
  for (size_t index = 0; index < concurrency; ++index) {
    const size_t caller_index = workload.options().generator_index * concurrency + index;
    send_next(callers.emplace_back(Random(CombineHashes(workload.options().seed, caller_index))));
  }
  active_callers.wait();

  // The requests that were outstanding at the end count, and so does the time that they took.
  const Duration elapsed = Clock::now() - run.start_time();
  std::vector<RequestOutcome> outcomes;
  for (const Caller& caller : callers) {
    outcomes.insert(outcomes.end(), caller.outcomes.begin(), caller.outcomes.end());
  }
  std::ranges::sort(outcomes, {}, [](const auto& outcome) { return outcome.request.offset; });
  return run.Finish(elapsed, std::move(outcomes));
}

}  // namespace flashvec
