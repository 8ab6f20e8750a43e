// Translates catalog records into the messages of the admin API.
#pragma once

#include "catalog/catalog.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

v1::NodeInfo DescribeNode(const pb::NodeRecord& node, const Catalog& catalog);
v1::IndexInfo DescribeIndex(const pb::IndexRecord& index, const Catalog& catalog);
v1::ClusterStatus DescribeCluster(const Catalog& catalog);

}  // namespace flashvec
