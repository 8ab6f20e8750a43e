// Builds whose task outputs are damaged after they were committed.
#include <algorithm>
#include <functional>
#include <iterator>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "build/run_task.h"
#include "build/task/build_error.h"
#include "build/task/message_validation.h"
#include "build/task/record_format.h"
#include "build/task/task_objects.h"
#include "build/testing/build_fixture.h"
#include "build/verification/verify_version.h"
#include "dataset/testing/dataset_files.h"
#include "flashvec/internal/build_task.pb.h"
#include "flashvec/internal/calibration.pb.h"
#include "flashvec/internal/clustering.pb.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/status.h"

namespace flashvec {
namespace {

using absl::StatusCode;

constexpr size_t kRowCount = 1'500;

// Damages the output or the result of `task`. `other` is another committed result.
using Damage = std::function<void(ObjectStore& store, pb::TaskResult& task, pb::TaskResult& other)>;

std::string ReadOutput(ObjectStore& store, const pb::TaskResult& result) {
  return store.Read(result.summary().key()).value();
}

void WriteOutput(ObjectStore& store, const pb::TaskResult& result, std::string_view bytes) {
  ASSERT_OK(store.Write(result.summary().key(), bytes));
}

std::vector<std::string> ListTransientKeys(const StageResults& results) {
  std::vector<std::string> keys;
  for (const pb::TaskResult& result : results) {
    for (const auto& [name, size] : result.transient_object_sizes()) {
      keys.push_back(GetObjectKey(result, name));
    }
  }
  return keys;
}

void DropOutput(ObjectStore& store, pb::TaskResult& task, pb::TaskResult&) {
  ASSERT_OK(store.Delete(task.summary().key()));
}

void TruncateOutput(ObjectStore& store, pb::TaskResult& task, pb::TaskResult&) {
  const std::string bytes = ReadOutput(store, task);
  WriteOutput(store, task, bytes.substr(0, bytes.size() / 2));
}

void FlipFirstBit(ObjectStore& store, pb::TaskResult& task, pb::TaskResult&) {
  std::vector<std::string> keys = ListTransientKeys({task});
  keys.push_back(task.summary().key());
  for (const std::string& key : keys) {
    absl::StatusOr<std::string> bytes = store.Read(key);
    if (absl::IsNotFound(bytes.status())) continue;
    bytes.value().front() ^= 1;
    ASSERT_OK(store.Write(key, *bytes));
  }
}

void FlipSummaryBit(ObjectStore& store, pb::TaskResult& task, pb::TaskResult&) {
  std::string bytes = ReadOutput(store, task);
  bytes.back() ^= 1;
  WriteOutput(store, task, bytes);
}

void DuplicateOutput(ObjectStore& store, pb::TaskResult& task, pb::TaskResult& other) {
  WriteOutput(store, task, ReadOutput(store, other));
}

void SwapOutputs(ObjectStore& store, pb::TaskResult& task, pb::TaskResult& other) {
  const std::string bytes = ReadOutput(store, task);
  DuplicateOutput(store, task, other);
  WriteOutput(store, other, bytes);
}

void DuplicateResult(ObjectStore&, pb::TaskResult& task, pb::TaskResult& other) { task = other; }

void SwapResults(ObjectStore&, pb::TaskResult& task, pb::TaskResult& other) {
  std::swap(*task.mutable_summary(), *other.mutable_summary());
}

// Changes the blobs of a summary and repairs its checksum, as a faulty worker would.
void RewriteSummary(ObjectStore& store, pb::TaskResult& result,
                    const std::function<void(pb::TaskSummary&)>& change) {
  pb::TaskSummary summary;
  ASSERT_OK(ReadMessage(store, result.summary(), summary));
  change(summary);
  const std::string bytes = summary.SerializeAsString();
  WriteOutput(store, result,
              ReadOutput(store, result).substr(0, result.summary().offset()) + bytes);
  result.mutable_summary()->set_size(bytes.size());
  result.mutable_summary()->set_checksum(HashBytes(bytes));
}

// Changes the first blob of `kind` in place, and repairs the checksums of the blob and the summary.
void RewriteBlob(ObjectStore& store, pb::TaskResult& result, pb::BlobKind kind,
                 const std::function<void(std::span<char>)>& change) {
  RewriteSummary(store, result, [&](pb::TaskSummary& summary) {
    const auto blob = std::ranges::find(*summary.mutable_blobs(), kind, &pb::Blob::kind);
    ASSERT_NE(blob, summary.mutable_blobs()->end());
    const std::string key = GetObjectKey(result, GetObjectName(*blob));
    std::string bytes = store.Read(key).value();
    change(std::span(bytes).subspan(blob->offset(), blob->size()));
    ASSERT_OK(store.Write(key, bytes));
    blob->set_checksum(HashBytes(std::string_view(bytes).substr(blob->offset(), blob->size())));
  });
}

// Replaces the first blob of `kind` by a changed copy, with valid checksums.
template <typename Message>
void ReplaceMessage(ObjectStore& store, StageResults& results, pb::BlobKind kind,
                    const std::function<void(Message&)>& change) {
  for (pb::TaskResult& result : results) {
    pb::TaskSummary summary;
    ASSERT_OK(ReadMessage(store, result.summary(), summary));
    const auto blob = std::ranges::find(*summary.mutable_blobs(), kind, &pb::Blob::kind);
    if (blob == summary.mutable_blobs()->end()) continue;
    std::string output = ReadOutput(store, result);
    Message message;
    ASSERT_TRUE(message.ParseFromString(output.substr(blob->offset(), blob->size())));
    change(message);
    const std::string bytes = message.SerializeAsString();
    blob->set_offset(result.summary().offset());
    blob->set_size(bytes.size());
    blob->set_checksum(HashBytes(bytes));
    WriteOutput(store, result, output.insert(blob->offset(), bytes));
    result.mutable_summary()->set_offset(blob->offset() + blob->size());
    RewriteSummary(store, result, [&](pb::TaskSummary& stored) { stored = summary; });
    return;
  }
}

class BuildFaultTest : public BuildFixture {
 protected:
  // Two shuffle passes, an id check and several tasks in most stages.
  BuildFaultTest()
      : spec_(MakeSpec(kL2, MakeGaussianMatrix(kRowCount, 4), MakeRowIndices(kRowCount))) {
    spec_.set_partition_vector_count(300);
    spec_.set_shuffle_fan_out(3);
  }

