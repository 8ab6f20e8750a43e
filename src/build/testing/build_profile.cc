#include "build/testing/build_profile.h"

#include <algorithm>

#include <absl/log/check.h>

#include "build/task/blob_set.h"
#include "build/testing/local_build.h"
#include "storage/objects/counting_store.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {

const TaskProfile* BuildProfile::FindTasks(pb::StageKind stage_kind, pb::TaskKind kind,
                                           size_t round) const {
  const auto entry = rounds.find({stage_kind, kind});
  return entry == rounds.end() ? nullptr
                               : &entry->second[std::min(round, entry->second.size() - 1)];
}

absl::StatusOr<BuildProfile> ProfileBuild(const pb::BuildSpec& spec, ObjectStore& store,
                                          size_t thread_count) {
  struct Stage {
    StagePlan plan;
    StageResults results;
    StoreTraffic traffic;
  };
  std::vector<Stage> stages;
  CountingStore counting_store(store);
  const auto record_stage = [&](const StagePlan& plan, StageResults& results) {
    stages.push_back({plan, results, counting_store.TakeTraffic()});
  };
  ASSIGN_OR_RETURN(const LocalBuild build,
                   RunLocalBuild(spec, counting_store, {thread_count, record_stage}));

  BuildProfile profile{build.manifest, BlobReader(store)};
  const auto input_bytes = static_cast<double>(build.manifest.vector_count() *
                                               build.manifest.dimension() * sizeof(float));
  for (size_t stage = 0; stage < stages.size(); ++stage) {
    const auto& [plan, results, traffic] = stages[stage];
    std::map<std::pair<pb::StageKind, pb::TaskKind>, TaskProfile> stage_tasks;
    for (size_t index = 0; index < results.size(); ++index) {
      pb::TaskInput input;
      CHECK(input.ParseFromString(plan.tasks[index].input()));
      TaskProfile& tasks = stage_tasks[{input.stage_kind(), input.kind()}];
      pb::TaskSummary& summary =
          tasks.summaries[input.key_count() > 0 ? input.first_key() : tasks.summaries.size()];
      RETURN_IF_ERROR(ReadMessage(store, results[index].summary(), summary));
      profile.reader.AddProducer(results[index]);
      const double cpu_seconds = build.stages[stage].task_cpu_seconds[index];
      tasks.cpu_seconds += cpu_seconds;
      tasks.key_count += input.key_count();
      tasks.read_bytes +=
          static_cast<double>(traffic.read_bytes) * cpu_seconds / build.stages[stage].cpu_seconds;
      if (input.has_snapshot()) {
        tasks.read_bytes += input_bytes / static_cast<double>(results.size());
      }
      for (const pb::Blob& blob : summary.blobs()) {
        tasks.written_bytes[blob.kind()] += GetBlobBytes(blob);
      }
    }
    for (auto& [kinds, tasks] : stage_tasks) profile.rounds[kinds].push_back(std::move(tasks));
  }
  return profile;
}

}  // namespace flashvec
