#include "control/fleet/precise_list_space.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/records.h"

namespace flashvec {
namespace {

// The space that is reserved for a tag's next version, as a multiple of its latest one. Precise
// lists take about as much as the fewest copies of the other lists.
constexpr uint64_t kMaxGrowthFactor = 2;

// The sizes that a copy of a tag's next version may have.
struct CopySizeRange {
  uint64_t min_bytes = 0;
  uint64_t max_bytes = 0;
};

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

CopySizeRange PredictCopySize(const pb::VersionRecord& version) {
  const uint64_t bytes =
      version.copy_bytes() != 0 ? version.copy_bytes() : version.summary().list_bytes();
  // The size without precise lists is unknown until a build omits them.
  return {version.has_precise_lists() ? 0 : bytes, kMaxGrowthFactor * bytes};
}

// With one tag at `copy_bytes`, and each of `other_tags` as near to that as its range allows.
uint64_t ComputePeakBytes(uint64_t copy_bytes, std::span<const CopySizeRange> other_tags) {
  uint64_t total_bytes = copy_bytes;
  uint64_t largest_bytes = copy_bytes;
  for (const CopySizeRange& range : other_tags) {
    const uint64_t bytes = std::clamp(copy_bytes, range.min_bytes, range.max_bytes);
    total_bytes += bytes;
    largest_bytes = std::max(largest_bytes, bytes);
  }
  return 2 * total_bytes + largest_bytes;
}

}  // namespace

std::optional<uint64_t> ComputeMaxPreciseCopyBytes(const Catalog& catalog, std::string_view index,
                                                   std::string_view model_tag,
                                                   uint64_t capacity_bytes) {
  std::vector<CopySizeRange> other_tags;
  for (const auto& [name, record] : catalog.indexes) {
    for (const auto& [tag, version] : FindLatestVersions(*record)) {
      if (name == index && tag == model_tag) continue;
      other_tags.push_back(PredictCopySize(record->versions().at(version)));
    }
  }
  if (ComputePeakBytes(0, other_tags) > capacity_bytes) return std::nullopt;
  uint64_t lower_bound = 0;
  for (uint64_t upper_bound = capacity_bytes; lower_bound + 1 < upper_bound;) {
    const uint64_t bytes = (lower_bound + upper_bound) / 2;
    (ComputePeakBytes(bytes, other_tags) <= capacity_bytes ? lower_bound : upper_bound) = bytes;
  }
  return lower_bound;
}

PlacementNodes SubtractPreciseVersions(std::span<const pb::IndexRecord> indexes,
                                       PlacementNodes nodes) {
  for (const pb::IndexRecord& index : indexes) {
    // A recalibration shares the shards of its source.
    std::set<uint64_t> shard_ids;
    for (const auto& [version, record] : index.versions()) {
      if (!record.has_precise_lists()) continue;
      for (const pb::ShardRecord& shard : record.shards()) shard_ids.insert(shard.id());
    }
    for (const auto& [shard_id, shard] : index.placements()) {
      if (!shard_ids.contains(shard_id)) continue;
      for (const std::string& node_id : shard.nodes()) {
        nodes.at(node_id).assigned_bytes -= shard.list_bytes();
      }
    }
  }
  return nodes;
}

}  // namespace flashvec
