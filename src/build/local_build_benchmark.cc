// Runs one build in this process and prints the cost of each stage and the recall report:
//
//   local_build_benchmark STORE_DIRECTORY THREAD_COUNT 'inputs: "/data/base.u8bin" metric:
//   METRIC_L2'
//
// The last argument is a BuildSpec in text format. The build's objects stay in the store.
#include <sys/resource.h>

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <google/protobuf/text_format.h>

#include "build/testing/local_build.h"
#include "storage/objects/counting_store.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

void PrintStages(const LocalBuild& build, const std::vector<StoreTraffic>& traffic) {
  const auto vector_count = static_cast<double>(build.manifest.vector_count());
  absl::PrintF("%-16s %6s %11s %11s %12s %12s %9s\n", "stage", "tasks", "CPU us/vec", "max task s",
               "write B/vec", "read B/vec", "reads");
  double cpu_seconds = 0;
  for (size_t index = 0; index < build.stages.size(); ++index) {
    const LocalStageStats& stage = build.stages[index];
    cpu_seconds += stage.cpu_seconds;
    absl::PrintF("%-16s %6d %11.2f %11.2f %12.1f %12.1f %9d\n", stage.name, stage.task_count,
                 stage.cpu_seconds * 1e6 / vector_count, stage.max_task_cpu_seconds,
                 static_cast<double>(stage.bytes_written) / vector_count,
                 static_cast<double>(traffic[index].read_bytes) / vector_count,
                 traffic[index].read_count);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto process_seconds = static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec);
  absl::PrintF("CPU us/vector: %.1f in task threads, %.1f in the process; peak RSS %d MiB\n",
               cpu_seconds * 1e6 / vector_count, process_seconds * 1e6 / vector_count,
               usage.ru_maxrss / 1024);
}

void PrintVersion(const LocalBuild& build) {
  const pb::Codec& codec = build.manifest.codec();
  absl::PrintF("%d vectors, %d partitions, lists of %d entries in %d bytes, manifest %s\n",
               build.manifest.vector_count(), build.manifest.partitions().size(),
               codec.list_capacity(), codec.list_bytes(), build.manifest_ref.ShortDebugString());
  for (const pb::RecallAtK& result : build.manifest.recall_report().results()) {
    absl::PrintF("k %6d: recall %.3f, p01 %.3f, %.1f reads, %.2f MB of routing\n", result.k(),
                 result.recall_mean(), result.recall_p01(), result.reads_mean(),
                 result.routing_bytes_mean() / 1e6);
  }
}

absl::Status RunBenchmark(const std::string& store_directory, size_t thread_count,
                          const pb::BuildSpec& spec) {
  ASSIGN_OR_RETURN(const auto directory,
                   ObjectStore::Open({.uri = store_directory, .create_directory = true}));
  CountingStore store(*directory);
  std::vector<StoreTraffic> traffic;
  const auto record_traffic = [&](const StagePlan& plan, StageResults&) {
    traffic.push_back(store.TakeTraffic());
    absl::FPrintF(stderr, "%s ", plan.name);
  };
  ASSIGN_OR_RETURN(const LocalBuild build,
                   RunLocalBuild(spec, store, {thread_count, record_traffic}));
  absl::FPrintF(stderr, "\n");
  PrintStages(build, traffic);
  PrintVersion(build);
  return absl::OkStatus();
}

}  // namespace
}  // namespace flashvec

int main(int argc, char** argv) {
  size_t thread_count = 0;
  flashvec::pb::BuildSpec spec;
  spec.set_index("benchmark");
  spec.set_object_prefix("benchmark");
  if (argc != 4 || !absl::SimpleAtoi(argv[2], &thread_count) ||
      !google::protobuf::TextFormat::MergeFromString(argv[3], &spec)) {
    absl::FPrintF(stderr, "usage: %s STORE_DIRECTORY THREAD_COUNT BUILD_SPEC\n", argv[0]);
    return EXIT_FAILURE;
  }
  const absl::Status status = flashvec::RunBenchmark(argv[1], thread_count, spec);
  if (!status.ok()) absl::FPrintF(stderr, "%s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
