#include "bench/exact_neighbors.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/stages/snapshot.h"
#include "build/task/stored_rows.h"
#include "index/attributes/code_filter.h"
#include "index/encoding/distance_resolution.h"
#include "index/kernels/exact_search.h"
#include "util/parallel.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<GroundTruth> ComputeExactNeighbors(ObjectStore& store,
                                                  const pb::VersionManifest& manifest,
                                                  MatrixView queries, size_t k, size_t thread_count,
                                                  const v1::Filter& filter,
                                                  absl::FunctionRef<bool(uint64_t id)> is_denied) {
  const AttributeColumns& attributes = manifest.codec().attributes();
  ASSIGN_OR_RETURN(const CodeFilter code_filter, CodeFilter::Compile(attributes, filter));
  std::vector<uint64_t> codes;
  return SearchEligibleRows(store, manifest, queries, k, thread_count,
                            [&](uint64_t id, std::string_view tuple) {
                              codes.clear();
                              AppendAttributeCodes(attributes, tuple, codes);
                              return !is_denied(id) && code_filter.MatchesRow(codes);
                            });
}

absl::StatusOr<GroundTruth> SearchEligibleRows(
    ObjectStore& store, const pb::VersionManifest& manifest, MatrixView queries, size_t k,
    size_t thread_count,
    absl::FunctionRef<bool(uint64_t id, std::string_view attribute_tuple)> is_eligible) {
  const Metric metric = manifest.metric();
  Matrix canonical_queries(queries);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    RETURN_IF_ERROR(AddContext(CanonicalizeVector(metric, canonical_queries.row(row)),
                               absl::StrCat("query ", row)));
  }

  std::vector<ExactSearch> searches;
  const size_t slice_size = (queries.row_count() + thread_count - 1) / thread_count;
  for (size_t first = 0; first < queries.row_count(); first += slice_size) {
    const size_t row_count = std::min(slice_size, queries.row_count() - first);
    searches.emplace_back(metric, canonical_queries.view().SliceRows(first, row_count), k,
                          kMaxTieCount);
  }
  ASSIGN_OR_RETURN(const pb::Snapshot snapshot, ReadVersionSnapshot(store, manifest));
  RETURN_IF_ERROR(ReadSnapshot(snapshot, metric, store, [&](const InputBatch& batch) {
    VectorBatch rows{Matrix(0, queries.dimension())};
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      const auto& tuples = batch.attribute_tuples;
      if (!is_eligible(batch.ids[row], tuples.empty() ? std::string_view() : tuples[row])) continue;
      rows.ids.push_back(batch.ids[row]);
      rows.vectors.AppendRow(batch.canonical_vectors.row(row));
    }
    if (rows.ids.empty()) return absl::OkStatus();
    RunInParallel(searches.size(), thread_count,
                  [&](size_t index) { searches[index].AddVectors(rows.vectors, rows.ids); });
    return absl::OkStatus();
  }));

  GroundTruth ground_truth;
  for (ExactSearch& search : searches) {
    std::ranges::move(std::move(search).Finish(), std::back_inserter(ground_truth));
  }
  for (size_t row = 0; row < ground_truth.size(); ++row) {
    SubtractOriginDistance(manifest.codec(), canonical_queries.row(row), ground_truth[row]);
  }
  return ground_truth;
}

}  // namespace flashvec
