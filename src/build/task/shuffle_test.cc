#include "build/task/shuffle.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "build/task/task_limits.h"
#include "util/hash.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

constexpr uint32_t kFanOut = 8;
constexpr uint32_t kKeyCount = 512;
constexpr uint32_t kWriterCount = 24;
constexpr uint32_t kRecordsPerWriter = 2'000;
constexpr size_t kMaxTaskCount = 8192;

std::vector<pb::Blob> CopyBlobs(std::span<const pb::Blob* const> pointers) {
  std::vector<pb::Blob> blobs;
  for (const pb::Blob* blob : pointers) blobs.push_back(*blob);
  return blobs;
}

class ShuffleTest : public ::testing::Test {
 protected:
  // Runs `body` as the next task and returns the blobs that it wrote.
  std::vector<pb::Blob> RunAsTask(BlobSpan inputs,
                                  const std::function<absl::Status(TaskContext&)>& body) {
    pb::TaskId id;
    id.set_index(input_.producers().size());
    input_.mutable_blobs()->Assign(inputs.begin(), inputs.end());
    const std::string key = absl::StrCat(id.index());
    TaskContext context(id, input_, *store_, key, {});
    EXPECT_OK(body(context));
    *input_.add_producers() = context.Commit().value();
    return {context.summary().blobs().begin(), context.summary().blobs().end()};
  }

  // Checks that every record arrives once at its key, and returns the number of passes.
  int ShuffleRecords(const std::function<uint32_t(uint32_t)>& get_key) {
    input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
    std::vector<pb::Blob> blobs;
    for (uint32_t writer_index = 0; writer_index < kWriterCount; ++writer_index) {
      std::ranges::copy(
          RunAsTask({},
                    [&](TaskContext& context) {
                      ShuffleWriter writer(context, pb::BLOB_IDS);
                      for (uint32_t index = 0; index < kRecordsPerWriter; ++index) {
                        const uint32_t value = writer_index * kRecordsPerWriter + index;
                        RETURN_IF_ERROR(writer.Add(get_key(value), absl::StrCat(value)));
                      }
                      return writer.Flush();
                    }),
          std::back_inserter(blobs));
    }
    for (int pass_count = 0;; ++pass_count) {
      const BlobSet pass_blobs(std::exchange(blobs, {}));
      const ShufflePass pass = PlanShufflePass(pass_blobs, kFanOut, kMaxTaskCount);
      if (pass.task_inputs.empty()) {
        CheckDelivery(pass_blobs, get_key);
        return pass_count;
      }
      blobs = CopyBlobs(pass.remaining_blobs);
      for (const std::vector<const pb::Blob*>& inputs : pass.task_inputs) {
        EXPECT_LE(inputs.size(), kFanOut);
        std::ranges::copy(RunAsTask(CopyBlobs(inputs), RunShuffleTask), std::back_inserter(blobs));
      }
    }
  }

  void CheckDelivery(const BlobSet& blobs, const std::function<uint32_t(uint32_t)>& get_key) {
    std::vector<int> arrival_counts(size_t{kWriterCount} * kRecordsPerWriter);
    RunAsTask({}, [&](TaskContext& context) {
      for (uint32_t key = 0; key < kKeyCount; ++key) {
        const BlobSpan segments = blobs.Find(pb::BLOB_IDS, key);
        EXPECT_LE(segments.size(), kFanOut);
        RETURN_IF_ERROR(context.ReadRecords(segments, [&](Record record) {
          const uint32_t value = std::stoul(std::string(record.payload));
          EXPECT_EQ(get_key(value), key);
          ++arrival_counts.at(value);
          return absl::OkStatus();
        }));
      }
      return absl::OkStatus();
    });
    EXPECT_EQ(std::ranges::count(arrival_counts, 1), std::ssize(arrival_counts));
  }

  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  pb::TaskInput input_;
};

TEST_F(ShuffleTest, UniformKeysTakeLogarithmicallyManyPasses) {
  EXPECT_EQ(ShuffleRecords([](uint32_t value) { return MixBits(value) % kKeyCount; }), 2);
}

TEST_F(ShuffleTest, KeysNearEachWriterTakeNoPass) {
  EXPECT_EQ(
      ShuffleRecords([](uint32_t value) { return value / kRecordsPerWriter * 4 + value % 8; }), 0);
}

