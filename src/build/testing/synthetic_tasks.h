// Stands in for the tasks of a build that is too large to run, so that the real planner can plan
// it.
//
// A task that holds data of the whole index runs its real code. One that processes rows writes only
// its summary, in which the sizes are those of a BuildProfile, and the synthetic centroids and
// edges that the real tasks read. One whose work is independent of the input's size repeats the
// profile's output.
#pragma once

#include <cstddef>
#include <string_view>

#include <absl/status/statusor.h>

#include "build/testing/build_profile.h"
#include "dataset/generator.h"

namespace flashvec {

struct SyntheticResult {
  pb::TaskResult result;
  // Measured for a real task, and otherwise extrapolated.
  double cpu_seconds = 0;
  double transferred_bytes = 0;
};

// Whether tasks of `kind` run their real code. No other task may run at the same time.
bool IsRealTask(pb::TaskKind kind);

// Thread-safe.
class SyntheticTasks {
 public:
  // `profile` must outlive the object, and be of a build of `generator`'s items.
  SyntheticTasks(const BuildProfile& profile, EmbeddingGenerator generator,
                 double groups_per_vector);

  // Like RunTask. `round` counts the earlier stages of the same kind.
  absl::StatusOr<SyntheticResult> RunTask(const pb::Task& task, size_t round,
                                          std::string_view attempt_prefix,
                                          ObjectStore& store) const;

 private:
  class Attempt;

  const BuildProfile& profile_;
  const EmbeddingGenerator generator_;
  const double groups_per_vector_;
  // Offsets of centroids from their parents.
  const Matrix offsets_;
};

}  // namespace flashvec
