#include "serve/state/node_state.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <mutex>
#include <numeric>
#include <system_error>
#include <thread>
#include <utility>

#include <absl/strings/str_format.h>
#include <absl/synchronization/notification.h>
#include <spdlog/spdlog.h>

#include "catalog/catalog.h"
#include "catalog/denylist_record.h"
#include "catalog/replication/process_location.h"
#include "index/id_index/id_pages.h"
#include "serve/state/delta_assignment.h"
#include "serve/state/drive_monitor.h"
#include "serve/state/idle_priority.h"
#include "serve/state/node_catalog.h"
#include "serve/state/node_registration.h"
#include "serve/state/peer_probe.h"
#include "serve/state/readiness_tracker.h"
#include "serve/state/view_builder.h"
#include "storage/drives/drive.h"
#include "storage/objects/version_files.h"
#include "util/name.h"
#include "util/periodic_thread.h"
#include "util/random_id.h"
#include "util/release.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kDriveSampleInterval(250);
constexpr std::chrono::seconds kCapacitySampleInterval(1);
// A smaller relative change of the capacity is not worth a write to etcd.
constexpr double kMinCapacityChange = 1.0 / 16;
constexpr std::chrono::milliseconds kViewReleaseInterval(100);
constexpr std::chrono::milliseconds kLeasePollInterval(50);
constexpr int kRefreshIntervalFactor = 10;
constexpr std::chrono::milliseconds kMaxRefreshDelay(500);
constexpr absl::Duration kWithdrawalTimeout = absl::Seconds(2);
// Other nodes learn of a withdrawal at about the same time as this one; this covers the spread.
constexpr std::chrono::milliseconds kWithdrawalMargin(200);
// A lack of space can last for the grace period of the shards that the new ones replace.
constexpr std::chrono::seconds kPersistentFailureMargin(2);

pb::NodeRecord CreateIdentity(const NodeStateOptions& options,
                              const FileDescriptor& directory_lock) {
  pb::NodeRecord record;
  record.set_id(options.node_id);
  record.set_zone(options.zone);
  record.set_pid(getpid());
  record.set_max_format_version(kFormatVersion);
  record.set_release(GetRelease());
  record.set_incarnation(GenerateRandomId());
  *record.mutable_addresses() = options.addresses;
  *record.mutable_location() = GetProcessLocation(directory_lock);
  return record;
}

// The watcher and the loaders only signal a change. One thread, which never waits for I/O, turns
// their state into the view and the node record, so a pointer switch is applied at once.
class CatalogNodeState final : public NodeState {
 public:
  CatalogNodeState(NodeStateOptions options, const Security& security, EtcdClient& etcd,
                   ObjectStore& store, DriveArray& drives)
      : options_(std::move(options)),
        directory_lock_(LockDirectory(options_.state_directory)),
        identity_(CreateIdentity(options_, directory_lock_)),
        drives_(drives),
        delta_loader_(options_.log_follower, options_.write_memory_bytes,
                      [this] { change_signal_.Notify(); }),
        view_(std::make_shared<const ServingView>(
            ServingView{.members = {{.id = options_.node_id}}})),
        usable_capacities_(drives.MeasureUsableCapacities()),
        node_catalog_(identity_, options_.state_directory, security, store, change_signal_),
        denylist_loader_(
            [this](const pb::ObjectRef& ref) { return node_catalog_.LoadDenylist(ref); },
            Duration::zero(), change_signal_),
        version_loader_(
            [&store, &drives,
             routers = std::make_shared<SharedRouters>()](const pb::ObjectRef& ref) {
              return RunBehindQueries(drives,
                                      [&] { return VersionData::Load(store, ref, routers.get()); });
            },
            options_.unload_grace_period, change_signal_),
        shard_loader_(
            {options_.state_directory, options_.unload_grace_period, options_.loader_thread_count},
            store, drives, change_signal_),
        peer_probe_(identity_, security, change_signal_),
        registration_(
            etcd, options_.lease_ttl,
            [this](Duration interval) { return TakeLoadReport(interval); },
            [this] { return node_catalog_.ObserveFullEtcd(); },
            [this](const pb::NodeRecord& record) { node_catalog_.SkipRegistration(record); }),
        watcher_(WatchCatalog(etcd, [this](const Catalog& catalog) { AcceptCatalog(catalog); })),
        drive_monitor_thread_(kDriveSampleInterval, [this] { SampleDrives(); }),
        capacity_thread_(kCapacitySampleInterval, [this] { SampleCapacities(); }),
        view_release_thread_(kViewReleaseInterval, [this] { ReleaseUnusedViews(); }),
        lease_poll_thread_(
            kLeasePollInterval,
            [this] {
              const std::shared_ptr<const ServingView> view = GetView();
              if (view->lease->IsValid() != was_lease_valid_ || HasFreshnessChanged(*view)) {
                change_signal_.Notify();
              }
            }),
        refresh_thread_([this](const std::stop_token& stop_token) { RunRefreshes(stop_token); }) {}

