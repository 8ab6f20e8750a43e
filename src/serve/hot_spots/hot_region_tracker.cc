#include "serve/hot_spots/hot_region_tracker.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "index/metric.h"
#include "util/hash.h"

namespace flashvec {
namespace {

// A region gets as many nodes as keep its share of each one's time below this. The rest of the
// headroom absorbs its growth while further nodes copy it.
constexpr double kMaxUtilizationPerNode = 0.15;
constexpr Duration kLoadDecayTime = std::chrono::milliseconds(50);
// A few slow queries are not a hot spot.
constexpr size_t kMinQueryCount = 5;
constexpr size_t kMeanQueryCount = 64;
constexpr Duration kMaxIdleTime = std::chrono::milliseconds(500);

constexpr double kMinSharedGroupShare = 0.7;
// A query joins a region whose first query had one of this many of its best groups as the best.
constexpr size_t kLookupGroupCount = 8;

}  // namespace

std::vector<uint64_t> HotRegionTracker::RecordQuery(const PinnedVersion& pinned,
                                                    const Sample& sample, TimePoint now) {
  const ShardRoute& route = pinned.version->shards[sample.home];
  const size_t member_count = pinned.view->members.size();
  if (sample.candidate_node_count == 0 || route.local == nullptr ||
      route.replicas.size() >= member_count) {
    return {};
  }
  RemoveIdleRegions(now);
  Region& region = FindOrCreateRegion(pinned.data(), sample);
  AddToRegion(sample, member_count, now, region);
  const auto node_count = static_cast<size_t>(std::ceil(region.load / kMaxUtilizationPerNode));
  if (region.query_count < kMinQueryCount || node_count <= route.replicas.size()) return {};

  std::vector<float> center = region.mean_query;
  if (!CanonicalizeVector(pinned.data().manifest().metric(), center).ok()) return {};
  if (!region.replicas) {
    counters_.RecordEvent(Event::kHotRegion);
    region.replicas.emplace(loop_, peers_, sample.home);
  }
  std::vector<uint64_t> node_keys;
  region.replicas->Update(pinned, {center, region.max_k}, node_count - route.replicas.size(), now,
                          node_keys);
  return node_keys;
}

HotRegionTracker::Region& HotRegionTracker::FindOrCreateRegion(const VersionData& version,
                                                               const Sample& sample) {
  const auto get_key = [&](const ScoredGroup& group) {
    return RegionKey(CombineHashes(version.list_set_id(), version.version()), sample.home,
                     group.id.Pack());
  };
  const auto groups = sample.groups.first(std::min(sample.groups.size(), kSignatureSize));
  Region* best_region = nullptr;
  for (const ScoredGroup& key_group : groups.first(std::min(groups.size(), kLookupGroupCount))) {
    const auto entry = regions_.find(get_key(key_group));
    if (entry == regions_.end()) continue;
    Region& region = entry->second;
    const auto shared_count = std::ranges::count_if(groups, [&](const ScoredGroup& group) {
      return std::ranges::binary_search(region.signature, group.id.Pack());
    });
    const size_t size = std::min(groups.size(), region.signature.size());
    if (static_cast<double>(shared_count) >= kMinSharedGroupShare * static_cast<double>(size) &&
        (best_region == nullptr || region.query_count > best_region->query_count)) {
      best_region = &region;
    }
  }
  if (best_region != nullptr) return *best_region;

  // A query with the best group of a hot region counts toward it, because clients route it so.
  Region& region = regions_[get_key(groups.front())];
  if (region.replicas) return region;
  region.signature.clear();
  for (const ScoredGroup& group : groups) region.signature.push_back(group.id.Pack());
  std::ranges::sort(region.signature);
  region.query_count = 0;
  region.max_k = 0;
  region.load = 0;
  return region;
}

// The client spreads such queries over its candidates, so each one here stands for that many.
void HotRegionTracker::AddToRegion(const Sample& sample, size_t max_node_count, TimePoint now,
                                   Region& region) {
  const double decay_seconds = ToSeconds(kLoadDecayTime);
  const size_t weight = std::min<size_t>(sample.candidate_node_count, max_node_count);
  region.load = region.load * std::exp(-ToSeconds(now - region.update_time) / decay_seconds) +
                static_cast<double>(weight) * ToSeconds(sample.service_time) / decay_seconds;
  region.update_time = now;
  region.max_k = std::max(region.max_k, sample.query.k);
  const float share = 1.0F / static_cast<float>(std::min(++region.query_count, kMeanQueryCount));
  region.mean_query.resize(sample.query.vector.size());
  for (size_t i = 0; i < region.mean_query.size(); ++i) {
    region.mean_query[i] += share * (sample.query.vector[i] - region.mean_query[i]);
  }
}

void HotRegionTracker::RemoveIdleRegions(TimePoint now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kMaxIdleTime;
  absl::erase_if(
      regions_, [now](const auto& entry) { return now - entry.second.update_time > kMaxIdleTime; });
}

}  // namespace flashvec
