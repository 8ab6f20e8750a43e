#include "bench/live_row_scorer.h"

#include <gmock/gmock.h>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {
namespace {

constexpr size_t kBaseDepth = 4;

// Rows have one component. The query is 0, and the base row with id i is at i, from 1 on.
class LiveRowScorerTest : public testing::Test {
 protected:
  void CreateScorer(CodeFilter filter = {}) {
    scorer_.emplace(WriteSchema{.dimension = 1, .attributes = {{"active"}}}, std::move(filter),
                    [](uint64_t) { return false; });
  }

  static std::string MakeTuple(bool is_active) {
    std::string tuple;
    EXPECT_TRUE(AppendKey(MakeBooleanKey(is_active), tuple).ok());
    return tuple;
  }

  void ApplyWrite(pb::WriteKind kind, uint64_t id, float position = 0, bool is_active = true) {
    ProjectedWrite write{.revision = ++revision_, .kind = kind, .ids = {id}};
    if (kind == pb::WRITE_KIND_UPSERT) write.vectors = {position};
    if (kind != pb::WRITE_KIND_DELETE) {
      write.columns = {0};
      write.tuples = MakeTuple(is_active);
    }
    scorer_->ApplyWrite(write);
  }

  void SearchBaseRows() {
    std::vector<ExactNeighbor> neighbors;
    for (uint64_t id = 1; neighbors.size() < kBaseDepth; ++id) {
      if (scorer_->IsBaseRowEligible(id, MakeTuple(true))) neighbors.emplace_back(id * id, id);
    }
    scorer_->SetBaseNeighbors(Matrix(1, 1), {neighbors}, kBaseDepth);
  }

  LiveRecalls ScoreAnswer(uint64_t revision, std::vector<uint64_t> ids) const {
    const KeptAnswer answer{.k = 2, .ids = std::move(ids), .revision = revision};
    return scorer_->ScoreAnswers({&answer, 1}, pb::Codec(), /*thread_count=*/2);
  }

  double ComputeRecall(uint64_t revision, std::vector<uint64_t> ids) const {
    return ScoreAnswer(revision, std::move(ids)).recalls.at(0).recall;
  }

 private:
  std::optional<LiveRowScorer> scorer_;
  uint64_t revision_ = 0;
};

TEST_F(LiveRowScorerTest, ScoresEachAnswerAtItsRevision) {
  CreateScorer();
  SearchBaseRows();
  ApplyWrite(pb::WRITE_KIND_UPSERT, 100, 0.5);
  ApplyWrite(pb::WRITE_KIND_UPSERT, 1, 50);
  ApplyWrite(pb::WRITE_KIND_DELETE, 100);
  EXPECT_EQ(ComputeRecall(0, {1, 2}), 1);
  EXPECT_EQ(ComputeRecall(1, {1, 2}), 0.5);
  EXPECT_EQ(ComputeRecall(1, {100, 1}), 1);
  EXPECT_EQ(ComputeRecall(2, {100, 1}), 0.5);
  EXPECT_EQ(ComputeRecall(3, {100, 1}), 0);
  EXPECT_EQ(ComputeRecall(3, {2, 3}), 1);

  EXPECT_EQ(ScoreAnswer(0, {1, 2}).written_neighbor_count, 0U);
  EXPECT_EQ(ScoreAnswer(1, {1, 2}).written_neighbor_count, 1U);
  EXPECT_EQ(ScoreAnswer(1, {1, 2}).written_hit_count, 0U);
  EXPECT_EQ(ScoreAnswer(1, {100, 2}).written_hit_count, 1U);
}

TEST_F(LiveRowScorerTest, OmitsAnAnswerBeyondTheBaseDepth) {
  CreateScorer();
  SearchBaseRows();
  for (const uint64_t id : {1, 2, 3}) ApplyWrite(pb::WRITE_KIND_UPSERT, id, 50);
  EXPECT_EQ(ComputeRecall(2, {3, 4}), 1);
  EXPECT_THAT(ScoreAnswer(3, {4, 5}).recalls, testing::IsEmpty());
}

TEST_F(LiveRowScorerTest, FilterSeesUpdates) {
  DictionaryBuilder dictionary("active");
  ASSERT_TRUE(dictionary.AddKey(MakeBooleanKey(true)).ok());
  AttributeColumns columns;
  *columns.Add() = dictionary.BuildColumn().value();
  v1::Filter filter;
  v1::FilterCondition& condition = *filter.add_conditions();
  condition.set_attribute("active");
  condition.set_op(v1::FILTER_OPERATOR_EQ);
  condition.add_values()->set_bool_value(true);
  CreateScorer(CodeFilter::Compile(columns, filter).value());

  ApplyWrite(pb::WRITE_KIND_UPDATE, 1, 0, /*is_active=*/false);
  SearchBaseRows();
  ApplyWrite(pb::WRITE_KIND_UPSERT, 100, 0.5, /*is_active=*/false);
  ApplyWrite(pb::WRITE_KIND_UPDATE, 100);
  ApplyWrite(pb::WRITE_KIND_UPDATE, 1);
  EXPECT_THAT(ScoreAnswer(0, {1, 2}).recalls, testing::IsEmpty());
  EXPECT_EQ(ComputeRecall(2, {2, 3}), 1);
  EXPECT_EQ(ComputeRecall(3, {100, 2}), 1);
  EXPECT_THAT(ScoreAnswer(4, {100, 1}).recalls, testing::IsEmpty());
}

}  // namespace
}  // namespace flashvec
