// A set of nearby centroids in the form that routing scans: the node of every centroid tree.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace flashvec {

class CentroidBlock {
 public:
  size_t centroid_count() const { return centroid_count_; }

 private:
  uint32_t centroid_count_ = 0;
};

}  // namespace flashvec
