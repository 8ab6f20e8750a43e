#include "serve/state/node_registration.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <google/protobuf/util/message_differencer.h>

#include "catalog/records.h"
#include "catalog/replication/lease_clock.h"
#include "catalog/replication/membership.h"
#include "serve/state/process_location.h"
#include "serve/state/retry_state.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr std::chrono::milliseconds kPollInterval(250);
constexpr std::chrono::seconds kReportInterval(1);
// A record that the watch has not shown after this long was lost or overwritten by a late write.
constexpr std::chrono::seconds kRewriteInterval(1);
constexpr int kMaxReplacedIncarnationCount = 32;

// Sets the fields by which other nodes order `record` after those that etcd had before.
// `previous` is this process's last record, and `registered` is etcd's, or null.
void SetOrderFields(const std::optional<pb::NodeRecord>& previous, const pb::NodeRecord* registered,
                    pb::NodeRecord& record) {
  auto& replaced = *record.mutable_replaced_incarnations();
  if (previous) {
    replaced = previous->replaced_incarnations();
  } else if (registered != nullptr) {
    replaced = registered->replaced_incarnations();
  }
  if (registered != nullptr && registered->incarnation() != record.incarnation() &&
      !HasReplaced(record, *registered)) {
    replaced.Add(registered->incarnation());
    if (replaced.size() > kMaxReplacedIncarnationCount) replaced.erase(replaced.begin());
  }
  if (!previous) return;
  record.set_change_count(previous->change_count());
  if (!MessageDifferencer::Equals(*previous, record)) {
    record.set_change_count(previous->change_count() + 1);
  }
}

}  // namespace

absl::StatusOr<Duration> CheckNodeIdIsFree(const pb::NodeRecord& identity, bool has_disk_copy,
                                           const Catalog& catalog) {
  const pb::NodeRecord* registered = catalog.FindLastProcess(identity.id());
  if (registered == nullptr || !ContainsNode(catalog.cluster->members(), identity.id())) {
    return Duration::zero();
  }
  const bool may_be_restart =
      has_disk_copy || registered->addresses().grpc() == identity.addresses().grpc();
  const bool is_restart = may_be_restart && (!registered->has_location() ||
                                             HasProcessStopped(*registered, identity.location()));
  if (is_restart || registered->is_withdrawn()) {
    return registered->is_fencing_predecessor() ? kFencingDelay : Duration::zero();
  }
  // The members that reach etcd grant no lease to the old process once they see the new record.
  const auto reaches_etcd = [&](const std::string& id) { return catalog.IsNodeRunning(id); };
  if (may_be_restart && !reaches_etcd(identity.id()) &&
      HasQuorum(*catalog.cluster, Quorum::kWrite, reaches_etcd)) {
    return kFencingDelay;
  }
  return absl::FailedPreconditionError(absl::StrCat(
      "node.id ", identity.id(), " belongs to the member at ", registered->addresses().grpc(),
      ", whose process ", registered->pid(),
      " did not shut down and may still be running; use a new id, or check that it has stopped and "
      "run `flashvec remove-node ",
      identity.id(), " --force`"));
}

NodeRegistration::NodeRegistration(EtcdClient& etcd, std::chrono::seconds lease_ttl,
                                   std::function<pb::LoadReport(Duration)> take_load_report)
    : etcd_(etcd),
      lease_ttl_(lease_ttl),
      take_load_report_(std::move(take_load_report)),
      thread_([this](const std::stop_token& stop_token) {
        RetryState retry;
        while (work_signal_.WaitForNotification(kPollInterval, stop_token)) {
          retry.RecordAttempt(AddContext(WriteChanges(), "cannot register the node"), Clock::now());
        }
      }) {}

bool NodeRegistration::SetRecord(pb::NodeRecord record, const Catalog& catalog) {
  const pb::NodeRecord* registered = catalog.FindNode(record.id());
  const std::lock_guard lock(mutex_);
  if (registered != nullptr) CheckReplacement(*registered, record);
  if (!record_) *record.mutable_replaced_incarnations() = catalog.cluster->removed_incarnations();
  SetOrderFields(record_, record_ ? registered : catalog.FindLastProcess(record.id()), record);
  record_ = record;
  is_in_catalog_ = registered != nullptr && MessageDifferencer::Equals(*registered, record) &&
                   catalog.leased_nodes.contains(record.id());
  if (!is_in_catalog_) work_signal_.Notify();
  return is_in_catalog_;
}

void NodeRegistration::CheckReplacement(const pb::NodeRecord& registered,
                                        const pb::NodeRecord& record) {
  if (!HasReplaced(registered, record)) return;
  replacement_status_.Update(absl::FailedPreconditionError(
      absl::StrCat("process ", registered.pid(), " at ", registered.addresses().grpc(),
                   " has taken over node.id ", record.id(), "; stop this process")));
}

absl::Status NodeRegistration::WriteChanges() {
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(replacement_status_);
  if (!record_) return absl::OkStatus();
  const pb::NodeRecord record = *record_;
  const bool is_in_catalog = is_in_catalog_;
  lock.unlock();

  if (lease_ == nullptr || lease_->HasExpired()) {
    written_record_.reset();
    written_report_.Clear();
    ASSIGN_OR_RETURN(lease_, EtcdLease::Grant(etcd_, lease_ttl_));
  }
  // After a partition, the watch may not have shown the replacement yet.
  if (!written_record_) {
    ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry, etcd_.Get(GetNodeKey(record.id())));
    const std::lock_guard status_lock(mutex_);
    pb::NodeRecord registered;
    if (entry && registered.ParseFromString(entry->value)) CheckReplacement(registered, record);
    RETURN_IF_ERROR(replacement_status_);
  }
  const TimePoint now = Clock::now();
  if (!written_record_ || !MessageDifferencer::Equals(*written_record_, record) ||
      (!is_in_catalog && now - record_time_ >= kRewriteInterval)) {
    written_record_.reset();
    RETURN_IF_ERROR(etcd_
                        .Commit(EtcdTransaction()
                                    .Put(GetNodeKey(record.id()), record.SerializeAsString())
                                    .Put(GetNodeLeaseKey(record.id()), "", lease_->id()))
                        .status());
    written_record_ = record;
    record_time_ = Clock::now();
  }
  if (now - report_time_ < kReportInterval) return absl::OkStatus();
  pb::LoadReport report = take_load_report_(now - std::exchange(report_time_, now));
  if (MessageDifferencer::Equals(report, written_report_)) return absl::OkStatus();
  const EtcdTransaction transaction = EtcdTransaction().Put(
      GetLoadReportKey(record.id()), report.SerializeAsString(), lease_->id());
  RETURN_IF_ERROR(etcd_.Commit(transaction).status());
  written_report_ = std::move(report);
  return absl::OkStatus();
}

}  // namespace flashvec
