// Encodes the catalog versions of a sync message. A version has an entry for each index, so it is
// sent as its difference from one that the receiver has.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "catalog/replication/catalog_version.h"

namespace flashvec {

using VersionMap = google::protobuf::Map<std::string, pb::RecordVersion>;

// An immutable version. A copy shares its entries.
struct SharedVersion {
  static SharedVersion Create(CatalogVersion version);

  const CatalogVersion& operator*() const { return *entries; }

  std::shared_ptr<const CatalogVersion> entries = std::make_shared<CatalogVersion>();
  // 0 only without entries.
  uint64_t digest = 0;
};

// Writes the cluster record's entry and those that differ from `base`. Returns the digest.
uint64_t EncodeVersion(const SharedVersion& version, const SharedVersion& base, VersionMap& output);

// The versions that one replica has recently had. Not thread-safe.
class VersionHistory {
 public:
  void AddVersion(SharedVersion version);
  std::optional<SharedVersion> FindVersion(uint64_t digest) const;

  // Reverses EncodeVersion. `digest` is 0 from a sender that always writes all entries. Returns
  // nullopt if the result does not have `digest`.
  std::optional<SharedVersion> DecodeVersion(const VersionMap& input, uint64_t digest,
                                             const SharedVersion& base) const;

 private:
  // Newest first.
  std::deque<SharedVersion> versions_;
};

}  // namespace flashvec
