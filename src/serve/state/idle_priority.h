#pragma once

#include "storage/drives/drive_array.h"
#include "util/idle_thread.h"

namespace flashvec {

// Runs `work` and returns its result, at idle priority if queries are reading `drives`. So use it
// only for work that no query needs yet.
auto RunBehindQueries(const DriveArray& drives, const auto& work) {
  return drives.AreQueriesActive() ? StartAtIdlePriority(work).get() : work();
}

}  // namespace flashvec
