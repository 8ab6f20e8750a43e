// Builds that continue after one field of a task output was changed under valid checksums.
#include <fstream>
#include <iostream>
#include <map>
#include <optional>
#include <set>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "build/run_task.h"
#include "build/task/record_format.h"
#include "build/task/task_objects.h"
#include "build/testing/build_fixture.h"
#include "build/testing/message_mutations.h"
#include "dataset/testing/dataset_files.h"
#include "flashvec/internal/calibration.pb.h"
#include "flashvec/internal/clustering.pb.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/random_id.h"

namespace flashvec {
namespace {

using google::protobuf::Message;

// Returns null unless a blob of `kind`, or each of its records, is a message.
std::unique_ptr<Message> CreateBlobMessage(pb::BlobKind kind) {
  static const std::map<pb::BlobKind, const Message*> kPrototypes = {
      {pb::BLOB_SNAPSHOT, &pb::Snapshot::default_instance()},
      {pb::BLOB_QUERY_LOG, &pb::Snapshot::default_instance()},
      {pb::BLOB_QUERY_SAMPLE, &pb::FloatMatrix::default_instance()},
      {pb::BLOB_TRAFFIC_SAMPLE, &pb::FloatMatrix::default_instance()},
      {pb::BLOB_ATTRIBUTE_KEYS, &pb::AttributeColumn::default_instance()},
      {pb::BLOB_QUERY_BLOCK, &pb::QueryBlock::default_instance()},
      {pb::BLOB_CODEC, &pb::Codec::default_instance()},
      {pb::BLOB_PARTITION_CENTROIDS, &pb::PartitionCells::default_instance()},
      {pb::BLOB_TRAINED_QUERIES, &pb::QueryHashes::default_instance()},
      {pb::BLOB_PARTITION_SAMPLE, &pb::QuantizedRows::default_instance()},
      {pb::BLOB_TRAINING_QUERIES, &pb::TrainingQueries::default_instance()},
      {pb::BLOB_SAMPLED_RESULTS, &pb::SampledResults::default_instance()},
      {pb::BLOB_MODEL, &pb::ListModel::default_instance()},
      {pb::BLOB_TRIAL_ROWS, &pb::RowSubset::default_instance()},
      {pb::BLOB_LIST_STATE, &pb::ListState::default_instance()},
      {pb::BLOB_QUERY_MEASUREMENTS, &pb::QueryMeasurements::default_instance()},
      {pb::BLOB_ROUTING_SHIFTS, &pb::RoutingShifts::default_instance()},
      {pb::BLOB_GROUP_BLOCKS, &pb::GroupBlocks::default_instance()},
      {pb::BLOB_PARTITION_GRAPH, &pb::PartitionGraph::default_instance()},
      {pb::BLOB_ROUTER_DIRECTORY, &pb::RouterDirectory::default_instance()},
      {pb::BLOB_SHARDS, &pb::ShardCut::default_instance()},
      {pb::BLOB_RECALL_SAMPLES, &pb::CalibrationSamples::default_instance()},
      {pb::BLOB_CALIBRATION_STATE, &pb::CalibrationState::default_instance()},
      {pb::BLOB_QUERY_SUBSETS, &pb::QuerySubset::default_instance()},
      {pb::BLOB_ROUTED_SUBSETS, &pb::QuerySubset::default_instance()},
      {pb::BLOB_LONG_ROWS, &pb::RowSubset::default_instance()},
      {pb::BLOB_COPY_DEMANDS, &pb::CopyDemand::default_instance()},
  };
  return std::unique_ptr<Message>(kPrototypes.contains(kind) ? kPrototypes.at(kind)->New()
                                                             : nullptr);
}

struct OutputMutation {
  size_t stage_index = 0;
  size_t task_index = 0;
  // Empty for the summary.
  std::optional<int> blob_index;
  std::string bytes;
};

class TaskOutputMutationTest : public BuildFixture {
 protected:
  void SetUp() override {
    const Matrix vectors = MakeGaussianMatrix(1200, 4);
    spec_ = MakeSpec(kL2, vectors);
    spec_.set_inputs(0, GetPath("rows.jsonl").string());
    std::ofstream file(spec_.inputs(0));
    for (size_t row = 0; row < 800; ++row) {
      file << absl::StrFormat("{\"id\": %d, \"vector\": [%s], \"price\": %d}\n", row,
                              absl::StrJoin(vectors.row(row), ","), row % 3);
    }
    file.close();
    spec_.set_queries_file(GetPath("queries.fbin").string());
    ASSERT_OK(WriteVectors(spec_.queries_file(), MatrixView(vectors).SliceRows(800, 400)));
    spec_.mutable_input_options()->add_attribute_columns("price");
    spec_.mutable_promise()->set_min_k(10);
    spec_.mutable_promise()->set_max_excluded_ids(10);
    spec_.set_partition_vector_count(300);
    spec_.set_node_count(3);
    spec_.set_replica_count(1);
    spec_.set_shard_count(2);
    ASSERT_OK(ContinueBuild(stages_));
    for (size_t stage = 0; stage < stages_.size(); ++stage) AddMutations(stage);
  }

