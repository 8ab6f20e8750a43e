// Builds that merge the write log, with new training and with the lists of their base version.
#include <algorithm>
#include <random>
#include <ranges>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "build/testing/build_fixture.h"
#include "build/testing/written_rows.h"
#include "build/verification/verify_version.h"
#include "dataset/testing/dataset_files.h"
#include "index/attributes/attribute_tuple.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 4;
constexpr size_t kRowCount = 1000;

std::string MakeTuple(std::string_view price_key, std::string_view country_key) {
  std::string tuple;
  CHECK_OK(AppendKey(price_key, tuple));
  CHECK_OK(AppendKey(country_key, tuple));
  return tuple;
}

// The parameter is BuildSpec.is_compaction. `expected_rows_` follows each write.
class BuildWritesTest : public BuildFixture, public testing::WithParamInterface<bool> {
 protected:
  BuildWritesTest() : spec_(MakeSpec(kL2, vectors_)) {
    for (uint64_t id = 0; id < kRowCount; ++id) {
      const auto vector = vectors_.row(id);
      expected_rows_[id] = {
          {vector.begin(), vector.end()},
          MakeTuple(MakeIntegerKey(static_cast<int64_t>(id % 3)), MakeStringKey("us"))};
      absl::StrAppendFormat(&input_text_, R"({"id": %d, "price": %d, "country": "us", )", id,
                            id % 3);
      absl::StrAppendFormat(&input_text_, "\"v\": [%.9g, %.9g, %.9g, %.9g]}\n", vector[0],
                            vector[1], vector[2], vector[3]);
    }
    spec_.set_inputs(0, WriteInputFile(GetPath("rows.jsonl"), input_text_).path);
    spec_.mutable_input_options()->add_attribute_columns("price");
    spec_.mutable_input_options()->add_attribute_columns("country");
    spec_.mutable_promise()->set_min_k(10);
    spec_.mutable_promise()->set_max_excluded_ids(0);
  }

  void UpsertRows(const std::vector<uint64_t>& ids, const std::string& country) {
    const MatrixView vectors = vectors_.view().SliceRows(next_vector_row_, ids.size());
    next_vector_row_ += ids.size();
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPSERT, ids, vectors,
                                      {{"price", ""}, {"country", MakeStringKey(country)}}));
    for (size_t row = 0; row < ids.size(); ++row) {
      expected_rows_[ids[row]] = {{vectors.row(row).begin(), vectors.row(row).end()},
                                  MakeTuple("", MakeStringKey(country))};
    }
  }

  void UpdatePrices(const std::vector<uint64_t>& ids, const std::string& key) {
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPDATE, ids, {}, {{"price", key}}));
    for (const uint64_t id : ids) {
      if (!expected_rows_.contains(id)) continue;
      std::string_view tuple = expected_rows_[id].second;
      ConsumeKey(tuple);
      expected_rows_[id].second = MakeTuple(key, ConsumeKey(tuple));
    }
  }

  void DeleteRows(const std::vector<uint64_t>& ids) {
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_DELETE, ids));
    for (const uint64_t id : ids) expected_rows_.erase(id);
  }

  void AppendRandomWrites() {
    for (int call = 0; call < 90; ++call) {
      // Half of these ids are in the input, and most get several writes.
      const uint64_t id = kRowCount - 25 + random_() % 50;
      const uint32_t kind = random_() % 3;
      if (kind == 0) UpsertRows({id, id + 1}, absl::StrCat("c", call));
      if (kind == 1) UpdatePrices({id, id + 1}, MakeIntegerKey(int64_t{call} << 40));
      if (kind == 2) DeleteRows({id});
    }
  }

  // Merges all writes into the last result, or at first into the input file.
  absl::StatusOr<LocalBuild> BuildNextVersion(const LocalBuildOptions& options = {}) {
    spec_.set_version(spec_.version() + 1);
    spec_.set_object_prefix(absl::StrCat("test/", spec_.version()));
    spec_.set_base_revision(log_.revision());
    ASSIGN_OR_RETURN(LocalBuild build, Build(spec_, options));
    *spec_.mutable_rebuilt_manifest() = build.manifest_ref;
    spec_.set_input_revision(build.manifest.base_revision());
    spec_.set_is_compaction(GetParam());
    return build;
  }

  void ExpectLiveRows(const pb::VersionManifest& manifest) {
    EXPECT_EQ(manifest.base_revision(), spec_.base_revision());
    EXPECT_EQ(ReadStoredRowsById(*store_, manifest), expected_rows_);
    const auto ids = std::views::keys(expected_rows_);
    EXPECT_EQ(ReadPrimaryIds(manifest), std::vector(ids.begin(), ids.end()));
    EXPECT_OK(VerifyVersion(*store_, manifest, /*thread_count=*/1));
  }

  Matrix vectors_ = MakeGaussianMatrix(3 * kRowCount, kDimension);
  size_t next_vector_row_ = kRowCount;
  pb::BuildSpec spec_;
  std::string input_text_;
  LogAppender log_{*store_, "test"};
  std::mt19937 random_{1};  // NOLINT(bugprone-random-generator-seed)
  RowsById expected_rows_;
};

