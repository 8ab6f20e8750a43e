// Builds of bad, changing and remote input.
#include <filesystem>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <arrow/api.h>
#include <arrow/json/from_string.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "build/stages/snapshot.h"
#include "build/task/build_error.h"
#include "build/task/stored_rows.h"
#include "build/testing/build_fixture.h"
#include "dataset/testing/dataset_files.h"
#include "storage/objects/object_ref.h"
#include "storage/testing/minio_server.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::AllOf;

// The ids are first_id, first_id + 1, ...
std::string EncodeEmbeddingTable(MatrixView vectors, uint64_t first_id, int64_t row_group_size) {
  arrow::UInt64Builder ids;
  const auto values = std::make_shared<arrow::FloatBuilder>();
  arrow::ListBuilder embeddings(arrow::default_memory_pool(), values);
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    EXPECT_TRUE(ids.Append(first_id + row).ok());
    EXPECT_TRUE(embeddings.Append().ok());
    EXPECT_TRUE(values->AppendValues(vectors.row(row).begin(), vectors.row(row).end()).ok());
  }
  const auto schema = arrow::schema({{"id", ids.type()}, {"embedding", embeddings.type()}});
  return EncodeParquet(*arrow::Table::Make(schema, {*ids.Finish(), *embeddings.Finish()}),
                       row_group_size);
}

class BuildInputTest : public BuildFixture {
 protected:
  // Fails the test if a stage completes.
  static LocalBuildOptions ExpectEarlyRefusal() {
    return {.on_stage_complete = [](const StagePlan& plan, StageResults&) {
      ADD_FAILURE() << "stage " << plan.name << " ran";
    }};
  }

  static LocalBuildOptions RunAfterStage(const std::string& name,
                                         const std::function<void()>& action) {
    return {.on_stage_complete = [=](const StagePlan& plan, StageResults&) {
      if (plan.name == name) action();
    }};
  }

  Matrix vectors_ = MakeGaussianMatrix(1'000, 4);
};

TEST_F(BuildInputTest, SpecErrorsNameTheField) {
  const auto normalize = [&](const std::function<void(pb::BuildSpec&)>& change) {
    pb::BuildSpec spec = MakeSpec(kL2, vectors_);
    change(spec);
    return NormalizeBuildSpec(spec);
  };
  EXPECT_THAT(normalize([](auto& spec) { spec.clear_inputs(); }), IsInvalid("inputs"));
  EXPECT_THAT(normalize([](auto& spec) { spec.clear_metric(); }), IsInvalid("metric"));
  EXPECT_THAT(normalize([](auto& spec) { spec.set_copies(99); }), IsInvalid("copies is 99"));
  EXPECT_THAT(normalize([](auto& spec) { spec.set_list_bytes(99); }),
              IsInvalid("list_bytes is 99"));
  EXPECT_THAT(normalize([](auto& spec) { spec.set_shuffle_fan_out(1); }),
              IsInvalid("fan_out is 1"));
}

TEST_F(BuildInputTest, RepeatedIdNamesBothFiles) {
  pb::BuildSpec spec = MakeSpec(kL2, vectors_);
  spec.set_inputs(0, GetPath("parts").string());
  WriteInputFile(GetPath("parts/a.parquet"),
                 EncodeEmbeddingTable(vectors_.view().SliceRows(0, 8), 0, 3));
  WriteInputFile(GetPath("parts/b.parquet"), EncodeEmbeddingTable(vectors_, 7, 100));
  EXPECT_THAT(Build(spec), AllOf(IsInvalid("id 7 is repeated"), IsInvalid("a.parquet, row 7"),
                                 IsInvalid("b.parquet, row 0")));
}

TEST_F(BuildInputTest, FileNameMustBeUtf8) {
  pb::BuildSpec spec = MakeSpec(kL2, vectors_);
  spec.set_inputs(0, GetPath("parts").string());
  WriteInputFile(GetPath("parts/caf\xe9.parquet"), EncodeEmbeddingTable(vectors_, 0, 100));
  EXPECT_THAT(Build(spec), IsInvalid(".parquet: the path is not UTF-8"));
}

TEST_F(BuildInputTest, BadRowsAreNamed) {
  std::ranges::fill(vectors_.row(9), 0);
  EXPECT_THAT(Build(MakeSpec(kCosine, vectors_)), IsInvalid("vectors.fbin, row 9"));
  for (const Metric metric : {kL2, kInnerProduct}) {
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeSpec(metric, vectors_)));
    const LocalAnswer answer = Search(build.manifest, Matrix(1, 4), 10)[0];
    ASSERT_EQ(answer.ids.size(), 10);
    EXPECT_EQ(answer.distances[0], 0);
    EXPECT_TRUE(std::isfinite(answer.distances[9]));
  }
  vectors_.row(3)[1] = std::numeric_limits<float>::quiet_NaN();
  EXPECT_THAT(Build(MakeSpec(kL2, vectors_)), AllOf(IsInvalid("vectors.fbin"), IsInvalid("row 3")));
}

