// Estimates the standard errors of the distances that a ResidualScorer computes.
#pragma once

#include <cstdint>
#include <span>

#include "index/encoding/residual_scorer.h"

namespace flashvec {

// Writes the packed factors of the first entries of `list`.
void ReadResidualFactors(const Codec& codec, const char* list, std::span<uint32_t> factors);

struct DistanceError {
  // The standard error.
  float total = 0;
  // The part of it from dimensions without bits. The copies of a row in other lists lack about the
  // same dimensions, so their mean keeps this error.
  float shared = 0;
};

// What the errors of one list's entries have in common for one query. It outlives the list, so only
// the selected entries need an estimate.
class ResidualErrorModel {
 public:
  // `scratch` is that of the ScoreList call for `list`.
  ResidualErrorModel(const Codec& codec, const char* list, const ResidualScorer::Scratch& scratch);

  // The result is finite and the same on every CPU, and its total is positive.
  DistanceError EstimateError(uint32_t factors, float distance) const;

  // Of the inner product of the query's residual r and a code y.
  struct ProductStatistics {
    double error_variance = 0;
    double uncoded_variance = 0;  // A part of `error_variance`.
    double max_square = 0;        // |r|^2 |y|^2
  };

 private:
  ResidualHeader header_;
  ProductStatistics product_;
  Metric metric_;
  bool has_transform_error_;
  size_t magnitude_bits_;
  float reference_distance_;
  float radial_component_;
};

}  // namespace flashvec
