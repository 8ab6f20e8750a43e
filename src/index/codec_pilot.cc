#include "index/codec_pilot.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <span>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "index/encoding/pilot_index.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::array kCandidateBits = {2.0, 2.5, 2.75, 3.0, 3.25, 3.5,  4.0, 4.5,
                                       5.0, 5.5, 6.0,  7.0, 8.0,  10.0, 12.0};
constexpr double kBitsPerPrecisionStep = 1.5;
constexpr double kInfiniteCost = std::numeric_limits<double>::infinity();

// Exponents of the cost model are multiples of 1/4 and computed from square roots, which unlike
// std::pow are exactly rounded and so the same on every machine.
double ComputeFourthRoot(double value) { return std::sqrt(std::sqrt(value)); }

// Returns the share of neighbors that routing may miss, if quantization alone misses
// `code_miss_rate` and both together may miss `miss_rate`. Zero if too little is left.
double GetRoutingMissRate(size_t k, double miss_rate, double code_miss_rate) {
  // For a few neighbors the losses add up, and calibration needs a wide statistical margin.
  if (k < 10) return code_miss_rate <= 0.5 * miss_rate ? miss_rate - code_miss_rate : 0;
  // For many, neighbors that routing misses leave room for those that quantization ranks too low.
  if (code_miss_rate > 0.7 * miss_rate) return 0;
  return std::sqrt(miss_rate * miss_rate - code_miss_rate * code_miss_rate);
}

// Returns a value proportional to the bytes read per query, averaged over `k_values`. The entries
// that a query scans grow like (list capacity / routing miss rate^3)^(1/4); see
// journal/codec-pilot.md.
double EstimateCost(const Codec& codec, double recall_target, std::span<const size_t> k_values,
                    std::span<const double> code_miss_rates) {
  const auto capacity = static_cast<double>(codec.list_capacity());
  double entry_count = 0;
  for (size_t i = 0; i < k_values.size(); ++i) {
    const double miss_rate = GetRoutingMissRate(k_values[i], 1 - recall_target, code_miss_rates[i]);
    if (miss_rate == 0) return kInfiniteCost;
    entry_count += ComputeFourthRoot(capacity / (miss_rate * miss_rate * miss_rate));
  }
  return entry_count * static_cast<double>(codec.list_bytes()) / capacity;
}

absl::StatusOr<Codec> ResizeToRaw(const Codec& trained, CodecOptions options) {
  options.encoding = kRawEncoding;
  return ResizeCodec(trained, options);
}

// Returns the cheapest codec with the transforms of `trained`, which may be a raw one.
absl::StatusOr<Codec> FindCheapestCodec(const Codec& trained, const PilotIndex& index,
                                        CodecOptions options, double recall_target) {
  const std::span<const size_t> k_values = index.k_values();
  const std::vector<double> no_misses(k_values.size());
  absl::StatusOr<Codec> best = ResizeToRaw(trained, options);
  double best_cost =
      best.ok() ? EstimateCost(*best, recall_target, k_values, no_misses) : kInfiniteCost;
  double previous_bits = 0;
  for (const double bits : kCandidateBits) {
    options.bits_per_dimension = bits;
    const absl::StatusOr<Codec> codec = ResizeCodec(trained, options);
    if (!codec.ok()) break;  // The entries no longer fit in the requested list size.
    // Skips the measurement if the code was just measured, or could not win even without errors.
    if (std::exchange(previous_bits, codec->GetBitsPerDimension()) == previous_bits ||
        EstimateCost(*codec, recall_target, k_values, no_misses) >= best_cost) {
      continue;
    }
    const double cost =
        EstimateCost(*codec, recall_target, k_values, index.MeasureMissRates(*codec));
    if (cost < best_cost) {
      best = codec;
      best_cost = cost;
    }
  }
  return best;
}

absl::Status ValidateOptions(const PilotOptions& pilot) {
  if (pilot.min_k < 1 || pilot.min_k > pilot.max_k) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "min_k is %d and max_k is %d; expected 1 <= min_k <= max_k", pilot.min_k, pilot.max_k));
  }
  if (pilot.recall_target > 0 && pilot.recall_target < 1) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "recall_target is %g; expected a value between 0 and 1", pilot.recall_target));
}

}  // namespace

absl::StatusOr<Codec> ChooseCodec(MatrixView sample, MatrixView queries, CodecOptions options,
                                  const PilotOptions& pilot) {
  RETURN_IF_ERROR(ValidateOptions(pilot));
  if (pilot.precision_step >= kMaxPrecisionStep || sample.row_count() < PilotIndex::kMinRowCount) {
    options.encoding = kRawEncoding;
  }
  options.bits_per_dimension = kCandidateBits.front();
  ASSIGN_OR_RETURN(const Codec trained, TrainCodec(sample, options));
  if (options.encoding == kRawEncoding) return trained;

  const PilotIndex index(sample, queries, options, pilot.min_k, pilot.max_k);
  ASSIGN_OR_RETURN(Codec best, FindCheapestCodec(trained, index, options, pilot.recall_target));
  if (pilot.precision_step == 0 || best.encoding() == kRawEncoding) return best;
  options.bits_per_dimension =
      best.GetBitsPerDimension() + kBitsPerPrecisionStep * pilot.precision_step;
  return options.bits_per_dimension > kMaxBitsPerDimension ? ResizeToRaw(trained, options)
                                                           : ResizeCodec(trained, options);
}

}  // namespace flashvec