  std::shared_ptr<const ServingView> GetView() const override {
    const std::lock_guard lock(mutex_);
    return view_;
  }

  NodeCatalog& GetCatalog() override { return node_catalog_; }

  void ReportDamagedList(const VersionData& version, ListId list_id) override {
    if (list_id.partition >= version.shard_map().partition_count()) {
      const uint32_t shard = GetBucketShard(version.manifest(), list_id.partition);
      return shard_loader_.ReportDamagedList(version.shard_ids()[shard], list_id);
    }
    // A repair verifies the list first, so it leaves the intact copies of other shards alone.
    for (const PartitionCopy& copy : version.shard_map().GetCopies(list_id.partition)) {
      shard_loader_.ReportDamagedList(version.shard_ids()[copy.shard], list_id);
    }
  }

  void AddDriveStats(v1::NodeStats& stats) const override {
    AddDeltaStats(*GetView(), stats);
    stats.set_write_memory_bytes(delta_loader_.GetMemoryBytes());
    stats.set_write_memory_budget_bytes(options_.write_memory_bytes);
    const std::vector<DriveAllocation> allocations = shard_loader_.GetDriveAllocations();
    auto& event_counts = *stats.mutable_event_counts();
    for (const DriveStatistics& source : drives_.GetStatistics()) {
      const DriveAllocation& allocation = allocations[stats.drives_size()];
      v1::DriveStats& drive = *stats.add_drives();
      drive.set_read_count(source.read_count);
      drive.set_bytes_read(source.bytes_read);
      drive.set_bytes_written(source.bytes_written);
      drive.set_busy_seconds(ToSeconds(source.busy_time));
      drive.set_allocated_bytes(allocation.allocated_bytes);
      drive.set_allocated_extent_count(allocation.stripe_count);
      event_counts["coalesced_reads"] += source.coalesced_read_count;
      event_counts["dropped_reads"] += source.dropped_read_count;
      event_counts["drive_errors"] += source.error_count;
    }
    const std::lock_guard lock(mutex_);
    for (const int index : failed_drives_) stats.mutable_drives(index)->set_failed(true);
  }

  void Withdraw() override {
    std::unique_lock lock(mutex_);
    is_withdrawing_ = true;
    change_signal_.Notify();
    if (!latest_catalog_) return;
    lock.unlock();
    withdrawal_registered_.WaitForNotificationWithTimeout(kWithdrawalTimeout);
    std::this_thread::sleep_for(kWithdrawalMargin);
    has_withdrawn_ = true;
    change_signal_.Notify();
  }

