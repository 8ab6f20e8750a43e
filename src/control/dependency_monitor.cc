#include "control/dependency_monitor.h"

#include <array>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::array kMinEtcdVersion = {3, 5, 13};
constexpr std::chrono::seconds kCheckInterval(60);
constexpr std::chrono::seconds kRetryInterval(2);

absl::StatusOr<std::string> CheckEtcdVersions(const EtcdClient& etcd) {
  std::map<std::string, std::string> versions = etcd.ReadMemberVersions();
  if (versions.empty()) return absl::UnavailableError("no etcd member has reported its version");
  std::erase_if(versions, [](const auto& entry) { return IsSupportedEtcdVersion(entry.second); });
  if (versions.empty()) return "";
  return absl::StrFormat(
      "etcd at %s, which can lose writes or revoke leases; use %s or later in production",
      absl::StrJoin(versions, " and at ", absl::PairFormatter(" is version ")),
      absl::StrJoin(kMinEtcdVersion, "."));
}

absl::StatusOr<std::string> CheckBucketVersioning(ObjectStore& store) {
  ASSIGN_OR_RETURN(const std::vector<std::string> actions, store.ListMissingLifecycleActions());
  if (actions.empty()) return "";
  return "the bucket of store.uri has versioning, so deleted objects take space and slow down "
         "listings; add a lifecycle rule for the whole store with " +
         absl::StrJoin(actions, " and ");
}

}  // namespace

bool IsSupportedEtcdVersion(std::string_view version) {
  const std::vector<std::string_view> fields = absl::StrSplit(version, absl::ByAnyChar(".-+"));
  std::array<int, kMinEtcdVersion.size()> numbers{};
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (i == fields.size() || !absl::SimpleAtoi(fields[i], &numbers[i])) return false;
  }
  return numbers >= kMinEtcdVersion;
}

DependencyMonitor::DependencyMonitor(EtcdClient& etcd, ObjectStore& store,
                                     Duration etcd_history_retention)
    : etcd_(etcd), etcd_history_retention_(etcd_history_retention) {
  StartCheck(kCheckInterval, [&etcd] { return CheckEtcdVersions(etcd); });
  StartCheck(kRetryInterval, [this] { return CheckEtcdHistory(); });
  StartCheck(kCheckInterval, [&store] { return CheckBucketVersioning(store); });
}

std::vector<std::string> DependencyMonitor::GetWarnings() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> warnings;
  for (const auto& [index, warning] : warnings_) {
    if (!warning.empty()) warnings.push_back(warning);
  }
  return warnings;
}

void DependencyMonitor::StartCheck(Duration interval, std::function<CheckResult()> check) {
  threads_.emplace_back([this, interval, check = std::move(check),
                         index = threads_.size()](const std::stop_token& stop_token) {
    CheckResult warning;
    do {
      warning = check();
      const std::lock_guard lock(mutex_);
      if (warning.ok() && std::exchange(warnings_[index], *warning) != *warning &&
          !warning->empty()) {
        spdlog::warn("{}", *warning);
      }
    } while (SleepUnlessStopped(warning.ok() ? interval : kRetryInterval, stop_token));
  });
}

DependencyMonitor::CheckResult DependencyMonitor::CheckEtcdHistory() {
  if (old_revision_ > 0) {
    if (Clock::now() - old_revision_time_ < etcd_history_retention_) return "";
    absl::Status status = etcd_.ReadAtRevision(old_revision_).status();
    if (status.ok()) {
      return absl::StrFormat(
          "etcd has kept its history for over controller.etcd_history_retention_s = %g and may "
          "exhaust its space quota; set its auto-compaction-retention",
          ToSeconds(etcd_history_retention_));
    }
    if (!absl::IsOutOfRange(status)) return status;
  }
  ASSIGN_OR_RETURN(const EtcdRevision current_revision, etcd_.ReadAtRevision(0));
  old_revision_ = current_revision - 1;
  old_revision_time_ = Clock::now();
  return "";
}

}  // namespace flashvec
