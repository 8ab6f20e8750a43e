#include "index/clustering/routing_shift.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "index/clustering/score_space.h"
#include "index/kernels/dense_kernels.h"
#include "index/routing/cell_geometry.h"
#include "util/portable_math.h"
#include "util/random.h"

namespace flashvec {
namespace {

// All lists move at once, so a full step overshoots.
constexpr float kMaxStepSize = 0.6F;
// Later steps are smaller, so that the noise of the samples averages out and the prices settle.
constexpr double kStepsPerHalving = 4;
// A step changes the readers' scores in proportion to their variance. It diverges unless that
// change is limited to about the width of their ramps.
constexpr float kStepSizePerWidthRatio = 2.5F;
// The pairs of readers that estimate their variance.
constexpr size_t kReaderPairCount = 32;
// The mean of few readers is noisy. With this many, the step is halved.
constexpr size_t kPriorReaderCount = 16;

}  // namespace

void QueryMeanBuilder::AddQueries(uint64_t list, MatrixView queries, std::span<const uint32_t> rows,
                                  std::span<const float> weights) {
  Sum& sum = sums_[list];
  sum.values.resize(dimension_);
  AddWeightedRows(queries, rows, weights, sum.values);
  sum.weight = std::accumulate(weights.begin(), weights.begin() + rows.size(), sum.weight);
}

pb::QueryMeans QueryMeanBuilder::GetMeans(std::span<const uint64_t> lists) const {
  pb::QueryMeans result;
  Matrix means(0, dimension_);
  for (const uint64_t list : lists) {
    const auto sum = sums_.find(list);
    if (sum == sums_.end() || sum->second.weight == 0) continue;
    means.AppendRow(sum->second.values);
    for (float& value : means.row(means.row_count() - 1)) value /= sum->second.weight;
    result.add_lists(static_cast<uint32_t>(list));
    result.add_weights(sum->second.weight);
  }
  *result.mutable_means() = QuantizeRows(means);
  return result;
}

float ComputeWidthRatio(MatrixView queries, std::span<const uint32_t> readers, double width_sum) {
  if (readers.empty()) return 0;
  Random random(readers.size());
  double variance = 0;
  for (size_t pair = 0; pair < kReaderPairCount; ++pair) {
    const std::span<const float> first = queries.row(readers[random.NextBelow(readers.size())]);
    const std::span<const float> second = queries.row(readers[random.NextBelow(readers.size())]);
    variance += ComputeSquaredDistance(first, second) / (2 * kReaderPairCount);
  }
  return variance > 0 ? width_sum / (readers.size() + kPriorReaderCount) / variance : 0;
}

void TrainRouting(Metric metric, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::RoutingShifts& shifts,
                  pb::ListState& state) {
  const auto own = std::ranges::find_if(demands, &pb::CopyDemand::has_readers);
  if (own == demands.end()) return;
  const Matrix reader_means = DecodeRows(own->readers().means());

  // Sums must not depend on the order of arrival.
  std::map<uint32_t, const pb::QueryMeans*> gainers_by_source;
  for (const pb::CopyDemand& demand : demands) {
    gainers_by_source[demand.source()] = &demand.gainers();
  }
  QueryMeanBuilder builder(reader_means.dimension());
  for (const auto& [source, gainers] : gainers_by_source) {
    const Matrix means = DecodeRows(gainers->means());
    for (uint32_t i = 0; i < means.row_count(); ++i) {
      builder.AddQueries(gainers->lists(i), means, {&i, 1},
                         std::span(gainers->weights()).subspan(i, 1));
    }
  }

  const float decay = PortableExp2(-shifts.steps_size() / kStepsPerHalving);
  pb::RoutingShift& step = *shifts.add_steps();
  *step.mutable_readers() = own->readers();
  Matrix offsets(reader_means.row_count(), reader_means.dimension());
  for (size_t i = 0; const uint64_t list : own->readers().lists()) {
    // The center of a single mean is that mean.
    const pb::QueryMeans gainers = builder.GetMeans({&list, 1});
    if (!gainers.lists().empty()) {
      const float step_size =
          decay *
          std::min(kMaxStepSize, kStepSizePerWidthRatio * own->width_ratios(i) /
                                     GetHotListScoreGradient(metric, model.max_centroid_norm()));
      std::ranges::transform(
          gainers.means().center(), reader_means.row(i), offsets.row(i).begin(),
          [&](float gainer, float reader) { return step_size * (gainer - reader); });
    }
    ++i;
  }
  *step.mutable_offsets() = QuantizeRows(offsets);

  Cells cells(model.center_size());
  cells.centroids = DecodeRows(state.centroids());
  cells.biases.assign(state.biases().begin(), state.biases().end());
  ShiftCells(metric, model, step, cells);
  *state.mutable_centroids() = QuantizeRows(cells.centroids);
  state.mutable_biases()->Assign(cells.biases.begin(), cells.biases.end());
}

void ShiftCells(Metric metric, const pb::ListModel& model, const pb::RoutingShift& step,
                Cells& cells) {
  const Matrix offsets = DecodeRows(step.offsets());
  const Matrix reader_means = DecodeRows(step.readers().means());
  for (int i = 0; i < step.readers().lists_size(); ++i) {
    MoveHotListCell(metric, model.max_centroid_norm(), offsets.row(i), reader_means.row(i),
                    step.readers().lists(i), cells);
  }
}

}  // namespace flashvec
