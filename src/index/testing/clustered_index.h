// Runs the steps of list_clustering.h in memory, for the tests of clustering and routing.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "index/clustering/list_clustering.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "util/matrix.h"

namespace flashvec {

struct ClusteredIndex {
  struct Entry {
    uint32_t row;
    bool is_primary;

    bool operator==(const Entry&) const = default;
  };

  // Returns the `list_count` best lists of the `group_count` best groups.
  std::vector<ScoredList> FindLists(std::span<const float> query, size_t group_count,
                                    size_t list_count) const;

  // Returns the mean share of the exact k nearest of `vectors` in each query's best lists.
  double MeasureRecall(MatrixView vectors, MatrixView queries, size_t k, size_t list_count) const;

  Router router;
  std::vector<std::vector<GroupBlock>> groups;         // By partition and group.
  std::vector<std::vector<std::vector<Entry>>> lists;  // By partition and list.
};

struct ExecutionOptions {
  size_t thread_count = 1;
  // Gets the name of the build stage that has the finished step.
  std::function<void(std::string_view)> on_step_complete = [](std::string_view) {};
};

// `vectors` are canonical, not empty and in random order.
ClusteredIndex BuildClusteredIndex(const ClusteringOptions& options, MatrixView vectors,
                                   uint32_t partition_count, MatrixView logged_queries = {},
                                   const ExecutionOptions& execution = {});

// Points around `cluster_count` fixed centers whose components have standard deviation 1. `spread`
// is the standard deviation around a center.
Matrix MakeClusteredVectors(size_t row_count, size_t dimension, size_t cluster_count, float spread,
                            uint64_t seed);

}  // namespace flashvec
