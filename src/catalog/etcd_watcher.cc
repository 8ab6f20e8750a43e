#include "catalog/etcd_watcher.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "catalog/etcd_endpoints.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace etcd = etcdserverpb;

constexpr std::chrono::milliseconds kRetryInterval(200);

EtcdUpdate ToSnapshotUpdate(EtcdRange range) {
  EtcdUpdate update{.is_snapshot = true, .revision = range.revision};
  for (EtcdEntry& entry : range.entries) update.events.push_back({.entry = std::move(entry)});
  return update;
}

EtcdUpdate ToIncrementalUpdate(etcd::WatchResponse& response, std::string_view key_prefix) {
  EtcdUpdate update;
  for (etcd::WatchResponse::Event& event : *response.mutable_events()) {
    update.revision = event.entry().mod_revision();
    update.events.push_back({.is_delete = event.type() == etcd::WatchResponse::Event::TYPE_DELETE,
                             .entry = ToEntry(std::move(*event.mutable_entry()), key_prefix)});
  }
  return update;
}

}  // namespace

EtcdWatcher::EtcdWatcher(EtcdClient& client, std::string prefix, Callback callback)
    : client_(client),
      prefix_(std::move(prefix)),
      callback_(std::move(callback)),
      thread_([this](const std::stop_token& stop_token) { WatchUntilStopped(stop_token); }) {}

void EtcdWatcher::WatchUntilStopped(const std::stop_token& stop_token) {
  absl::Status previous_status;
  do {
    const absl::Status status = DeliverSnapshotAndChanges(stop_token);
    if (status != previous_status && !stop_token.stop_requested()) {
      spdlog::warn("restarting the watch of etcd prefix '{}': {}", prefix_, status.message());
    }
    previous_status = status;
  } while (SleepUnlessStopped(kRetryInterval, stop_token));
}

absl::Status EtcdWatcher::DeliverSnapshotAndChanges(const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(EtcdRange snapshot, client_.GetPrefix(prefix_));
  etcd::WatchRequest request;
  etcd::WatchRequest::Create& create = *request.mutable_create();
  create.set_key(client_.key_prefix_ + prefix_);
  create.set_range_end(GetPrefixEnd(create.key()));
  // Starting at the snapshot's own revision, whose events are skipped below, makes a concurrent
  // compaction at the next revision cancel the watch. etcd 3.4 would otherwise omit the deletions
  // of the revision at which it compacted.
  const EtcdRevision snapshot_revision = snapshot.revision;
  create.set_start_revision(snapshot_revision);
  // Events may lag behind other responses, so they are compared only with the snapshot.
  const RevisionTracker::State state_at_snapshot{client_.GetRegressionCount(), snapshot_revision};
  callback_(ToSnapshotUpdate(std::move(snapshot)));

  EtcdEndpoints& endpoints = *client_.endpoints_;
  const EtcdMember& member = endpoints.GetPreferredMember();
  grpc::ClientContext context;
  endpoints.AddMetadata(context);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  // Other calls, such as lease refreshes, detect a hung member sooner than keepalive pings do.
  const PeriodicThread cancel_on_failover(kRetryInterval, [&] {
    if (&endpoints.GetPreferredMember() != &member) context.TryCancel();
  });

  const auto stream = member.CreateStub<etcdserverpb::Watch>().Watch(&context);
  stream->Write(request);
  etcd::WatchResponse response;
  while (stream->Read(&response) && !response.canceled()) {
    EtcdUpdate update = ToIncrementalUpdate(response, client_.key_prefix_);
    std::erase_if(update.events, [&](const EtcdEvent& event) {
      return event.entry.mod_revision <= snapshot_revision;
    });
    if (update.events.empty()) continue;
    client_.revisions_.RecordRevision(state_at_snapshot, update.revision);
    callback_(update);
  }
  context.TryCancel();
  const grpc::Status status = stream->Finish();
  if (response.canceled()) return absl::OutOfRangeError("etcd compacted the watched revision");
  if (!stop_token.stop_requested()) endpoints.ReportFailure(member);
  return absl::UnavailableError(
      absl::StrCat("etcd at ", member.address, ": ", status.error_message()));
}

}  // namespace flashvec
