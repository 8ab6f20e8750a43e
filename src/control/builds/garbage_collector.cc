#include "control/builds/garbage_collector.h"

#include <algorithm>
#include <ctime>
#include <ranges>
#include <utility>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "control/builds/repeated_request.h"
#include "control/fleet/catalog_leader.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kDeletionThreadCount = 8;
// Also the longest pause after which a worker's late output is still collected.
constexpr int64_t kRecordRetentionSeconds = 7 * 24 * 3600;
// Bounds the size of etcd and the cost of a collection when an index is rebuilt very often.
constexpr size_t kMaxRecordsPerIndex = 100;
constexpr Duration kMaxScanInterval = std::chrono::hours(6);

bool HasKeyBelow(const std::set<std::string>& keys, const std::string& prefix) {
  const auto position = keys.lower_bound(prefix + "/");
  return position != keys.end() && position->starts_with(prefix + "/");
}

// Returns the shortest prefix of `key`, no shorter than `object_prefix`, with no live key below
// it. That is `key` itself if a live key has the same parent.
std::string FindDeletablePrefix(const std::string& key, const std::string& object_prefix,
                                const std::set<std::string>& live_keys) {
  for (size_t end = object_prefix.size(); end != std::string::npos; end = key.find('/', end + 1)) {
    if (!HasKeyBelow(live_keys, key.substr(0, end))) return key.substr(0, end);
  }
  return key;
}

// Deletes whole prefixes where possible, which takes far fewer requests.
absl::Status DeleteUnusedObjects(ObjectStore& store, FleetManager& fleet,
                                 const std::string& object_prefix,
                                 const std::set<std::string>& live_keys,
                                 const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(object_prefix));
  // The second element tells an object from a prefix.
  std::vector<std::pair<std::string, bool>> targets;
  uint64_t garbage_bytes = 0;
  for (const ObjectInfo& object : objects) {
    if (live_keys.contains(object.key)) continue;
    garbage_bytes += object.size;
    std::string target = FindDeletablePrefix(object.key, object_prefix, live_keys);
    const bool is_object = target == object.key;
    if (targets.empty() || targets.back().first != target) {
      targets.emplace_back(std::move(target), is_object);
    }
  }
  if (targets.empty()) return absl::OkStatus();
  // The listing may be that of a backup that was restored during this collection.
  const std::vector<std::string_view> components = absl::StrSplit(object_prefix, '/');
  RETURN_IF_ERROR(fleet.CheckStoreIsCurrent(/*index=*/components.at(1)));
  std::vector<absl::Status> statuses(targets.size());
  RunInParallel(targets.size(), kDeletionThreadCount, [&](size_t index) {
    const auto& [target, is_object] = targets[index];
    if (stop_token.stop_requested()) {
      statuses[index] = absl::CancelledError("garbage collection was stopped");
    } else {
      statuses[index] = is_object ? store.Delete(target) : store.DeleteAll(target);
    }
  });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  spdlog::info("{}: deleted {} bytes", object_prefix, garbage_bytes);
  return absl::OkStatus();
}

// A manifest refers only to the objects of its own build and of earlier builds of its index.
bool MayReferToPrefix(std::string_view manifest_key, std::string_view object_prefix) {
  const std::string_view own_prefix = GetObjectPrefix(manifest_key);
  if (ParseBuildVersion(own_prefix) == 0) return true;
  return object_prefix.starts_with(own_prefix.substr(0, own_prefix.rfind('/') + 1)) &&
         ParseBuildVersion(object_prefix) <= ParseBuildVersion(own_prefix);
}

bool HasRecordExpired(const v1::BuildInfo& build, size_t later_build_count) {
  const double age_seconds =
      std::time(nullptr) - build.start_unix_seconds() - build.elapsed_seconds();
  return IsFinal(build.state()) &&
         (age_seconds > kRecordRetentionSeconds || later_build_count >= kMaxRecordsPerIndex);
}

// `dependent_version` describes a version of `index` that has objects below `object_prefix`. The
// build's stages and duration are lost, and the creation of its version stands for its start.
pb::BuildRecord ReconstructRecord(const std::string& object_prefix,
                                  const v1::BuildInfo& dependent_version,
                                  const pb::IndexRecord& index) {
  pb::BuildRecord record;
  record.set_object_prefix(object_prefix);
  v1::BuildInfo& info = *record.mutable_info();
  info = dependent_version;
  info.set_version(ParseBuildVersion(object_prefix));
  info.set_progress(1);
  // Another version may still use the lists of one that has expired.
  info.set_start_unix_seconds(std::time(nullptr));
  info.set_state(v1::BUILD_STATE_STORED);
  info.MergeFrom(DescribeLostBuild(index, info.version()).value_or(v1::BuildInfo()));
  return record;
}

}  // namespace