  absl::StatusOr<LocalBuild> BuildWithFault(const std::string& stage,
                                            const std::function<void(StageResults&)>& fault) {
    return Build(spec_, {.on_stage_complete = [&](const StagePlan& plan, StageResults& results) {
                   if (plan.name == stage) fault(results);
                 }});
  }

  template <typename Message>
  absl::StatusOr<LocalBuild> BuildWithChangedMessage(const std::string& stage, pb::BlobKind kind,
                                                     const std::function<void(Message&)>& change) {
    return BuildWithFault(
        stage, [&](StageResults& results) { ReplaceMessage(*store_, results, kind, change); });
  }

  pb::BuildSpec spec_;
};

struct NamedDamage {
  const char* name;
  Damage apply;
};

class DamagedOutputTest : public BuildFaultTest,
                          public ::testing::WithParamInterface<NamedDamage> {};

INSTANTIATE_TEST_SUITE_P(Damages, DamagedOutputTest,
                         ::testing::ValuesIn<NamedDamage>({{"Dropped", DropOutput},
                                                           {"Truncated", TruncateOutput},
                                                           {"BitFlipped", FlipFirstBit},
                                                           {"SummaryBitFlipped", FlipSummaryBit},
                                                           {"Duplicated", DuplicateOutput},
                                                           {"Swapped", SwapOutputs},
                                                           {"ResultDuplicated", DuplicateResult},
                                                           {"ResultsSwapped", SwapResults}}),
                         [](const auto& info) { return info.param.name; });

TEST_P(DamagedOutputTest, IsRecomputedAtEveryStage) {
  ASSERT_OK_AND_ASSIGN(const LocalBuild expected, Build(spec_));
  // The last result of a fault-free build stands in where a stage has only one task.
  pb::TaskResult foreign_result;
  ASSERT_OK(
      BuildWithFault("calibrate", [&](StageResults& results) { foreign_result = results.back(); }));

  size_t damaged_stage_count = 0;
  const auto damage_stage = [&](const StagePlan&, StageResults& results) {
    GetParam().apply(*store_, results.front(),
                     results.size() > 1 ? results.back() : foreign_result);
    ++damaged_stage_count;
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec_, {.on_stage_complete = damage_stage}));
  EXPECT_EQ(damaged_stage_count, expected.stages.size());
  EXPECT_GE(build.recomputed_task_count, damaged_stage_count);
  EXPECT_EQ(DescribeContents(build.manifest), DescribeContents(expected.manifest));
  EXPECT_EQ(ReadPrimaryIds(build.manifest), MakeRowIndices(kRowCount));
  EXPECT_OK(VerifyVersion(*store_, build.manifest, 2));
}

TEST_F(BuildFaultTest, ListsLostAfterVerificationAreRecomputedFromLostInputs) {
  ASSERT_OK_AND_ASSIGN(const LocalBuild expected, Build(spec_));
  std::vector<pb::TaskResult> earlier_results;
  const auto damage_stages = [&](const StagePlan& plan, StageResults& results) {
    if (plan.name == "verify") {
      for (pb::TaskResult& result : earlier_results) FlipFirstBit(*store_, result, result);
    }
    earlier_results.insert(earlier_results.end(), results.begin(), results.end());
  };
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec_, {.on_stage_complete = damage_stages}));
  EXPECT_EQ(DescribeContents(build.manifest), DescribeContents(expected.manifest));
  EXPECT_OK(VerifyVersion(*store_, build.manifest, 2));
}

