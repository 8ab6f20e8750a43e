#include "catalog/replication/version_codec.h"

#include <algorithm>
#include <utility>

#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kRetainedVersionCount = 32;

void WriteEntry(const std::string& name, RecordVersion record, VersionMap& output) {
  pb::RecordVersion& entry = output[name];
  entry.set_term(record.term);
  entry.set_change_count(record.change_count);
}

}  // namespace

SharedVersion SharedVersion::Create(CatalogVersion version) {
  if (version.empty()) return {};
  uint64_t digest = 0;
  for (const auto& [name, record] : version) {
    digest =
        CombineHashes(CombineHashes(HashBytes(name, digest), record.term), record.change_count);
  }
  return {std::make_shared<CatalogVersion>(std::move(version)), digest | 1};
}

uint64_t EncodeVersion(const SharedVersion& version, const SharedVersion& base,
                       VersionMap& output) {
  if (version.digest == 0) return 0;
  WriteEntry(kClusterRecordName, FindRecordVersion(*version, kClusterRecordName), output);
  if (version.digest == base.digest) return version.digest;
  auto base_entry = (*base).begin();
  const auto base_end = (*base).end();
  for (const auto& entry : *version) {
    for (; base_entry != base_end && base_entry->first < entry.first; ++base_entry) {
      WriteEntry(base_entry->first, {}, output);
    }
    const bool is_in_base = base_entry != base_end && base_entry->first == entry.first;
    if (!is_in_base || base_entry->second != entry.second) {
      WriteEntry(entry.first, entry.second, output);
    }
    if (is_in_base) ++base_entry;
  }
  for (; base_entry != base_end; ++base_entry) WriteEntry(base_entry->first, {}, output);
  return version.digest;
}

void VersionHistory::AddVersion(SharedVersion version) {
  versions_.push_front(std::move(version));
  if (versions_.size() > kRetainedVersionCount) versions_.pop_back();
}

std::optional<SharedVersion> VersionHistory::FindVersion(uint64_t digest) const {
  const auto version = std::ranges::find(versions_, digest, &SharedVersion::digest);
  return version == versions_.end() ? std::nullopt : std::optional(*version);
}

std::optional<SharedVersion> VersionHistory::DecodeVersion(const VersionMap& input, uint64_t digest,
                                                           const SharedVersion& base) const {
  if (input.empty()) return SharedVersion();
  if (digest != 0 && digest == base.digest) return base;
  if (auto version = FindVersion(digest)) return version;
  CatalogVersion entries = *base;
  for (const auto& [name, record] : input) {
    const RecordVersion record_version = GetRecordVersion(record);
    if (record_version == RecordVersion() && name != kClusterRecordName &&
        entries.erase(name) != 0) {
      continue;
    }
    entries[name] = record_version;
  }
  SharedVersion version = SharedVersion::Create(std::move(entries));
  if (digest != 0 && digest != version.digest) return std::nullopt;
  return version;
}

}  // namespace flashvec
