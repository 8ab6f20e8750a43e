// The first step of a query: from the query vector to the groups whose lists are worth scoring.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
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

// Names one group of a version. Groups are numbered from 0 within their partition.
struct GroupId {
  uint32_t partition = 0;
  uint32_t index = 0;

  // Groups are numbered within their partition as lists are, and have the same packed form.
  static GroupId Unpack(uint64_t packed) {
    const ListId id = ListId::Unpack(packed);
    return {id.partition, id.index};
  }
  uint64_t Pack() const { return ListId{partition, index}.Pack(); }

  auto operator<=>(const GroupId&) const = default;
};

struct ScoredGroup {
  float score = 0;  // Lower is better. Not comparable with the scores of lists.
  GroupId id;

  auto operator<=>(const ScoredGroup&) const = default;
};

// The groups of one partition.
struct PartitionGroups {
  // Consumes what AppendTo wrote. Returns DATA_LOSS for malformed input.
  static absl::StatusOr<PartitionGroups> Read(size_t dimension, ByteReader& reader);
  void AppendTo(std::string& bytes) const;

  CentroidBlock centroids;
  std::vector<uint32_t> primary_counts;
};

// Returns a partition's input to Router::Build: the cell and the number of primaries of each of
// its groups, of which there may be none. `partition`, if not null, has the cell that replaces
// their AppendParentCell.
std::string EncodeRouterSection(Metric metric, const Cells& groups,
                                std::span<const uint32_t> primary_counts,
                                const Cells* partition = nullptr);

// Produces the bytes of Router::Serialize piece by piece, holding only one centroid per partition:
// the header, the groups of each partition in order, and the tree.
class RouterEncoder {
 public:
  RouterEncoder(Metric metric, size_t dimension, uint32_t partition_count);

  std::string EncodeHeader() const;
  // Returns the groups of the next partition, or DATA_LOSS if its `section` is malformed.
  absl::StatusOr<PartitionGroups> AddSection(std::string_view section);
  std::string EncodeTree() const;

 private:
  Metric metric_;
  uint32_t partition_count_;
  Cells cells_;  // Of the partitions that have groups.
};

// The levels of the centroid tree down to the group centroids. Every node holds it. Immutable,
// cheap to copy and thread-safe. Results are bit-identical on every CPU model.
class Router {
 public:
  // `sections` has PartitionLayout::router_section of every partition, in order. Returns DATA_LOSS
  // for a malformed section.
  static absl::StatusOr<Router> Build(Metric metric, size_t dimension,
                                      std::span<const std::string> sections);

  // Returns DATA_LOSS if `bytes` are not a result of Serialize. Safe on arbitrary input.
  static absl::StatusOr<Router> Parse(std::string_view bytes);
  std::string Serialize() const;

  // Replaces its second argument with the groups of each of the partitions, which stay valid until
  // the next call. Returns false on failure.
  using GroupLoader =
      std::function<bool(std::span<const uint32_t>, std::vector<const PartitionGroups*>&)>;

  // Returns a router that holds only the levels above the groups, and gets those from `loader`. It
  // is as thread-safe as `loader`, does not support Serialize, and finds one arbitrary group if
  // `loader` fails. `header_and_tree` are from RouterEncoder; `group_counts` is by partition.
  static absl::StatusOr<Router> ParseUpperLevels(std::string_view header_and_tree,
                                                 std::vector<uint32_t> group_counts,
                                                 GroupLoader loader);

  Metric metric() const;
  size_t dimension() const;
  uint32_t partition_count() const;
  // Those that have groups, and that FindPartitions can return.
  uint32_t nonempty_partition_count() const;
  uint64_t group_count() const;
  uint32_t GetGroupCount(uint32_t partition) const;
  size_t GetMemoryBytes() const;

  // Replaces `groups` with the `group_count` best groups for the canonical `query`, best first,
  // and more if their lists hold fewer than min(`min_primary_count`, vector count) primaries. The
  // search widens with `group_count` at every level. Uses
  // thread-local buffers and does not allocate once they and `groups` have grown.
  void FindGroups(std::span<const float> query, size_t group_count, size_t min_primary_count,
                  std::vector<ScoredGroup>& groups) const;

  // Returns the `count` best partitions for the canonical `query`, best first. Reads no group.
  std::vector<uint32_t> FindPartitions(std::span<const float> query, size_t count) const;

 private:
  struct Levels;

  explicit Router(std::shared_ptr<const Levels> levels);

  std::shared_ptr<const Levels> levels_;
};

}  // namespace flashvec
