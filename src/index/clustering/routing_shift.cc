#include "index/clustering/routing_shift.h"

#include <algorithm>
#include <numeric>

#include "index/routing/cell_geometry.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// All lists move at once, and compete for the same queries.
constexpr float kMaxStepSize = 0.3F;
// Later steps are smaller, so that the noise of the samples averages out and the prices settle.
constexpr double kStepsPerHalving = 6;
// A step changes the readers' scores in proportion to their variance. It diverges unless that
// change is limited to about the width of their ramps.
constexpr float kStepSizePerWidthRatio = 2.5F;
// The largest change of a bias, relative to the width of the readers' ramps.
constexpr double kMaxBiasStep = 0.14;

// By list.
struct Gainers {
  Matrix means;
  // A list that more queries read attracts more rows until its price follows. Its total gain would
  // therefore make the biases diverge.
  std::vector<float> entry_gains;
};

Gainers DecodeGainers(const pb::CopyDemand& demand, size_t list_count, size_t dimension) {
  Gainers result{Matrix(list_count, dimension), std::vector<float>(list_count)};
  const pb::QueryMeans& gainers = demand.gainers();
  const Matrix means = DecodeRows(gainers.means());
  for (int i = 0; i < gainers.lists_size(); ++i) {
    const uint32_t list = gainers.lists(i);
    std::ranges::copy(means.row(i), result.means.row(list).begin());
    result.entry_gains[list] =
        gainers.weights(i) / (static_cast<float>(demand.measured_entry_counts(i)) + 1);
  }
  return result;
}

}  // namespace

void QueryMeanBuilder::AddQueries(uint32_t list, std::span<const uint32_t> indices,
                                  std::span<const float> weights) {
  Sum& sum = sums_[list];
  sum.values.resize(space_.dimension());
  AddResiduals(queries_, indices, weights, sum.values);
  sum.weight = std::accumulate(weights.begin(), weights.begin() + indices.size(), sum.weight);
  ++sum.call_count;
}

pb::QueryMeans QueryMeanBuilder::GetMeans() const {
  pb::QueryMeans result;
  Matrix means(0, space_.dimension());
  for (uint32_t list = 0; list < sums_.size(); ++list) {
    const Sum& sum = sums_[list];
    if (sum.weight == 0) continue;
    means.AppendRow(sum.values);
    space_.ConvertToMeanQuery(sum.weight, means.row(means.row_count() - 1));
    result.add_lists(list);
    result.add_weights(sum.weight);
  }
  *result.mutable_means() = QuantizeRows(means);
  return result;
}

float GetGainPerRead(std::span<const pb::PartitionEdge> neighbors,
                     const ByPartition<pb::ListState>& states) {
  double entry_gain = 0;
  double reader_weight = 0;
  for (const pb::PartitionEdge& edge : neighbors) {
    entry_gain += states.at(edge.partition()).entry_gain();
    reader_weight += states.at(edge.partition()).reader_weight();
  }
  return reader_weight > 0 ? entry_gain / reader_weight : 0;
}

void TrainRouting(Metric metric, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::RoutingShifts& shifts,
                  pb::ListState& state) {
  for (const pb::CopyDemand& demand : demands) {
    if (demand.has_parent_fits()) *shifts.mutable_parent_fits() = demand.parent_fits();
  }
  const auto own = std::ranges::find_if(demands, &pb::CopyDemand::has_readers);
  if (own == demands.end() || own->readers().lists().empty()) return;
  const pb::QueryMeans& readers = own->readers();
  const Matrix reader_means = DecodeRows(readers.means());
  const Gainers gainers = DecodeGainers(*own, state.biases_size(), model.center_size());

  double total_gain = 0;
  for (const uint32_t list : readers.lists()) total_gain += gainers.entry_gains[list];
  state.set_entry_gain(total_gain);
  state.set_reader_weight(std::accumulate(readers.weights().begin(), readers.weights().end(), 0.0));
  const double gain_per_read =
      own->gain_per_read() > 0 ? own->gain_per_read() : total_gain / state.reader_weight();

  Cells cells(model.center_size());
  cells.centroids = DecodeRows(state.centroids());
  cells.biases.assign(state.biases().begin(), state.biases().end());
  const float decay = PortableExp2(-(shifts.step_count() / kStepsPerHalving));
  const float score_gradient = GetHotListScoreGradient(metric, model.max_centroid_norm());
  std::vector<float> offset(model.center_size());
  for (int i = 0; i < readers.lists_size(); ++i) {
    const uint32_t list = readers.lists(i);
    const float width = own->ramp_widths(i);
    const double gain = gainers.entry_gains[list];
    const double expected_gain = gain_per_read * readers.weights(i);
    if (expected_gain > 0) {
      cells.biases[list] -=
          decay * kMaxBiasStep * width * (gain - expected_gain) / (gain + expected_gain);
    }
    if (gain == 0 || own->reader_variances(i) == 0) continue;
    const float step_size =
        decay * std::min(kMaxStepSize, kStepSizePerWidthRatio * width / own->reader_variances(i) /
                                           score_gradient);
    std::ranges::transform(
        gainers.means.row(list), reader_means.row(i), offset.begin(),
        [&](float gainer, float reader) { return step_size * (gainer - reader); });
    MoveHotListCell(metric, model.max_centroid_norm(), offset, reader_means.row(i), list, cells);
  }
  *state.mutable_centroids() = QuantizeRows(cells.centroids);
  state.mutable_biases()->Assign(cells.biases.begin(), cells.biases.end());
  shifts.set_step_count(shifts.step_count() + 1);
  *shifts.mutable_centroids() = state.centroids();
  *shifts.mutable_biases() = state.biases();
}

void ShiftCells(const pb::ListModel& model, const pb::RoutingShifts& shifts, Cells& cells) {
  if (shifts.biases().empty()) return;
  const Matrix centroids = DecodeRows(shifts.centroids());
  for (uint32_t list = 0; list < model.hot_list_count(); ++list) {
    // Quantization blurs the lists of a tight cluster far from the center of its partition.
    const float step = shifts.centroids().scales(list);
    if (cells.radii[list] * cells.radii[list] < step * step * model.center_size()) continue;
    std::ranges::copy(centroids.row(list), cells.centroids.row(list).begin());
    cells.biases[list] = shifts.biases(list);
  }
}

}  // namespace flashvec
