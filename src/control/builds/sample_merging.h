// Combines the samples of several nodes or periods.
#pragma once

#include <cstddef>
#include <span>

#include "flashvec/internal/audit_service.pb.h"

namespace flashvec {

size_t CountLiveQueries(const pb::LiveQueries& queries);

// Multiplies the weights so that their sum is `total_weight`.
void ScaleWeights(double total_weight, pb::LiveQueries& queries);

// Adds the weights of equal queries, and keeps at most `max_query_count` queries, whose weights
// then also stand for the others. A sample whose dimension differs from that of the largest is left
// out.
pb::LiveQueries MergeLiveQueries(std::span<const pb::LiveQueries> samples, size_t max_query_count);

// Moves up to about `max_answer_count` answers out of `samples`, from each in proportion to its
// population, so that the result is a uniform sample of all.
pb::AnswerSample MergeAnswerSamples(std::span<pb::AnswerSample> samples, size_t max_answer_count);

}  // namespace flashvec
