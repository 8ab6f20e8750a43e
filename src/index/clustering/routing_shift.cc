#include "index/clustering/routing_shift.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "index/clustering/score_space.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// All lists move at once, so a full step overshoots.
constexpr float kStepSize = 0.4F;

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

  pb::RoutingShift& step = *shifts.add_steps();
  *step.mutable_readers() = own->readers();
  Matrix offsets(reader_means.row_count(), reader_means.dimension());
  for (size_t i = 0; const uint64_t list : own->readers().lists()) {
    // The center of a single mean is that mean.
    const pb::QueryMeans gainers = builder.GetMeans({&list, 1});
    if (!gainers.lists().empty()) {
      std::ranges::transform(
          gainers.means().center(), reader_means.row(i), offsets.row(i).begin(),
          [](float gainer, float reader) { return kStepSize * (gainer - reader); });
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
