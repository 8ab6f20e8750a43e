#include "bench/recorded_run.h"

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <fstream>
#include <iterator>
#include <span>
#include <type_traits>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include "flashvec/internal/recorded_run.pb.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Runs that overlap less would report a higher rate than the cluster ever served.
constexpr double kMaxSkewShare = 0.05;

static_assert(std::is_same_v<Duration, std::chrono::nanoseconds>);

void EncodeOutcome(const RequestOutcome& outcome, pb::RecordedRun::Outcome& message) {
  message.set_offset_ns(outcome.request.offset.count());
  message.set_query_index(outcome.request.query_index);
  message.set_k(outcome.request.k);
  message.set_send_delay_ns(outcome.send_delay.count());
  message.set_latency_ns(outcome.latency.count());
  message.set_code(static_cast<uint32_t>(outcome.code));
  message.set_version(outcome.version);
  message.set_lists_scanned(outcome.lists_scanned);
  message.set_node_count(outcome.node_count);
  message.set_attempt_count(outcome.attempt_count);
  message.mutable_phase_times_us()->Assign(outcome.phase_times_us.begin(),
                                           outcome.phase_times_us.end());
  message.set_error_message(outcome.error_message);
}

RequestOutcome DecodeOutcome(const pb::RecordedRun::Outcome& message) {
  return {.request = {Duration(message.offset_ns()), message.query_index(), message.k()},
          .send_delay = Duration(message.send_delay_ns()),
          .latency = Duration(message.latency_ns()),
          .code = static_cast<ErrorCode>(message.code()),
          .version = message.version(),
          .lists_scanned = message.lists_scanned(),
          .node_count = static_cast<uint16_t>(message.node_count()),
          .attempt_count = static_cast<uint16_t>(message.attempt_count()),
          .phase_times_us = {message.phase_times_us().begin(), message.phase_times_us().end()},
          .error_message = message.error_message()};
}

absl::Status CheckSameExperiment(const RecordedRun& first, const RecordedRun& other) {
  if (other.index != first.index || other.version.version() != first.version.version()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("generator %d searched version %d of index %s, but generator %d searched "
                        "version %d of index %s",
                        first.generator_index, first.version.version(), first.index,
                        other.generator_index, other.version.version(), other.index));
  }
  const double start_skew = absl::ToDoubleSeconds(other.start_time - first.start_time);
  const double end_skew = start_skew + ToSeconds(other.load.duration - first.load.duration);
  const double skew = std::max(std::abs(start_skew), std::abs(end_skew));
  if (skew > kMaxSkewShare * ToSeconds(first.load.duration)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the runs of generators %d and %d start or end %.2f s apart; give them the "
                        "same --start-time and --duration-s",
                        first.generator_index, other.generator_index, skew));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status WriteRecordedRun(const std::filesystem::path& path, const RecordedRun& run) {
  pb::RecordedRun message;
  message.set_index(run.index);
  *message.mutable_version() = run.version;
  message.set_generator_index(run.generator_index);
  message.set_start_unix_ns(absl::ToUnixNanos(run.start_time));
  message.set_duration_ns(run.load.duration.count());
  message.set_first_error(run.load.first_error);
  for (const RequestOutcome& outcome : run.load.outcomes) {
    EncodeOutcome(outcome, *message.add_outcomes());
  }
  for (const QueryRecall& recall : run.recalls) {
    pb::RecordedRun::Recall& entry = *message.add_recalls();
    entry.set_query_index(recall.query_index);
    entry.set_k(recall.k);
    entry.set_recall(recall.recall);
  }
  message.mutable_stats_before()->insert(run.stats_before.begin(), run.stats_before.end());
  message.mutable_stats_after()->insert(run.stats_after.begin(), run.stats_after.end());

  std::ofstream file(path, std::ios::binary);
  if (!message.SerializeToOstream(&file) || !file.flush()) {
    return absl::UnknownError("cannot write " + path.string());
  }
  return absl::OkStatus();
}

absl::StatusOr<RecordedRun> ReadRecordedRun(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return absl::ErrnoToStatus(errno, "cannot read " + path.string());
  pb::RecordedRun message;
  if (!message.ParseFromIstream(&file) || message.duration_ns() <= 0) {
    return absl::InvalidArgumentError(path.string() + " is not the output of bench --save-run");
  }
  RecordedRun run{
      .index = message.index(),
      .version = message.version(),
      .generator_index = message.generator_index(),
      .start_time = absl::FromUnixNanos(message.start_unix_ns()),
      .load = {.duration = Duration(message.duration_ns()), .first_error = message.first_error()},
      .stats_before = {message.stats_before().begin(), message.stats_before().end()},
      .stats_after = {message.stats_after().begin(), message.stats_after().end()}};
  std::ranges::transform(message.outcomes(), std::back_inserter(run.load.outcomes), DecodeOutcome);
  for (const pb::RecordedRun::Recall& entry : message.recalls()) {
    run.recalls.push_back({entry.query_index(), entry.k(), entry.recall()});
  }
  return run;
}

absl::StatusOr<RecordedRun> MergeRuns(std::vector<RecordedRun> runs) {
  RecordedRun& merged = runs.front();
  std::vector<RequestOutcome>& outcomes = merged.load.outcomes;
  absl::flat_hash_set<uint64_t> generator_indices = {merged.generator_index};
  for (const RecordedRun& run : std::span(runs).subspan(1)) {
    RETURN_IF_ERROR(CheckSameExperiment(merged, run));
    if (!generator_indices.insert(run.generator_index).second) {
      return absl::InvalidArgumentError(
          absl::StrFormat("two runs have --generator-index %d, so they sent the same requests",
                          run.generator_index));
    }
    outcomes.insert(outcomes.end(), run.load.outcomes.begin(), run.load.outcomes.end());
    merged.recalls.insert(merged.recalls.end(), run.recalls.begin(), run.recalls.end());
    if (merged.load.first_error.empty()) merged.load.first_error = run.load.first_error;
  }
  std::ranges::stable_sort(outcomes, {},
                           [](const auto& outcome) { return outcome.request.offset; });
  std::ranges::stable_sort(merged.recalls, {}, &QueryRecall::query_index);
  const auto repeats = std::ranges::unique(merged.recalls, {}, &QueryRecall::query_index);
  merged.recalls.erase(repeats.begin(), repeats.end());
  return std::move(merged);
}

}  // namespace flashvec
