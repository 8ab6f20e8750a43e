#include "serve/audit/recall_auditor.h"

#include <gmock/gmock.h>

#include "index/query/probe_model.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr uint32_t kListCount = 10;

class RecallAuditorTest : public testing::Test {
 protected:
  RecallAuditorTest() {
    manifest_.set_index("items");
    manifest_.set_version(1);
    *manifest_.mutable_probe_model() = ProbeModel::CreateFixed(4, kListCount).proto();
    pb::RecallAtK& result = *manifest_.mutable_recall_report()->add_results();
    result.set_k(10);
    result.set_recall_mean(0.9);
    result.set_deep_overlap_mean(1);
  }

  // The answer of the version's model has 8 of the 10 ids of a deeper probe.
  void Search(const v1::SearchRequest& request, const SearchOptions& options,
              SearchCallback on_done) {
    const size_t list_count = options.audit_model->GetCandidateLimit(10);
    v1::SearchResponse response;
    response.set_version(served_version_);
    for (int i = 0; i < 10; ++i) response.add_ids(list_count > kListCount ? i : i + 2);
    response.mutable_cost()->set_lists_scanned(list_count);
    response.mutable_cost()->set_drive_bytes_read(1000);
    searched_values_.push_back(request.query(0));
    ++search_count_;
    on_done(&response);
  }

  void StartAuditor(uint32_t queries_per_audit, double drive_bytes_per_second = 1e12,
                    Duration sample_interval = Duration::zero()) {
    auditor_.emplace(RecallAuditOptions{.sample_interval = sample_interval,
                                        .queries_per_audit = queries_per_audit,
                                        .window_audit_count = 4},
                     drive_bytes_per_second, std::bind_front(&RecallAuditorTest::Search, this));
  }

  void ObserveQuery(float value) {
    v1::SearchRequest request;
    request.set_k(10);
    request.add_query(value);
    auditor_->ObserveQuery(manifest_, request);
  }

  template <typename Predicate>
  void ObserveNewQueriesUntil(Predicate is_done) {
    const TimePoint deadline = Clock::now() + std::chrono::minutes(1);
    while (!is_done()) {
      ASSERT_LT(Clock::now(), deadline);
      ObserveQuery(static_cast<float>(++observed_count_));
      std::this_thread::yield();
    }
  }

  pb::VersionManifest manifest_;
  std::atomic<uint64_t> served_version_ = 1;
  std::atomic<size_t> search_count_ = 0;
  // Written by the auditor's thread, so read it only after Stop.
  std::vector<float> searched_values_;
  size_t observed_count_ = 0;
  std::optional<RecallAuditor> auditor_;
};

TEST_F(RecallAuditorTest, EstimatesRecallOverAWindowOfTheServedVersion) {
  StartAuditor(5);
  ObserveNewQueriesUntil([&] { return search_count_ >= 20; });
  std::vector<v1::RecallAudit> audits = auditor_->GetAudits();
  ASSERT_EQ(audits.size(), 1U);
  EXPECT_EQ(audits[0].index(), "items");
  EXPECT_EQ(audits[0].query_count(), 4U);
  EXPECT_NEAR(audits[0].recall_mean(), 0.9 - 1.5 * 0.2, 1e-9);

  // The searches are still answered from version 1, so they say nothing about version 2.
  manifest_.set_version(2);
  const size_t search_count = search_count_;
  ObserveNewQueriesUntil([&] { return search_count_ >= search_count + 20; });
  EXPECT_TRUE(auditor_->GetAudits().empty());
  served_version_ = 2;
  ObserveNewQueriesUntil([&] { return !(audits = auditor_->GetAudits()).empty(); });
  EXPECT_EQ(audits[0].version(), 2U);
}

TEST_F(RecallAuditorTest, ChoosesQueriesByCountAndNotByTime) {
  StartAuditor(7, /*drive_bytes_per_second=*/1e12, /*sample_interval=*/std::chrono::hours(1));
  ObserveNewQueriesUntil([&] { return search_count_ >= 20; });
  auditor_->Stop();
  for (const float value : searched_values_) EXPECT_EQ(static_cast<int64_t>(value) % 7, 0);
}

TEST_F(RecallAuditorTest, StaysWithinItsShareOfTheDrives) {
  StartAuditor(1, /*drive_bytes_per_second=*/1);
  ObserveNewQueriesUntil(
      [&] { return !auditor_->GetAudits().empty() && observed_count_ > 10'000; });
  auditor_->Stop();
  EXPECT_EQ(search_count_, 2U);
}

TEST_F(RecallAuditorTest, KeepsASampleForEachModelTagWithAuditsOff) {
  StartAuditor(0);
  pb::GetLiveQueriesRequest request;
  request.set_index("items");
  request.set_max_query_count(10);
  // ObserveQuery drops a query while the auditor's thread holds the lock, as it does when it
  // starts.
  const auto observe_until_sampled = [&](const std::string& model_tag, float value) {
    manifest_.set_model_tag(model_tag);
    request.set_model_tag(model_tag);
    return WaitUntil([&] {
      ObserveQuery(value);
      return !auditor_->GetLiveQueries(request).values().empty();
    });
  };
  ASSERT_TRUE(observe_until_sampled("", 1));
  ASSERT_TRUE(observe_until_sampled("new", 2));
  request.set_model_tag("");
  EXPECT_THAT(auditor_->GetLiveQueries(request).values(), testing::ElementsAre(1));
  request.set_model_tag("new");
  EXPECT_THAT(auditor_->GetLiveQueries(request).values(), testing::ElementsAre(2));
  request.set_model_tag("unknown");
  EXPECT_TRUE(auditor_->GetLiveQueries(request).values().empty());
  auditor_->Stop();
  EXPECT_EQ(search_count_, 0U);
}

}  // namespace
}  // namespace flashvec
