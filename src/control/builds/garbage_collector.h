// Deletes the objects that no retained version and no unfinished build needs: shuffle data and
// losing attempts once a build's last stage has ended, and the rest once its versions have expired.
//
// It touches only the prefixes in build records and build logs, so an empty or foreign catalog
// cannot make it delete anything. An object that is garbage never becomes live again, so a decision
// stays correct if this process is paused or loses its term before it acts.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <absl/status/statusor.h>

#include "catalog/build_catalog.h"
#include "control/fleet/fleet_manager.h"
#include "storage/objects/object_store.h"
#include "util/clock.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

class GarbageCollector {
 public:
  // Starts a thread that collects every `interval`. The references must outlive the collector.
  GarbageCollector(Duration interval, const BuildCatalog& catalog, ObjectStore& store,
                   FleetManager& fleet);

  // Thread-safe; does not wait.
  void RequestCollection();

  // Waits for the thread.
  void Stop();

 private:
  struct LiveManifest {
    pb::ObjectRef ref;
    v1::BuildInfo version;
    // Of the builds that wrote the manifest and the objects that it refers to.
    std::set<std::string> object_prefixes;
  };

  void CollectUntilStopped(const std::stop_token& stop_token);
  absl::Status CollectGarbage(const std::stop_token& stop_token);
  absl::Status UpdateLiveManifests(const std::vector<pb::ObjectRef>& refs);
  absl::Status AdoptUnrecordedPrefixes(const std::vector<StoredBuild>& builds);
  absl::Status ScanLostBuilds(const std::vector<StoredBuild>& builds,
                              const std::stop_token& stop_token);
  absl::Status ScanBuild(const std::string& object_prefix, bool had_version,
                         bool has_record_expired, const std::stop_token& stop_token);

  const Duration interval_;
  const BuildCatalog& catalog_;
  ObjectStore& store_;
  FleetManager& fleet_;

  // By manifest key.
  std::map<std::string, LiveManifest> live_manifests_;
  // Of retained versions. Every prefix that one of them may refer to is left as it is.
  std::set<std::string> unreadable_manifest_keys_;

  // While the same manifests use a prefix, only an attempt that has lost its lease can add garbage
  // to it, so the prefix is listed again at doubling intervals. Once the build's own version has
  // been deleted, new objects are more likely a backup that is being copied, and stay until the
  // manifests change, the record expires or a backup is adopted; see CompletedDeletions.
  struct Scan {
    std::vector<std::string> manifest_keys;
    TimePoint first_time;
    TimePoint next_time;
  };
  // By object prefix.
  std::map<std::string, Scan> scans_;

  std::mutex mutex_;
  SteadyConditionVariable collection_requested_;
  bool is_collection_requested_ = false;
  std::jthread thread_;
};

}  // namespace flashvec
