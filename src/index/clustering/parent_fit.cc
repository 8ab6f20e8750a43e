#include "index/clustering/parent_fit.h"

#include <algorithm>
#include <vector>

#include "index/clustering/score_space.h"
#include "index/kernels/selection.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

constexpr size_t kMaxQueryCount = 32'768;
constexpr size_t kMinQueryCount = 8;
// The lists share the weight of this many further queries equally.
constexpr double kPriorQueryCount = 48;
constexpr size_t kTileSize = 16;

class ParentFitter {
 public:
  ParentFitter(size_t first_list, size_t list_count)
      : first_list_(first_list), best_weights_(list_count), gap_sums_(list_count) {}

  // `all_scores` has the query's scores for all lists of the partition.
  void AddQuery(const float* all_scores, float weight) {
    if (gap_sums_.empty()) return;
    const std::span scores(all_scores + first_list_, gap_sums_.size());
    const uint32_t best_list = FindMinimum(scores);
    const float best_score = scores[best_list];
    if (best_score >= 0) return;
    for (size_t i = 0; i < scores.size(); ++i) gap_sums_[i] += weight * (scores[i] - best_score);
    best_weights_[best_list] += weight;
    total_weight_ += weight;
    ++query_count_;
  }

  pb::ParentFit GetFit() const {
    pb::ParentFit fit;
    if (query_count_ < kMinQueryCount || !(total_weight_ > 0)) return fit;
    const double prior_share = kPriorQueryCount / (kPriorQueryCount + query_count_);
    double gap = 0;
    for (size_t i = 0; i < gap_sums_.size(); ++i) {
      const double weight =
          (1 - prior_share) * best_weights_[i] / total_weight_ + prior_share / gap_sums_.size();
      fit.add_weights(weight);
      gap += weight * gap_sums_[i] / total_weight_;
    }
    fit.set_gap(gap);
    return fit;
  }

 private:
  size_t first_list_;
  std::vector<double> best_weights_;
  std::vector<double> gap_sums_;
  double total_weight_ = 0;
  size_t query_count_ = 0;
};

}  // namespace

pb::ParentFits FitParents(const pb::ListModel& model, const ByteVectors& lists,
                          const ByteVectors& queries, std::span<const float> query_weights) {
  if (model.hot_list_count() == 0) return {};
  std::vector<ParentFitter> groups;
  for (size_t first_list = 0; const uint32_t size : model.group_sizes()) {
    if (first_list + size > model.hot_list_count()) break;
    groups.emplace_back(first_list, size);
    first_list += size;
  }
  ParentFitter partition(0, model.hot_list_count());

  BytePanels panels;
  panels.Assign(lists, MakeIndexRange(model.hot_list_count()));
  std::vector<uint32_t> sample = MakeIndexRange(std::min(queries.size(), kMaxQueryCount));
  for (uint32_t& query : sample) query = query * queries.size() / sample.size();
  hwy::AlignedVector<float> scores;
  for (size_t first = 0; first < sample.size(); first += kTileSize) {
    const auto tile = std::span(sample).subspan(first, std::min(kTileSize, sample.size() - first));
    ComputeByteScores(queries, tile, panels, scores);
    for (size_t i = 0; i < tile.size(); ++i) {
      const float* query_scores = &scores[i * panels.stride()];
      partition.AddQuery(query_scores, query_weights[tile[i]]);
      for (ParentFitter& group : groups) group.AddQuery(query_scores, query_weights[tile[i]]);
    }
  }

  pb::ParentFits fits;
  for (const ParentFitter& group : groups) *fits.add_groups() = group.GetFit();
  *fits.mutable_partition() = partition.GetFit();
  return fits;
}

void AppendFittedCell(PairFunction function, const pb::ParentFit& fit, const Cells& lists,
                      const Cells& children, Cells& parents) {
  if (fit.weights().empty()) return AppendParentCell(function, children, parents);
  const std::vector<double> weights(fit.weights().begin(), fit.weights().end());
  AppendMeanScoreCell(function, lists, weights, parents);
  parents.biases.back() -= fit.gap();
}

}  // namespace flashvec