 private:
  void AcceptCatalog(const Catalog& catalog) {
    const absl::Status status = node_catalog_.MergeEtcdCatalog(catalog);
    if (std::exchange(etcd_status_, status) != status && !status.ok()) {
      spdlog::error("this node does not join the cluster in etcd: {}", status.message());
    }
    if (!status.ok()) return;
    auto copy = std::make_shared<const Catalog>(catalog);
    const std::lock_guard lock(mutex_);
    latest_catalog_.swap(copy);
    change_signal_.Notify();
  }

  void SampleDrives() {
    const bool has_changed = drive_monitor_.AddSample(drives_.GetStatistics(), Clock::now());
    if (drive_monitor_.NeedsProbes()) {
      for (uint32_t i = 0; i < drives_.drive_count(); ++i) drives_.GetDrive(i).StartProbe();
    }
    if (!has_changed) return;
    shard_loader_.SetFailedDrives(drive_monitor_.GetFailedDrives());
    const std::lock_guard lock(mutex_);
    failed_drives_ = drive_monitor_.GetFailedDrives();
    change_signal_.Notify();
  }

  void SampleCapacities() {
    std::vector<uint64_t> capacities = drives_.MeasureUsableCapacities();
    const double total = std::accumulate(capacities.begin(), capacities.end(), 0.0);
    const std::lock_guard lock(mutex_);
    const double old_total =
        std::accumulate(usable_capacities_.begin(), usable_capacities_.end(), 0.0);
    if (std::abs(total - old_total) <= kMinCapacityChange * old_total) return;
    usable_capacities_ = std::move(capacities);
    change_signal_.Notify();
  }

  // Refresh takes time in the number of indexes, so during a series of denials it is deferred to
  // use only a small share of the time.
  void RunRefreshes(const std::stop_token& stop_token) {
    TimePoint denial_time = TimePoint::min();
    TimePoint next_refresh_time;
    Duration timeout = std::chrono::hours(1);
    while (change_signal_.WaitForNotification(timeout, stop_token)) {
      const std::optional<size_t> index_count = InstallRecentDenials();
      const TimePoint now = Clock::now();
      if (index_count.value_or(0) > 0) denial_time = now;
      timeout = next_refresh_time - now;
      if (index_count && now < std::min(next_refresh_time, denial_time + kMaxRefreshDelay)) {
        continue;
      }
      Refresh();
      next_refresh_time =
          now + std::min<Duration>(kRefreshIntervalFactor * (Clock::now() - now), kMaxRefreshDelay);
      timeout = std::chrono::hours(1);
    }
  }

  // Returns the number of changed indexes, or nullopt if the records have any other change.
  std::optional<size_t> InstallRecentDenials() {
    const std::shared_ptr<const ServingView> previous = GetView();
    if (!previous->has_catalog) return std::nullopt;
    NodeCatalog::Snapshot snapshot = node_catalog_.GetSnapshot();
    const auto indexes = ListRecentDenials(catalog_, snapshot.records);
    if (!indexes) return std::nullopt;
    if (indexes->empty()) return 0;
    ServingView view = ApplyRecentDenials(*previous, *indexes, denylists_);
    view.lease = snapshot.lease;
    InstallView(std::move(view));
    node_catalog_.MarkInstalled(snapshot);
    catalog_.indexes = std::move(snapshot.records.indexes);
    return indexes->size();
  }