TEST_F(ShuffleTest, OneKeyIsConcatenated) {
  EXPECT_EQ(ShuffleRecords([](uint32_t) { return 77; }), 1);
}

TEST_F(ShuffleTest, WriterListsTheBoundedSegmentsOfSeveralBuffersAsOneIndex) {
  input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
  const std::string payload(100'000, 'x');
  const size_t buffer_bytes = GetShuffleBufferBytes(input_.spec());
  const size_t record_count = buffer_bytes / payload.size() + 10;
  const std::vector<pb::Blob> segments = RunAsTask({}, [&](TaskContext& context) {
    ShuffleWriter writer(context, pb::BLOB_IDS);
    for (size_t index = 0; index < record_count; ++index) RETURN_IF_ERROR(writer.Add(7, payload));
    EXPECT_FALSE(store_->List("").value().empty());
    return writer.Flush();
  });
  EXPECT_EQ(SumRecordCounts(segments), record_count);
  EXPECT_EQ(segments.size(), 1);
  uint64_t read_bytes = 0;
  RunAsTask({}, [&](TaskContext& context) {
    return context.ReadBlobs(segments, [&](const pb::Blob&, const std::string& segment) {
      EXPECT_LT(segment.size(), 9 << 20);
      read_bytes += segment.size();
      return absl::OkStatus();
    });
  });
  EXPECT_GT(read_bytes, record_count * payload.size());
  EXPECT_EQ(read_bytes, SumBlobBytes(segments));
}

TEST_F(ShuffleTest, FrequentKeySkipsThePassThatRareKeysNeed) {
  input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
  const BlobSet blobs(RunAsTask({}, [&](TaskContext& context) {
    ShuffleWriter writer(context, pb::BLOB_IDS);
    for (uint32_t key = 0; key < kKeyCount; ++key) {
      RETURN_IF_ERROR(writer.Add(key, std::string(key == 77 ? 200'000 : 10, 'x')));
    }
    return writer.Flush();
  }));
  const ShufflePass pass = PlanShufflePass(blobs, kFanOut, kMaxTaskCount);
  EXPECT_FALSE(pass.task_inputs.empty());
  ASSERT_EQ(pass.remaining_blobs.size(), 1);
  EXPECT_EQ(pass.remaining_blobs[0]->key(), 77);
}

TEST_F(ShuffleTest, VectorsOfOneKeyMayUseTheMemoryOfAllReservedThreads) {
  input_.mutable_spec()->set_shuffle_fan_out(kFanOut);
  input_.mutable_spec()->set_worker_memory_bytes(50'000);
  input_.mutable_layout()->set_dimension(1);
  const std::vector<pb::Blob> segments = RunAsTask({}, [&](TaskContext& context) {
    ShuffleWriter writer(context, pb::BLOB_VECTORS);
    for (uint64_t id = 0; id < 1'000; ++id) {
      std::string payload;
      context.GetVectorFormat().Append(id, std::vector{1.0F}, payload);
      RETURN_IF_ERROR(writer.Add(0, payload));
    }
    return writer.Flush();
  });
  for (const uint32_t extra_thread_count : {0, 1}) {
    input_.set_extra_thread_count(extra_thread_count);
    RunAsTask(segments, [&](TaskContext& context) {
      EXPECT_EQ(context.ReadVectors(pb::BLOB_VECTORS).ok(), extra_thread_count == 1);
      return absl::OkStatus();
    });
  }
}

TEST_F(ShuffleTest, SkewedKeysArrive) {
  EXPECT_LE(ShuffleRecords([](uint32_t value) { return MixBits(value) % kKeyCount >> value % 10; }),
            4);
}

TEST(ShufflePlanTest, TaskCountIsBoundedAtAnySize) {
  // 4 TB in 128 key ranges.
  std::vector<pb::Blob> blobs(500'000);
  for (uint32_t index = 0; index < blobs.size(); ++index) {
    blobs[index].set_key(index % 128 << 16);
    blobs[index].set_key_shift(16);
    blobs[index].set_record_count(1);
    blobs[index].set_size(8 << 20);
  }
  const BlobSet blob_set(std::move(blobs));
  const ShufflePass pass = PlanShufflePass(blob_set, 128, kMaxTaskCount);
  EXPECT_LE(pass.task_inputs.size(), kMaxTaskCount);
  EXPECT_GE(pass.task_inputs.size(), 1'000);
}

}  // namespace
}  // namespace flashvec