INSTANTIATE_TEST_SUITE_P(, BuildWritesTest, testing::Bool());

TEST_P(BuildWritesTest, StoresTheLiveRowsOfFilesAndOfVersions) {
  for (int round = 0; round < 3; ++round) {
    AppendRandomWrites();
    UpsertRows({UINT64_MAX >> (60 - 30 * round)}, "wide id");
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
    ExpectLiveRows(build.manifest);
  }
}

TEST_P(BuildWritesTest, ReusesTheListsOnlyInACompactionOfFewRows) {
  ASSERT_OK(BuildNextVersion());
  for (const size_t upsert_count : {kRowCount / 20, kRowCount * 3 / 4}) {
    const MatrixView queries = vectors_.view().SliceRows(next_vector_row_, upsert_count);
    UpsertRows(MakeRowIndices(upsert_count), "us");
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
    ExpectLiveRows(build.manifest);
    EXPECT_EQ(build.manifest.has_list_training(), GetParam() && upsert_count < kRowCount / 2);
    size_t found_count = 0;
    for (uint64_t id = 0; const LocalAnswer& answer : Search(build.manifest, queries, 10)) {
      found_count += std::ranges::count(answer.ids, id++);
    }
    EXPECT_GE(found_count, upsert_count * 9 / 10);
  }
}

TEST_P(BuildWritesTest, TrainsNewListsForRowsOfANewRegion) {
  spec_.set_copies(1);
  ASSERT_OK(BuildNextVersion());
  std::vector<uint64_t> ids;
  for (uint64_t id = kRowCount; id < 2 * kRowCount; ++id) {
    vectors_.row(ids.emplace_back(id))[0] += 100;
  }
  UpsertRows(ids, "us");
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
  ExpectLiveRows(build.manifest);
  EXPECT_EQ(std::ranges::count(build.stages, "read-entries", &LocalStageStats::name), GetParam());
  EXPECT_FALSE(build.manifest.has_list_training());
}

TEST_P(BuildWritesTest, StoresAnIndexWithoutRowsAndFillsItAgain) {
  spec_.set_encoding(pb::ENCODING_RESIDUAL);
  spec_.mutable_input_options()->set_selective_attribute("price");
  ASSERT_OK(BuildNextVersion());
  DeleteRows(MakeRowIndices(kRowCount));
  for (uint64_t row_count = 0; row_count < 2; ++row_count) {
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
    ExpectLiveRows(build.manifest);
    EXPECT_EQ(Search(build.manifest, vectors_.view().SliceRows(0, 1), 10)[0].ids.size(), row_count);
    UpsertRows({row_count}, "de");
  }
}

