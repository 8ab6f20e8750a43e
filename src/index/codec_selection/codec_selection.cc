#include "index/codec_selection/codec_selection.h"

#include <cmath>
#include <limits>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/value_frequencies.h"
#include "index/attributes/value_groups.h"
#include "index/codec_selection/sample_index.h"
#include "index/encoding/list_layout.h"
#include "index/recall_promise.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Value lists are more precise than the others, and not all full.
constexpr double kCopiesPerValueEntry = 1.5;

constexpr double kMinBits = 2;
constexpr double kExtraBitsByPrecisionStep[kMaxPrecisionStep] = {0, 0.5, 1.5, 3};
constexpr double kInfiniteCost = std::numeric_limits<double>::infinity();

// Exponents of the cost model are multiples of 1/4 and computed from square roots, which unlike
// std::pow are exactly rounded and so the same on every machine.
double ComputeFourthRoot(double value) { return std::sqrt(std::sqrt(value)); }

double GetMissBudget(const CodecRequirements& requirements) {
  // Calibration aims above the target, for its confidence interval and for the hardest queries.
  const double budget = 0.9 * (1 - requirements.recall_target);
  if (requirements.recall_quantile == 0) return budget;
  // Single queries miss up to two or three times as much as the mean.
  return budget / (requirements.recall_quantile > 0.95 ? 3 : 2);
}

// Returns the share of neighbors that routing may miss at `k`, given what quantization alone
// misses. Zero if too little is left.
double GetRoutingMissRate(size_t k, const CodecRequirements& requirements,
                          const MissRates& code_miss_rates) {
  const double budget = GetMissBudget(requirements);
  // A real index at k = 100 to 3,000 loses about what the sample loses at k = 10.
  const double code_miss_rate = k < 10 ? code_miss_rates.at_k_1 : code_miss_rates.at_k_10;
  // For a few neighbors the losses add up, and the confidence interval is wide.
  if (k < 100) return code_miss_rate <= 0.55 * budget ? budget - code_miss_rate : 0;
  // For many, neighbors that routing misses leave room for those that quantization ranks too low.
  // The limit leaves recall for a recalibration to gain if queries get harder.
  if (code_miss_rate > 0.65 * budget) return 0;
  return std::sqrt(budget * budget - code_miss_rate * code_miss_rate);
}

// Quantization misranks a fixed share of the k + excluded results of a scan. All of these misses
// are near the last rank, so they all fall among the k results that the request gets.
double GetExclusionMissFactor(const CodecRequirements& requirements) {
  return 1 + static_cast<double>(requirements.max_excluded_count) / requirements.min_k;
}

// A request with exclusions reads several times the usual lists. Routing then misses little, and a
// distance is the mean of more copies than in a SampleIndex, which helps less under the inner
// product. The factors are for the hardest queries; see journal/exclusions.md. Every request pays
// for precision, so there is no further margin.
bool SupportsExclusions(Metric metric, const CodecRequirements& requirements,
                        const MissRates& code_miss_rates) {
  const double miss_rate = (metric == kInnerProduct ? 1.11 : 0.76) * code_miss_rates.at_k_10;
  return GetExclusionMissFactor(requirements) * miss_rate <= GetMissBudget(requirements);
}

// A query outside the sample reads lists until routing misses little, and so more copies than in a
// SampleIndex. For a few neighbors, routing still takes part of the budget. Every request pays for
// precision, so there is no margin; see journal/bugs/region-absent-from-log.md.
bool SupportsUnsampledQueries(const CodecRequirements& requirements,
                              const MissRates& code_miss_rates) {
  const double miss_rate =
      requirements.min_k < 10 ? code_miss_rates.at_k_1 : code_miss_rates.at_k_10;
  return 0.8 * miss_rate <= (requirements.min_k < 100 ? 0.7 : 1) * GetMissBudget(requirements);
}

