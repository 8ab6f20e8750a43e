// Finds the near duplicates of queries, such as the successive vectors of one user. No fixed
// distance suits every log, so a query's group ends where the number of queries stops growing with
// the distance. See journal/bug-recurring-users-in-the-gate.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Squared distances between results of NormalizeQuery. 0 if a query has no near duplicate.
struct GroupRadii {
  // Of the largest group with at most 1% of the queries.
  float user = 0;
  // Of the largest group of any size, which may be a very active user or a dense topic.
  float region = 0;
};

struct QueryGroup {
  uint32_t center_row = 0;
  GroupRadii radii;
};

// All rows are indices into the canonical `queries`, which must outlive the finder.
class QueryGroupFinder {
 public:
  QueryGroupFinder(Metric metric, MatrixView queries) : metric_(metric), queries_(queries) {}

  // Returns the group of each of `center_rows` among `distinct_rows`, which include them.
  std::vector<QueryGroup> FindGroups(std::span<const uint32_t> center_rows,
                                     std::span<const uint32_t> distinct_rows) const;

  // Calls `visit` with an index into `groups` and one into `rows` for each row within `radius`,
  // unless that is 0.
  void VisitMembers(std::span<const QueryGroup> groups, float GroupRadii::* radius,
                    std::span<const uint32_t> rows,
                    absl::FunctionRef<void(size_t, size_t)> visit) const;

 private:
  // Takes an index into `center_rows`, one into `rows`, and the squared distances to the rows from
  // that one.
  using DistanceVisitor = absl::FunctionRef<void(size_t, size_t, std::span<const float>)>;

  Matrix GatherNormalizedRows(std::span<const uint32_t> rows) const;
  void VisitDistances(std::span<const uint32_t> center_rows, std::span<const uint32_t> rows,
                      DistanceVisitor visit) const;

  const Metric metric_;
  const MatrixView queries_;
};

}  // namespace flashvec
