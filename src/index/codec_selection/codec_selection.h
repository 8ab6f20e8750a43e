// Chooses the precision and the list size of a build from a sample of its input.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/status/statusor.h>

#include "index/encoding/codec.h"
#include "util/matrix.h"

namespace flashvec {

// Every step adds precision to ChooseCodec's choice, and this one selects the raw encoding.
inline constexpr uint32_t kMaxPrecisionStep = 4;

// Behind this many excluded rows for each result, even kMaxBitsPerDimension bits are too few.
inline constexpr double kMaxExclusionMissFactor = 500;

// For each vector of up to kBudgetDimension components, and proportionally more above: the drive
// space of a version with all of its replicas.
inline constexpr double kFlashBudgetBytes = 1'150;
inline constexpr double kBudgetDimension = 128;

struct CodecRequirements {
  uint32_t min_k = 1;
  uint32_t max_k = 10'000;
  // The most neighbors that a request may exclude.
  uint32_t max_excluded_count = 0;
  double recall_target = 0.9;
  // The share of queries that must reach the target individually, or 0 if only the mean must.
  double recall_quantile = 0;
  // 0 for the first build. A build that cannot reach `recall_target` with any probe count is
  // repeated with the next step.
  uint32_t precision_step = 0;
};

// With a precise tier, the codes are sized for this k and the larger ones, which read the most.
uint32_t GetMinSizedK(uint32_t min_k, uint32_t max_k);

// Like TrainCodec, but replaces `options.bits_per_dimension` by the precision that is expected to
// reach the recall target over the range of k with the fewest bytes read. `queries` are canonical;
// if there are none, rows of `sample` serve as queries.
absl::StatusOr<Codec> ChooseCodec(MatrixView sample, MatrixView queries, CodecOptions options,
                                  const CodecRequirements& requirements);

// The room of value lists, in entries of the other lists for each vector: of those that `column`
// would have, and of all that `codec` has.
double EstimateValueListCopies(const pb::AttributeColumn& column);
double EstimateValueListCopies(const pb::Codec& codec);

// The entries for each vector with which two replicas of the lists fill the flash budget.
double ComputeAffordableCopies(const pb::Codec& codec);

// The mean number of lists that hold a vector: up to `max_count`, as far as two replicas of the
// lists fit the flash budget.
uint32_t ChooseCopyCount(const pb::Codec& codec, uint32_t max_count);

}  // namespace flashvec
