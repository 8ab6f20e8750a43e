// The audit of pb.MergedAnswer. Each of its vectors becomes a further answer of the exact search,
// with a `parent_index`, and the tasks also describe the rows that those searches find.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/audit_service.pb.h"
#include "index/kernels/exact_neighbor.h"

namespace flashvec {

struct MergedRow {
  // The smallest to any vector of the request.
  double distance = 0;
  std::string group_key;
};

// By the index of the parent answer, and the id.
using MergedRows = absl::flat_hash_map<std::pair<uint32_t, uint64_t>, MergedRow>;

// Appends the searches for the `merged` answers of `sample` to `searches`, which has one for each
// plain answer. Beyond a limit of vectors, further answers get none.
void AppendVectorSearches(const pb::AnswerSample& sample, pb::AnswerSample& searches);

// Sets the `max_distance` of those searches. `last_results` are the exact neighbors of their `ids`.
void SetVectorBounds(const GroundTruth& last_results, pb::AnswerSample& searches);

// Returns the recall of `answer`, the `merged` at `parent_index`, or nullopt if it
// has no searches or no rows. An answer with fewer than k rows is scored up to its last one.
std::optional<double> ScoreMergedAnswer(const pb::Codec& codec, const pb::MergedAnswer& answer,
                                        uint32_t parent_index, const pb::AnswerSample& searches,
                                        const GroundTruth& neighbors, const MergedRows& rows);

}  // namespace flashvec
