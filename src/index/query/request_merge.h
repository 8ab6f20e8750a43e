// Combines the results of a request's vectors into its answer, and applies its group cap.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/query/query_plan.h"

namespace flashvec {

struct VectorResults {
  const QueryPlan* plan = nullptr;
  const MergedResult* results = nullptr;
  // Adding it makes the distances of `results` comparable with those of other vectors.
  double distance_offset = 0;

  // The output. The *depth* is the number of `results` up to the last row of the answer, including
  // capped rows and those that are nearer to another vector.
  size_t depth = 0;
  // The rows of the answer that have their distance from this vector, and their positions in
  // `results`.
  size_t answer_count = 0;
  std::vector<size_t> answer_indices;
  // The positions of the rows that the cap has removed.
  std::vector<size_t> capped_indices;
  // Twice the mean rank of those rows, over `depth`; from 1 to 2. A scan misses its deepest rows
  // most often, and a cap may leave mainly those. They need the lists of this multiple of the
  // depth.
  double rank_factor = 1;
};

struct GroupCap {
  // 0 for no cap.
  size_t max_row_count = 0;
  // Returns the group of an id. The empty key has no cap.
  absl::FunctionRef<std::string_view(uint64_t)> get_group_key;
};

struct RequestAnswer {
  // At most k distinct ids in (distance, id) order.
  std::vector<uint64_t> ids;
  std::vector<float> distances;
  // The rows before the last one that the cap has removed.
  size_t capped_count = 0;
  // The unrounded distance of the k-th row, or infinity if there is none.
  double radius = 0;
  // See EstimateCapMissRate.
  double cap_miss_rate = 0;
  // The result of EstimateCodeMissRate for the rows of all vectors together, without the cap.
  double code_miss_rate = 0;
};

// Returns the first `count` candidates of `plan`, in the order of their smallest distances to its
// QuerySpec::request_vectors.
MergedResult SelectUnionRows(const QueryPlan& plan, size_t count);

// Overwrites `answer` and the outputs of `vectors`. The distance of an id is its smallest in their
// `results`.
void MergeVectorResults(std::span<VectorResults> vectors, size_t k, const GroupCap& cap,
                        RequestAnswer& answer);

// Lowers the distances of that `answer` to the smallest to any of QuerySpec::request_vectors, and
// orders its rows by them. `cap` chooses again by those distances, among the rows of the answer and
// those that it has removed. The `results` of `vectors` are the candidates of their plans.
void ReduceDistances(std::span<const VectorResults> vectors, const GroupCap& cap,
                     RequestAnswer& answer);

}  // namespace flashvec
