// The CPU cost of each stage between a completed read and the sorted answer. The sizes are those of
// a `sift` query with k = 2,000. Set FLASHVEC_SIMD_TARGET to compare instruction sets.

#include <string>
#include <vector>

#include <absl/log/check.h>
#include <benchmark/benchmark.h>
#include <hwy/aligned_allocator.h>

#include "index/encoding/list_format.h"
#include "index/kernels/simd_target.h"
#include "index/scan/merge.h"
#include "index/scan/shard_scanner.h"
#include "index/testing/list_fixtures.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 128;
constexpr size_t kListCount = 260;
constexpr size_t kK = 2000;
constexpr size_t kCopiesPerId = 3;

struct Workload {
  Workload() {
    CHECK_OK(SetSimdTargetFromEnvironment());
    std::vector<ListEntry> entries(kListCount * codec.list_capacity() / kCopiesPerId);
    for (uint32_t row = 0; row < entries.size(); ++row) entries[row] = {row, row};
    for (uint32_t i = 0; i < kListCount; ++i) {
      Random(i).Shuffle(entries);
      lists += EncodeTestList(codec, {0, i}, {entries.data(), codec.list_capacity()}, vectors);
    }
  }

  const Matrix vectors = MakeAnisotropicVectors(kL2, 20'000, kDimension, 1);
  const Matrix queries = MakeAnisotropicVectors(kL2, 64, kDimension, 2);
  const Codec codec = TrainCodec(vectors, {.max_id = 10'000'000, .bits_per_dimension = 3}).value();
  std::string lists;
};

const Workload& GetWorkload() {
  static const Workload workload;
  return workload;
}

enum Stage { kVerify, kScan, kSelect, kMerge };

// Runs the stages up to the first argument. Queries cycle through as many copies of the lists as
// the second argument says, so that with many the lists come from DRAM, as they do after DMA.
void RunQuery(benchmark::State& state) {
  const Workload& workload = GetWorkload();
  const Codec& codec = workload.codec;
  const int64_t last_stage = state.range(0);
  const size_t copy_count = state.range(1);
  const size_t copy_bytes = workload.lists.size();
  // Aligned like the buffers of direct reads, so that no SIMD load spans two cache lines.
  const auto copies = hwy::AllocateAligned<char>(copy_count * copy_bytes);
  for (size_t i = 0; i < copy_count; ++i) workload.lists.copy(&copies[i * copy_bytes], copy_bytes);
  ShardScanner scanner;
  ShardResult result;
  MergedResult merged;
  size_t query = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const std::span<const char> lists(&copies[++query % copy_count * copy_bytes], copy_bytes);
    scanner.Reset(codec, workload.queries.row(query % workload.queries.row_count()), kK);
    // Not in address order, which would let the hardware prefetch the next list.
    const auto get_index = [](uint32_t i) { return static_cast<uint32_t>(i * 97 % kListCount); };
    const auto get_list = [&](uint32_t i) {
      return lists.subspan(get_index(i) * codec.list_bytes(), codec.list_bytes());
    };
    for (uint32_t i = 0; i < kListCount; ++i) {
      CHECK_OK(VerifyList(codec, kTestListSetId, {0, get_index(i)}, get_list(i)));
      if (last_stage >= kScan) scanner.Scan(get_list(i), get_list(i + 1));
    }
    if (last_stage >= kSelect) scanner.Finish(result);
    if (last_stage < kMerge) continue;
    const ShardResultView view = ShardResultView::FromResult(result);
    MergeShardResults({&view, 1}, kK, [](uint64_t) { return false; }, merged);
  }
  state.SetBytesProcessed(state.iterations() * std::ssize(workload.lists));
}
BENCHMARK(RunQuery)
    ->ArgsProduct({{kVerify, kScan, kSelect, kMerge}, {1, 100}})
    ->ArgNames({"last_stage", "copies"})
    ->Unit(benchmark::kMicrosecond);

void EncodeFullList(benchmark::State& state) {
  const Workload& workload = GetWorkload();
  std::vector<ListEntry> entries(workload.codec.list_capacity());
  for (uint32_t row = 0; row < entries.size(); ++row) entries[row] = {row, row};
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(EncodeTestList(workload.codec, {}, entries, workload.vectors));
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(entries));
}
BENCHMARK(EncodeFullList)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace flashvec