TEST_F(BuildInputTest, InconsistentFilesAreRefusedEarly) {
  const pb::BuildSpec valid = MakeSpec(kL2, vectors_);
  const std::string wider_file = MakeSpec(kL2, Matrix(400, 5)).inputs(0);
  pb::BuildSpec spec = valid;
  spec.add_inputs(wider_file);
  EXPECT_THAT(Build(spec, ExpectEarlyRefusal()), IsInvalid("has dimension 5"));
  spec = valid;
  spec.set_queries_file(wider_file);
  EXPECT_THAT(Build(spec, ExpectEarlyRefusal()), IsInvalid("has dimension 5"));
  spec = valid;
  spec.add_inputs(
      WriteInputFile(GetPath("a.parquet"), EncodeEmbeddingTable(vectors_, 0, 100)).path);
  EXPECT_THAT(Build(spec, ExpectEarlyRefusal()), IsInvalid("has an id column"));
  EXPECT_THAT(Build(MakeSpec(kL2, vectors_, MakeRowIndices(999)), ExpectEarlyRefusal()),
              IsInvalid("999 ids, but the input has 1000 rows"));
  EXPECT_THAT(Build(MakeSpec(kL2, Matrix(0, 4)), ExpectEarlyRefusal()), IsInvalid("no rows"));
  spec = valid;
  spec.set_min_vector_count(1'001);
  EXPECT_THAT(Build(spec, ExpectEarlyRefusal()),
              IsError(StatusCode::kFailedPrecondition, "partial export"));
  std::filesystem::resize_file(valid.inputs(0), 100);
  EXPECT_THAT(Build(valid, ExpectEarlyRefusal()), IsInvalid("vectors.fbin"));
}

TEST_F(BuildInputTest, TooLittleMemoryIsRefusedEarlyWithTheRequirement) {
  // A sparse file of 1 GiB.
  constexpr uint32_t kRowCount = 1 << 21;
  pb::BuildSpec spec = MakeSpec(kL2, vectors_);
  WriteInputFile(spec.inputs(0), EncodeValues<uint32_t>({kRowCount, 128}));
  std::filesystem::resize_file(spec.inputs(0), 8 + uint64_t{kRowCount} * 128 * sizeof(float));
  spec.clear_partition_vector_count();
  spec.set_worker_memory_bytes(256 << 20);
  const absl::Status status = Build(spec, ExpectEarlyRefusal()).status();
  EXPECT_THAT(std::string(status.message()),
              ::testing::MatchesRegex("a worker needs [0-9]+ MiB .* limit is 256 MiB"));
  EXPECT_EQ(ClassifyBuildError(status).action, BuildErrorAction::kFail);
}

TEST_F(BuildInputTest, ChangeAfterAnyStageFailsTheBuild) {
  for (const char* stage : {"pin", "scan", "assign", "pack", "measure"}) {
    const pb::BuildSpec spec = MakeSpec(kL2, vectors_);
    const auto truncate = [&] { std::filesystem::resize_file(spec.inputs(0), 100); };
    EXPECT_THAT(Build(spec, RunAfterStage(stage, truncate)),
                IsError(StatusCode::kFailedPrecondition, "vectors.fbin changed"))
        << stage;
  }
}

TEST_F(BuildInputTest, ChangeThatKeepsSizeAndTimeFailsTheBuild) {
  const pb::BuildSpec spec = MakeSpec(kL2, vectors_);
  const auto change_one_value = [&] {
    const auto modification_time = std::filesystem::last_write_time(spec.inputs(0));
    vectors_.row(500)[0] += 1;
    ASSERT_OK(WriteVectors(spec.inputs(0), vectors_));
    std::filesystem::last_write_time(spec.inputs(0), modification_time);
  };
  EXPECT_THAT(Build(spec, RunAfterStage("scan", change_one_value)),
              IsError(StatusCode::kFailedPrecondition, "vectors.fbin changed"));
}

TEST_F(BuildInputTest, EmptyPartThatIsFilledFailsTheBuild) {
  pb::BuildSpec spec = MakeSpec(kL2, vectors_);
  spec.add_inputs(WriteInputFile(GetPath("b.jsonl"), "").path);
  const auto fill_part = [&] { WriteInputFile(spec.inputs(1), R"({"v": [1, 2, 3, 4]})"); };
  EXPECT_THAT(Build(spec, RunAfterStage("pin", fill_part)),
              IsError(StatusCode::kFailedPrecondition, "b.jsonl changed"));
}

TEST_F(BuildInputTest, TasksStartAtParquetRowGroups) {
  pb::BuildSpec spec;
  spec.add_inputs(
      WriteInputFile(GetPath("a.parquet"), EncodeEmbeddingTable(Matrix(100'000, 1), 0, 40'000))
          .path);
  std::vector<std::string> warnings;
  ASSERT_OK_AND_ASSIGN(const pb::Snapshot snapshot, PinSnapshot(spec, *store_, warnings));
  std::vector<uint64_t> first_rows;
  for (const pb::Snapshot& part : SplitSnapshot(snapshot, 1)) {
    first_rows.push_back(part.files(0).ranges(0).first_row());
  }
  EXPECT_THAT(first_rows, ::testing::ElementsAre(0, 40'000, 80'000));
}

TEST_F(BuildInputTest, ParquetInS3BuildsTheSameVersionAsALocalFile) {
  pb::BuildSpec spec = MakeSpec(kL2, vectors_, MakeRowIndices(vectors_.row_count()));
  ASSERT_OK_AND_ASSIGN(const LocalBuild local, Build(spec));
  spec.clear_ids_file();

  const MinioServer minio;
  ASSERT_OK_AND_ASSIGN(store_, ObjectStore::Open(minio.GetStoreOptions("root")));
  for (size_t first_row = 0; first_row < vectors_.row_count(); first_row += 100) {
    ASSERT_OK(store_->Write(
        absl::StrFormat("export/part-%04d.parquet", first_row),
        EncodeEmbeddingTable(vectors_.view().SliceRows(first_row, 100), first_row, 7)));
  }
  ASSERT_OK(store_->Write("export/_SUCCESS", ""));
  spec.set_inputs(0, absl::StrCat("s3://", MinioServer::kBucket, "/root/export/"));
  ASSERT_OK_AND_ASSIGN(const LocalBuild remote, Build(spec));
  EXPECT_EQ(DescribeContents(remote.manifest), DescribeContents(local.manifest));
  EXPECT_EQ(ReadPrimaryIds(remote.manifest), MakeRowIndices(1'000));

  const auto delete_part = [&] { ASSERT_OK(store_->Delete("export/part-0300.parquet")); };
  EXPECT_THAT(Build(spec, RunAfterStage("scan", delete_part)),
              IsError(StatusCode::kFailedPrecondition, "part-0300.parquet was deleted"));
}

TEST_F(BuildInputTest, RecordsWhetherIdsAreSigned) {
  for (const auto& [id, is_signed] :
       {std::pair("-5", true), std::pair("5", false), std::pair("18446744073709551611", false)}) {
    pb::BuildSpec spec = MakeSpec(kL2, vectors_);
    const std::string row = absl::StrCat(R"({"v": [1, 2], "id": )", id, "}");
    spec.set_inputs(0, WriteInputFile(GetPath("a.jsonl"), row).path);
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
    EXPECT_EQ(build.manifest.has_signed_ids(), is_signed);
    EXPECT_THAT(ReadPrimaryIds(build.manifest), testing::ElementsAre(*ParseId(id)));
    *spec.mutable_rebuilt_manifest() = build.manifest_ref;
    ASSERT_OK_AND_ASSIGN(const LocalBuild rebuild, Build(spec));
    EXPECT_EQ(rebuild.manifest.has_signed_ids(), is_signed);
  }
}

TEST_F(BuildInputTest, ReadsTheAmbiguousInputOfAVersionWithoutStoredRows) {
  const pb::BuildSpec matrix_spec = *NormalizeBuildSpec(MakeSpec(kL2, MakeGaussianMatrix(2, 4)));
  pb::BuildSpec json_spec = matrix_spec;
  json_spec.set_embedding_column("v");
  json_spec.set_inputs(
      0, WriteInputFile(GetPath("a.jsonl"),
                        "{\"v\": [1, 2], \"embedding\": null}\n{\"v\": [3, 4], \"sku\": 7}")
             .path);
  json_spec.mutable_input_options()->set_use_row_index_ids(true);
  for (const auto& [spec, id_column] : {std::pair(matrix_spec, "id"), std::pair(json_spec, "")}) {
    std::vector<std::string> warnings;
    ASSERT_OK_AND_ASSIGN(pb::Snapshot snapshot, PinSnapshot(spec, *store_, warnings));
    // Release 0.2.0 accepted these options.
    snapshot.set_id_column(id_column);
    snapshot.clear_embedding_column();
    snapshot.clear_ignores_id_column();
    const auto check_batch = [](const InputBatch& batch) {
      EXPECT_EQ(batch.ids, MakeRowIndices(2));
      return absl::OkStatus();
    };
    EXPECT_FALSE(ReadSnapshot(snapshot, kL2, *store_, check_batch).ok());
    pb::VersionManifest manifest;
    ASSERT_OK_AND_ASSIGN(*manifest.mutable_snapshot(),
                         WriteObject(*store_, "snapshot", snapshot.SerializeAsString()));
    ASSERT_OK_AND_ASSIGN(snapshot, ReadVersionSnapshot(*store_, manifest));
    EXPECT_OK(ReadSnapshot(snapshot, kL2, *store_, check_batch));
  }
}

TEST_F(BuildInputTest, SelectsTheColumnsThatBuiltAVersionWithoutStoredRows) {
  const std::string ids_path = GetPath("ids.u64bin");
  ASSERT_OK(WriteIds(ids_path, std::vector<uint64_t>{9}));
  const auto encode_table = [](const std::string& integer_column) {
    const auto list_type = arrow::list(arrow::float32());
    const auto spark_type = arrow::struct_({{"type", arrow::int8()},
                                            {"size", arrow::int32()},
                                            {"indices", arrow::list(arrow::int32())},
                                            {"values", list_type}});
    const auto rows = arrow::json::ArrayFromJSONString(
        arrow::struct_({{integer_column, arrow::int64()}, {"v", list_type}, {"ml", spark_type}}),
        "[[7, [1, 2], [1, null, null, [3, 4]]]]");
    const auto table =
        *arrow::Table::FromRecordBatches({*arrow::RecordBatch::FromStructArray(*rows)});
    const auto metadata = arrow::key_value_metadata(
        {"pandas"}, {R"({"index_columns": [{"name": "ID", "start": 5, "stop": 6, "step": 1}]})"});
    return EncodeParquet(*table->ReplaceSchemaMetadata(metadata), 1);
  };
  const std::string json = R"({"id": 7, "v": [1, 2], "ml": {"type": 1, "values": [3, 4]}})";
  const std::tuple<std::string, std::string, uint64_t> inputs[] = {
      {"a.jsonl", json, 7},
      {"a.jsonl", json, 9},
      {"a.parquet", encode_table("id"), 7},
      {"a.parquet", encode_table("id"), 9},
      {"a.parquet", encode_table("price"), 0}};
  for (const auto& [name, bytes, expected_id] : inputs) {
    SCOPED_TRACE(absl::StrCat(name, " ", expected_id));
    pb::BuildSpec spec = *NormalizeBuildSpec(MakeSpec(kL2, MakeGaussianMatrix(2, 4)));
    spec.set_inputs(0, WriteInputFile(GetPath(name), bytes).path);
    spec.set_embedding_column("v");
    if (expected_id == 7) spec.set_id_column("id");
    if (expected_id == 9) spec.set_ids_file(ids_path);
    spec.mutable_input_options()->set_use_row_index_ids(expected_id == 0);
    std::vector<std::string> warnings;
    ASSERT_OK_AND_ASSIGN(pb::Snapshot snapshot, PinSnapshot(spec, *store_, warnings));
    // Release 0.2.0 made the same selection without these fields.
    snapshot.clear_embedding_column();
    snapshot.clear_id_column();
    snapshot.clear_ignores_id_column();
    snapshot.set_accepts_ambiguous_columns(true);
    const auto check_batch = [&](const InputBatch& batch) {
      EXPECT_THAT(batch.ids, testing::ElementsAre(expected_id));
      EXPECT_EQ(batch.stored_vectors.row(0)[0], 1);
      return absl::OkStatus();
    };
    EXPECT_OK(ReadSnapshot(snapshot, kL2, *store_, check_batch));
  }
}

}  // namespace
}  // namespace flashvec
