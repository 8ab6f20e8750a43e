// A node's durable copy of the catalog, in its state directory:
//
//   catalog             16 hexadecimal digits of the checksum of the rest, then pb::CatalogRecords
//   catalog-changes     the same with the few records that are newer, if there are many indexes
//   process             the same with the pb::NodeRecord of the last process that ran here
//   peers               the same with a pb::ClusterRecord of only the announced `node_processes`
//   CHECKSUM.denylist   a denylist object
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "catalog/replication/catalog_version.h"

namespace flashvec {

// Writes are atomic and synced. Reads return nullopt for a missing or corrupt file. Thread-safe.
class CatalogDirectory {
 public:
  // `path` must exist. Deletes the files of unfinished writes.
  explicit CatalogDirectory(std::filesystem::path path);

  std::optional<CatalogRecords> ReadRecords() const;
  // `base_version` is empty for the first call of a process, and must then be left to this method.
  absl::Status WriteRecords(const CatalogRecords& records, CatalogVersion& base_version) const;

  std::optional<pb::NodeRecord> ReadProcess() const;
  absl::Status WriteProcess(const pb::NodeRecord& process) const;

  std::optional<pb::ClusterRecord> ReadPeers() const;
  absl::Status WritePeers(const pb::ClusterRecord& peers) const;

  std::optional<std::string> ReadDenylist(uint64_t checksum) const;
  absl::Status WriteDenylist(std::string_view bytes) const;
  // Lists the whole directory, which also has files for each shard.
  void DeleteDenylistsExcept(const std::set<uint64_t>& checksums) const;

 private:
  std::filesystem::path GetDenylistPath(uint64_t checksum) const;

  const std::filesystem::path path_;
};

}  // namespace flashvec
