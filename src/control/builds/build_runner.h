// Takes one build from its current state to a final one:
//
//   RUNNING -> WAITING -> PUBLISHING -> PUBLISHED or STORED
//
// or to FAILED or CANCELLED. Each state is saved before its work begins, and that work can be
// repeated, so the next leader continues wherever this one stops.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "control/builds/build_context.h"
#include "control/builds/live_build.h"

namespace flashvec {

// Thread-safe.
class BuildRunner {
 public:
  // Starts a thread. `request` is given for a new build, whose first save stores it. The version is
  // not published before all `predecessors` have ended.
  BuildRunner(const BuildContext& context, StoredBuild build,
              std::optional<v1::StartBuildRequest> request,
              std::vector<std::weak_ptr<const BuildRunner>> predecessors);

  // The record as of construction, for the fields that never change.
  const pb::BuildRecord& initial_record() const { return initial_record_; }
  const LiveBuild& build() const { return build_; }

  // Makes the build end as CANCELLED, unless its publication has begun.
  void RequestCancellation() { work_stop_.request_stop(); }

  // Ends the thread without changing the build's state. JoinThread waits for that.
  void RequestStop();
  void JoinThread() { thread_.join(); }

 private:
  void RunBuild();
  absl::Status AdvanceToFinalState();
  absl::Status ProduceVersion();
  absl::Status RecordManifest(const pb::ObjectRef& manifest_ref, const std::stop_token& stop_token);
  absl::Status DiscardLargeStages();
  absl::Status CheckBaseIsRetained();
  absl::Status WaitForPredecessors();
  absl::Status PublishVersion(TimePoint start_time);
  absl::Status SaveState(v1::BuildState state, const absl::Status& error = absl::OkStatus());

  const BuildContext& context_;
  const pb::BuildRecord initial_record_;
  std::optional<v1::StartBuildRequest> request_;
  const std::vector<std::weak_ptr<const BuildRunner>> predecessors_;
  std::stop_source term_stop_;
  // Triggered by a cancellation, and together with `term_stop_`.
  std::stop_source work_stop_;
  LiveBuild build_;
  std::jthread thread_;
};

}  // namespace flashvec