TEST_F(BuildFaultTest, TransientObjectsAreDeletedDuringTheBuild) {
  std::vector<std::string> transient_keys;
  ASSERT_OK_AND_ASSIGN(
      const LocalBuild build,
      Build(spec_, {.on_stage_complete = [&](const StagePlan&, StageResults& results) {
              std::ranges::move(ListTransientKeys(results), std::back_inserter(transient_keys));
            }}));
  EXPECT_EQ(build.recomputed_task_count, 0);
  EXPECT_GT(transient_keys.size(), 10);
  for (const std::string& key : transient_keys) {
    EXPECT_THAT(store_->Read(key), IsError(StatusCode::kNotFound, key));
  }
}

TEST_F(BuildFaultTest, CorruptTransientObjectsAreRecomputedFromDeletedInputs) {
  ASSERT_OK_AND_ASSIGN(const LocalBuild expected, Build(spec_));
  ASSERT_OK_AND_ASSIGN(
      const LocalBuild build,
      Build(spec_, {.on_stage_complete = [&](const StagePlan&, StageResults& results) {
              for (const std::string& key : ListTransientKeys(results))
                EXPECT_OK(store_->Write(key, "x"));
            }}));
  EXPECT_GT(build.restored_task_count, 0);
  EXPECT_EQ(DescribeContents(build.manifest), DescribeContents(expected.manifest));
  EXPECT_OK(VerifyVersion(*store_, build.manifest, 2));
}

TEST_F(BuildFaultTest, MissingResultBlocksPublication) {
  EXPECT_THAT(BuildWithFault("pack", [](StageResults& results) { results.pop_back(); }),
              IsError(StatusCode::kFailedPrecondition, "not its task count"));
}

TEST_F(BuildFaultTest, RowsLostOrRepeatedUnderValidChecksumsBlockPublication) {
  const auto forge = [&](const std::string& stage,
                         const std::function<void(pb::TaskSummary&)>& change) {
    return BuildWithFault(
        stage, [&](StageResults& results) { RewriteSummary(*store_, results[0], change); });
  };
  const auto drop_segment = [](pb::TaskSummary& summary) {
    summary.mutable_blobs()->DeleteSubrange(0, 1);
  };
  const auto repeat_segment = [](pb::TaskSummary& summary) {
    *summary.add_blobs() = summary.blobs(0);
  };
  spec_.clear_shuffle_fan_out();
  EXPECT_THAT(forge("scan", drop_segment),
              IsError(StatusCode::kFailedPrecondition, "delivered 0 ids"));
  for (const char* stage : {"assign", "spill"}) {
    EXPECT_THAT(forge(stage, drop_segment),
                IsError(StatusCode::kFailedPrecondition, "not the 1500 ids"));
    EXPECT_THAT(forge(stage, repeat_segment), IsError(StatusCode::kFailedPrecondition, "twice"));
  }
}