  void Refresh() {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const Catalog> update = latest_catalog_;
    pb::NodeRecord record = CreateRecord();
    lock.unlock();
    if (update == nullptr) return;

    const NodeCatalog::Snapshot snapshot = node_catalog_.GetSnapshot();
    catalog_ = MergeCatalogs(catalog_, *update, snapshot.records);
    const Reachability::Verdict reachability = peer_probe_.Evaluate(*update);
    absl::Status catalog_status = snapshot.establishment_status;
    if (catalog_status.ok()) {
      const LoadedState state = UpdateLoaders();
      denylists_ = state.denylists;
      RecordLoadedState(state, options_.unload_grace_period + kPersistentFailureMargin, record);
      // Node records arrive only through etcd, and the other records also from peers.
      const bool is_watch_behind = GetCatalogVersion(*update) != GetCatalogVersion(catalog_);
      ServingView view =
          BuildView(*GetView(), node_catalog_.AddUnregisteredPeers(*update, catalog_), state,
                    record, is_watch_behind);
      view.lease = snapshot.lease;
      view.loading_status = readiness_tracker_.CheckLoadedItems(catalog_, record);
      view.loading_status.Update(reachability.readiness);
      was_lease_valid_ = view.lease->IsValid();
      catalog_status = view.CheckLease();
      InstallView(std::move(view));
      node_catalog_.MarkInstalled(snapshot);
    }
    const absl::Status id_status = node_catalog_.AddVoteClaim(*update, record);
    if (std::exchange(id_status_, id_status) != id_status && !id_status.ok()) {
      spdlog::error("this node does not register: {}", id_status.message());
    }
    // The leader cannot reach a node whose listeners are closed. If that node still renewed its
    // lease, every change would have to wait for the lease's duration.
    Catalog peer_catalog = has_withdrawn_ || !id_status.ok() ? Catalog() : catalog_;
    // MergeCatalogs keeps the record that a successor has deleted.
    std::erase_if(peer_catalog.nodes,
                  [&](const auto& node) { return update->HasUnrecordedRestart(node.first); });
    node_catalog_.SetPeers(std::move(peer_catalog));
    if (!id_status.ok()) return registration_.Suspend();
    record.set_cluster_id(GetClusterId(snapshot.records));
    record.set_catalog_error(
        (catalog_status.ok() ? reachability.availability : catalog_status).message());
    if (const absl::Status status = node_catalog_.GetSaveStatus(); !status.ok()) {
      record.add_storage_errors(SanitizeMessage(status.message()));
    }
    if (std::exchange(catalog_status_, catalog_status) != catalog_status) {
      spdlog::info(
          "{}", catalog_status.ok() ? "this node holds a serving lease" : catalog_status.message());
    }
    // Only now, so that no node sends a sub-request for something that the view lacks.
    node_catalog_.AnnounceRecord(*update, record);
    const bool is_registered = registration_.SetRecord(record, *update);
    if (is_registered && record.is_withdrawn() && !withdrawal_registered_.HasBeenNotified()) {
      withdrawal_registered_.Notify();
    }
  }

  // Requires `mutex_`.
  pb::NodeRecord CreateRecord() const {
    pb::NodeRecord record = identity_;
    record.set_is_withdrawn(is_withdrawing_);
    record.mutable_failed_drives()->Assign(failed_drives_.begin(), failed_drives_.end());
    const std::vector<uint64_t> capacities = drives_.GetCapacities();
    for (uint32_t drive = 0; drive < capacities.size(); ++drive) {
      if (const absl::Status& status = drives_.GetDrive(drive).open_status(); !status.ok()) {
        record.add_storage_errors(SanitizeMessage(status.message()));
      }
      if (std::ranges::count(failed_drives_, drive) != 0) continue;
      record.set_drive_capacity_bytes(record.drive_capacity_bytes() + capacities[drive]);
      record.set_overcommitted_bytes(record.overcommitted_bytes() + capacities[drive] -
                                     usable_capacities_[drive]);
    }
    return record;
  }

  LoadedState UpdateLoaders() {
    LoadedState state;
    state.denylists = denylist_loader_.AssignObjects(ListRequiredDenylists(catalog_));
    state.versions = version_loader_.AssignObjects(ListRequiredManifests(catalog_));
    state.assignments = ListAssignedShards(catalog_, options_.node_id, state.versions);
    state.shards = shard_loader_.AssignShards(state.assignments);
    AttachDeltas(delta_loader_, catalog_, *GetView(), state);
    return state;
  }

