#include "build/audit/answer_scoring.h"

#include <filesystem>
#include <numeric>

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "build/run_task.h"
#include "build/testing/build_fixture.h"
#include "catalog/denylist.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"
#include "writelog/log_writer.h"

namespace flashvec {
namespace {

using Ids = std::vector<uint64_t>;
using testing::ElementsAre;

Ids MakeIdRange(uint64_t first_id, size_t count) {
  Ids ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

// Row i is (min(i, 1000), 0), so ids are in the order of their distance from the origin, which is
// the query, and the last 200 rows tie.
class AnswerScoringTest : public BuildFixture {
 protected:
  AnswerScoringTest() {
    Matrix vectors(1'200, 2);
    for (size_t row = 0; row < vectors.row_count(); ++row) {
      vectors.row(row)[0] = static_cast<float>(std::min<size_t>(row, 1'000));
    }
    spec_ = MakeSpec(kL2, vectors);
    manifest_ = Build(spec_).value().manifest;
  }

  void AddAnswer(uint32_t k, const Ids& ids, const Ids& exclude_ids = {}) {
    pb::SampledAnswer& answer = *sample_.add_answers();
    answer.mutable_query()->Resize(2, 0);
    answer.set_k(k);
    answer.mutable_ids()->Add(ids.begin(), ids.end());
    answer.mutable_exclude_ids()->Add(exclude_ids.rbegin(), exclude_ids.rend());
  }

  absl::StatusOr<std::vector<double>> ScoreSample(const Ids& denied_ids = {}) {
    const pb::ObjectRef denylist =
        WriteObject(*store_, "denylist", SerializeDeniedIds(*UpdateDeniedIds({}, denied_ids, {})))
            .value();
    const auto run_stage = [&](const StagePlan& plan) -> absl::StatusOr<StageResults> {
      StageResults results;
      for (const pb::Task& task : plan.tasks) {
        const std::string prefix = absl::StrCat("audit/", plan.name, "-", task.id().index());
        ASSIGN_OR_RETURN(results.emplace_back(), RunTask(task, prefix, *store_));
      }
      return results;
    };
    ASSIGN_OR_RETURN(scores_,
                     ScoreAnswers(manifest_, denylist, sample_, *store_, "audit", run_stage));
    std::vector<double> recalls(scores_.size());
    std::ranges::transform(scores_, recalls.begin(), &AnswerScore::recall);
    return recalls;
  }

  pb::BuildSpec spec_;
  pb::VersionManifest manifest_;
  pb::AnswerSample sample_;
  std::vector<AnswerScore> scores_;
};

TEST_F(AnswerScoringTest, ScoresEachAnswerAgainstTheRowsOfItsRevision) {
  const StoredLog log(*store_, manifest_.index());
  ASSERT_TRUE(log.CreateLog().ok());
  LogWriter writer(log, /*term=*/1);
  uint64_t call_count = 0;
  const auto write_row = [&](uint64_t id, const std::vector<float>& vector) {
    pb::AppendRequest call;
    call.set_id_hash(++call_count);
    pb::WriteRecord& record = *call.mutable_record();
    record.set_kind(vector.empty() ? pb::WRITE_KIND_DELETE : pb::WRITE_KIND_UPSERT);
    record.set_model_tag(manifest_.model_tag());
    record.add_ids(id);
    record.set_dimension(vector.size());
    record.mutable_vectors()->Assign(vector.begin(), vector.end());
    EXPECT_TRUE(writer.AppendCalls({&call, 1}).front().ok());
  };
  write_row(5000, {0.5, 0});
  write_row(0, {});
  write_row(5000, {700, 0});
  write_row(900, {0.25, 0});
  const std::vector<Ids> nearest_ids = {{0, 1}, {0, 5000}, {5000, 1}, {1, 2}, {900, 1}};
  for (const size_t delay : {0, 1}) {
    for (size_t revision = delay; revision < nearest_ids.size(); ++revision) {
      AddAnswer(2, nearest_ids[revision - delay]);
      sample_.mutable_answers()->rbegin()->set_revision(revision);
    }
  }
  EXPECT_THAT(ScoreSample().value(), ElementsAre(1, 1, 1, 1, 1, 0.5, 0.5, 0.5, 0.5));
  std::string written_recalls;
  for (const AnswerScore& score : scores_) {
    absl::StrAppend(&written_recalls, score.written_hit_count, "/", score.written_neighbor_count,
                    " ");
  }
  EXPECT_EQ(written_recalls, "0/0 1/1 1/1 0/0 1/1 0/1 1/1 0/0 0/1 ");
}

TEST_F(AnswerScoringTest, ScoresEachAnswerAtItsOwnKWithoutTheInputFiles) {
  std::filesystem::remove(spec_.inputs(0));
  AddAnswer(1, {0});
  AddAnswer(1, {1});
  AddAnswer(4, {900, 3, 0, 1});
  AddAnswer(500, MakeIdRange(50, 500));
  EXPECT_THAT(ScoreSample().value(), ElementsAre(1, 0, 0.75, 0.9));
}

TEST_F(AnswerScoringTest, RemovesExcludedAndDeniedRowsFromTheExactSearch) {
  AddAnswer(2, {300, 301}, MakeIdRange(0, 300));
  AddAnswer(2, {301, 302}, MakeIdRange(0, 300));
  EXPECT_THAT(ScoreSample().value(), ElementsAre(1, 0.5));
  sample_.mutable_answers(0)->set_ids(0, 303);
  EXPECT_THAT(ScoreSample({300}).value(), ElementsAre(0.5, 1));
}

TEST_F(AnswerScoringTest, CountsTiesAtTheKthDistanceAsHits) {
  AddAnswer(3, {1'199, 1'100, 1'050}, MakeIdRange(0, 1'000));
  AddAnswer(2, {998, 1'100}, MakeIdRange(0, 998));
  EXPECT_THAT(ScoreSample().value(), ElementsAre(1, 0.5));
}

TEST_F(AnswerScoringTest, TruncatedAnswersAndUnknownIdsAreMisses) {
  AddAnswer(4, {0, 1});
  AddAnswer(4, {0, 1, 2, 5'000});
  AddAnswer(2'000, MakeIdRange(0, 1'200));
  EXPECT_THAT(ScoreSample().value(), ElementsAre(0.5, 0.75, 1));
}

TEST_F(AnswerScoringTest, ScoresAMergedAnswerAgainstAllOfItsVectors) {
  const auto add_merged_answer = [&](const Ids& ids, uint32_t k_per_vector) {
    AddAnswer(1, {0}, /*exclude_ids=*/{501});
    pb::MergedAnswer& merged = *sample_.mutable_answers()->rbegin()->mutable_merged();
    merged.set_k(ids.size());
    merged.set_k_per_vector(k_per_vector);
    merged.mutable_ids()->Add(ids.begin(), ids.end());
    for (const auto [position, last_id] : {std::pair(-3.0F, 1), std::pair(500.25F, 499)}) {
      pb::MergedAnswer::Vector& vector = *merged.add_vectors();
      for (const float component : {position, 0.0F}) vector.add_query(component);
      vector.add_last_ids(last_id);
    }
  };
  add_merged_answer({500, 499, 502, 498}, 0);
  add_merged_answer({500, 499, 0, 1}, 0);
  add_merged_answer({500, 499, 0, 1}, 2);
  add_merged_answer({500, 499, 502, 0}, 2);
  AddAnswer(1, {0});
  EXPECT_THAT(ScoreSample().value(), testing::Each(1));
  std::vector<std::optional<double>> recalls(scores_.size());
  std::ranges::transform(scores_, recalls.begin(), &AnswerScore::merged_recall);
  EXPECT_THAT(recalls, ElementsAre(1, 0.5, 1, 0.75, std::nullopt));
}

TEST_F(AnswerScoringTest, VersionWithoutStoredRowsNeedsItsInputFiles) {
  manifest_.clear_stored_rows();
  AddAnswer(2, {0, 2});
  EXPECT_THAT(ScoreSample().value(), ElementsAre(0.5));
  std::filesystem::remove(spec_.inputs(0));
  EXPECT_THAT(ScoreSample(), IsError(absl::StatusCode::kFailedPrecondition, "format 1 or 2"));
}

}  // namespace
}  // namespace flashvec