TEST_F(BuildFaultTest, VerifyNamesDamageToAFinishedVersion) {
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec_));
  for (const std::string& key : ListVersionKeys(build.manifest)) {
    const std::string bytes = store_->Read(key).value();
    for (const std::string& damaged :
         {static_cast<char>(bytes[0] ^ 1) + bytes.substr(1), bytes.substr(0, 10)}) {
      ASSERT_OK(store_->Write(key, damaged));
      EXPECT_THAT(VerifyVersion(*store_, build.manifest, 2), IsError(StatusCode::kDataLoss, key));
    }
    ASSERT_OK(store_->Write(key, bytes));
  }
  ASSERT_OK(VerifyVersion(*store_, build.manifest, 2));

  pb::VersionManifest manifest = build.manifest;
  manifest.mutable_partitions()->SwapElements(0, 1);
  EXPECT_THAT(VerifyVersion(*store_, manifest, 2), IsError(StatusCode::kDataLoss, "list"));
  manifest = build.manifest;
  manifest.mutable_id_digest()->set_first_sum(0);
  EXPECT_THAT(VerifyVersion(*store_, manifest, 2), IsError(StatusCode::kDataLoss, "primary ids"));
  manifest = build.manifest;
  manifest.mutable_stored_rows()->mutable_row_digest()->set_first_sum(0);
  EXPECT_THAT(VerifyVersion(*store_, manifest, 2), IsError(StatusCode::kDataLoss, "stored rows"));
}

TEST_F(BuildFaultTest, VectorChangedUnderAValidChecksumBlocksPublication) {
  const auto change_component = [&](StageResults& results) {
    RewriteBlob(*store_, results[0], pb::BLOB_STORED_ROWS,
                [](std::span<char> segment) { segment[segment.size() - sizeof(float)] ^= 1; });
  };
  EXPECT_THAT(BuildWithFault("store-rows", change_component),
              IsError(StatusCode::kFailedPrecondition, "stored rows"));
}

class SwappedEntriesTest : public BuildFaultTest {
 protected:
  // Every row has its own attribute value.
  SwappedEntriesTest() {
    const Matrix vectors = MakeGaussianMatrix(kRowCount, 4);
    std::string text;
    for (size_t row = 0; row < kRowCount; ++row) {
      absl::StrAppendFormat(&text, "{\"id\": %d, \"price\": %d, \"v\": [%s]}\n", row, 40 * row,
                            absl::StrJoin(vectors.row(row), ","));
    }
    spec_.clear_ids_file();
    spec_.clear_shuffle_fan_out();
    spec_.set_inputs(0, WriteInputFile(GetPath("items.jsonl"), text).path);
    spec_.mutable_input_options()->add_attribute_columns("price");
  }

  // Applies `change` to the first list, and repairs its checksum.
  absl::StatusOr<LocalBuild> BuildWithChangedList(
      const std::function<void(const Codec&, char*)>& change) {
    pb::Codec codec_proto;
    return Build(
        spec_, {.on_stage_complete = [&](const StagePlan& plan, StageResults& results) {
          if (plan.name == "train") {
            RewriteBlob(*store_, results[0], pb::BLOB_CODEC, [&](std::span<char> bytes) {
              EXPECT_TRUE(
                  codec_proto.ParseFromString(std::string_view(bytes.data(), bytes.size())));
            });
          }
          if (plan.name != "pack") return;
          const Codec codec = Codec::FromProto(codec_proto).value();
          RewriteBlob(*store_, results[0], pb::BLOB_LISTS, [&](std::span<char> lists) {
            change(codec, lists.data());
            StoreUnaligned(ComputeListChecksum(lists.first(codec.list_bytes())), lists.data());
          });
        }});
  }
};

TEST_F(SwappedEntriesTest, VectorsInAListBlockPublication) {
  const auto swap_codes = [](const Codec& codec, char* list) {
    for (size_t offset = 0; offset < GetCodeBytes(codec.ToProto()); offset += 4) {
      char* column = list + ListLayout::kCodesOffset + offset * codec.list_capacity();
      std::swap_ranges(column, column + 4, column + 4);
    }
  };
  for (const Encoding encoding : {kRawEncoding, kResidualEncoding}) {
    spec_.set_encoding(encoding);
    EXPECT_THAT(BuildWithChangedList(swap_codes),
                IsError(StatusCode::kFailedPrecondition, "list 0:0 does not encode"));
  }
}

TEST_F(SwappedEntriesTest, AttributesInAListBlockPublication) {
  const auto swap_attributes = [](const Codec& codec, char* list) {
    char* codes = list + codec.layout().attribute_offsets[0];
    const size_t bit_count = GetIdWidth(codec.ToProto().attributes(0).max_code());
    const uint64_t difference =
        ReadPackedId(codes, bit_count, 0) ^ ReadPackedId(codes, bit_count, 1);
    StoreUnaligned(LoadUnaligned<uint64_t>(codes) ^ difference ^ (difference << bit_count), codes);
  };
  EXPECT_THAT(BuildWithChangedList(swap_attributes),
              IsError(StatusCode::kFailedPrecondition, "list 0:0 does not encode"));
}

