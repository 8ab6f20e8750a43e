// Each occurrence of a row gets an exponential key whose rate is its weight, and the rows with the
// lowest keys are drawn. A row of total weight w is then drawn with the probability 1 - 2^(-w t),
// where t is the lowest key of the rows that are not.
#include "build/stages/weighted_row_sampler.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <limits>
#include <numbers>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "util/hash.h"
#include "util/portable_math.h"
#include "util/random.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct DrawnRow {
  double key = std::numeric_limits<double>::infinity();
  double weight = 0;
  std::vector<float> values;
};

// 1 - 2^-exponent, without cancellation near 0.
double GetDrawProbability(double exponent) {
  return exponent < 1e-4 ? exponent * std::numbers::ln2 : 1 - PortableExp2(-exponent);
}

}  // namespace

uint64_t HashRow(std::span<const float> row) {
  return HashBytes({reinterpret_cast<const char*>(row.data()), row.size_bytes()});
}

absl::StatusOr<WeightedRows> SampleWeightedRows(RowSource source, size_t dimension,
                                                size_t max_count) {
  absl::flat_hash_map<uint64_t, DrawnRow> rows_by_hash;
  absl::btree_set<std::pair<double, uint64_t>> keys_and_hashes;
  double threshold = std::numeric_limits<double>::infinity();
  Random random(/*seed=*/1);
  RETURN_IF_ERROR(source([&](std::span<const float> values, double weight) {
    const double key = -PortableLog2(1 - random.NextUniform()) / weight;
    if (key >= threshold) return;
    const uint64_t hash = HashRow(values);
    DrawnRow& row = rows_by_hash[hash];
    if (key >= row.key) return;
    keys_and_hashes.erase({row.key, hash});
    keys_and_hashes.emplace(key, hash);
    row.key = key;
    if (rows_by_hash.size() <= max_count) return;
    const auto last = std::prev(keys_and_hashes.end());
    threshold = last->first;
    rows_by_hash.erase(last->second);
    keys_and_hashes.erase(last);
  }));
  RETURN_IF_ERROR(source([&](std::span<const float> values, double weight) {
    const auto entry = rows_by_hash.find(HashRow(values));
    if (entry == rows_by_hash.end()) return;
    entry->second.weight += weight;
    entry->second.values.assign(values.begin(), values.end());
  }));

  std::vector<std::pair<uint64_t, DrawnRow>> rows(std::move_iterator(rows_by_hash.begin()),
                                                  std::move_iterator(rows_by_hash.end()));
  std::ranges::sort(rows, {}, [](const auto& entry) { return entry.first; });
  SampleMoments weights;
  for (auto& [hash, row] : rows) {
    if (row.weight == 0) return absl::UnavailableError("the queries changed while they were read");
    row.weight /= GetDrawProbability(row.weight * threshold);
    weights.AddValue(row.weight);
  }
  WeightedRows sample{.rows = Matrix(0, dimension)};
  for (const auto& [hash, row] : rows) {
    sample.rows.AppendRow(row.values);
    sample.weights.push_back(static_cast<float>(row.weight / weights.GetMean()));
  }
  return sample;
}

}  // namespace flashvec
