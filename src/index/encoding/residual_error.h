// Estimates the standard errors of the distances that a ResidualScorer computes.
#pragma once

#include <span>

#include "index/encoding/residual_scorer.h"

namespace flashvec {

// `scratch` and `distances` are those of the ScoreList call for `list`. Writes one positive, finite
// value for each of `distances` to `errors`, the same on every CPU.
void EstimateResidualErrors(const Codec& codec, const char* list,
                            const ResidualScorer::Scratch& scratch,
                            std::span<const float> distances, std::span<float> errors);

}  // namespace flashvec
