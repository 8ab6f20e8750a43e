// Translations between catalog records, manifests and the messages of the admin API.
#pragma once

#include "catalog/catalog.h"
#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// The catalog's record of a stored version, for AddVersion.
pb::VersionRecord CreateVersionRecord(const pb::VersionManifest& manifest,
                                      const pb::ObjectRef& manifest_ref);

v1::NodeInfo DescribeNode(const pb::NodeRecord& node, const Catalog& catalog);
v1::IndexInfo DescribeIndex(const pb::IndexRecord& index, const Catalog& catalog);
v1::ClusterStatus DescribeCluster(const Catalog& catalog);

}  // namespace flashvec
