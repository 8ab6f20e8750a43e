#include "control/fleet/drive_quota.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>

#include "catalog/records.h"
#include "catalog/version_lineage.h"

namespace flashvec {
namespace {

// Serving, standby and loading.
constexpr uint64_t kLoadedVersionCount = 3;
// A build chooses its lists from estimates, and must not exceed the quota with their error.
constexpr double kBuildShareOfQuota = 0.9;
// The space that is kept for a tag's next version, as a multiple of its latest one.
constexpr uint64_t kMaxGrowthFactor = 2;

// The sizes that the versions of a tag without a quota may have.
struct SizeRange {
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
};

struct SpaceClaims {
  // With one tag at `version_bytes`, and each other as near to that as its range allows.
  uint64_t ComputePeakBytes(uint64_t version_bytes) const {
    uint64_t total_bytes = version_bytes;
    uint64_t largest_bytes = version_bytes;
    for (const SizeRange& range : ranges) {
      const uint64_t bytes = std::clamp(version_bytes, range.min_bytes, range.max_bytes);
      total_bytes += bytes;
      largest_bytes = std::max(largest_bytes, bytes);
    }
    return reserved_bytes + 2 * total_bytes + largest_bytes;
  }

  uint64_t reserved_bytes = 0;
  std::vector<SizeRange> ranges;
};

// The most bytes of shards that fit with `replica_count` replicas each.
uint64_t ComputeReplicatedCapacity(const PlacementNodes& nodes, size_t replica_count) {
  std::vector<uint64_t> node_bytes;
  for (const auto& entry : nodes) {
    if (entry.second.AcceptsReplicas()) node_bytes.push_back(ComputeMaxReplicaBytes({entry}, 1));
  }
  std::ranges::sort(node_bytes, std::greater<>());
  uint64_t remaining_bytes = std::accumulate(node_bytes.begin(), node_bytes.end(), uint64_t{0});
  uint64_t capacity_bytes = remaining_bytes;
  // The `count` largest nodes hold at most `count` replicas of a shard, and the others the rest.
  for (size_t count = 0; count < replica_count; ++count) {
    capacity_bytes = std::min(capacity_bytes, remaining_bytes / (replica_count - count));
    remaining_bytes -= node_bytes[count];
  }
  return capacity_bytes;
}

// By model tag, the highest version that is loaded or was refused for lack of drive space.
std::map<std::string, uint64_t> FindLatestVersions(const pb::IndexRecord& index) {
  const std::vector<uint64_t> loaded_versions = ListLoadedVersions(index);
  std::map<std::string, uint64_t> latest_versions;
  for (const auto& [version, record] : index.versions()) {
    const std::string& model_tag = record.summary().model_tag();
    const bool lacks_space = absl::IsResourceExhausted(FromErrorRecord(record.refusal())) &&
                             !index.unpublished_tags().contains(model_tag);
    if (!lacks_space && std::ranges::count(loaded_versions, version) == 0) continue;
    latest_versions[model_tag] = std::max(latest_versions[model_tag], version);
  }
  return latest_versions;
}

uint64_t ComputeReservedBytes(const pb::IndexRecord& index, uint64_t quota_bytes) {
  return kLoadedVersionCount * quota_bytes * std::max<size_t>(index.tags().size(), 1);
}

SpaceClaims CollectClaims(
    const CatalogRecords& catalog, uint32_t replica_count,
    absl::FunctionRef<bool(const std::string& index, const std::string& model_tag)> is_excluded) {
  SpaceClaims claims;
  for (const auto& [name, index] : catalog.indexes) {
    if (index->drive_quota_bytes() != 0) {
      if (!is_excluded(name, "")) {
        claims.reserved_bytes += ComputeReservedBytes(*index, index->drive_quota_bytes());
      }
      continue;
    }
    for (const auto& [model_tag, version] : FindLatestVersions(*index)) {
      if (is_excluded(name, model_tag)) continue;
      const uint64_t bytes = replica_count * index->versions().at(version).summary().list_bytes();
      claims.ranges.push_back({bytes, kMaxGrowthFactor * bytes});
    }
  }
  return claims;
}

uint32_t CountRequiredReplicas(const PlacementNodes& nodes, uint32_t replica_count) {
  const auto accepts_replicas = [](const auto& node) { return node.second.AcceptsReplicas(); };
  return std::min<uint32_t>(replica_count, std::ranges::count_if(nodes, accepts_replicas));
}

}  // namespace

DriveQuotas::DriveQuotas(const CatalogRecords& catalog, const PlacementNodes& nodes,
                         uint32_t replica_count)
    : catalog_(catalog), replica_count_(CountRequiredReplicas(nodes, replica_count)) {
  PlacementNodes empty_nodes;
  uint64_t capacity_bytes = 0;
  for (const auto& [node_id, node] : nodes) {
    if (!node.AcceptsReplicas()) continue;
    empty_nodes[node_id] = {.is_available = true, .capacity_bytes = node.capacity_bytes};
    capacity_bytes += node.capacity_bytes;
  }
  usable_bytes_ = replica_count_ * ComputeReplicatedCapacity(empty_nodes, replica_count_);
  // The space of one more version is for failures and hot shards. A version has a shard of the same
  // size for each node, which unequal nodes must hold too.
  max_default_bytes_ = std::min(
      capacity_bytes / (kLoadedVersionCount + 1),
      nodes.size() * ComputeMaxReplicaBytes(empty_nodes, kLoadedVersionCount * nodes.size()));
}

uint64_t DriveQuotas::ComputeBuildBytes(std::string_view index, std::string_view model_tag) const {
  const auto entry = catalog_.indexes.find(index);
  if (entry != catalog_.indexes.end() && entry->second->drive_quota_bytes() != 0) {
    return static_cast<uint64_t>(kBuildShareOfQuota * entry->second->drive_quota_bytes());
  }
  const SpaceClaims claims =
      CollectClaims(catalog_, replica_count_, [&](const std::string& name, const std::string& tag) {
        return name == index && tag == model_tag;
      });
  uint64_t lower_bound = 0;
  for (uint64_t upper_bound = max_default_bytes_ + 1; lower_bound + 1 < upper_bound;) {
    const uint64_t bytes = (lower_bound + upper_bound) / 2;
    (claims.ComputePeakBytes(bytes) <= usable_bytes_ ? lower_bound : upper_bound) = bytes;
  }
  return lower_bound;
}

absl::Status DriveQuotas::CheckQuotaFits(const pb::IndexRecord& index, uint64_t quota_bytes) const {
  if (quota_bytes <= index.drive_quota_bytes()) return absl::OkStatus();
  const SpaceClaims claims = CollectClaims(
      catalog_, replica_count_,
      [&](const std::string& name, const std::string&) { return name == index.name(); });
  const uint64_t other_bytes = std::min(usable_bytes_, claims.ComputePeakBytes(0));
  const uint64_t max_bytes = (usable_bytes_ - other_bytes) / ComputeReservedBytes(index, 1);
  if (quota_bytes <= max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "too little drive space: the quota of index \"%s\" can be at most %d MiB, because the drives "
      "must hold it three times for each model tag, and the other indexes need %d of their %d MiB",
      index.name(), max_bytes >> 20, other_bytes >> 20, usable_bytes_ >> 20));
}

absl::Status CheckWithinQuota(const pb::IndexRecord& index, uint64_t version,
                              uint32_t replica_count) {
  const uint64_t bytes = replica_count * index.versions().at(version).summary().list_bytes();
  if (index.drive_quota_bytes() == 0 || bytes <= index.drive_quota_bytes()) return absl::OkStatus();
  const bool is_compaction = IsUnfinishedCompaction(index.versions().at(version));
  return absl::ResourceExhaustedError(absl::StrFormat(
      "%d replicas need %.1f MiB, but the drive quota of the index is %.1f MiB; raise it with "
      "`flashvec set-quota`, and %s",
      replica_count, bytes / 0x1p20, index.drive_quota_bytes() / 0x1p20,
      is_compaction ? "the controller repeats the compaction" : "publish the version again"));
}

}  // namespace flashvec