TEST_P(BuildWritesTest, GivesTheSameVersionWithAnyThreadsAndShuffle) {
  ASSERT_OK(BuildNextVersion());
  AppendRandomWrites();
  spec_.set_base_revision(log_.revision());
  ASSERT_OK_AND_ASSIGN(const LocalBuild first, Build(spec_, {.thread_count = 1}));
  spec_.set_shuffle_fan_out(2);
  ASSERT_OK_AND_ASSIGN(const LocalBuild second, Build(spec_));
  EXPECT_EQ(DescribeContents(first.manifest), DescribeContents(second.manifest));
}

TEST_P(BuildWritesTest, IgnoresLaterWritesAndVectorsOfAnotherModel) {
  ASSERT_OK(BuildNextVersion());
  pb::WriteRecord record = MakeWriteRecord(
      pb::WRITE_KIND_UPSERT, std::vector<uint64_t>{5, 5000}, vectors_.view().SliceRows(0, 2),
      {{"country", MakeStringKey("de")}, {"price", MakeStringKey("free")}});
  record.set_model_tag("other");
  log_.AppendRecord(record);
  expected_rows_[5].second = MakeTuple("", MakeStringKey("de"));
  const auto delete_row = [&](const StagePlan&, StageResults&) {
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_DELETE, std::vector<uint64_t>{7}));
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion({.on_stage_complete = delete_row}));
  ExpectLiveRows(build.manifest);
  ASSERT_OK_AND_ASSIGN(const auto writes,
                       WriteOverlay::Read(*store_, build.manifest, log_.revision()));
  EXPECT_EQ(VerifyVersion(*store_, build.manifest, 1, writes)->live_row_count, kRowCount - 1);
}

TEST_P(BuildWritesTest, KeepsTheTypeOfAnAttributeWithoutValues) {
  ASSERT_OK(BuildNextVersion());
  UpdatePrices(MakeRowIndices(kRowCount), "");
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
    ExpectLiveRows(build.manifest);
    EXPECT_TRUE(IsIntegerKey(build.manifest.codec().attributes(0).keys(0)));
  }
}

TEST_P(BuildWritesTest, WidensByteVectorsAndUnsignedIdsForAnUpsert) {
  spec_.set_inputs(
      0, WriteInputFile(GetPath("a.npy"), EncodeNpy("|u1", "(3, 4)", "abcdefghijkl")).path);
  spec_.clear_input_options();
  ASSERT_OK_AND_ASSIGN(LocalBuild build, BuildNextVersion());
  expected_rows_ = ReadStoredRowsById(*store_, build.manifest);
  const std::vector vector = {0.5F, -3.0F, 300.0F, 1.0F};
  pb::WriteRecord record = MakeWriteRecord(pb::WRITE_KIND_UPSERT, std::vector{UINT64_MAX},
                                           {vector.data(), 1, kDimension});
  record.set_has_signed_ids(true);
  log_.AppendRecord(record);
  expected_rows_[UINT64_MAX].first = vector;
  ASSERT_OK_AND_ASSIGN(build, BuildNextVersion());
  ExpectLiveRows(build.manifest);
  EXPECT_TRUE(build.manifest.has_signed_ids());
}

TEST_P(BuildWritesTest, TrainsNewListsForAValueThatByteListsCannotHold) {
  std::string bytes(kRowCount * kDimension, 0);
  std::ranges::generate(bytes, [this] { return static_cast<char>(random_() % 128); });
  for (const auto& [type, value] : {std::pair("|u1", -1.0F), std::pair("|i1", 13.5F)}) {
    const std::string file = EncodeNpy(type, absl::StrCat("(", kRowCount, ", 4)"), bytes);
    spec_.set_inputs(0, WriteInputFile(GetPath("a.npy"), file).path);
    spec_.clear_input_options();
    spec_.clear_rebuilt_manifest();
    spec_.set_input_revision(log_.revision());
    ASSERT_OK_AND_ASSIGN(LocalBuild build, BuildNextVersion());
    expected_rows_ = ReadStoredRowsById(*store_, build.manifest);
    expected_rows_[0].first = {value, 1, 2, 3};
    log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPSERT, MakeRowIndices(1),
                                      {expected_rows_[0].first.data(), 1, kDimension}));
    ASSERT_OK_AND_ASSIGN(build, BuildNextVersion());
    ExpectLiveRows(build.manifest);
  }
}

