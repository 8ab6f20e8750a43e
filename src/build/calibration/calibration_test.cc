#include "build/calibration/calibration.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "build/testing/build_fixture.h"
#include "dataset/generator.h"
#include "index/kernels/exact_search.h"
#include "index/query/recall_scorer.h"
#include "storage/objects/store_index_source.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr size_t kVectorCount = 6000;
constexpr size_t kQueryCount = 600;

class CalibrationTest : public BuildFixture {
 protected:
  void BuildIndex(MatrixView vectors, Matrix queries) {
    ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(MakeSpec(kL2, vectors)));
    manifest_ = build.manifest;
    ASSERT_OK_AND_ASSIGN(source_, StoreIndexSource::Open(*store_, manifest_));
    queries_ = std::move(queries);
    promise_.set_target(0.9);
    promise_.set_min_k(50);
    promise_.set_max_k(200);
    ground_truth_ = SearchExactly(kL2, vectors, queries_, promise_.max_k(), kMaxTieCount);
  }

  // The first kQueryCount queries are for calibration, and as many more are unseen.
  void BuildGeneratedIndex() {
    const EmbeddingGenerator generator = EmbeddingGenerator::Create({.dimension = 24}).value();
    BuildIndex(generator.GenerateItems(0, kVectorCount),
               generator.GenerateQueries(0, 2 * kQueryCount));
  }

  absl::StatusOr<pb::CalibrationState> RunRound(const pb::CalibrationState& state,
                                                LocalSearcher& searcher, size_t block_size) const {
    std::vector<pb::CalibrationSamples> blocks;
    for (size_t offset = 0; offset < state.query_count(); offset += block_size) {
      const size_t first = state.first_query() + offset;
      const CalibrationQueries queries{first, queries_.view().SliceRows(first, block_size),
                                       std::span(ground_truth_).subspan(first, block_size)};
      ASSIGN_OR_RETURN(blocks.emplace_back(),
                       MeasureCalibrationQueries(state, searcher, queries, {}));
    }
    return FinishCalibrationRound(state, blocks);
  }

  absl::StatusOr<pb::CalibrationState> RunUntilRound(pb::CalibrationRound round,
                                                     size_t block_size = kCalibrationBlockSize) {
    LocalSearcher searcher = source_->CreateSearcher();
    pb::CalibrationState state =
        StartCalibration(promise_, kL2, pb::QUERY_SOURCE_FILE, kQueryCount, kVectorCount);
    while (state.round() != round) {
      ASSIGN_OR_RETURN(state, RunRound(state, searcher, block_size));
    }
    return state;
  }

  pb::VersionManifest manifest_;
  std::unique_ptr<StoreIndexSource> source_;
  Matrix queries_;
  pb::RecallPromise promise_;
  GroundTruth ground_truth_;
};

TEST_F(CalibrationTest, ReachesEachTargetOnUnseenQueriesBetweenKnots) {
  constexpr size_t kK = 137;
  ASSERT_NO_FATAL_FAILURE(BuildGeneratedIndex());
  LocalSearcher searcher = source_->CreateSearcher();
  double previous_list_count = 0;
  for (const double target : {0.8, 0.95, 0.99}) {
    promise_.set_target(target);
    ASSERT_OK_AND_ASSIGN(const auto state, RunUntilRound(pb::CALIBRATION_ROUND_DONE));
    ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(state.model()));
    SampleMoments recalls;
    SampleMoments list_counts;
    for (size_t i = kQueryCount; i < 2 * kQueryCount; ++i) {
      ASSERT_OK_AND_ASSIGN(const LocalAnswer answer, searcher.Search(model, {queries_.row(i), kK}));
      recalls.AddValue(RecallScorer(ground_truth_[i]).ComputeRecall(answer.ids, kK));
      list_counts.AddValue(static_cast<double>(answer.scanned_list_count));
    }
    EXPECT_GE(recalls.GetMean(), target);
    EXPECT_GT(list_counts.GetMean(), previous_list_count);
    previous_list_count = list_counts.GetMean();
  }
}

TEST_F(CalibrationTest, QueriesUnlikeTheSampleGetMoreListsInTheFirstBatch) {
  ASSERT_NO_FATAL_FAILURE(BuildGeneratedIndex());
  ASSERT_OK_AND_ASSIGN(const auto state, RunUntilRound(pb::CALIBRATION_ROUND_DONE));
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(state.model()));
  LocalSearcher searcher = source_->CreateSearcher();
  size_t repeated_search_count = 0;
  for (size_t i = kQueryCount; i < 2 * kQueryCount; ++i) {
    ASSERT_OK_AND_ASSIGN(const LocalAnswer usual, searcher.Search(model, {queries_.row(i), 100}));
    EXPECT_EQ(usual.scan_step_count, 1);
    for (float& value : queries_.row(i)) value += 1;
    ASSERT_OK_AND_ASSIGN(const LocalAnswer outlier, searcher.Search(model, {queries_.row(i), 100}));
    ASSERT_OK_AND_ASSIGN(
        const LocalAnswer predicted,
        searcher.Search(model, {.vector = queries_.row(i), .k = 100, .fixed_probe_k = 100}));
    EXPECT_GE(outlier.scanned_list_count, 2 * predicted.scanned_list_count);
    repeated_search_count += outlier.scan_step_count - 1;
  }
  EXPECT_LE(repeated_search_count, kQueryCount / 40);
}

