#pragma once

#include <mutex>
#include <optional>
#include <stop_token>

#include "catalog/build_catalog.h"
#include "control/builds/remaining_time.h"
#include "util/clock.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

// The record of an unfinished build. One thread, the owner, changes and saves it, and any thread
// may read the copy that the owner last shared.
class LiveBuild {
 public:
  // `term_stop` is triggered when this controller stops being the leader.
  LiveBuild(const BuildCatalog& catalog, StoredBuild build, std::stop_token term_stop);

  // For the owner.
  pb::BuildRecord& record() { return build_.record; }
  v1::BuildInfo& info() { return *build_.record.mutable_info(); }
  bool has_lost_ownership() const { return has_lost_ownership_; }
  // Writes the record to etcd, retrying for as long as the term lasts, and then shares it. After an
  // error, which sets has_lost_ownership, the owner must abandon the build.
  absl::Status SaveChanges(const BuildChanges& changes = {});
  // Shares changes that need not be durable, such as statistics.
  void ShareChanges();

  // For any thread. Both return nullopt while the build has never been saved.
  std::optional<v1::BuildInfo> WaitUntilSaved(Duration timeout) const;
  // Returns early once the build is in a final state or `stop_token` is triggered.
  std::optional<v1::BuildInfo> WaitUntilFinal(Duration timeout,
                                              const std::stop_token& stop_token) const;

 private:
  void UpdateTotals();
  void CopyToSharedInfo();

  const BuildCatalog& catalog_;
  const std::stop_token term_stop_;
  StoredBuild build_;
  bool has_lost_ownership_ = false;
  TimePoint last_update_time_ = Clock::now();
  RemainingTimeEstimator remaining_time_;

  mutable std::mutex mutex_;
  mutable SteadyConditionVariable shared_info_changed_;
  std::optional<v1::BuildInfo> shared_info_;
};

}  // namespace flashvec
