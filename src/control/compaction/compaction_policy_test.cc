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
