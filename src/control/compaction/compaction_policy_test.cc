#include "control/compaction/compaction_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/compaction/write_progress.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using State = CompactionCandidate::State;

class CompactionPolicyTest : public ::testing::Test {
 protected:
  CompactionPolicyTest() { node_.set_write_memory_budget_bytes(300); }

  CompactionCandidate& AddVersion(uint64_t memory_bytes, uint64_t changed_row_count = 0) {
    v1::VersionWriteStats& stats = *node_.add_version_writes();
    stats.set_version(node_.version_writes_size());
    stats.set_memory_bytes(memory_bytes);
    stats.set_changed_row_count(changed_row_count);
    stats.set_applied_call_count(10'000);
    node_.set_write_memory_bytes(node_.write_memory_bytes() + memory_bytes);
    return candidates_[{"", stats.version()}];
  }

  std::vector<uint64_t> SelectVersions() const {
    std::vector<uint64_t> versions;
    for (const VersionKey& key : SelectCompactions({}, candidates_, {&node_, 1})) {
      versions.push_back(key.second);
    }
    return versions;
  }

  v1::NodeStats node_;
  std::map<VersionKey, CompactionCandidate> candidates_;
};

TEST_F(CompactionPolicyTest, FreesMemoryWithTheFewestCompactions) {
  AddVersion(30);
  AddVersion(60);
  EXPECT_THAT(SelectVersions(), IsEmpty());
  AddVersion(70);
  CompactionCandidate& largest = AddVersion(80);
  EXPECT_THAT(SelectVersions(), ElementsAre(4, 3));
  largest.state = State::kRunning;
  EXPECT_THAT(SelectVersions(), ElementsAre(3));
}

TEST_F(CompactionPolicyTest, AFailingCompactionReducesTheBudgetOfTheOthers) {
  AddVersion(240).state = State::kBackingOff;
  AddVersion(10);
  EXPECT_THAT(SelectVersions(), IsEmpty());
  AddVersion(15);
  EXPECT_THAT(SelectVersions(), ElementsAre(3));
}

TEST_F(CompactionPolicyTest, CompactsForManyChangedRowsOrALongLog) {
  AddVersion(1, 9'999).vector_count = 100;
  AddVersion(1, 19'999).vector_count = 200'000;
  AddVersion(1, 20'000).vector_count = 200'000;
  AddVersion(1).expired_revision_count = 10;
  AddVersion(1).expired_revision_count = 10'000;
  AddVersion(1, 20'000).is_canary = true;
  EXPECT_THAT(SelectVersions(), ElementsAre(3, 5));
}

TEST_F(CompactionPolicyTest, RefusesUpsertsOnlyForAServedVersionWhoseCompactionIsDue) {
  const auto add_version = [&](const std::string& model_tag, uint64_t vector_count,
                               uint64_t written_row_count) -> CompactionCandidate& {
    CompactionCandidate& candidate = AddVersion(1, written_row_count);
    node_.mutable_version_writes()->rbegin()->set_written_row_count(written_row_count);
    return candidate = {.vector_count = vector_count, .is_serving = true, .model_tag = model_tag};
  };
  add_version("small", 1000, 999'999);
  add_version("small and full", 1000, 1'000'000);
  add_version("large", 10'000'000, 1'999'999);
  add_version("large and full", 10'000'000, 2'000'000);
  add_version("standby", 1000, 5'000'000).is_serving = false;
  EXPECT_THAT(DescribeCompactions({}, candidates_, {&node_, 1}).upsert_refusals,
              ElementsAre(testing::Key(testing::Pair("", "large and full")),
                          testing::Key(testing::Pair("", "small and full"))));
  EXPECT_THAT(SelectVersions(), testing::IsSupersetOf({2, 4}));
  EXPECT_THAT(DescribeCompactions({.is_enabled = false}, candidates_, {&node_, 1}).upsert_refusals,
              IsEmpty());
}

TEST_F(CompactionPolicyTest, CompactsBeforeTheLimitOfOneDeltaUnderAnyBudget) {
  node_.set_write_memory_budget_bytes(uint64_t{1} << 40);
  AddVersion(uint64_t{1} << 30);
  AddVersion(uint64_t{20} << 30);
  EXPECT_THAT(SelectVersions(), ElementsAre(2));
}

TEST_F(CompactionPolicyTest, AJumpOfTheRevisionsIsNoLongLog) {
  AddVersion(1).expired_revision_count = uint64_t{1} << 50;
  node_.mutable_version_writes(0)->set_applied_call_count(2);
  EXPECT_THAT(SelectVersions(), IsEmpty());
}

TEST_F(CompactionPolicyTest, TheLagIsTheAgeOfTheOldestMissingWrite) {
  pb::IndexRecord index;
  (*index.mutable_tags())[""].set_current_version(1);
  AddVersion(1);
  node_.mutable_version_writes(0)->set_applied_revision(10);
  WriteProgress progress;
  std::vector<double> lags;
  TimePoint now;
  for (const uint64_t head_revision : {10, 10, 20, 30, 30}) {
    now += std::chrono::seconds(1);
    lags.push_back(
        progress.AddSample(index, head_revision, {&node_, 1}, now).versions.at(1).lag_seconds());
  }
  EXPECT_THAT(lags, ElementsAre(0, 0, 0, 1, 2));
}

}  // namespace
}  // namespace flashvec