  void InstallView(ServingView contents) {
    auto view = std::make_shared<const ServingView>(std::move(contents));
    {
      const std::lock_guard lock(mutex_);
      replaced_views_.push_back(std::exchange(view_, std::move(view)));
    }
    if (options_.on_view_change) options_.on_view_change();
  }

  void ReleaseUnusedViews() {
    std::vector<std::shared_ptr<const ServingView>> unused_views;
    {
      const std::lock_guard lock(mutex_);
      for (std::shared_ptr<const ServingView>& view : replaced_views_) {
        if (view.use_count() == 1) unused_views.push_back(std::move(view));
      }
      std::erase(replaced_views_, nullptr);
    }
    if (!unused_views.empty()) RunBehindQueries(drives_, [&] { unused_views.clear(); });
  }

  pb::LoadReport TakeLoadReport(Duration interval) const {
    pb::LoadReport report;
    const std::shared_ptr<const ServingView> view = GetView();
    for (const auto& [name, index] : view->indexes) {
      for (const auto& [number, version] : index.versions) {
        for (uint32_t shard = 0; shard < version.shards.size(); ++shard) {
          (*report.mutable_list_rates())[version.data->shard_ids()[shard]] +=
              version.data->TakeShardLoad(shard) / ToSeconds(interval);
        }
      }
    }
    return report;
  }

  const NodeStateOptions options_;
  const FileDescriptor directory_lock_;
  const pb::NodeRecord identity_;
  DriveArray& drives_;
  WakeSignal change_signal_;
  absl::Notification withdrawal_registered_;
  // Outlives the views, which hold its followers.
  DeltaLoader delta_loader_;

  mutable std::mutex mutex_;
  std::shared_ptr<const ServingView> view_;
  // The last view of a version frees all of its centroids, which a serving thread must not do.
  std::vector<std::shared_ptr<const ServingView>> replaced_views_;
  // As etcd last delivered it; null before the first contact.
  std::shared_ptr<const Catalog> latest_catalog_;
  std::vector<uint64_t> usable_capacities_;
  std::vector<uint32_t> failed_drives_;
  bool is_withdrawing_ = false;
  // Set when Withdraw returns.
  std::atomic<bool> has_withdrawn_ = false;

  // Used only by `refresh_thread_`.
  Catalog catalog_;
  // Those of the last view.
  ObjectLoader<Denylist>::Entries denylists_;
  ReadinessTracker readiness_tracker_;
  absl::Status catalog_status_;
  absl::Status id_status_;
  // Used only by `watcher_`.
  absl::Status etcd_status_;
  // Used only by `drive_monitor_thread_`.
  DriveMonitor drive_monitor_;
  // When `view_` was installed.
  std::atomic<bool> was_lease_valid_ = true;

  NodeCatalog node_catalog_;
  ObjectLoader<Denylist> denylist_loader_;
  ObjectLoader<VersionData> version_loader_;
  ShardLoader shard_loader_;
  PeerProbe peer_probe_;
  NodeRegistration registration_;
  std::unique_ptr<EtcdWatcher> watcher_;
  PeriodicThread drive_monitor_thread_;
  PeriodicThread capacity_thread_;
  PeriodicThread view_release_thread_;
  PeriodicThread lease_poll_thread_;
  std::jthread refresh_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<NodeState>> NodeState::Start(NodeStateOptions options,
                                                            const Security& security,
                                                            EtcdClient& etcd, ObjectStore& store,
                                                            DriveArray& drives) {
  RETURN_IF_ERROR(ValidateName("node_id", options.node_id));
  std::error_code error;
  std::filesystem::create_directories(options.state_directory, error);
  if (error) {
    return absl::InvalidArgumentError(absl::StrFormat("cannot create state_directory \"%s\": %s",
                                                      options.state_directory.string(),
                                                      error.message()));
  }
  drives.UpdateSizeLimit(options.state_directory / "drive-size-limit");
  return std::make_unique<CatalogNodeState>(std::move(options), security, etcd, store, drives);
}

}  // namespace flashvec