TEST(CalibrationQueryCountTest, HighTargetAtASmallKGetsMoreQueriesInASmallIndex) {
  const auto count_exclusion_queries = [](double target) {
    pb::RecallPromise promise;
    promise.set_target(target);
    promise.set_min_k(1);
    const size_t query_count = GetCalibrationQueryCount(promise, 2000);
    return GetRoundQueries(promise, pb::CALIBRATION_ROUND_EXCLUSIONS, query_count, 2000).size();
  };
  EXPECT_EQ(count_exclusion_queries(0.9), 100);
  EXPECT_EQ(count_exclusion_queries(0.98), 400);
}

TEST_F(CalibrationTest, DoesNotDependOnTheDivisionIntoBlocks) {
  ASSERT_NO_FATAL_FAILURE(BuildGeneratedIndex());
  ASSERT_OK_AND_ASSIGN(const auto first, RunUntilRound(pb::CALIBRATION_ROUND_DONE, 100));
  ASSERT_OK_AND_ASSIGN(const auto second, RunUntilRound(pb::CALIBRATION_ROUND_DONE, 25));
  EXPECT_EQ(first.SerializeAsString(), second.SerializeAsString());
  EXPECT_EQ(first.report().query_count(), 100U);
}

TEST_F(CalibrationTest, ResumedScanGivesTheAnswerOfANewScan) {
  ASSERT_NO_FATAL_FAILURE(BuildGeneratedIndex());
  LocalSearcher searcher = source_->CreateSearcher();
  ASSERT_OK_AND_ASSIGN(const auto candidates,
                       searcher.FindCandidates(ProbeModel::CreateFixed(100, 20), queries_.row(0)));
  for (const auto& [row, k, list_count] : std::vector<std::array<size_t, 3>>{
           {0, 50, 2}, {0, 50, 9}, {0, 50, 9}, {0, 50, 3}, {0, 99, 4}, {1, 99, 20}}) {
    const QuerySpec query{queries_.row(row), k};
    const auto lists = std::span(candidates).first(list_count);
    ASSERT_OK_AND_ASSIGN(const LocalAnswer answer, searcher.SearchLists(query, lists));
    ASSERT_OK_AND_ASSIGN(const LocalAnswer expected,
                         source_->CreateSearcher().SearchLists(query, lists));
    EXPECT_EQ(answer.ids, expected.ids);
    EXPECT_EQ(answer.distances, expected.distances);
  }
}

TEST_F(CalibrationTest, GateRefusesDamagedLists) {
  ASSERT_NO_FATAL_FAILURE(BuildGeneratedIndex());
  ASSERT_OK_AND_ASSIGN(const auto state, RunUntilRound(pb::CALIBRATION_ROUND_GATE));
  // Every fifth id has another vector than the one that the ground truth was computed from.
  const EmbeddingGenerator generator = EmbeddingGenerator::Create({.dimension = 24}).value();
  Matrix vectors = generator.GenerateItems(0, kVectorCount);
  for (size_t row = 0; row < kVectorCount; row += 5) std::ranges::reverse(vectors.row(row));
  pb::BuildSpec spec = MakeSpec(kL2, vectors);
  spec.set_object_prefix("damaged");
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, build.manifest));
  LocalSearcher searcher = source->CreateSearcher();
  EXPECT_THAT(RunRound(state, searcher, kCalibrationBlockSize),
              IsError(absl::StatusCode::kFailedPrecondition, "fails the recall gate at k=50"));
}

TEST_F(CalibrationTest, AcceptsThousandsOfTies) {
  // Each of three vectors has 2,000 copies.
  const Matrix distinct_vectors = MakeGaussianMatrix(3, 8);
  Matrix vectors(0, 8);
  for (size_t row = 0; row < kVectorCount; ++row) vectors.AppendRow(distinct_vectors.row(row % 3));
  ASSERT_NO_FATAL_FAILURE(BuildIndex(vectors, MakeGaussianMatrix(kQueryCount, 8, 2)));
  ASSERT_OK_AND_ASSIGN(const auto state, RunUntilRound(pb::CALIBRATION_ROUND_DONE));
  for (const pb::RecallAtK& result : state.report().results()) EXPECT_LT(result.reads_mean(), 20);
}

TEST(RecallPromiseTest, RejectsValuesOutsideTheSupportedRanges) {
  const auto validate = [](double target, double quantile, uint32_t min_k, uint32_t max_k) {
    pb::RecallPromise promise;
    promise.set_target(target);
    promise.set_quantile(quantile);
    promise.set_min_k(min_k);
    promise.set_max_k(max_k);
    return ValidateRecallPromise(promise);
  };
  const auto is_invalid = [](const char* text) {
    return IsError(absl::StatusCode::kInvalidArgument, text);
  };
  EXPECT_OK(validate(0.5, 0, 1, 1));
  EXPECT_OK(validate(0.99, 0.99, 1, kMaxK));
  EXPECT_THAT(validate(1, 0, 1, 10), is_invalid("the recall target is 1"));
  EXPECT_THAT(validate(NAN, 0, 1, 10), is_invalid("the recall target is nan"));
  EXPECT_THAT(validate(0.9, 1, 1, 10), is_invalid("the recall quantile is 1"));
  EXPECT_THAT(validate(0.9, 0, 0, 10), is_invalid("the k range is 0:10"));
  EXPECT_THAT(validate(0.9, 0, 11, 10), is_invalid("the k range is 11:10"));
}

}  // namespace
}  // namespace flashvec
