#include "index/clustering/spill_inputs.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// The results of a training query reach to about this many list capacities, which suits k from
// 1,000 to 3,000. Lists trained that way are also as good as SOAR's for k = 10.
constexpr size_t kResultListCount = 24;
// A centroid further than this many list radii from the current anchor becomes the next anchor,
// which bounds its rounding error to a few percent of the radius.
constexpr float kMaxAnchorDistance = 4;

void AppendResidual(std::span<const float> vector, MatrixView references, uint32_t reference_index,
                    pb::ResidualRows& rows) {
  const std::span<const float> reference = references.row(reference_index);
  float scale = 1e-30F;
  for (size_t i = 0; i < vector.size(); ++i) {
    scale = std::max(scale, std::abs(vector[i] - reference[i]) / 127);
  }
  for (size_t i = 0; i < vector.size(); ++i) {
    rows.mutable_codes()->push_back(
        static_cast<char>(std::lrint((vector[i] - reference[i]) / scale)));
  }
  rows.add_scales(scale);
  rows.add_references(reference_index);
}

void AppendDecodedRows(const pb::ResidualRows& rows, const float* references, Matrix& vectors) {
  const size_t dimension = vectors.dimension();
  const auto* codes = reinterpret_cast<const int8_t*>(rows.codes().data());
  for (int row = 0; row < rows.scales_size(); ++row, codes += dimension) {
    vectors.AppendRow({references + rows.references(row) * dimension, dimension});
    float* vector = vectors.row(vectors.row_count() - 1).data();
    const float scale = rows.scales(row);
    for (size_t i = 0; i < dimension; ++i) vector[i] += scale * codes[i];
  }
}

void AppendRamps(const pb::Ramps& proto, std::vector<Ramp>& ramps) {
  for (int i = 0; i < proto.starts_size(); ++i) ramps.push_back({proto.starts(i), proto.ends(i)});
}

}  // namespace

size_t CountLists(const pb::PartitionModel& model) {
  return std::reduce(model.group_sizes().begin(), model.group_sizes().end(), size_t{0});
}

size_t GetTrainingQueryStride(const ClusteringOptions& options) {
  return std::max<size_t>(1, options.list_capacity * kResultListCount / kTrainingNeighborCount);
}

void AddSpillInputs(const ClusteringOptions& options, MatrixView vectors,
                    pb::PartitionModel& model) {
  Cells primaries(vectors.dimension());
  for (const auto& rows : ListClusterMembers(model.primary_lists(), CountLists(model))) {
    AppendMeanCell(GatherRows(vectors, rows), primaries);
  }
  const Cells lists = MakeTrainingCells(GetPairFunction(options.metric), primaries);
  model.mutable_list_biases()->Add(lists.biases.begin(), lists.biases.end());

  Matrix anchors(0, vectors.dimension());
  for (size_t list = 0; list < lists.size(); ++list) {
    const std::span<const float> centroid = lists.centroids.row(list);
    if (list == 0 ||
        std::sqrt(ComputeSquaredDistance(centroid, anchors.row(anchors.row_count() - 1))) >
            kMaxAnchorDistance * lists.radii[list]) {
      anchors.AppendRow(centroid);
      model.mutable_anchors()->Add(centroid.begin(), centroid.end());
    }
    AppendResidual(centroid, anchors, anchors.row_count() - 1, *model.mutable_list_centroids());
  }

  for (size_t row = 0; row < vectors.row_count(); row += GetTrainingQueryStride(options)) {
    AppendResidual(vectors.row(row), lists.centroids, model.primary_lists(row),
                   *model.mutable_training_queries());
  }
}

SpillInputs::SpillInputs(const PartitionNeighborhood& neighborhood, size_t dimension)
    : list_centroids(0, dimension), queries(0, dimension) {
  for (const pb::PartitionModel* model : neighborhood.models) {
    for (const uint32_t list : model->training_queries().references()) {
      query_lists.push_back(list_ids.size() + list);
    }
    for (uint32_t i = 0; const float bias : model->list_biases()) {
      list_ids.push_back({model->partition(), i++});
      list_biases.push_back(bias);
    }
  }
  list_centroids.ReserveRows(list_ids.size());
  queries.ReserveRows(query_lists.size());
  for (const pb::PartitionModel* model : neighborhood.models) {
    const size_t first_list = list_centroids.row_count();
    AppendDecodedRows(model->list_centroids(), model->anchors().data(), list_centroids);
    AppendDecodedRows(model->training_queries(), list_centroids.data() + first_list * dimension,
                      queries);
  }
  for (const pb::SpillState* state : neighborhood.states) {
    AppendRamps(state->result_ramps(), result_ramps);
    AppendRamps(state->read_ramps(), read_ramps);
    list_prices.insert(list_prices.end(), state->list_prices().begin(), state->list_prices().end());
  }
  result_ramps.resize(query_lists.size());
  read_ramps.resize(query_lists.size());
  list_prices.resize(list_ids.size());
}

}  // namespace flashvec
