#include "bench/load_summary.h"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "flashvec/v1/search.pb.h"
#include "index/query/recall_scorer.h"
#include "index/recall_promise.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr double kSignificanceLevel = 0.05;

double ComputeMean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / values.size();
}

absl::Status CloseFile(std::ofstream& file, const std::filesystem::path& path) {
  file.close();
  return file ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path.string());
}

}  // namespace

LatencySummary SummarizeLatency(std::span<const RequestOutcome> outcomes,
                                const ServiceLevel& service_level) {
  LatencySummary summary;
  std::vector<double> latencies_ms;
  std::vector<double> send_delays_ms;
  for (const RequestOutcome& outcome : outcomes) {
    send_delays_ms.push_back(ToMilliseconds(outcome.send_delay));
    if (outcome.code != ErrorCode::kOk) {
      ++summary.refused_count;
      ++summary.refused_counts[GetErrorCodeName(outcome.code)];
      continue;
    }
    ++summary.answered_count;
    summary.on_time_count += outcome.latency <= service_level.tail_latency;
    latencies_ms.push_back(ToMilliseconds(outcome.latency));
    summary.k_mean += outcome.request.k;
    summary.lists_per_query += outcome.lists_scanned;
    summary.nodes_per_query += outcome.node_count;
    summary.single_node_share += outcome.node_count == 1;
    summary.attempts_per_query += outcome.attempt_count;
  }
  if (summary.answered_count == 0) return summary;

  summary.send_delay_p999_ms = GetQuantile(send_delays_ms, 0.999);
  summary.mean_ms = ComputeMean(latencies_ms);
  summary.p50_ms = GetQuantile(latencies_ms, 0.5);
  summary.p99_ms = GetQuantile(latencies_ms, 0.99);
  summary.p999_ms = GetQuantile(latencies_ms, 0.999);
  summary.max_ms = std::ranges::max(latencies_ms);
  summary.k_mean /= summary.answered_count;
  summary.lists_per_query /= summary.answered_count;
  summary.nodes_per_query /= summary.answered_count;
  summary.single_node_share /= summary.answered_count;
  summary.attempts_per_query /= summary.answered_count;
  summary.meets_service_level =
      summary.mean_ms <= ToMilliseconds(service_level.mean_latency) &&
      static_cast<double>(summary.on_time_count) / outcomes.size() >= service_level.on_time_share;
  return summary;
}

std::vector<QueryRecall> ScoreAnswers(std::span<const KeptAnswer> answers,
                                      const GroundTruth& ground_truth) {
  std::vector<QueryRecall> recalls;
  for (uint32_t query_index = 0; query_index < answers.size(); ++query_index) {
    const auto& [k, ids, denylist_revision, revision] = answers[query_index];
    if (k == 0) continue;
    recalls.push_back(
        {query_index, k, RecallScorer(ground_truth[query_index]).ComputeRecall(ids, k)});
  }
  return recalls;
}

RecallSummary SummarizeRecall(std::span<const QueryRecall> query_recalls, double recall_target,
                              double recall_quantile) {
  std::vector<double> recalls;
  size_t large_k_count = 0;
  size_t tail_count = 0;
  size_t below_target_count = 0;
  for (const QueryRecall& query : query_recalls) {
    recalls.push_back(query.recall);
    below_target_count += IsRecallBelow(query.recall, recall_target);
    if (query.k >= kTailRuleMinK) {
      ++large_k_count;
      tail_count += IsRecallBelow(recalls.back(), recall_target - kTailRecallGap);
    }
  }
  if (recalls.empty()) return {};
  const double mean = ComputeMean(recalls);
  const double tail_probability =
      GetBinomialTailProbability(tail_count, large_k_count, kMaxTailShare);
  const bool meets_quantile =
      recall_quantile == 0 || GetBinomialTailProbability(below_target_count, recalls.size(),
                                                         1 - recall_quantile) >= kSignificanceLevel;
  return {.query_count = recalls.size(),
          .mean = mean,
          .p01 = GetQuantile(recalls, 0.01),
          .meets_promise =
              mean >= recall_target && tail_probability >= kSignificanceLevel && meets_quantile};
}

absl::Status WriteTimeline(const std::filesystem::path& path, const LoadRecord& record,
                           Duration interval, const ServiceLevel& service_level) {
  std::ofstream file(path);
  file << "start_s,answered,refused,on_time,latency_mean_ms,latency_p999_ms,nodes_per_query\n";
  auto first = record.outcomes.begin();
  for (Duration start{0}; first != record.outcomes.end(); start += interval) {
    const auto last = std::find_if(first, record.outcomes.end(), [&](const auto& outcome) {
      return outcome.request.offset >= start + interval;
    });
    const LatencySummary row = SummarizeLatency({first, last}, service_level);
    file << absl::StreamFormat("%.3f,%d,%d,%d,%.3f,%.3f,%.2f\n", ToSeconds(start),
                               row.answered_count, row.refused_count, row.on_time_count,
                               row.mean_ms, row.p999_ms, row.nodes_per_query);
    first = last;
  }
  return CloseFile(file, path);
}

absl::Status WriteRequestLog(const std::filesystem::path& path, const LoadRecord& record) {
  std::ofstream file(path);
  file << "offset_us,query_index,k,status,latency_ms,version,lists,nodes,attempts,send_delay_us";
  for (int phase = 0; phase < v1::SearchPhase_ARRAYSIZE; ++phase) {
    const std::string name = absl::AsciiStrToLower(v1::SearchPhase_Name(phase));
    file << ',' << absl::StripPrefix(name, "search_phase_") << "_us";
  }
  file << ",error\n";
  for (const RequestOutcome& outcome : record.outcomes) {
    file << absl::StreamFormat(
        "%.0f,%d,%d,%s,%.3f,%d,%d,%d,%d,%.0f", ToSeconds(outcome.request.offset) * 1e6,
        outcome.request.query_index, outcome.request.k, GetErrorCodeName(outcome.code),
        ToMilliseconds(outcome.latency), outcome.version, outcome.lists_scanned, outcome.node_count,
        outcome.attempt_count, ToSeconds(outcome.send_delay) * 1e6);
    for (size_t phase = 0; phase < v1::SearchPhase_ARRAYSIZE; ++phase) {
      file << ',' << (phase < outcome.phase_times_us.size() ? outcome.phase_times_us[phase] : 0);
    }
    // Without quoting, every line splits at its commas.
    file << ','
         << absl::StrReplaceAll(outcome.error_message, {{",", ";"}, {"\"", "'"}, {"\n", " "}})
         << '\n';
  }
  return CloseFile(file, path);
}

}  // namespace flashvec
