#pragma once

#include "serve/delta/delta_loader.h"
#include "serve/state/view_builder.h"

namespace flashvec {

// Assigns a delta to each version in `state` whose index has writes, and sets the fields on deltas.
// A version or shard whose delta has not caught up is changed to one that is not loaded. `previous`
// is the view in effect.
void AttachDeltas(DeltaLoader& loader, const Catalog& catalog, const ServingView& previous,
                  LoadedState& state);

// Whether a delta of `view` has become stale or fresh since the view was built.
bool HasFreshnessChanged(const ServingView& view);

// Sets `stats.version_writes`.
void AddDeltaStats(const ServingView& view, v1::NodeStats& stats);

}  // namespace flashvec