  // Uses one thread, deletes no output, and returns the first error.
  absl::Status ContinueBuild(std::vector<StageResults>& stages) {
    StageOutputCache cache;
    while (true) {
      ASSIGN_OR_RETURN(const StagePlan plan, PlanNextStage(spec_, stages, *store_, &cache));
      if (plan.manifest) return absl::OkStatus();
      if (stages.size() == stage_names_.size()) stage_names_.push_back(plan.name);
      const std::string prefix = GetStagePrefix(spec_.object_prefix(), stages.size());
      StageResults& results = stages.emplace_back();
      for (const pb::Task& task : plan.tasks) {
        ASSIGN_OR_RETURN(
            results.emplace_back(),
            RunTask(task, GetAttemptPrefix(prefix, task.id().index(), GenerateRandomId()),
                    *store_));
      }
    }
  }

  // Adds those of the stage's first summary, and of its first blob of each kind.
  void AddMutations(size_t stage) {
    const std::string stage_name =
        absl::StrCat(stage_names_[stage],
                     std::ranges::count(std::span(stage_names_).first(stage), stage_names_[stage]));
    std::set<pb::BlobKind> kinds;
    for (size_t task = 0; task < stages_[stage].size(); ++task) {
      const pb::TaskResult& result = stages_[stage][task];
      pb::TaskSummary summary;
      ASSERT_OK(ReadMessage(*store_, result.summary(), summary));
      for (const auto& [name, bytes] : ListMutations(summary)) {
        mutations_.try_emplace(absl::StrCat(stage_name, " summary ", name), stage, task,
                               std::nullopt, bytes);
      }
      for (int index = 0; index < summary.blobs_size(); ++index) {
        const pb::Blob& blob = summary.blobs(index);
        const std::unique_ptr<Message> message = CreateBlobMessage(blob.kind());
        if (!message || blob.indexed_size() > 0 || !kinds.insert(blob.kind()).second) continue;
        const std::string content =
            store_->ReadRange(GetObjectKey(result, GetObjectName(blob)), blob.offset(), blob.size())
                .value();
        const bool is_segment = blob.record_count() > 0;
        std::string_view rest = content;
        const Record record = is_segment ? ConsumeRecord(rest).value() : Record{0, content};
        ASSERT_TRUE(message->ParseFromString(record.payload));
        for (const auto& [name, bytes] : ListMutations(*message)) {
          std::string segment;
          AppendRecord({record.key, bytes}, segment);
          mutations_.try_emplace(
              absl::StrCat(stage_name, " ", pb::BlobKind_Name(blob.kind()), " ", name), stage, task,
              index, is_segment ? segment.append(rest) : bytes);
        }
      }
    }
  }

