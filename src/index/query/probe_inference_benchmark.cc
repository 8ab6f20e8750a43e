// The time that a query spends in the probe model.
#include <vector>

#include <benchmark/benchmark.h>

#include "index/query/probe_features.h"
#include "index/query/probe_model.h"

namespace flashvec {
namespace {

// Between two knots, which is the slower case. The argument is the number of candidates.
void MeasureCountLists(benchmark::State& state) {
  const auto candidate_count = static_cast<uint32_t>(state.range(0));
  pb::ProbeModel proto;
  for (const uint32_t k : {1000, 1700}) {
    pb::ProbeKnot& knot = *proto.add_knots();
    knot.set_k(k);
    knot.set_group_count(128);
    knot.set_max_list_count(candidate_count);
    knot.set_feature_list_count(candidate_count);
    for (int i = 0; i < 3; ++i) {
      knot.add_regressions()->mutable_weights()->Resize(kProbeFeatureCount, 0.1F);
    }
  }
  const ProbeModel model = ProbeModel::FromProto(proto).value();
  std::vector<ScoredList> candidates(candidate_count);
  for (uint32_t i = 0; i < candidate_count; ++i) {
    candidates[i] = {static_cast<float>(i), {0, i}, 28};
  }
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(model.CountLists(1300, candidates));
  }
}
BENCHMARK(MeasureCountLists)->Arg(400)->Arg(1600);

}  // namespace
}  // namespace flashvec