GarbageCollector::GarbageCollector(Duration interval, const BuildCatalog& catalog,
                                   ObjectStore& store, FleetManager& fleet)
    : interval_(interval),
      catalog_(catalog),
      store_(store),
      fleet_(fleet),
      thread_([this](const std::stop_token& stop_token) { CollectUntilStopped(stop_token); }) {}

void GarbageCollector::RequestCollection() {
  const std::lock_guard lock(mutex_);
  is_collection_requested_ = true;
  collection_requested_.NotifyAll();
}

void GarbageCollector::Stop() {
  thread_.request_stop();
  thread_.join();
}

void GarbageCollector::CollectUntilStopped(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const absl::Status status = CollectGarbage(stop_token);
    if (!status.ok() && !stop_token.stop_requested()) {
      spdlog::warn("garbage collection is incomplete: {}", status.ToString());
    }
    std::unique_lock lock(mutex_);
    collection_requested_.WaitUntil(lock, stop_token, Clock::now() + interval_,
                                    [&] { return is_collection_requested_; });
    is_collection_requested_ = false;
  }
}

// A manifest's protection passes from a version to the record of a recalibration, and from a
// record to a version, with an overlap. Reading versions, records, and versions again therefore
// sees every manifest that is still needed at least once.
absl::Status GarbageCollector::CollectGarbage(const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(std::vector<pb::ObjectRef> refs, fleet_.ListRetainedManifests());
  ASSIGN_OR_RETURN(const std::vector<StoredBuild> builds, catalog_.ListBuilds());
  ASSIGN_OR_RETURN(const std::vector<pb::ObjectRef> later_refs, fleet_.ListRetainedManifests());
  refs.insert(refs.end(), later_refs.begin(), later_refs.end());
  for (const auto& [record, revision] : builds) {
    if (IsFinal(record.info().state())) continue;
    if (record.has_manifest()) refs.push_back(record.manifest());
    if (record.has_base_manifest()) refs.push_back(record.base_manifest());
    if (record.has_served_manifest()) refs.push_back(record.served_manifest());
    if (record.has_space_manifest()) refs.push_back(record.space_manifest());
  }
  absl::Status status = UpdateLiveManifests(refs);
  if (absl::IsUnavailable(status)) return status;

  status.Update(AdoptUnrecordedPrefixes(builds));
  // Frequent compactions must not displace the records of other builds.
  std::map<std::pair<std::string, bool>, size_t> later_build_counts;
  for (const auto& [record, revision] : std::views::reverse(builds)) {
    if (stop_token.stop_requested()) break;
    const v1::BuildInfo& info = record.info();
    const bool has_expired =
        HasRecordExpired(info, later_build_counts[{info.index(), info.compacted_version() != 0}]++);
    if (info.state() != v1::BUILD_STATE_RUNNING) {
      const bool had_version =
          info.state() == v1::BUILD_STATE_STORED || info.state() == v1::BUILD_STATE_PUBLISHED;
      status.Update(ScanBuild(record.object_prefix(), had_version, has_expired, stop_token));
    }
  }
  status.Update(ScanLostBuilds(builds, stop_token));
  status.Update(fleet_.MaintainDenylistObjects());
  return status;
}

// These builds cannot resume, so only the retained manifests can refer to their objects.
absl::Status GarbageCollector::ScanLostBuilds(const std::vector<StoredBuild>& builds,
                                              const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const std::vector<std::string> prefixes, fleet_.ListPrefixesBeforeRestore());
  std::set<std::string> lost_prefixes(prefixes.begin(), prefixes.end());
  for (const StoredBuild& build : builds) lost_prefixes.erase(build.record.object_prefix());
  for (const std::string& object_prefix : lost_prefixes) {
    if (stop_token.stop_requested()) break;
    RETURN_IF_ERROR(
        ScanBuild(object_prefix, /*had_version=*/false, /*has_record_expired=*/false, stop_token));
  }
  return absl::OkStatus();
}

