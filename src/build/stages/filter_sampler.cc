#include "build/stages/filter_sampler.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numbers>
#include <numeric>

#include "index/attributes/key_conversion.h"
#include "index/query/filter_model.h"
#include "util/hash.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// A range includes all rows with its first and last value, so the best of several is taken.
constexpr size_t kRangeAttemptCount = 16;
// One range in this many starts at the smallest value, and one ends at the largest. Those are
// common in practice, and often the rows that differ most from the others.
constexpr uint64_t kRangesPerOpenRange = 6;

}  // namespace

void KeyTable::AppendRow(std::string_view tuple) {
  for (size_t column = 0; !tuple.empty(); ++column) {
    if (column == columns_.size()) columns_.emplace_back();
    columns_[column].push_back(ConsumeKey(tuple));
  }
  ++row_count_;
}

bool KeyTable::MatchesRow(const pb::SampledFilter& filter, size_t row) const {
  return std::ranges::all_of(filter.ranges(), [&](const pb::KeyRange& range) {
    const std::string_view key = columns_[range.column()][row];
    const auto is_in_range = [&range](std::string_view scalar_key) {
      return !IsKeyLess(scalar_key, range.min_key()) && !IsKeyLess(range.max_key(), scalar_key);
    };
    return IsListKey(key) ? HasElement(key, is_in_range) : !key.empty() && is_in_range(key);
  });
}

std::vector<size_t> KeyTable::FindMatchingRows(const pb::SampledFilter& filter) const {
  std::vector<size_t> rows;
  for (size_t row = 0; row < row_count_; ++row) {
    if (MatchesRow(filter, row)) rows.push_back(row);
  }
  return rows;
}

double ChooseFilterShare(uint32_t min_k, uint64_t vector_count, uint32_t filter_index) {
  constexpr double kMinFilterShare = 1.0 / 1024;
  // The answer to a filter with up to k matches is exact.
  const double min_share =
      std::clamp(min_k / static_cast<double>(vector_count + 1), kMinFilterShare, 0.25);
  const double position = std::fmod((filter_index + 1) * std::numbers::phi, 1);
  return PortableExp2(position * std::sqrt(position) * PortableLog2(min_share));
}

FilterSampler::FilterSampler(const KeyTable& table)
    : table_(table), sorted_keys_(table.column_count()) {
  for (size_t column = 0; column < table.column_count(); ++column) {
    std::vector<std::string_view>& keys = sorted_keys_[column];
    for (const std::string_view key : table.column(column)) {
      VisitScalarKeys(key, [&keys](std::string_view scalar_key) { keys.push_back(scalar_key); });
    }
    std::ranges::stable_sort(keys, IsKeyLess);
  }
}

std::vector<uint32_t> FilterSampler::ListKinds() const {
  std::vector<uint32_t> kinds(table_.column_count());
  std::iota(kinds.begin(), kinds.end(), 0);
  if (kinds.size() > 1) kinds.push_back(kConjunctionKind);
  return kinds;
}

pb::SampledFilter FilterSampler::SampleFilter(uint32_t kind, double share, uint64_t seed) const {
  pb::SampledFilter filter;
  filter.set_kind(kind);
  if (kind != kConjunctionKind) {
    AddRange(kind, share, seed, filter);
    return filter;
  }
  std::vector<uint32_t> columns = ListKinds();
  columns.pop_back();
  const auto get_seed = [seed](uint32_t column) { return CombineHashes(seed, column); };
  std::ranges::sort(columns, {}, get_seed);
  for (const uint32_t column : columns) {
    const double range_share = filter.ranges().empty() ? std::sqrt(share) : std::min(share, 0.9);
    share /= std::max(AddRange(column, range_share, get_seed(column), filter), 1e-9);
    if (filter.ranges_size() > 1 && share > 0.5) break;
  }
  return filter;
}

double FilterSampler::AddRange(size_t column, double share, uint64_t seed,
                               pb::SampledFilter& filter) const {
  pb::KeyRange& range = *filter.add_ranges();
  range.set_column(column);
  const std::vector<std::string_view>& keys = sorted_keys_[column];
  if (keys.empty()) return 0;
  const auto size = std::clamp<size_t>(share * table_.row_count(), 1, keys.size());
  const size_t last_start = keys.size() - size;
  auto best_count = static_cast<ptrdiff_t>(keys.size() + 1);
  for (size_t attempt = 0; attempt < kRangeAttemptCount; ++attempt) {
    size_t start = CombineHashes(attempt, seed) % (last_start + 1);
    if (seed % kRangesPerOpenRange < 2) start = seed % kRangesPerOpenRange * last_start;
    const std::string_view min_key = keys[start];
    const std::string_view max_key = keys[start + size - 1];
    const ptrdiff_t count = std::ranges::upper_bound(keys, max_key, IsKeyLess) -
                            std::ranges::lower_bound(keys, min_key, IsKeyLess);
    if (count < best_count) {
      best_count = count;
      range.set_min_key(min_key);
      range.set_max_key(max_key);
    }
    // Otherwise only the rarest value would stand for all that exceed the share.
    if (CombineHashes(seed, attempt) % 4 == 0) break;
  }
  return std::min(1.0, static_cast<double>(best_count) / table_.row_count());
}

CodeFilter CompileSampledFilter(const AttributeColumns& columns, const pb::SampledFilter& filter) {
  CodeFilter result;
  for (const pb::KeyRange& range : filter.ranges()) {
    const int index = static_cast<int>(range.column());
    result.AddCondition(columns, index,
                        {FindCodeRange(columns[index], range.min_key(), range.max_key())});
  }
  return result;
}

}  // namespace flashvec
