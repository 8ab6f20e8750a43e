// The settings and the basic types of the steps in list_clustering.h.
#pragma once

#include <cstdint>
#include <map>

#include "index/metric.h"

namespace flashvec {

struct ClusteringOptions {
  Metric metric = kL2;
  // The number of entries that fit in a list, from 1 to 65,535.
  uint32_t list_capacity = 200;
  // The room for each hot row, in entries. A cold row has one entry, and the hottest rows get some
  // of the room that this saves. With 1, nothing is trained.
  double copies = 8;
  // One row in this many is sampled, and one stands in for a query. The lists are trained for up to
  // about 125 times as many results. Even.
  uint32_t sample_stride = 24;
  // The owner of some training queries searches the samples of this many partitions for all of
  // them. Each query is also sent to those of its own best `asked_partition_count` that are not
  // among them.
  uint32_t searched_partition_count = 128;
  uint32_t asked_partition_count = 256;
};

// One message for each of some partitions. A function that takes one says which it needs.
template <typename Message>
using ByPartition = std::map<uint32_t, Message>;

}  // namespace flashvec
