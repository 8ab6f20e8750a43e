#include "build/compaction/copy_prices.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The doublings of a price if the copies of a trial are twice the target of its list or group. The
// priors are added to the targets, since small counts are noisy.
constexpr double kListStep = 1.5;
constexpr double kListPriorCount = 4;
constexpr double kGroupStep = 1;
constexpr double kGroupPriorCount = 6;
// Rows that choose no copy do not show how far the prices are too high.
constexpr double kMaxLogExcess = 3;
// Keeps the prices within the range of a float.
constexpr double kMaxLogPrice = 60;

// Of a list's ratio of demand to room, after adding the prior to both.
constexpr double kStoredPriceExponent = 0.35;
constexpr double kStoredPricePriorCount = 4;
// No price fills a list that no query reads, and a very low one would make it every row's
// candidate. A price therefore is at most this many doublings below its partition's median.
constexpr double kMaxLogDiscount = 7;
// Only ratios matter, so this share of that median is removed to keep it from drifting.
constexpr double kMedianDecay = 0.02;

double GetLogPrice(double price) {
  return price > PortableExp2(-kMaxLogPrice) ? std::min(kMaxLogPrice, PortableLog2(price))
                                             : -kMaxLogPrice;
}

double SumValues(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

std::vector<double> SumByGroup(const CandidateLists& lists, std::span<const double> values) {
  std::vector<double> sums(lists.group_indices.back() + 1);
  for (size_t list = 0; list < values.size(); ++list) {
    sums[lists.group_indices[list]] += values[list];
  }
  return sums;
}

}  // namespace

PartitionPrices::PartitionPrices(const CandidateLists& lists, double copies_per_row,
                                 double typical_price)
    : lists_(lists), copies_per_row_(copies_per_row), log_factors_(lists.ids.size()) {
  std::ranges::transform(lists.stored_prices, log_factors_.begin(), GetLogPrice);
  log_level_ =
      GetLogPrice(typical_price) -
      std::inner_product(log_factors_.begin(), log_factors_.end(), lists.copy_counts.begin(), 0.0) /
          std::max(1.0, SumValues(lists.copy_counts));
}

std::vector<float> PartitionPrices::GetPrices() const {
  std::vector<float> prices(log_factors_.size());
  std::ranges::transform(log_factors_, prices.begin(), [&](double log_factor) {
    return PortableExp2(std::clamp(log_level_ + log_factor, -kMaxLogPrice, kMaxLogPrice));
  });
  return prices;
}

void PartitionPrices::UpdateLevel(double exponent, size_t row_count,
                                  std::span<const double> counts) {
  const double target = copies_per_row_ * static_cast<double>(row_count);
  log_level_ += exponent * std::clamp(PortableLog2((SumValues(counts) + 1) / (target + 1)),
                                      -kMaxLogExcess, kMaxLogExcess);
}

void PartitionPrices::FitLists(size_t trial_row_count, std::span<const double> counts) {
  const double retained_total = std::max(1.0, SumValues(lists_.copy_counts));
  const double batch_scale = SumValues(counts) / retained_total;
  const double trial_scale =
      copies_per_row_ * static_cast<double>(trial_row_count) / retained_total;
  const auto get_excess = [&](double count, double retained_count, double prior_count) {
    return (count - batch_scale * retained_count) / (trial_scale * retained_count + prior_count);
  };
  const std::vector<double> group_counts = SumByGroup(lists_, counts);
  const std::vector<double> retained_counts = SumByGroup(lists_, lists_.copy_counts);
  for (size_t list = 0; list < counts.size(); ++list) {
    const uint32_t group = lists_.group_indices[list];
    log_factors_[list] += std::min(
        1.0,
        kGroupStep * get_excess(group_counts[group], retained_counts[group], kGroupPriorCount) +
            kListStep * get_excess(counts[list], lists_.copy_counts[list], kListPriorCount));
  }
}

void UpdateStoredPrices(std::span<const SlotDemand> demands, size_t list_capacity,
                        double upserted_share, std::span<float> prices) {
  if (prices.empty() || upserted_share == 0) return;
  std::vector<double> log_prices(prices.size());
  std::ranges::transform(prices, log_prices.begin(), GetLogPrice);
  const double median = GetQuantile(log_prices, 0.5);
  const double fair_room = upserted_share * static_cast<double>(list_capacity);
  for (size_t list = 0; list < prices.size(); ++list) {
    // Inserted rows evict their share, and the room that deletes leave lasts for several
    // compactions.
    const double room = std::clamp(
        static_cast<double>(list_capacity) - static_cast<double>(demands[list].retained_count),
        fair_room, 2 * fair_room);
    const double excess =
        PortableLog2((static_cast<double>(demands[list].upserted_count) + kStoredPricePriorCount) /
                     (room + kStoredPricePriorCount));
    prices[list] = static_cast<float>(PortableExp2(
        std::max(log_prices[list] + kStoredPriceExponent * excess, median - kMaxLogDiscount) -
        kMedianDecay * median));
  }
}

}  // namespace flashvec
