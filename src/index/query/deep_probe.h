// Estimates the recall of an answer without exact neighbors, from its overlap with the answer of a
// search that reads several times as many lists. See journal/recall-drift.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "flashvec/internal/probe_model.pb.h"
#include "index/query/probe_model.h"

namespace flashvec {

// The model for the deep probe of a query that read `list_count` lists under `model`.
ProbeModel CreateDeepProbeModel(const ProbeModel& model, size_t k, size_t list_count);

// The share of `deep_ids` that `ids` contains, or 1 if there are none.
double ComputeOverlap(std::span<const uint64_t> ids, std::span<const uint64_t> deep_ids);

// Converts an overlap to a recall, using the version's gate results, which have both. It is the
// mean over many queries that is accurate; one estimate may lie outside [0, 1].
double EstimateRecall(const pb::RecallReport& report, size_t k, double overlap);

}  // namespace flashvec
