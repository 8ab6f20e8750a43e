// Estimates the RAM that a write takes in a node's delta, which also measures the work to apply it.
#pragma once

#include "flashvec/internal/write_log.pb.h"

namespace flashvec {

struct WriteCost {
  WriteCost& operator+=(const WriteCost& other) {
    id_bytes += other.id_bytes;
    row_bytes += other.row_bytes;
    return *this;
  }
  WriteCost operator-(const WriteCost& other) const {
    return {id_bytes - other.id_bytes, row_bytes - other.row_bytes};
  }

  // For `delta_count` deltas whose shares of the upserted rows add up to `row_share`.
  double GetBytes(double row_share = 1, double delta_count = 1) const {
    return delta_count * id_bytes + row_share * row_bytes;
  }

  // On every node.
  double id_bytes = 0;
  // Summed over one replica of each shard.
  double row_bytes = 0;
};

// An upsert only updates the attributes of a version that `ignores_vectors`.
WriteCost EstimateWriteCost(const pb::WriteRecord& record, bool ignores_vectors = false);

}  // namespace flashvec
