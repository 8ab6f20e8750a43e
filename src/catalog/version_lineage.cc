#include "catalog/version_lineage.h"

#include <algorithm>
#include <set>

namespace flashvec {

uint64_t GetOriginalVersion(const pb::IndexRecord& index, uint64_t version) {
  if (const auto entry = index.versions().find(version); entry != index.versions().end()) {
    return entry->second.compacted_version() != 0 ? entry->second.original_version() : version;
  }
  const auto build = std::ranges::find(index.build_log(), version, &pb::BuildLogEntry::version);
  const bool is_compaction = build != index.build_log().end() && build->original_version() != 0 &&
                             build->state() == pb::BuildLogEntry::STATE_PUBLISHED;
  return is_compaction ? build->original_version() : version;
}

uint64_t GetOriginalVersion(const v1::VersionInfo& version) {
  return version.replaced_versions().empty() ? version.version() : version.replaced_versions(0);
}

uint64_t FollowCompactions(const pb::IndexRecord& index, uint64_t version) {
  if (version == 0 ||
      (index.versions().contains(version) && !index.versions().at(version).was_compacted())) {
    return version;
  }
  const uint64_t original_version = GetOriginalVersion(index, version);
  for (const auto& [other_version, record] : index.versions()) {
    if (record.original_version() == original_version && record.has_replaced_compacted_version()) {
      version = std::max(version, other_version);
    }
  }
  return version;
}

std::vector<uint64_t> ListReplacedVersions(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  if (!record.has_replaced_compacted_version() || record.was_compacted()) return {};
  std::set<uint64_t> versions = {record.original_version(), record.compacted_version()};
  for (const pb::BuildLogEntry& build : index.build_log()) {
    if (build.original_version() == record.original_version() && build.version() < version &&
        build.state() == pb::BuildLogEntry::STATE_PUBLISHED) {
      versions.insert(build.version());
    }
  }
  return {versions.begin(), versions.end()};
}

}  // namespace flashvec
