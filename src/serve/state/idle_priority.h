#pragma once

#include <absl/functional/function_ref.h>

#include "storage/drives/drive_array.h"

namespace flashvec {

// Runs `work` and returns when it has finished. If queries are reading `drives`, it and the threads
// that it starts run under SCHED_IDLE: a serving thread preempts them at once, and leaves each only
// 0.3% of a saturated core. So use it only for work that no query needs yet.
void RunBehindQueries(const DriveArray& drives, absl::FunctionRef<void()> work);

}  // namespace flashvec
