// Divides a query log among calibration, the training of the lists and the design of the shards.
// Lists and shards give a higher recall to the queries that they were made for and to the near
// duplicates of those, so calibration gets neither.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "build/stages/query_groups.h"
#include "build/stages/weighted_row_sampler.h"

namespace flashvec {

struct CalibrationSample {
  // In random order. A frequent query appears several times, evenly spaced, so that every round of
  // calibration counts it by its requests.
  std::vector<QueryGroup> groups;
  // The relative request rate of each of `groups`. Their mean is 1.
  std::vector<float> weights;
  // The number of distinct queries that were drawn, before near duplicates were removed.
  size_t drawn_count = 0;

  std::vector<uint32_t> ListRows() const;
};

class QuerySplitter {
 public:
  // `log` is canonical and must outlive the splitter. Calibration draws no row with the weight 0.
  // `trained_hashes` are the ascending HashRow values of the rows that existing lists were trained
  // on.
  QuerySplitter(Metric metric, const WeightedRows& log, std::span<const uint64_t> trained_hashes);

  // Draws up to `max_count` distinct queries, and adds at most half as many repeats. The result has
  // no groups if the log has fewer than kMinCalibrationQueryCount usable queries.
  absl::StatusOr<CalibrationSample> DrawCalibrationSample(size_t max_count) const;

  // The distinct rows of the log outside `radius` of all `groups`, in ascending order of HashRow.
  std::vector<uint32_t> ListRowsOutside(std::span<const QueryGroup> groups,
                                        float GroupRadii::* radius) const;

  // The rows that may train the lists if `groups`, which are not empty, calibrate them. In the
  // order of ListRowsOutside.
  std::vector<uint32_t> ListTrainingRows(std::span<const QueryGroup> groups) const;

  // SampleWeightedRows among `rows`, a result of ListRowsOutside.
  absl::StatusOr<WeightedRows> DrawRows(std::span<const uint32_t> rows, size_t max_count) const;

 private:
  absl::StatusOr<CalibrationSample> DrawIndependentQueries(size_t max_count) const;

  const WeightedRows& log_;
  const QueryGroupFinder finder_;
  // For each row of the log.
  std::vector<uint64_t> hashes_;
  // The first row with each hash, in ascending order of the hashes; then its two parts.
  std::vector<uint32_t> distinct_rows_;
  std::vector<uint32_t> trained_rows_;
  std::vector<uint32_t> untrained_rows_;
};

}  // namespace flashvec