TEST_F(SwappedEntriesTest, SpillCopiesBlockPublication) {
  // The offsets and sizes of the vector and of the attribute tuple in a payload.
  for (const std::pair<int, int>& field : {std::pair(8, 16), std::pair(24, 10)}) {
    const auto swap_fields = [&](std::span<char> segment) {
      std::string_view rest(segment.data(), segment.size());
      const auto consume_field = [&] {
        return &segment[ConsumeRecord(rest)->payload.data() - segment.data() + field.first];
      };
      char* first = consume_field();
      std::swap_ranges(first, first + field.second, consume_field());
    };
    const auto change_proposals = [&](StageResults& results) {
      RewriteBlob(*store_, results[0], pb::BLOB_PROPOSALS, swap_fields);
    };
    EXPECT_THAT(BuildWithFault("spill", change_proposals),
                IsError(StatusCode::kFailedPrecondition, "spill copies"));
  }
}

TEST_F(BuildFaultTest, RecomputedPinOfChangedFilesFailsTheBuild) {
  spec_.set_queries_file(GetPath("queries.fbin").string());
  const auto build_with_rewrite = [&](const std::string& stage, const std::string& path,
                                      const Matrix& vectors) {
    EXPECT_OK(WriteVectors(spec_.queries_file(), MakeGaussianMatrix(450, 4)));
    pb::TaskResult pin_result;
    return Build(spec_, {.on_stage_complete = [&](const StagePlan& plan, StageResults& results) {
                   if (plan.name == "pin") pin_result = results[0];
                   if (plan.name != stage) return;
                   DropOutput(*store_, pin_result, pin_result);
                   EXPECT_OK(WriteVectors(path, vectors));
                 }});
  };
  const auto is_refused = IsError(StatusCode::kFailedPrecondition, "stage pin was recomputed");
  EXPECT_THAT(build_with_rewrite("assign", spec_.inputs(0), Matrix(kRowCount, 4)), is_refused);
  for (const char* stage : {"scan", "check-space", "train"}) {
    EXPECT_THAT(build_with_rewrite(stage, spec_.queries_file(), MakeGaussianMatrix(100, 4)),
                is_refused)
        << stage;
  }
}

TEST_F(BuildFaultTest, MalformedBlobUnderAValidChecksumFailsTheBuild) {
  spec_.clear_shuffle_fan_out();
  const std::pair<const char*, pb::BlobKind> blobs[] = {
      {"scan", pb::BLOB_IDS},
      {"scan", pb::BLOB_CORE_SAMPLE},
      {"assign", pb::BLOB_VECTORS},
      {"assign", pb::BLOB_OWNED_QUERIES},
      {"assign", pb::BLOB_NEIGHBORS},
      {"store-rows", pb::BLOB_STORED_ROWS},
      {"search", pb::BLOB_QUERY_SUBSETS},
      {"spill", pb::BLOB_PROPOSALS},
      {"spill", pb::BLOB_OWN_PROPOSALS},
      {"pack", pb::BLOB_ROUTER_SECTIONS},
      {"measure", pb::BLOB_RECALL_SAMPLES},
  };
  for (const auto& [stage, kind] : blobs) {
    // An endless varint, and records with an empty payload.
    for (const char byte : {'\xff', '\0'}) {
      const auto fill_blob = [&](StageResults& results) {
        RewriteBlob(*store_, results[0], kind,
                    [&](std::span<char> bytes) { std::ranges::fill(bytes, byte); });
      };
      EXPECT_FALSE(BuildWithFault(stage, fill_blob).ok()) << pb::BlobKind_Name(kind);
    }
  }
}

TEST_F(BuildFaultTest, MessageWithInconsistentSizesFailsTheBuild) {
  const auto is_refused = IsError(StatusCode::kFailedPrecondition, "inconsistent sizes");
  EXPECT_THAT(
      BuildWithChangedMessage<pb::Codec>("train", pb::BLOB_CODEC, &pb::Codec::clear_list_capacity),
      is_refused);
  EXPECT_THAT(BuildWithChangedMessage<pb::QueryBlock>(
                  "train", pb::BLOB_QUERY_BLOCK,
                  [](pb::QueryBlock& block) { block.mutable_vectors()->set_dimension(2); }),
              is_refused);
  EXPECT_THAT(BuildWithChangedMessage<pb::QuantizedRows>("store-rows", pb::BLOB_PARTITION_SAMPLE,
                                                         &pb::QuantizedRows::clear_center),
              is_refused);
  EXPECT_THAT(BuildWithChangedMessage<pb::ListModel>("cluster", pb::BLOB_MODEL,
                                                     &pb::ListModel::clear_primary_lists),
              is_refused);
  EXPECT_THAT(BuildWithChangedMessage<pb::ListState>("cluster", pb::BLOB_LIST_STATE,
                                                     &pb::ListState::clear_biases),
              is_refused);
}