// Returns a value proportional to the bytes read per query, with each decade of k weighted equally.
// The entries that a query scans grow like (list capacity / routing miss rate^3)^(1/4).
// journal/codec-pilot.md compares this model with real indexes.
double EstimateCost(const Codec& codec, const CodecRequirements& requirements,
                    const MissRates& code_miss_rates) {
  if (!SupportsExclusions(codec.metric(), requirements, code_miss_rates)) return kInfiniteCost;
  const auto capacity = static_cast<double>(codec.list_capacity());
  double entry_count = 0;
  for (size_t k = requirements.min_k; k <= requirements.max_k; k *= 10) {
    const double miss_rate = GetRoutingMissRate(k, requirements, code_miss_rates);
    if (miss_rate == 0) return kInfiniteCost;
    entry_count += ComputeFourthRoot(capacity / (miss_rate * miss_rate * miss_rate));
  }
  return entry_count * static_cast<double>(codec.list_bytes()) / capacity;
}

// Precision counts the dimensions that pad the last quad, as CodecOptions does.
double GetPaddedBits(const Codec& codec) {
  return codec.GetBitsPerDimension() * static_cast<double>(codec.dimension()) /
         static_cast<double>(RoundUp(codec.dimension(), kQuadSize));
}

struct Measurement {
  double bits = 0;
  MissRatesByQuerySet miss_rates;
};

// Measures at a precision where misses are frequent enough to count but far from saturation.
absl::StatusOr<Measurement> MeasureLoss(const Codec& trained, const SampleIndex& index,
                                        CodecOptions options) {
  constexpr double kMaxMissRate = 0.25;
  options.list_bytes = 0;
  options.max_id = UINT32_MAX;
  options.attributes.Clear();
  Measurement measurement;
  for (const double bits : {3.5, 6.0, 9.0, kMaxBitsPerDimension}) {
    options.bits_per_dimension = bits;
    ASSIGN_OR_RETURN(const Codec codec, ResizeCodec(trained, options));
    measurement = {GetPaddedBits(codec), index.MeasureMissRates(codec)};
    if (measurement.miss_rates.sampled.at_k_1 <= kMaxMissRate) break;
  }
  return measurement;
}

// The odds of a miss are proportional to the estimates' error, which each bit divides by 1.8.
MissRatesByQuerySet PredictMissRates(const Measurement& measurement, double bits) {
  const double factor_per_quarter_bit = ComputeFourthRoot(bits > measurement.bits ? 1 / 1.8 : 1.8);
  double factor = 1;
  for (int64_t i = std::lround(4 * std::abs(bits - measurement.bits)); i > 0; --i) {
    factor *= factor_per_quarter_bit;
  }
  const auto scale_odds = [factor](double rate) {
    return rate * factor / (rate * factor + 1 - rate);
  };
  const auto& [sampled, unsampled] = measurement.miss_rates;
  return {{scale_odds(sampled.at_k_1), scale_odds(sampled.at_k_10)},
          {scale_odds(unsampled.at_k_1), scale_odds(unsampled.at_k_10)}};
}

absl::StatusOr<Codec> ResizeToRaw(const Codec& trained, CodecOptions options) {
  options.encoding = kRawEncoding;
  return ResizeCodec(trained, options);
}

// Returns the cheapest codec with the transforms of `trained`, which may be a raw one.
absl::StatusOr<Codec> FindCheapestCodec(const Codec& trained, const SampleIndex& index,
                                        CodecOptions options,
                                        const CodecRequirements& requirements) {
  ASSIGN_OR_RETURN(const Measurement measurement, MeasureLoss(trained, index, options));
  absl::StatusOr<Codec> best = ResizeToRaw(trained, options);
  double best_cost = best.ok() ? EstimateCost(*best, requirements, {}) : kInfiniteCost;
  for (options.bits_per_dimension = kMinBits; options.bits_per_dimension <= kMaxBitsPerDimension;
       options.bits_per_dimension += 0.25) {
    const absl::StatusOr<Codec> codec = ResizeCodec(trained, options);
    if (!codec.ok()) break;  // The entries no longer fit in the requested list size.
    const auto [sampled, unsampled] = PredictMissRates(measurement, GetPaddedBits(*codec));
    if (!SupportsUnsampledQueries(requirements, unsampled)) continue;
    const double cost = EstimateCost(*codec, requirements, sampled);
    if (cost < best_cost) {
      best = codec;
      best_cost = cost;
    }
  }
  return best;
}