  pb::ObjectRef AppendToObject(const std::string& key, const std::string& bytes) {
    const uint64_t offset = std::filesystem::file_size(GetPath("store") / key);
    std::ofstream(GetPath("store") / key, std::ios::app) << bytes;
    return MakeObjectRef(key, offset, bytes);
  }

  absl::Status BuildWithMutation(const OutputMutation& mutation) {
    std::vector<StageResults> stages = stages_;
    stages.resize(mutation.stage_index + 1);
    pb::TaskResult& result = stages.back()[mutation.task_index];
    std::string summary_bytes = mutation.bytes;
    if (mutation.blob_index) {
      pb::TaskSummary summary;
      RETURN_IF_ERROR(ReadMessage(*store_, result.summary(), summary));
      pb::Blob& blob = *summary.mutable_blobs(*mutation.blob_index);
      blob.set_offset(
          AppendToObject(GetObjectKey(result, GetObjectName(blob)), mutation.bytes).offset());
      blob.set_size(mutation.bytes.size());
      blob.set_checksum(HashBytes(mutation.bytes));
      summary_bytes = summary.SerializeAsString();
    }
    *result.mutable_summary() = AppendToObject(result.summary().key(), summary_bytes);
    return ContinueBuild(stages);
  }

  pb::BuildSpec spec_;
  std::vector<StageResults> stages_;
  std::vector<std::string> stage_names_;
  // A name has the stage and its repetition, the blob's kind or "summary", and the change.
  std::map<std::string, OutputMutation> mutations_;
};

TEST_F(TaskOutputMutationTest, InconsistentIndicesFailTheBuild) {
  for (const char* name : {
           "pin0 summary layout.id_bucket_count=4000000000",
           "check-space0 summary layout.query_count=4000000000",
           "train0 summary partition_count=4000000000",
           "train0 BLOB_QUERY_BLOCK filters.ranges:clear",
           "train0 BLOB_QUERY_BLOCK vectors.values=nan",
           "store-rows0 BLOB_PARTITION_SAMPLE center=nan",
           "search0 BLOB_QUERY_SUBSETS indices=1000",
           "search0 BLOB_SAMPLED_RESULTS subsets.indices=4000000000",
           "cluster0 BLOB_QUERY_MEASUREMENTS indices=4000000000",
           "cluster0 BLOB_QUERY_MEASUREMENTS list_scores=nan",
           "cluster0 BLOB_QUERY_MEASUREMENTS result_counts=1000",
           "cluster0 BLOB_MODEL primary_lists=1000",
           "cluster0 BLOB_TRIAL_ROWS rows=4000000000",
           "price0 BLOB_LIST_STATE prices=nan",
           "price0 BLOB_TRAINING_QUERIES route_partitions:clear",
           "trial0 BLOB_COPY_DEMANDS lists=1000",
           "measure0 BLOB_RECALL_SAMPLES queries.curves:clear",
           "measure0 BLOB_RECALL_SAMPLES queries.curves.features:double",
           "measure0 BLOB_RECALL_SAMPLES queries.curves.routing_losses:clear",
           "measure1 BLOB_RECALL_SAMPLES queries.vector:clear",
           "calibrate0 BLOB_CALIBRATION_STATE model.knots.k=4000000000",
           "calibrate0 BLOB_CALIBRATION_STATE query_count=1",
       }) {
    SCOPED_TRACE(name);
    EXPECT_THAT(BuildWithMutation(mutations_.at(name)),
                IsError(absl::StatusCode::kFailedPrecondition, "malformed"));
  }
}

// Takes several minutes. Run it after a change of the messages between tasks.
TEST_F(TaskOutputMutationTest, DISABLED_NoMutationAbortsTheProcess) {
  for (const auto& [name, mutation] : mutations_) {
    std::cerr << name << ": ";
    std::cerr << BuildWithMutation(mutation).code() << '\n';
  }
}

}  // namespace
}  // namespace flashvec
