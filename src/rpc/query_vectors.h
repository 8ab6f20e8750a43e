// The vectors in the `query` of a search request.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/status/status.h>
#include <absl/strings/str_cat.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

inline constexpr uint32_t kMaxQueryVectorCount = 32;

// These two also accept a pb::SampledAnswer.
uint32_t GetVectorCount(const auto& request) { return std::max(request.vector_count(), 1U); }

std::span<const float> GetQueryVector(const auto& request, size_t index) {
  const size_t dimension = request.query_size() / GetVectorCount(request);
  return std::span<const float>(request.query()).subspan(index * dimension, dimension);
}

inline absl::Status CheckVectorCount(const v1::SearchRequest& request) {
  if (request.vector_count() > kMaxQueryVectorCount) {
    return absl::InvalidArgumentError(absl::StrCat(
        "query has ", request.vector_count(), " vectors; the limit is ", kMaxQueryVectorCount));
  }
  if (request.query_size() % GetVectorCount(request) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("query has ", request.query_size(),
                   " values, which is not a multiple of vector_count ", request.vector_count()));
}

}  // namespace flashvec