absl::Status ValidateOptions(const CodecRequirements& requirements) {
  if (requirements.min_k < 1 || requirements.min_k > requirements.max_k) {
    return absl::InvalidArgumentError(
        absl::StrFormat("min_k is %d and max_k is %d; expected 1 <= min_k <= max_k",
                        requirements.min_k, requirements.max_k));
  }
  if (requirements.recall_target > 0 && requirements.recall_target < 1) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "recall_target is %g; expected a value between 0 and 1", requirements.recall_target));
}

}  // namespace

uint32_t GetMinSizedK(uint32_t min_k, uint32_t max_k) {
  return std::max(min_k, std::min(kTailRuleMinK, max_k / 10));
}

absl::StatusOr<Codec> ChooseCodec(MatrixView sample, MatrixView queries, CodecOptions options,
                                  const CodecRequirements& requirements) {
  RETURN_IF_ERROR(ValidateOptions(requirements));
  if (requirements.precision_step >= kMaxPrecisionStep ||
      sample.row_count() < SampleIndex::kMinRowCount ||
      GetExclusionMissFactor(requirements) > kMaxExclusionMissFactor) {
    options.encoding = kRawEncoding;
  }
  options.bits_per_dimension = kMinBits;
  ASSIGN_OR_RETURN(Codec trained, TrainCodec(sample, options));
  if (options.encoding == kRawEncoding) return trained;

  const SampleIndex index(sample, queries, options);
  ASSIGN_OR_RETURN(Codec best, FindCheapestCodec(trained, index, options, requirements));
  if (requirements.precision_step == 0 || best.encoding() == kRawEncoding) return best;
  const double bits_per_word = 32.0 / static_cast<double>(RoundUp(best.dimension(), kQuadSize));
  options.bits_per_dimension =
      GetPaddedBits(best) + std::max(kExtraBitsByPrecisionStep[requirements.precision_step],
                                     bits_per_word * requirements.precision_step);
  return options.bits_per_dimension > kMaxBitsPerDimension ? ResizeToRaw(trained, options)
                                                           : ResizeCodec(trained, options);
}

double ComputeAffordableCopies(const pb::Codec& codec) {
  const double replica_bytes =
      kFlashBudgetBytes / 2 * std::max(1.0, codec.dimension() / kBudgetDimension);
  return replica_bytes * codec.list_capacity() / codec.list_bytes();
}

double EstimateValueListCopies(const pb::AttributeColumn& column) {
  // The sample may lack the rare values, and each partition has at least one list.
  constexpr double kMinEntriesPerRow = 0.02;
  return kCopiesPerValueEntry *
         std::max(ValueFrequencies(column).GetEntriesPerRow(), kMinEntriesPerRow);
}

double EstimateValueListCopies(const pb::Codec& codec) {
  double copies = 0;
  const AttributeColumns& columns = codec.attributes();
  for (int first = 0; first < columns.size(); ++first) {
    if (!StartsValueGroup(columns, first)) continue;
    double sum = 0;
    for (const int i : ListGroupColumns(columns, first)) sum += EstimateValueListCopies(columns[i]);
    // A shared group has each row at most once.
    copies += SharesValueLists(columns[first]) ? std::min(sum, kCopiesPerValueEntry) : sum;
  }
  return copies;
}

uint32_t ChooseCopyCount(const pb::Codec& codec, uint32_t max_count) {
  const double count = ComputeAffordableCopies(codec) - EstimateValueListCopies(codec);
  return static_cast<uint32_t>(std::clamp<double>(count, 1, max_count));
}

}  // namespace flashvec
