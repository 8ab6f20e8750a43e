// The lists that successive compactions leave, in an index with copies and several shards.
#include <algorithm>

#include <absl/strings/str_cat.h>

#include "build/testing/build_fixture.h"
#include "build/testing/written_rows.h"
#include "dataset/testing/dataset_files.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/store_index_source.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 16;
constexpr size_t kRowCount = 24'000;
constexpr size_t kUpsertCount = kRowCount / 6;
constexpr size_t kK = 300;

class CompactionTest : public BuildFixture {
 protected:
  CompactionTest() {
    spec_ = MakeSpec(kL2, rows_);
    spec_.set_copies(6);
    spec_.set_list_bytes(4096);
    spec_.set_partition_vector_count(3'000);
    spec_.set_shard_count(4);
    spec_.set_shard_overlap(1);
    spec_.mutable_promise()->set_min_k(kK);
    spec_.mutable_promise()->set_max_k(kK);
    spec_.mutable_promise()->set_max_excluded_ids(0);
  }

  void BuildWithQueryLog() {
    spec_.set_queries_file(GetPath("queries.fbin"));
    ASSERT_OK(WriteVectors(spec_.queries_file(), MakeGaussianMatrix(5'000, kDimension, 3)));
    ASSERT_OK_AND_ASSIGN(build_, Build(spec_));
    spec_.clear_queries_file();
  }

  // Replaces the oldest rows and compacts.
  absl::Status ReplaceRows() {
    const Matrix vectors = MakeGaussianMatrix(kUpsertCount, kDimension, 100 + spec_.version());
    std::vector<uint64_t> ids;
    for (size_t row = 0; row < kUpsertCount; ++row) {
      ids.push_back(((spec_.version() - 1) * kUpsertCount + row) % kRowCount);
      std::ranges::copy(vectors.row(row), rows_.row(ids.back()).begin());
    }
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPSERT, ids, vectors));
    spec_.set_version(spec_.version() + 1);
    spec_.set_object_prefix(absl::StrCat("test/", spec_.version()));
    spec_.set_is_compaction(true);
    *spec_.mutable_rebuilt_manifest() = build_.manifest_ref;
    spec_.set_input_revision(build_.manifest.base_revision());
    spec_.set_base_revision(log_.revision());
    ASSIGN_OR_RETURN(build_, Build(spec_));
    return absl::OkStatus();
  }

  double MeasureRecall() {
    const GroundTruth neighbors = SearchExactly(kL2, rows_, queries_, kK);
    size_t found_count = 0;
    for (size_t query = 0; const LocalAnswer& answer : Search(build_.manifest, queries_, kK)) {
      for (const ExactNeighbor& row : neighbors[query++]) {
        found_count += std::ranges::count(answer.ids, row.id);
      }
    }
    return static_cast<double>(found_count) / static_cast<double>(queries_.row_count() * kK);
  }

  Matrix rows_ = MakeGaussianMatrix(kRowCount, kDimension);
  const Matrix queries_ = MakeGaussianMatrix(300, kDimension, 2);
  pb::BuildSpec spec_;
  LogAppender log_{*store_, "test"};
  LocalBuild build_;
};

TEST_F(CompactionTest, ReplacesEveryRowWithoutTraining) {
  BuildWithQueryLog();
  for (size_t round = 0; round < kRowCount / kUpsertCount; ++round) {
    ASSERT_OK(ReplaceRows());
    ASSERT_TRUE(build_.manifest.has_list_training()) << "round " << round;
  }
  EXPECT_GE(MeasureRecall(), 0.9);
  pb::GroupBlocks blocks;
  ASSERT_OK(ReadMessage(*store_, build_.manifest.partitions(0).group_blocks(), blocks));
  EXPECT_EQ(blocks.list_prices_size(), build_.manifest.partitions(0).list_count());
}

// Without a query log, both the training queries and those of the gate are rows.
TEST_F(CompactionTest, KeepsTheRecallOfUnseenQueriesWithoutAQueryLog) {
  ASSERT_OK_AND_ASSIGN(build_, Build(spec_));
  for (size_t round = 0; round < kRowCount / kUpsertCount; ++round) ASSERT_OK(ReplaceRows());
  EXPECT_GE(MeasureRecall(), 0.89);
}

TEST_F(CompactionTest, FitsThePricesOfAVersionThatLacksThem) {
  BuildWithQueryLog();
  for (int index = 0; pb::PartitionManifest& partition : *build_.manifest.mutable_partitions()) {
    pb::GroupBlocks blocks;
    ASSERT_OK(ReadMessage(*store_, partition.group_blocks(), blocks));
    blocks.clear_list_prices();
    const std::string key = absl::StrCat("old/", index++);
    ASSERT_OK(store_->Write(key, blocks.SerializeAsString()));
    *partition.mutable_group_blocks() = MakeObjectRef(key, 0, blocks.SerializeAsString());
  }
  const std::string bytes = build_.manifest.SerializeAsString();
  ASSERT_OK(store_->Write("old/manifest", bytes));
  build_.manifest_ref = MakeObjectRef("old/manifest", 0, bytes);
  ASSERT_OK(ReplaceRows());
  EXPECT_TRUE(build_.manifest.has_list_training());
  EXPECT_GE(MeasureRecall(), 0.9);
}

TEST_F(CompactionTest, RoutesAQueryToItsListsInEveryShard) {
  BuildWithQueryLog();
  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, build_.manifest));
  ASSERT_OK_AND_ASSIGN(const ProbeModel model,
                       ProbeModel::FromProto(build_.manifest.probe_model()));
  LocalSearcher searcher = source->CreateSearcher();
  size_t compared_count = 0;
  for (size_t row = 0; row < queries_.row_count(); ++row) {
    const QuerySpec query{.vector = queries_.row(row), .k = kK};
    ASSERT_OK_AND_ASSIGN(const LocalAnswer answer, searcher.Search(model, query));
    if (answer.scan_step_count > 1) continue;
    ASSERT_OK_AND_ASSIGN(const auto lists, searcher.FindFirstLists(model, query));
    EXPECT_EQ(lists.size(), answer.scanned_list_count);
    ++compared_count;
  }
  EXPECT_GT(compared_count, queries_.row_count() / 2);
}

}  // namespace
}  // namespace flashvec
