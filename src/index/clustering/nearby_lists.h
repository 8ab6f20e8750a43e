#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/score_space.h"
#include "index/types.h"

namespace flashvec {

// The lists of several partitions, as targets whose scores include their biases.
struct NearbyLists {
  NearbyLists(const ScoreSpace& space, std::span<const uint32_t> partitions,
              const ByPartition<pb::ListState>& states) {
    for (const uint32_t partition : partitions) {
      first_indices[partition] = ids.size();
      space.AppendTargets(DecodeRows(states.at(partition).centroids()), vectors);
      for (uint32_t index = 0; const float bias : states.at(partition).biases()) {
        vectors.constants[ids.size()] += bias;
        ids.push_back({partition, index++});
      }
    }
  }

  // Returns ids.size() for a list of another partition.
  uint32_t FindIndex(ListId id) const {
    const auto first = first_indices.find(id.partition);
    return first == first_indices.end() ? ids.size() : first->second + id.index;
  }

  absl::flat_hash_map<uint32_t, uint32_t> first_indices;  // By partition.
  ByteVectors vectors;
  std::vector<ListId> ids;
};

}  // namespace flashvec
