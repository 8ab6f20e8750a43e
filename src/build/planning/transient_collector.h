// Deletes the transient objects of a running build as soon as all tasks that read them have
// committed, and keeps track of the size of the build's objects.
//
// No deletion is recorded, and none can harm the build: a task that has to run again after its
// inputs were deleted has their producers run again first, as if the store had lost their outputs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "build/planning/stage_plan.h"
#include "storage/objects/object_store.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

// Deletes in the background. An object whose deletion fails stays until the build ends. One thread
// calls the methods. In all of them, `plan.tasks` has only the tasks without a committed result.
class TransientCollector {
 public:
  // `store` must outlive the collector.
  TransientCollector(ObjectStore& store, std::string object_prefix);
  // Drops the deletions that have not begun.
  ~TransientCollector();

  // Precedes StartStage for a stage that has been started before, by any process. Lists the build's
  // objects, drops the inputs that are gone from `plan`, and returns the distinct producers of
  // those that its tasks need. The stage can start only if there is none.
  absl::StatusOr<std::vector<pb::TaskId>> FindMissingInputs(StagePlan& plan,
                                                            const std::stop_token& stop_token = {});

  // First waits for the deletions from before the previous stage, so that a store that deletes
  // slowly does not fill up.
  void StartStage(const StagePlan& plan, const std::stop_token& stop_token = {});

  // `results` are of the started stage, and durably committed.
  void RecordCommits(std::span<const pb::TaskResult> results);

  void WaitForDeletions(const std::stop_token& stop_token = {});

  // Of the outputs that were committed and not deleted.
  uint64_t GetPeakBytes() const;

 private:
  struct ConsumedObject {
    ObjectInfo object;
    uint32_t pending_reader_count = 0;
  };

  void QueueDeletion(ObjectInfo object);
  void WaitForDeletionCount(uint64_t count, const std::stop_token& stop_token);
  void DeleteUntilStopped(const std::stop_token& stop_token);

  ObjectStore& store_;
  const std::string object_prefix_;

  std::vector<ConsumedObject> consumed_objects_;
  // Indices into `consumed_objects_`, by task index.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> objects_by_task_;
  uint64_t queued_count_ = 0;
  uint64_t queued_count_at_stage_start_ = 0;

  mutable std::mutex mutex_;
  SteadyConditionVariable queue_changed_;
  std::deque<ObjectInfo> queue_;
  uint64_t processed_count_ = 0;
  int64_t stored_bytes_ = 0;
  int64_t peak_bytes_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace flashvec
