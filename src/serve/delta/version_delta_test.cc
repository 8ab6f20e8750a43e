#include "serve/delta/version_delta.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <set>
#include <thread>

#include <gmock/gmock.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/code_filter.h"
#include "index/delta/row_search.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 8;
constexpr uint32_t kShardCount = 2;
constexpr uint64_t kIdCount = 20'000;
constexpr int64_t kMaxPrice = 100;

Codec CreateCodec() {
  CodecOptions options{.metric = kL2, .encoding = kRawEncoding};
  DictionaryBuilder builder("price");
  EXPECT_OK(builder.AddKey(MakeIntegerKey(50)));
  *options.attributes.Add() = builder.BuildColumn().value();
  return TrainCodec(MakeGaussianMatrix(10, kDimension), options).value();
}

ProjectedWrite MakeRandomWrite(uint64_t revision, Random& random) {
  constexpr pb::WriteKind kKinds[] = {pb::WRITE_KIND_UPSERT, pb::WRITE_KIND_UPSERT,
                                      pb::WRITE_KIND_UPDATE, pb::WRITE_KIND_DELETE};
  ProjectedWrite write{.revision = revision, .kind = kKinds[random.NextBelow(4)]};
  std::set<uint64_t> ids;
  while (ids.size() < 2000) ids.insert(MixBits(random.NextBelow(kIdCount)));
  write.ids.assign(ids.begin(), ids.end());
  if (write.kind == pb::WRITE_KIND_DELETE) return write;
  write.columns = {0};
  for (size_t i = 0; i < ids.size(); ++i) {
    EXPECT_OK(
        AppendKey(MakeIntegerKey(static_cast<int64_t>(random.NextBelow(kMaxPrice))), write.tuples));
  }
  if (write.kind == pb::WRITE_KIND_UPSERT) write.vectors.resize(ids.size() * kDimension);
  std::ranges::generate(write.vectors, [&] { return random.NextGaussian(); });
  return write;
}

// The meaning of writes, without any index.
struct DeltaModel {
  struct Row {
    std::vector<float> vector;
    int64_t price = 0;
  };

  void ApplyWrite(const ProjectedWrite& write) {
    std::string_view tuples = write.tuples;
    for (const float* vector = write.vectors.data(); const uint64_t id : write.ids) {
      if (write.kind != pb::WRITE_KIND_UPDATE) hidden_ids.insert(id);
      if (write.kind == pb::WRITE_KIND_DELETE) {
        rows.erase(id);
        continue;
      }
      const int64_t price = DecodeIntegerKey(ConsumeKey(tuples));
      if (write.kind == pb::WRITE_KIND_UPSERT) {
        rows[id].vector.assign(vector, vector + kDimension);
        vector += kDimension;
      }
      if (rows.contains(id)) rows[id].price = price;
    }
  }

  std::set<uint64_t> hidden_ids;
  std::map<uint64_t, Row> rows;
};

class VersionDeltaTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Searches `rows` for a price below 30, with the updates of `delta` up to `revision`.
  void SearchRows(const DeltaSnapshot& delta, const RowSnapshot& rows, uint64_t revision, size_t k,
                  std::vector<Neighbor>& results) const {
    v1::Filter message;
    message.add_conditions()->set_attribute("price");
    message.mutable_conditions(0)->set_op(v1::FILTER_OPERATOR_LT);
    message.mutable_conditions(0)->add_values()->set_int_value(30);
    CodeFilter filter = CodeFilter::Compile(codec_.ToProto().attributes(), message).value();
    filter.ApplyUpdates(codec_.ToProto().attributes(), delta.updates, revision, std::array{1.0F});
    RowSearch search;
    search.Start(rows, {kL2, query_, revision, k, HUGE_VALF, /*recall_target=*/0.9,
                        /*is_eligible=*/{}, &filter});
    while (!search.IsDone()) search.ScanNextCells();
    search.AppendResults(results);
    std::ranges::sort(results);
  }

  void ExpectContents(const DeltaSnapshot& delta, const DeltaModel& model) const {
    std::vector<uint64_t> ids;
    while (ids.size() < kIdCount) ids.push_back(MixBits(ids.size()));
    ids = delta.SelectHiddenIds(ids);
    std::ranges::sort(ids);
    EXPECT_TRUE(std::ranges::equal(ids, model.hidden_ids));
    EXPECT_EQ(delta.written_count, model.rows.size());

    std::set<Neighbor> expected_rows;
    for (const auto& [id, row] : model.rows) {
      if (row.price < 30) {
        expected_rows.insert({ScorePair(GetPairFunction(kL2), query_, row.vector), id});
      }
    }
    std::vector<Neighbor> results;
    SearchRows(delta, delta.common_rows, delta.revision, kIdCount, results);
    for (const auto& [shard, rows] : delta.shard_rows) {
      SearchRows(delta, rows, delta.revision, kIdCount, results);
    }
    EXPECT_TRUE(std::ranges::equal(results, expected_rows)) << "revision " << delta.revision;
  }

  const Codec codec_ = CreateCodec();
  const std::vector<float> query_ = std::vector<float>(kDimension, 0.5F);
  Random random_{GetParam()};
  VersionDelta delta_{codec_, /*base_revision=*/5, kShardCount, std::array{0U, 1U}};
};

TEST_P(VersionDeltaTest, SnapshotsMatchTheModelWhileLaterWritesAreApplied) {
  DeltaModel model;
  std::jthread reader;
  for (uint64_t revision = 6; revision < 86; revision += 2) {
    const ProjectedWrite write = MakeRandomWrite(revision, random_);
    delta_.ApplyWrite(write, TimePoint());
    delta_.Publish();
    model.ApplyWrite(write);
    reader =
        std::jthread([this, model, snapshot = delta_.GetSnapshot()](const std::stop_token& token) {
          while (!token.stop_requested()) ExpectContents(*snapshot, model);
          ExpectContents(*snapshot, model);
        });
  }
  EXPECT_THAT(delta_.GetSnapshot()->has_sharded_rows, testing::Each(true));
}

TEST_P(VersionDeltaTest, ReplicaOfOneShardReproducesEveryRevisionUntilItExpires) {
  VersionDelta replica(codec_, /*base_revision=*/5, kShardCount, std::array{1U});
  std::map<uint64_t, std::vector<Neighbor>> expected_results;
  for (uint64_t revision = 6; revision < 86; ++revision) {
    const ProjectedWrite write = MakeRandomWrite(revision, random_);
    replica.ApplyWrite(write, TimePoint(std::chrono::seconds(revision)));
    delta_.ApplyWrite(write, TimePoint());
    delta_.Publish();
    const auto snapshot = delta_.GetSnapshot();
    SearchRows(*snapshot, snapshot->shard_rows.at(1), revision, 50, expected_results[revision]);
  }
  EXPECT_EQ(replica.GetSnapshot()->revision, 5U);
  replica.Publish();
  EXPECT_LT(replica.GetSnapshot()->memory_bytes, delta_.GetSnapshot()->memory_bytes * 3 / 4);
  for (const auto& [revision, expected] : expected_results) {
    replica.ExpireRevisions(TimePoint(std::chrono::seconds(revision)) +
                            VersionDelta::kShardRowRetention);
    ASSERT_OK_AND_ASSIGN(const RowSnapshot rows, replica.FindShardRows(1, revision));
    std::vector<Neighbor> results;
    SearchRows(*replica.GetSnapshot(), rows, revision, 50, results);
    EXPECT_TRUE(results == expected) << "revision " << revision;
  }
  EXPECT_THAT(replica.FindShardRows(1, 6), IsError(absl::StatusCode::kUnavailable, "revision 6"));
  EXPECT_THAT(replica.FindShardRows(0, 85), IsError(absl::StatusCode::kUnavailable, "shard 0"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, VersionDeltaTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace flashvec
