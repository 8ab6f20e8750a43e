// The part of the cluster's status that changes with every write, and so is not in the catalog.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

struct IndexWriteReport {
  uint64_t head_revision = 0;
  // By loaded version.
  std::map<uint64_t, v1::VersionWriteInfo> versions;
};

struct WriteReport {
  void AddToIndex(v1::IndexInfo& index) const;
  void AddToCluster(v1::ClusterStatus& cluster) const;

  std::map<std::string, IndexWriteReport> indexes;
  std::map<std::string, v1::WriteMemoryInfo> nodes;
};

}  // namespace flashvec