TEST_P(BuildWritesTest, CombinesTheWritesOfAnIdBeforeItsBucketReceivesThem) {
  ASSERT_OK(BuildNextVersion());
  for (int call = 0; call < 200; ++call) UpsertRows({7}, absl::StrCat("c", call));
  uint64_t routed_count = 0;
  const auto count_writes = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name != "route-writes") return;
    for (const pb::TaskResult& result : results) {
      pb::TaskSummary summary;
      CHECK_OK(ReadMessage(*store_, result.summary(), summary));
      routed_count += summary.sent_row_digest().count();
    }
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build,
                       BuildNextVersion({.on_stage_complete = count_writes}));
  ExpectLiveRows(build.manifest);
  EXPECT_EQ(routed_count, 1);
}

TEST_P(BuildWritesTest, KeepsTheTypesOfAttributesAndIdsOfALogOfAnotherSchema) {
  ASSERT_OK(BuildNextVersion());
  UpsertRows({UINT64_MAX}, "unsigned");
  ASSERT_OK(BuildNextVersion());
  log_.AppendRecord(MakeWriteRecord(pb::WRITE_KIND_UPDATE, MakeRowIndices(1), {},
                                    {{"price", MakeFloatKey(1.5)}}));
  expected_rows_[0].second = MakeTuple("", MakeStringKey("us"));
  for (const uint64_t id : {uint64_t{7}, UINT64_MAX - 1}) {
    pb::WriteRecord record =
        MakeWriteRecord(pb::WRITE_KIND_UPSERT, std::vector{id}, vectors_.view().SliceRows(7, 1));
    record.set_has_signed_ids(true);
    log_.AppendRecord(record);
    expected_rows_[id] = {expected_rows_[7].first, MakeTuple("", "")};
  }
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, BuildNextVersion());
  ExpectLiveRows(build.manifest);
  EXPECT_TRUE(IsIntegerKey(build.manifest.codec().attributes(0).keys(0)));
  EXPECT_FALSE(build.manifest.has_signed_ids());
}

TEST_P(BuildWritesTest, RecomputesLostMergedRows) {
  ASSERT_OK(BuildNextVersion());
  AppendRandomWrites();
  std::string key;
  const auto delete_rows = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "merge-writes") key = results[0].summary().key();
    if (plan.name == "check-space" && !key.empty()) {
      CHECK_OK(store_->Delete(std::exchange(key, "")));
    }
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build,
                       BuildNextVersion({.on_stage_complete = delete_rows}));
  EXPECT_GT(build.recomputed_task_count, 0);
  ExpectLiveRows(build.manifest);
}

TEST_P(BuildWritesTest, FailsOnARepeatedInputIdOrAMissingSegment) {
  for (const uint64_t id : {1, 2, 3}) DeleteRows({id});
  WriteInputFile(spec_.inputs(0), input_text_ + R"({"id": 9, "v": [1, 2, 3, 4]})");
  EXPECT_THAT(BuildNextVersion(),
              IsError(absl::StatusCode::kInvalidArgument, "rows.jsonl, row 1000"));
  WriteInputFile(spec_.inputs(0), input_text_);
  ASSERT_OK(store_->Delete(StoredLog(*store_, "test").ListSegments(1, 1)->at(0).info.key));
  EXPECT_THAT(BuildNextVersion(), IsError(absl::StatusCode::kDataLoss, "segment after revision 1"));
}

}  // namespace
}  // namespace flashvec
