#include "control/builds/write_backlog.h"

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"
#include "writelog/stored_log.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

class WriteBacklogTest : public testing::Test {
 protected:
  WriteBacklogTest() { EXPECT_OK(log_.CreateLog()); }

  // With a `dimension` of 0, the call is a delete.
  void AppendCall(uint32_t row_count, uint32_t dimension) {
    pb::LogSegment segment;
    segment.set_previous_revision(end_.revision);
    segment.set_previous_checksum(end_.checksum);
    pb::WriteRecord& record = *segment.add_records();
    record.set_revision(end_.revision + 1);
    record.set_kind(dimension == 0 ? pb::WRITE_KIND_DELETE : pb::WRITE_KIND_UPSERT);
    record.set_dimension(dimension);
    for (uint32_t id = 0; id < row_count; ++id) record.add_ids(id);
    record.mutable_vectors()->Resize(static_cast<int>(row_count * dimension), 1);
    const EncodedSegment encoded = EncodeSegment(segment);
    ASSERT_OK(log_.CreateSegment(end_.revision, encoded.bytes));
    end_ = encoded.end;
  }

  bool ExceedsLimit(uint64_t limit_bytes, double row_share = 1) {
    return ExceedsWriteLimits(store_, "items", version_, row_share, limit_bytes).value();
  }

  MemoryStore store_;
  StoredLog log_{store_, "items"};
  LogPosition end_;
  v1::VersionSummary version_;
};

TEST_F(WriteBacklogTest, CountsTheNodesShareOfTheUpsertsAfterTheBaseRevision) {
  EXPECT_FALSE(ExceedsLimit(0));
  // About 500,000 bytes each.
  for (int call = 0; call < 10; ++call) AppendCall(1000, 64);
  EXPECT_TRUE(ExceedsLimit(4'500'000));
  EXPECT_FALSE(ExceedsLimit(5'500'000));
  EXPECT_FALSE(ExceedsLimit(1'000'000, /*row_share=*/0.1));
  version_.set_base_revision(9);
  EXPECT_TRUE(ExceedsLimit(450'000));
  EXPECT_FALSE(ExceedsLimit(550'000));
  version_.set_model_tag("other");
  EXPECT_FALSE(ExceedsLimit(1000));
}

TEST_F(WriteBacklogTest, FindsOneLargeCallBehindManySmallOnesWithoutReadingThem) {
  AppendCall(10'000, 64);
  for (int call = 0; call < 2500; ++call) AppendCall(1, 0);
  const uint64_t request_count = store_.request_count();
  EXPECT_TRUE(ExceedsLimit(4'000'000));
  EXPECT_LT(store_.request_count() - request_count, 50);
  version_.set_base_revision(1);
  EXPECT_FALSE(ExceedsLimit(200'000));
  EXPECT_TRUE(ExceedsLimit(50'000, /*row_share=*/0.1));
}

}  // namespace
}  // namespace flashvec
