// The load of one node's drives when most queries are distinct vectors near one item. Queries run
// one at a time, so the byte counts do not depend on timing.
#include <algorithm>
#include <numeric>

#include <gmock/gmock.h>

#include "build/testing/local_build.h"
#include "serve/testing/in_process_node.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint32_t kDriveCount = 12;
constexpr size_t kRowCount = 40'000;
constexpr size_t kDimension = 20;
// A query then reads several lists from each drive, as at full scale.
constexpr uint32_t kNeighborCount = 1000;
constexpr size_t kQueryCount = 300;
// One query in this many is not near the hot item.
constexpr size_t kColdQueryInterval = 5;
constexpr float kHotSpread = 0.1F;
// Enough for one item's lists, and a small part of the index.
constexpr size_t kCacheBytes = size_t{1} << 20;

class HotDriveTest : public ::testing::Test {
 protected:
  HotDriveTest() {
    std::generate_n(vectors_.data(), kRowCount * kDimension,
                    [&] { return random_.NextGaussian(); });
    pb::BuildSpec spec = WriteBuildInput(directory_.path(), kL2, vectors_);
    spec.set_shard_count(1);
    spec.set_partition_vector_count(kRowCount / 8);
    spec.set_list_bytes(kDrivePageBytes);
    spec.mutable_promise()->set_min_k(kNeighborCount);
    spec.mutable_promise()->set_max_k(kNeighborCount);
    data_ = VersionData::Load(*store_, RunLocalBuild(spec, *store_).value().manifest_ref).value();
  }

  std::unique_ptr<InProcessNode> StartNode(size_t cache_bytes) {
    auto node = std::make_unique<InProcessNode>(*store_, data_, std::vector<uint32_t>{0},
                                                cache_bytes, kDriveCount);
    auto view = std::make_shared<ServingView>();
    view->has_catalog = true;
    view->generation = 1;
    view->members.push_back({.peer_address = node->address()});
    LoadedVersion version{.data = data_, .shards = std::vector<ShardRoute>(1)};
    version.shards[0].replicas = {kLocalMember};
    version.shards[0].local = node->GetShard(0);
    view->indexes["test"] = {.name = "test",
                             .denylist = std::make_shared<Denylist>(),
                             .current_versions = {{"", 1}},
                             .default_version = 1,
                             .versions = {{1, version}}};
    node->thread().PostView(std::move(view));
    return node;
  }

  // Sends kQueryCount queries, and returns the bytes that queries have read from each drive.
  std::vector<uint64_t> SendHotTraffic(InProcessNode& node, size_t hot_row) {
    for (size_t i = 0; i < kQueryCount; ++i) {
      v1::SearchRequest request;
      request.set_index("test");
      request.set_k(kNeighborCount);
      request.set_timeout_us(60'000'000);
      const size_t row = i % kColdQueryInterval == 0 ? random_.NextBelow(kRowCount) : hot_row;
      for (const float component : vectors_.row(row)) {
        request.add_query(component + kHotSpread * random_.NextGaussian());
      }
      EXPECT_OK(node.StartSearch(std::move(request)).get());
    }
    std::vector<uint64_t> drive_bytes(kDriveCount);
    std::ranges::transform(node.drives().GetStatistics(), drive_bytes.begin(),
                           &DriveStatistics::bytes_read);
    return drive_bytes;
  }

  Random random_{1};
  Matrix vectors_{kRowCount, kDimension};
  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_ =
      ObjectStore::Open({.uri = directory_.path() / "store", .create_directory = true}).value();
  std::shared_ptr<const VersionData> data_;
};

double ComputeMean(const std::vector<uint64_t>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

TEST_F(HotDriveTest, BusiestDriveStaysNearTheMean) {
  // The access counts of an InProcessNode do not decay, so each item needs a new node.
  for (size_t hot_row = 0; hot_row < 3; ++hot_row) {
    SCOPED_TRACE(hot_row);
    const std::vector<uint64_t> drive_bytes = SendHotTraffic(*StartNode(kCacheBytes), hot_row);
    EXPECT_LE(std::ranges::max(drive_bytes), 1.5 * ComputeMean(drive_bytes));

    // Striping alone is less even. A partition on one drive would give a ratio of up to 8.
    const std::vector<uint64_t> uncached_bytes = SendHotTraffic(*StartNode(0), hot_row);
    EXPECT_LE(std::ranges::max(uncached_bytes), 2.5 * ComputeMean(uncached_bytes));
    EXPECT_LT(ComputeMean(drive_bytes), 0.5 * ComputeMean(uncached_bytes));
  }
}

}  // namespace
}  // namespace flashvec
