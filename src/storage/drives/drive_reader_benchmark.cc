// CPU time and latency of batches of random reads from 12 drives.
//
// The drive files are created under TMPDIR; point it to a tmpfs for memory-backed drives.
#include <vector>

#include <benchmark/benchmark.h>
#include <asio/io_context.hpp>

#include "storage/drives/drive_reader.h"
#include "storage/testing/test_drives.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr uint32_t kDriveCount = 12;
constexpr size_t kDriveBytes = size_t{48} << 20;
constexpr size_t kReadsPerBatch = 190;
constexpr size_t kReadBytes = 12288;

// Keeps `concurrency` batches in flight until `state` has enough iterations.
void ReadBatches(benchmark::State& state) {
  const DriveProfile profile = state.range(0) != 0 ? kReferenceDriveProfile : DriveProfile{};
  const IoInterface io_interface =
      state.range(1) != 0 ? IoInterface::kLinuxAio : IoInterface::kPreferIoUring;
  const int64_t concurrency = state.range(2);

  TestDrives drives(kDriveCount, kDriveBytes, profile);
  asio::io_context context(1);
  const auto reader =
      DriveReader::Create(context, drives.array(), {.io_interface = io_interface}).value();
  Random random(1);
  std::vector<DriveLocation> locations(kReadsPerBatch);
  int64_t pending_count = 0;
  uint64_t handler_count = 0;

  for ([[maybe_unused]] const auto iteration : state) {
    for (DriveLocation& location : locations) {
      location = {static_cast<uint32_t>(random.NextBelow(kDriveCount)),
                  random.NextBelow(kDriveBytes / kReadBytes) * kReadBytes};
    }
    ++pending_count;
    reader
        ->Submit({.locations = locations,
                  .read_bytes = kReadBytes,
                  .on_read = [](size_t, const auto& data, auto) { data.value(); },
                  .on_done = [&](const auto&...) { --pending_count; }})
        .value();
    context.restart();
    while (pending_count == concurrency) handler_count += context.run_one();
  }

  using benchmark::Counter;
  state.counters["cpu_per_read"] =
      Counter(kReadsPerBatch, Counter::kIsIterationInvariantRate | Counter::kInvert);
  state.counters["handlers"] = Counter(static_cast<double>(handler_count), Counter::kAvgIterations);
}

BENCHMARK(ReadBatches)
    ->ArgNames({"limited", "aio", "concurrency"})
    ->ArgsProduct({{1, 0}, {0, 1}, {1, 4}})
    ->MeasureProcessCPUTime()
    ->Iterations(1000)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace flashvec
