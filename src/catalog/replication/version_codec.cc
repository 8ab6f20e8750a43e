#include "catalog/replication/version_codec.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_cat.h>

#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kRetainedVersionCount = 32;

}  // namespace

SharedVersion SharedVersion::Create(CatalogVersion version) {
  if (version.empty()) return {};
  std::string text;
  for (const auto& [name, record] : version) {
    absl::StrAppend(&text, name, " ", record.term, " ", record.change_count, "\n");
  }
  return {std::make_shared<CatalogVersion>(std::move(version)), HashBytes(text) | 1};
}

uint64_t EncodeVersion(const SharedVersion& version, uint64_t receiver_digest, VersionMap& output) {
  for (const auto& [name, record] : *version) {
    // The cluster record is the first.
    if (version.digest == receiver_digest && name != kClusterRecordName) break;
    pb::RecordVersion& entry = output[name];
    entry.set_term(record.term);
    entry.set_change_count(record.change_count);
  }
  return version.digest;
}

CatalogVersion DecodeEntries(const VersionMap& input) {
  CatalogVersion version;
  for (const auto& [name, record] : input) version[name] = GetRecordVersion(record);
  return version;
}

void VersionDecoder::AddVersion(SharedVersion version) {
  versions_.push_front(std::move(version));
  if (versions_.size() > kRetainedVersionCount) versions_.pop_back();
}

std::optional<SharedVersion> VersionDecoder::DecodeVersion(const VersionMap& input,
                                                           uint64_t digest) const {
  const auto known_version = std::ranges::find(versions_, digest, &SharedVersion::digest);
  if (known_version != versions_.end()) return *known_version;
  SharedVersion version = SharedVersion::Create(DecodeEntries(input));
  if (digest != 0 && digest != version.digest) return std::nullopt;
  return version;
}

}  // namespace flashvec