// Returns UNAVAILABLE at once, with an incomplete result. After any other error, each of `refs` is
// in `live_manifests_` or `unreadable_manifest_keys_`.
absl::Status GarbageCollector::UpdateLiveManifests(const std::vector<pb::ObjectRef>& refs) {
  std::erase_if(live_manifests_, [&](const auto& entry) {
    return std::ranges::find(refs, entry.first, &pb::ObjectRef::key) == refs.end();
  });
  unreadable_manifest_keys_.clear();
  absl::Status status;
  for (const pb::ObjectRef& ref : refs) {
    if (live_manifests_.contains(ref.key())) continue;
    const absl::StatusOr<pb::VersionManifest> result = ReadManifest(store_, ref);
    if (absl::IsUnavailable(result.status())) return result.status();
    if (!result.ok()) {
      unreadable_manifest_keys_.insert(ref.key());
      status.Update(result.status());
      continue;
    }
    const pb::VersionManifest& manifest = *result;
    LiveManifest& live = live_manifests_[ref.key()];
    live.ref = ref;
    live.version.set_index(manifest.index());
    live.version.set_version(manifest.version());
    live.version.set_model_tag(manifest.model_tag());
    live.version.set_input(DescribeInputs(manifest.source().inputs()));
    live.version.set_vector_count(manifest.vector_count());
    live.object_prefixes.emplace(GetObjectPrefix(ref.key()));
    for (const std::string& key : ListVersionKeys(manifest)) {
      live.object_prefixes.emplace(GetObjectPrefix(key));
    }
    live.object_prefixes.erase("");
  }
  return status;
}

// A catalog that was restored from the object store has versions but no build records.
absl::Status GarbageCollector::AdoptUnrecordedPrefixes(const std::vector<StoredBuild>& builds) {
  std::set<std::string> recorded_prefixes;
  for (const StoredBuild& build : builds) recorded_prefixes.insert(build.record.object_prefix());
  std::vector<StoredBuild> adopted_builds;
  for (const auto& [key, manifest] : live_manifests_) {
    for (const std::string& object_prefix : manifest.object_prefixes) {
      if (!recorded_prefixes.insert(object_prefix).second) continue;
      ASSIGN_OR_RETURN(const pb::IndexRecord index,
                       fleet_.ReadIndexRecord(manifest.version.index()));
      pb::BuildRecord record = ReconstructRecord(object_prefix, manifest.version, index);
      // The record must hold the result of a publication that is still in progress.
      if (IsFinal(record.info().state())) adopted_builds.push_back({std::move(record)});
    }
  }
  // The state PUBLISHED implies an acknowledged switch.
  if (!adopted_builds.empty()) RETURN_IF_ERROR(fleet_.AcknowledgeChanges());
  // Builds are listed in the order in which their records were created.
  std::ranges::sort(adopted_builds, {},
                    [](const StoredBuild& build) { return build.record.info().version(); });
  for (StoredBuild& build : adopted_builds) {
    // ABORTED means that the build was started after `builds` was read.
    const absl::Status status = catalog_.WriteBuild(build);
    if (!absl::IsAborted(status)) RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::Status GarbageCollector::ScanBuild(const std::string& object_prefix, bool had_version,
                                         bool has_record_expired,
                                         const std::stop_token& stop_token) {
  for (const std::string& key : unreadable_manifest_keys_) {
    if (MayReferToPrefix(key, object_prefix)) return absl::OkStatus();
  }
  std::vector<std::string> manifest_keys;
  for (const auto& [key, manifest] : live_manifests_) {
    if (manifest.object_prefixes.contains(object_prefix)) manifest_keys.push_back(key);
  }
  const TimePoint now = Clock::now();
  const auto [position, is_new] = scans_.try_emplace(object_prefix);
  Scan& scan = position->second;
  if (is_new || scan.manifest_keys != manifest_keys) scan = {manifest_keys, now, now};
  const bool is_last_scan = has_record_expired && manifest_keys.empty();
  if (now < scan.next_time && !is_last_scan) return absl::OkStatus();
  CompletedDeletions& deletions = fleet_.GetCatalogLeader().editor().deletions();
  const std::string condition = absl::StrJoin(manifest_keys, " ");
  ASSIGN_OR_RETURN(const bool is_collected, deletions.ContainsDeletion(object_prefix, condition));
  if (is_collected && !is_last_scan) return absl::OkStatus();

  std::set<std::string> live_keys(manifest_keys.begin(), manifest_keys.end());
  for (const std::string& key : manifest_keys) {
    ASSIGN_OR_RETURN(const auto manifest, ReadManifest(store_, live_manifests_.at(key).ref));
    std::ranges::move(ListVersionKeys(manifest), std::inserter(live_keys, live_keys.end()));
  }
  RETURN_IF_ERROR(DeleteUnusedObjects(store_, fleet_, object_prefix, live_keys, stop_token));
  if (!is_last_scan) {
    if (had_version && std::ranges::count(manifest_keys, object_prefix, GetObjectPrefix) == 0) {
      deletions.AddDeletion(object_prefix, condition);
    } else {
      scan.next_time = now + std::min(std::max(now - scan.first_time, interval_), kMaxScanInterval);
    }
    return absl::OkStatus();
  }
  scans_.erase(position);
  RETURN_IF_ERROR(deletions.EraseScope(object_prefix));
  return catalog_.DeleteBuild(object_prefix);
}

}  // namespace flashvec
