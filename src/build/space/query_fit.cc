#include "build/space/query_fit.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "build/space/row_sample.h"
#include "index/kernels/dense_kernels.h"
#include "util/random.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr size_t kMinRowCount = 256;
// Win rates, which are 0.5 between equally good alternatives.
constexpr double kMaxChanceWinRate = 0.62;
constexpr double kMinClearWinRate = 0.8;

// How well a query matches its most similar row.
struct Match {
  double cosine = -1;
  // `cosine` in standard deviations above the query's mean over all rows. The queries of a matrix
  // factorization point where rows vary least, so their cosines are all below those of chance.
  double z_score = 0;
};

enum class Diagonal { kIncluded, kExcluded };

std::vector<Match> FindBestMatches(MatrixView queries, MatrixView rows,
                                   Diagonal diagonal = Diagonal::kIncluded) {
  const Matrix distances = ComputePairs(PairFunction::kSquaredDistance, NormalizeRows(queries),
                                        PackedVectors(NormalizeRows(rows)));
  std::vector<Match> matches(queries.row_count());
  for (size_t query = 0; query < matches.size(); ++query) {
    Match& match = matches[query];
    SampleMoments cosines;
    for (size_t row = 0; row < rows.row_count(); ++row) {
      if (row == query && diagonal == Diagonal::kExcluded) continue;
      const double cosine = 1 - 0.5 * distances.row(query)[row];
      cosines.AddValue(cosine);
      match.cosine = std::max(match.cosine, cosine);
    }
    const double deviation = std::sqrt(cosines.GetVariance());
    if (deviation > 0) match.z_score = (match.cosine - cosines.GetMean()) / deviation;
  }
  return matches;
}

double ComputeWinRate(const std::vector<Match>& matches, const std::vector<Match>& alternatives,
                      double Match::* score = &Match::cosine) {
  double win_count = 0;
  for (size_t query = 0; query < matches.size(); ++query) {
    win_count += matches[query].*score > alternatives[query].*score;
  }
  return win_count / matches.size();
}

// Applies another signed permutation, the cheapest orthogonal transform, to each row.
Matrix RotateRandomly(MatrixView rows) {
  Random random(1);
  Matrix result(rows);
  for (size_t row = 0; row < result.row_count(); ++row) {
    std::span<float> values = result.row(row);
    random.Shuffle(values);
    for (float& value : values) value = random.NextBelow(2) == 0 ? value : -value;
  }
  return result;
}

bool IsAnisotropic(MatrixView rows) {
  return ComputeWinRate(FindBestMatches(rows, rows, Diagonal::kExcluded),
                        FindBestMatches(RotateRandomly(rows), rows)) >= kMinClearWinRate;
}

// Rows far from the origin can be so nearly parallel that float32 cannot rank their cosines.
bool HaveDistinctDirections(MatrixView rows) {
  constexpr float kMinSquaredDistance = 1e-8F;
  const Matrix directions = NormalizeRows(rows);
  const Matrix distances = ComputePairs(
      PairFunction::kSquaredDistance, directions.view().SliceRows(0, 1), PackedVectors(directions));
  return std::ranges::max(distances.row(0)) > kMinSquaredDistance;
}

MatrixView LimitRows(MatrixView rows, size_t max_count = kRowSampleSize) {
  return rows.SliceRows(0, std::min(rows.row_count(), max_count));
}

}  // namespace

bool AreQueriesUnrelated(MatrixView queries, MatrixView rows) {
  if (std::min(queries.row_count(), rows.row_count()) < kMinRowCount) return false;
  queries = LimitRows(queries);
  const std::vector<Match> matches = FindBestMatches(queries, rows);
  const std::vector<Match> chance_matches = FindBestMatches(RotateRandomly(queries), rows);
  return ComputeWinRate(matches, chance_matches) <= kMaxChanceWinRate &&
         ComputeWinRate(matches, chance_matches, &Match::z_score) <= kMaxChanceWinRate &&
         IsAnisotropic(queries) && IsAnisotropic(rows) && HaveDistinctDirections(rows);
}

bool DoQueriesPreferOtherRows(MatrixView queries, MatrixView rows, MatrixView other_rows) {
  const size_t row_count = std::min(rows.row_count(), other_rows.row_count());
  if (std::min(queries.row_count(), row_count) < kMinRowCount) return false;
  queries = LimitRows(queries);
  rows = LimitRows(rows, row_count);
  other_rows = LimitRows(other_rows, row_count);
  const std::vector<Match> matches = FindBestMatches(queries, other_rows);
  const std::vector<Match> chance_matches = FindBestMatches(RotateRandomly(queries), other_rows);
  return ComputeWinRate(matches, chance_matches) >= kMinClearWinRate &&
         ComputeWinRate(matches, FindBestMatches(queries, rows)) >= kMinClearWinRate;
}

}  // namespace flashvec
