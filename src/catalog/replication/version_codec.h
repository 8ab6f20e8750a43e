// Encodes the catalog versions of a sync message. A version has an entry for each index, so one
// that the receiver already has is sent only as a digest.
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

// If `version` has `receiver_digest`, writes only the cluster record's entry. Returns its digest.
uint64_t EncodeVersion(const SharedVersion& version, uint64_t receiver_digest, VersionMap& output);
CatalogVersion DecodeEntries(const VersionMap& input);

// The versions that one replica has recently had. Not thread-safe.
class VersionDecoder {
 public:
  void AddVersion(SharedVersion version);

  // `digest` is 0 from a sender that always writes all entries. Returns nullopt if some are omitted
  // and unknown.
  std::optional<SharedVersion> DecodeVersion(const VersionMap& input, uint64_t digest) const;

 private:
  // Newest first.
  std::deque<SharedVersion> versions_;
};

}  // namespace flashvec
