#pragma once

#include "build/planning/build_history.h"

namespace flashvec {

struct ProgressRange {
  double begin = 0;
  double end = 0;
};

// The share of the build's CPU time that is spent before and after the stage of `kind` that follows
// `history`. Falls back when the build starts over with more precision.
ProgressRange EstimateProgress(const BuildHistory& history, pb::StageKind kind);

}  // namespace flashvec
