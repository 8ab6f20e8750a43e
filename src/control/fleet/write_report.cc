#include "control/fleet/write_report.h"

namespace flashvec {

void WriteReport::AddToIndex(v1::IndexInfo& index) const {
  const auto report = indexes.find(index.name());
  if (report == indexes.end()) return;
  index.set_revision(report->second.head_revision);
  for (v1::VersionInfo& version : *index.mutable_versions()) {
    const auto writes = report->second.versions.find(version.version());
    if (writes != report->second.versions.end()) *version.mutable_writes() = writes->second;
  }
}

void WriteReport::AddToCluster(v1::ClusterStatus& cluster) const {
  for (v1::IndexInfo& index : *cluster.mutable_indexes()) AddToIndex(index);
  for (v1::NodeInfo& node : *cluster.mutable_nodes()) {
    const auto memory = nodes.find(node.id());
    if (memory != nodes.end()) *node.mutable_write_memory() = memory->second;
  }
}

}  // namespace flashvec
