#pragma once

#include "flashvec/internal/probe_model.pb.h"
#include "index/scan/merge.h"

namespace flashvec {

// Whether `answer` reaches the recall target if `reference`, an answer to the same query from more
// lists, is taken as exact.
bool ReachesTarget(const pb::RecallPromise& promise, const MergedResult& answer,
                   const MergedResult& reference);

}  // namespace flashvec
