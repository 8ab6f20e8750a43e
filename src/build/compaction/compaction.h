// A rebuild that keeps the partitions, routing data, codec, shards and probe model of its base
// version, and the list entries of the surviving rows. After merge-writes, pin, scan and the
// checks:
//
//   read-entries         Sends the entries of the old lists to the buckets of their ids, and routes
//                        the training queries.
//   assign               Sends each live row to its partition, with its entries.
//   store-rows           Chooses lists for the upserted rows, and proposes every entry.
//   pack, verify         As in a build, with the old routing vectors.
//   measure, calibrate   One round that scales the list counts, and the recall gate.
//
// If a stage finds that the lists no longer suffice, the build continues from pin and trains new
// ones. journal/compaction.md has the measurements.
#pragma once

#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "build/planning/stage_plan.h"

namespace flashvec {

// Whether the next stage of `history` is one of PlanCompactionStage. That includes the choice
// between a compaction and training.
bool IsCompactionStageNext(const BuildHistory& history);

absl::StatusOr<StagePlan> PlanCompactionStage(BuildHistory& history);

}  // namespace flashvec
