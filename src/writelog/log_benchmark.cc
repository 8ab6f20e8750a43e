// The cost of a commit beside that of the store's own write, and the speed of readers.
#include <memory>
#include <string>

#include <absl/log/check.h>
#include <benchmark/benchmark.h>

#include "storage/testing/minio_server.h"
#include "writelog/log_reader.h"
#include "writelog/log_writer.h"
#include "writelog/testing/delete_call.h"

namespace flashvec {
namespace {

constexpr int kDimension = 128;
constexpr uint64_t kReadSegmentCount = 1023;

// The arguments are whether the store is in S3, and the upserted rows of each call.
class BenchmarkLog {
 public:
  explicit BenchmarkLog(const benchmark::State& state)
      : minio_(state.range(0) != 0 ? std::make_unique<MinioServer>() : nullptr),
        store_(ObjectStore::Open(minio_ ? minio_->GetStoreOptions("store")
                                        : ObjectStoreOptions{.uri = directory_.path()})
                   .value()),
        call_(CreateDeleteCall(0, 0, state.range(1))) {
    pb::WriteRecord& record = *call_.mutable_record();
    record.set_kind(pb::WRITE_KIND_UPSERT);
    record.set_dimension(kDimension);
    record.mutable_vectors()->Resize(record.ids_size() * kDimension, 1);
    CHECK_OK(StoredLog(*store_, "items").CreateLog());
    AppendCalls(1);
  }

  ObjectStore& store() { return *store_; }
  size_t GetCallBytes() const { return call_.ByteSizeLong(); }

  void AppendCalls(uint64_t count) {
    for (; count > 0; --count) {
      pb::AppendRequest call = call_;
      call.set_id_hash(writer_.head_revision());
      CHECK_OK(writer_.AppendCalls({&call, 1}).front());
    }
  }

 private:
  const TemporaryDirectory directory_;
  const std::unique_ptr<MinioServer> minio_;
  const std::shared_ptr<ObjectStore> store_;
  pb::AppendRequest call_;
  LogWriter writer_{{*store_, "items"}, 1};
};

void MeasureStoreWrite(benchmark::State& state) {
  BenchmarkLog log(state);
  const std::string bytes(log.GetCallBytes(), 'x');
  for (int number = 0; state.KeepRunning(); ++number) {
    CHECK_OK(log.store().WriteIfAbsent(std::to_string(number), bytes));
  }
}

void MeasureCommit(benchmark::State& state) {
  BenchmarkLog log(state);
  while (state.KeepRunning()) log.AppendCalls(1);
}

void MeasureReplay(benchmark::State& state) {
  BenchmarkLog log(state);
  log.AppendCalls(kReadSegmentCount - 1);
  while (state.KeepRunning()) {
    CHECK_OK(ReadLogRecords(log.store(), "items", 0, kReadSegmentCount,
                            [](const pb::WriteRecord&) { return absl::OkStatus(); }));
  }
}

void MeasureLeaderRecovery(benchmark::State& state) {
  BenchmarkLog log(state);
  log.AppendCalls(kReadSegmentCount - 1);
  while (state.KeepRunning()) CHECK_OK(LogWriter({log.store(), "items"}, 2).RefreshHead());
}

BENCHMARK(MeasureStoreWrite)->ArgsProduct({{0, 1}, {100, 10'000}})->Iterations(50);
BENCHMARK(MeasureCommit)->ArgsProduct({{0, 1}, {100, 10'000}})->Iterations(50);
BENCHMARK(MeasureReplay)->ArgsProduct({{0, 1}, {100}})->Iterations(3);
BENCHMARK(MeasureLeaderRecovery)->ArgsProduct({{0, 1}, {100}})->Iterations(3);

}  // namespace
}  // namespace flashvec
