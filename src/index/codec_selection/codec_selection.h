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

// Like TrainCodec, but replaces `options.bits_per_dimension` by the precision that is expected to
// reach the recall target over the range of k with the fewest bytes read. `queries` are canonical;
// if there are none, rows of `sample` serve as queries.
absl::StatusOr<Codec> ChooseCodec(MatrixView sample, MatrixView queries, CodecOptions options,
                                  const CodecRequirements& requirements);

}  // namespace flashvec
