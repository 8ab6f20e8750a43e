// The second step of a query: from groups to their best lists.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "index/metric.h"
#include "index/routing/centroid_block.h"
#include "index/types.h"

namespace flashvec {

// Lists are ordered by score, then by id.
struct ScoredList {
  // Lower is better. For L2 and cosine, the squared Euclidean distance to the list's centroid plus
  // a bias of the list. For inner product, an optimistic estimate of the list's negated inner
  // products with the unit-length query, so it has either sign and ignores the query's norm.
  float score = 0;
  ListId id;
  uint32_t primary_count = 0;
  // Of the ShardTask that scored the list. The caller of ScoreGroups sets them.
  uint16_t shard = 0;
  bool is_home = false;

  auto operator<=>(const ScoredList&) const = default;
};

// The quantized centroids and primary counts of a group: neighboring lists with consecutive
// indices. Self-contained, so any node can score a copy. Owns its data; immutable and thread-safe.
class GroupBlock {
 public:
  // `primary_counts` has one value for each of `centroids`.
  GroupBlock(ListId first_list, CentroidBlock centroids, std::vector<uint16_t> primary_counts);

  // Returns DATA_LOSS if `bytes` are not a result of Serialize for vectors of `dimension`. Safe on
  // arbitrary input.
  static absl::StatusOr<GroupBlock> Parse(size_t dimension, std::string_view bytes);
  std::string Serialize() const;

  ListId first_list() const { return first_list_; }
  uint32_t list_count() const { return primary_counts_.size(); }
  const CentroidBlock& centroids() const { return centroids_; }
  std::span<const uint16_t> primary_counts() const { return primary_counts_; }
  float mean_primary_count() const { return mean_primary_count_; }
  size_t GetMemoryBytes() const;

  // See index/attributes/group_summary.h. Empty if the version has no attributes.
  std::string_view attribute_summary() const {
    return attribute_summary_ ? *attribute_summary_ : std::string_view();
  }
  void set_attribute_summary(std::string_view summary) {
    attribute_summary_ = std::make_shared<const std::string>(summary);
  }

 private:
  ListId first_list_;
  CentroidBlock centroids_;
  std::vector<uint16_t> primary_counts_;
  float mean_primary_count_;
  std::shared_ptr<const std::string> attribute_summary_;
};

// The lists of a group have copies of the same rows, so after a few of them, the best lists of
// another group may add more results. The gap between a list and the best of its group therefore
// grows by `strength` times the share of the group's capacity that is left for copies.
struct RedundancyPenalty {
  float strength = 0;
  size_t list_capacity = 1;
};

// Replaces `lists` with the `limit` best lists of the distinct `blocks` for the canonical `query`,
// in ascending order. A list's score depends only on the query and its block and is bit-identical
// on every CPU model, so the best lists of a union of blocks are the merge of the best lists of its
// parts. Uses thread-local buffers and does not allocate
// once they and `lists` have grown.
void ScoreGroups(Metric metric, std::span<const float> query,
                 std::span<const GroupBlock* const> blocks, size_t limit,
                 std::vector<ScoredList>& lists, RedundancyPenalty penalty = {});

}  // namespace flashvec
