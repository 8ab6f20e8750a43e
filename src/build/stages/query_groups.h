// Finds the near duplicates of queries, such as the successive vectors of one user. No fixed
// distance suits every log, so a query's group ends where the number of queries stops growing with
// the distance. See journal/bugs/recurring-users-in-the-gate.md.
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

// Defines where a group ends.
struct GapRule {
  // Limits the squared radius, relative to the mean squared distance of the center from all
  // queries.
  double max_squared_radius_share = 0;
  // The width of the gap. 16 bins are a factor of 2 in squared distance.
  int gap_bin_count = 0;
  // Limits the share of all queries within GroupRadii::user.
  double max_user_share = 0;
  uint32_t min_query_count = 0;
};

// All rows are indices into the canonical `queries`, which must outlive the finder.
class QueryGroupFinder {
 public:
  QueryGroupFinder(Metric metric, MatrixView queries) : metric_(metric), queries_(queries) {}

  // Returns the group of each of `center_rows` among `distinct_rows`, which include them.
  std::vector<QueryGroup> FindGroups(std::span<const uint32_t> center_rows,
                                     std::span<const uint32_t> distinct_rows) const;

  // Whether most queries are in groups that are too wide for FindGroups. A query is nearer to the
  // mean of such a group than to its members, so the gap is measured around that mean.
  // `distinct_rows` are at least 3, in random order.
  bool HasMostlyWideGroups(std::span<const uint32_t> distinct_rows) const;

  // Calls `visit` with an index into `groups` and one into `rows` for each row within `radius`,
  // unless that is 0.
  void VisitMembers(std::span<const QueryGroup> groups, float GroupRadii::* radius,
                    std::span<const uint32_t> rows,
                    absl::FunctionRef<void(size_t, size_t)> visit) const;

 private:
  // Takes an index into `centers`, one into `rows`, and the squared distances to the rows from
  // that one.
  using DistanceVisitor = absl::FunctionRef<void(size_t, size_t, std::span<const float>)>;

  Matrix GatherNormalizedRows(std::span<const uint32_t> rows) const;
  std::vector<double> ComputeMeanDistances(MatrixView centers,
                                           std::span<const uint32_t> distinct_rows) const;
  std::vector<GroupRadii> FindRadii(MatrixView centers, std::span<const uint32_t> distinct_rows,
                                    const GapRule& rule) const;
  void VisitDistances(MatrixView centers, std::span<const uint32_t> rows,
                      DistanceVisitor visit) const;

  const Metric metric_;
  const MatrixView queries_;
};

}  // namespace flashvec
