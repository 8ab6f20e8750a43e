// The tasks of compaction.h, in order. One that finds that the lists cannot be reused sets
// TaskSummary.retraining_reason.
#pragma once

#include <absl/status/status.h>

#include "build/task/task_context.h"

namespace flashvec {

// reused_training.cc. The first takes the calibration queries of the base version. The second fits
// its codec to the ids and attributes of the live rows, and starts the gate with its probe model.
absl::Status RunPinCompactionTask(TaskContext& context);
absl::Status RunWidenCodecTask(TaskContext& context);

// list_entries.cc. The first sends the entries of each list to the buckets of their ids. The second
// sends each retained row to its partition, with its entries.
absl::Status RunReadEntriesTask(TaskContext& context);
absl::Status RunJoinEntriesTask(TaskContext& context);

// upserted_rows.cc: sends each upserted row to its partition, with the copies that the queries of
// new topics need.
absl::Status RunChooseListsTask(TaskContext& context);

// propose_entries.cc: stores the rows, completes the entries of the upserted ones, and proposes
// every entry.
absl::Status RunProposeEntriesTask(TaskContext& context);

// repack.cc: encodes the lists again, and updates the primary counts of the routing data.
absl::Status RunRepackTask(TaskContext& context);
absl::Status RunUpdateRouterTask(TaskContext& context);

// recall_check.cc. The first finds exact neighbors. The next two raise the list counts until all
// rows have the recall of the trained lists, and the upserted ones alone the target. The last
// applies the gate.
absl::Status RunSearchLiveRowsTask(TaskContext& context);
absl::Status RunMeasureCountsTask(TaskContext& context);
absl::Status RunScaleCountsTask(TaskContext& context);
absl::Status RunCheckRecallTask(TaskContext& context);

}  // namespace flashvec