TEST(ValidateTaskMessageTest, RefusesASampleWithoutAVector) {
  pb::TaskInput input;
  input.mutable_layout()->set_dimension(4);
  pb::CalibrationSamples samples;
  samples.add_queries()->mutable_vector()->Resize(4, 0);
  EXPECT_OK(ValidateTaskMessage(samples, input));
  samples.add_queries();
  EXPECT_FALSE(ValidateTaskMessage(samples, input).ok());
}

TEST_F(BuildFaultTest, InconsistentPinDoesNotAbortThePlanner) {
  EXPECT_THAT(
      BuildWithChangedMessage<pb::Snapshot>("pin", pb::BLOB_SNAPSHOT, &pb::Snapshot::clear_files),
      IsError(StatusCode::kFailedPrecondition, "no task for stage scan"));
  for (const auto clear_field :
       {&pb::BuildLayout::clear_query_count, &pb::BuildLayout::clear_queries_per_task,
        &pb::BuildLayout::clear_partition_count}) {
    const auto change_layout = [&](StageResults& results) {
      RewriteSummary(*store_, results[0], [&](pb::TaskSummary& summary) {
        std::invoke(clear_field, summary.mutable_layout());
      });
    };
    EXPECT_THAT(BuildWithFault("pin", change_layout),
                IsError(StatusCode::kFailedPrecondition, "BuildLayout"));
  }
}

TEST_F(BuildFaultTest, SummaryWithoutItsBlobsFailsTheBuild) {
  spec_.clear_shuffle_fan_out();
  const auto clear_blobs = [&](StageResults& results) {
    RewriteSummary(*store_, results[0], [](pb::TaskSummary& summary) { summary.clear_blobs(); });
  };
  for (const char* stage : {"pin", "scan", "check-space", "train", "assign", "store-rows", "search",
                            "cluster", "price", "spill", "pack", "verify", "shard", "measure"}) {
    EXPECT_FALSE(BuildWithFault(stage, clear_blobs).ok()) << stage;
  }
}

TEST_F(BuildFaultTest, AttemptsWriteIdenticalBytesAndCancelledOnesWriteNothing) {
  std::stop_source cancelled;
  cancelled.request_stop();
  ASSERT_OK(Build(spec_, {.on_stage_complete = [&](const StagePlan& plan, StageResults& results) {
                    ASSERT_OK_AND_ASSIGN(const pb::TaskResult repeat,
                                         RunTask(plan.tasks[0], "repeat", *store_));
                    EXPECT_TRUE(ReadOutput(*store_, repeat) == ReadOutput(*store_, results[0]))
                        << plan.name;
                    EXPECT_THAT(RunTask(plan.tasks[0], "cancelled", *store_, cancelled.get_token()),
                                IsError(StatusCode::kCancelled, ""));
                  }}));
  EXPECT_TRUE(store_->List("cancelled").value().empty());
}

TEST(ClassifyBuildErrorTest, SurvivesAReportAndIgnoresTheMessage) {
  pb::TaskId producer;
  producer.set_stage(12);
  producer.set_index(345);
  const absl::Status error = AttributeDataLoss(absl::DataLossError("checksum mismatch"), producer);
  pb::AttemptReport report;
  SetReportError(AddContext(error, "damaged output of task 1.2"), report);
  const BuildErrorClass result = ClassifyBuildError(GetReportError(report));
  EXPECT_EQ(result.action, BuildErrorAction::kRecompute);
  EXPECT_EQ(result.damaged_task.stage(), 12);
  EXPECT_EQ(result.damaged_task.index(), 345);
  EXPECT_EQ(ClassifyBuildError(absl::DataLossError(error.message())).action,
            BuildErrorAction::kRetry);
  EXPECT_EQ(ClassifyBuildError(absl::UnavailableError("")).action, BuildErrorAction::kRetry);
}

}  // namespace
}  // namespace flashvec
