#include "serve/state/node_registration.h"

#include <utility>

#include <google/protobuf/util/message_differencer.h>

#include "catalog/records.h"
#include "catalog/replication/process_succession.h"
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

NodeRegistration::NodeRegistration(EtcdClient& etcd, std::chrono::seconds lease_ttl,
                                   std::function<pb::LoadReport(Duration)> take_load_report,
                                   std::function<bool()> observe_full_etcd,
                                   std::function<void(const pb::NodeRecord&)> on_full_etcd)
    : etcd_(etcd),
      lease_ttl_(lease_ttl),
      take_load_report_(std::move(take_load_report)),
      observe_full_etcd_(std::move(observe_full_etcd)),
      on_full_etcd_(std::move(on_full_etcd)),
      thread_([this](const std::stop_token& stop_token) {
        RetryState retry;
        while (work_signal_.WaitForNotification(kPollInterval, stop_token)) {
          const absl::Status status = WriteChanges();
          // After ABORTED, the watch delivers the newer record.
          if (absl::IsAborted(status)) continue;
          retry.RecordAttempt(AddContext(status, "cannot register the node"), Clock::now());
          if (IsEtcdFull(status)) ClaimWithoutSpace().IgnoreError();
        }
      }) {}

bool NodeRegistration::SetRecord(pb::NodeRecord record, const Catalog& catalog) {
  const pb::NodeRecord* registered = catalog.FindNode(record.id());
  const std::lock_guard lock(mutex_);
  SetOrderFields(record_, registered, record);
  is_suspended_ = false;
  is_claim_registered_ = registered != nullptr &&
                         registered->incarnation() == record.incarnation() &&
                         ClaimsVoteOf(*registered, record.predecessor_incarnation());
  mod_revision_ = registered == nullptr ? 0 : catalog.nodes.at(record.id()).mod_revision;
  record_ = record;
  is_in_catalog_ = registered != nullptr && MessageDifferencer::Equals(*registered, record) &&
                   catalog.leased_nodes.contains(record.id());
  if (!is_in_catalog_) work_signal_.Notify();
  return is_in_catalog_;
}

void NodeRegistration::Suspend() {
  const std::lock_guard lock(mutex_);
  is_suspended_ = true;
}

// A full etcd accepts deletions. The predecessor's record would show that the member has stopped,
// and its absence shows the claim; see Catalog::HasUnrecordedRestart.
absl::Status NodeRegistration::ClaimWithoutSpace() {
  std::unique_lock lock(mutex_);
  if (!record_ || !record_->has_predecessor_incarnation()) return absl::OkStatus();
  const pb::NodeRecord record = *record_;
  const bool must_delete = !is_claim_registered_;
  lock.unlock();
  if (!observe_full_etcd_()) return absl::OkStatus();
  if (must_delete) RETURN_IF_ERROR(etcd_.DeleteKey(GetNodeKey(record.id())));
  on_full_etcd_(record);
  return absl::OkStatus();
}

absl::Status NodeRegistration::WriteChanges() {
  std::unique_lock lock(mutex_);
  if (is_suspended_ || !record_) {
    lock.unlock();
    lease_ = nullptr;
    return absl::OkStatus();
  }
  const EtcdRevision mod_revision = mod_revision_;
  const pb::NodeRecord record = *record_;
  const bool is_in_catalog = is_in_catalog_;
  lock.unlock();

  if (lease_ == nullptr || lease_->HasExpired()) {
    written_record_.reset();
    written_report_.Clear();
    ASSIGN_OR_RETURN(lease_, EtcdLease::Grant(etcd_, lease_ttl_));
  }
  const TimePoint now = Clock::now();
  if (!written_record_ || !MessageDifferencer::Equals(*written_record_, record) ||
      (!is_in_catalog && now - record_time_ >= kRewriteInterval)) {
    EtcdTransaction transaction;
    // The watch may not have shown another process's record yet.
    if (!written_record_) transaction.IfModRevision(GetNodeKey(record.id()), mod_revision);
    transaction.Put(GetNodeKey(record.id()), record.SerializeAsString())
        .Put(GetRegistrationKey(record.id()), "")
        .Put(GetNodeLeaseKey(record.id()), "", lease_->id());
    written_record_.reset();
    RETURN_IF_ERROR(etcd_.Commit(transaction).status());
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
