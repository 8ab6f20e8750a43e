#include "build/calibration/frequent_query_gate.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>
#include <absl/types/span.h>

#include "index/recall_promise.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// One step of k changes the recall of a query by at most the inverse of this.
constexpr uint32_t kResultsPerStep = 50;

}  // namespace

std::vector<uint32_t> ListFrequentQueryKs(const pb::ProbeModel& model) {
  std::vector<uint32_t> ks;
  const uint32_t max_k = std::min<uint32_t>(model.knots().rbegin()->k(), kTailRuleMinK);
  for (uint32_t k = model.knots(0).k(); k <= max_k; k += std::max(1U, k / kResultsPerStep)) {
    ks.push_back(k);
  }
  return ks;
}

absl::Status MeasureFrequentQuery(const ProbeModel& model, QueryEvaluator& evaluator,
                                  pb::QuerySample& sample) {
  for (const uint32_t k : ListFrequentQueryKs(model.proto())) {
    ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(k, model));
    sample.add_frequent_query_recalls(evaluator.ScoreAnswer(k, answer).recall);
  }
  return absl::OkStatus();
}

std::vector<pb::RecallAtK> FindFrequentQueryShortfalls(
    std::span<const pb::QuerySample* const> samples, const pb::ProbeModel& model,
    std::span<const uint32_t> gate_ks, double target) {
  const std::vector<uint32_t> ks = ListFrequentQueryKs(model);
  absl::flat_hash_map<absl::Span<const float>, absl::Span<const float>> recalls_by_vector;
  for (const pb::QuerySample* sample : samples) {
    if (sample->frequent_query_recalls_size() != std::ssize(ks)) continue;
    recalls_by_vector[sample->vector()] = sample->frequent_query_recalls();
  }
  if (recalls_by_vector.empty()) return {};

  // Weighted sums of recalls: of the frequent queries by `ks`, and of the others by `gate_ks`.
  std::vector<double> frequent_sums(ks.size());
  std::vector<double> other_sums(gate_ks.size());
  double total_weight = 0;
  for (const pb::QuerySample* sample : samples) {
    const double weight = sample->weight();
    total_weight += weight;
    if (const auto entry = recalls_by_vector.find(sample->vector());
        entry != recalls_by_vector.end()) {
      for (size_t i = 0; i < ks.size(); ++i) frequent_sums[i] += weight * entry->second[i];
      continue;
    }
    for (int i = 0; i < std::ssize(gate_ks); ++i) {
      other_sums[i] += weight * sample->curves(i).recalls(0);
    }
  }
  std::vector<pb::RecallAtK> shortfalls;
  for (size_t i = 0; i < ks.size(); ++i) {
    const size_t upper = std::ranges::lower_bound(gate_ks, ks[i]) - gate_ks.begin();
    if (gate_ks[upper] == ks[i]) continue;
    const double mean =
        (frequent_sums[i] + std::min(other_sums[upper - 1], other_sums[upper])) / total_weight;
    if (!IsRecallBelow(mean, target)) continue;
    pb::RecallAtK& row = shortfalls.emplace_back();
    row.set_k(ks[i]);
    row.set_recall_mean(mean);
  }
  return shortfalls;
}

}  // namespace flashvec
