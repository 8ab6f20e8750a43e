#include "build/compaction/list_chooser.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>

#include "index/kernels/dense_kernels.h"
#include "index/routing/cell_geometry.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kCandidateGroupCount = 32;
constexpr size_t kCandidateCount = 128;
// A row needs this many times the copies of a trained row for the same recall.
constexpr double kCopyFactor = 1.7;
// It proposes this many times those, for the room that deletes have freed.
constexpr double kProposalFactor = 1.3;
// The penalty of a list in the same direction as a chosen one, in units of the candidates' range of
// scores.
constexpr float kDiversityWeight = 0.8F;

}  // namespace

absl::StatusOr<RoutedGroups> ReadRoutedGroups(ObjectStore& store,
                                              const pb::VersionManifest& manifest,
                                              uint32_t partition, uint32_t group_count) {
  pb::GroupBlocks message;
  RETURN_IF_ERROR(
      ReadMessage(store, manifest.partitions(static_cast<int>(partition)).group_blocks(), message));
  if (std::cmp_less(message.blocks_size(), group_count)) {
    return absl::DataLossError(absl::StrCat("partition ", partition, " has ", message.blocks_size(),
                                            " group blocks; expected at least ", group_count));
  }
  RoutedGroups routed;
  for (const std::string& bytes : message.blocks() | std::views::take(group_count)) {
    ASSIGN_OR_RETURN(GroupBlock group, GroupBlock::Parse(manifest.dimension(), bytes));
    routed.groups.push_back(std::move(group));
  }
  const auto& prices = message.list_prices();
  if (std::cmp_equal(prices.size(), CountLists(routed.groups))) {
    routed.list_prices.assign(prices.begin(), prices.end());
  }
  return routed;
}

uint32_t CountLists(std::span<const GroupBlock> groups) {
  return groups.empty() ? 0 : groups.back().first_list().index + groups.back().list_count();
}

absl::StatusOr<ListChooser> ListChooser::Create(ObjectStore& store,
                                                const pb::VersionManifest& manifest,
                                                size_t cache_bytes) {
  ASSIGN_OR_RETURN(auto router, PagedRouter::Open(store, manifest, cache_bytes / 2));
  return ListChooser(store, manifest, std::move(router), cache_bytes / 2);
}

absl::StatusOr<const RoutedGroups*> ListChooser::GetGroups(uint32_t partition) {
  LimitCache();
  ASSIGN_OR_RETURN(const Partition* loaded, LoadPartition(partition));
  return &loaded->routed;
}

void ListChooser::LimitCache() {
  if (centroid_bytes_ <= cache_bytes_) return;
  partitions_.clear();
  centroid_bytes_ = 0;
}

absl::StatusOr<std::vector<EntryProposal>> ListChooser::ProposeCopies(
    std::span<const float> vector) {
  LimitCache();
  std::vector<ScoredGroup> groups;
  router_->router().FindGroups(vector, kCandidateGroupCount, /*min_primary_count=*/0, groups);
  RETURN_IF_ERROR(router_->status());
  std::vector<const GroupBlock*> blocks;
  for (const ScoredGroup& group : groups) {
    ASSIGN_OR_RETURN(Partition* const partition, LoadPartition(group.id.partition));
    blocks.push_back(&partition->routed.groups[group.id.index]);
    if (partition->centroids.row_count() > 0) continue;
    for (const GroupBlock& block : partition->routed.groups) {
      partition->centroids.AppendRows(block.centroids().DecodeCentroids());
    }
  }
  std::vector<ScoredList> lists;
  ScoreGroups(manifest_.metric(), vector, blocks, kCandidateCount, lists);

  const float score_range = lists.back().score - lists[std::min<size_t>(3, lists.size() - 1)].score;
  std::vector<float> costs;
  double primary_count = 0;
  for (const ScoredList& list : lists) {
    costs.push_back(score_range > 0 ? (list.score - lists[0].score) / score_range : 0);
    primary_count += std::max(list.primary_count, 1U);
  }
  const double entries_per_row =
      static_cast<double>(manifest_.codec().list_capacity() * lists.size()) / primary_count;
  const double needed_count = 1 + kCopyFactor * (entries_per_row - 1);
  const size_t proposal_count =
      std::min(lists.size(), static_cast<size_t>(kProposalFactor * needed_count));

  // The queries that need a row surround it, so each list should cover another side.
  const Matrix directions = ComputeDirections(vector, lists);
  const PackedVectors packed_directions(directions);
  std::vector<float> negated_cosines(lists.size());
  std::vector<EntryProposal> proposals;
  while (proposals.size() < proposal_count) {
    const size_t best = std::ranges::min_element(costs) - costs.begin();
    const double share = static_cast<double>(proposals.size() + 1) / needed_count;
    const double utility = share <= 1 ? 2 - share : -share;
    proposals.push_back({.list = lists[best].id, .utility = static_cast<float>(utility)});
    ComputePairs(PairFunction::kNegatedDotProduct, directions.view().SliceRows(best, 1),
                 packed_directions, negated_cosines);
    for (size_t i = 0; i < costs.size(); ++i) costs[i] -= kDiversityWeight * negated_cosines[i];
    costs[best] = HUGE_VALF;
  }
  return proposals;
}

absl::StatusOr<ListChooser::Partition*> ListChooser::LoadPartition(uint32_t index) {
  if (const auto entry = partitions_.find(index); entry != partitions_.end()) return &entry->second;
  Partition partition{.centroids = Matrix(0, manifest_.dimension())};
  ASSIGN_OR_RETURN(partition.routed, ReadRoutedGroups(store_, manifest_, index,
                                                      router_->router().GetGroupCount(index)));
  centroid_bytes_ +=
      size_t{CountLists(partition.routed.groups)} * manifest_.dimension() * sizeof(float);
  return &partitions_.emplace(index, std::move(partition)).first->second;
}

Matrix ListChooser::ComputeDirections(std::span<const float> vector,
                                      std::span<const ScoredList> lists) const {
  std::vector<float> buffer;
  const std::span<const float> origin = PrepareRoutingQuery(manifest_.metric(), vector, buffer);
  Matrix directions(lists.size(), vector.size());
  for (size_t i = 0; i < lists.size(); ++i) {
    const auto centroid = partitions_.at(lists[i].id.partition).centroids.row(lists[i].id.index);
    // Under inner product, only the part of a centroid that is orthogonal to the row is a
    // direction.
    const float scale =
        manifest_.metric() == kInnerProduct ? -ComputeDistance(kInnerProduct, centroid, origin) : 1;
    const std::span<float> direction = directions.row(i);
    for (size_t j = 0; j < direction.size(); ++j) direction[j] = centroid[j] - scale * origin[j];
    const float norm = std::sqrt(ComputeSquaredNorm(direction));
    if (norm == 0) continue;
    for (float& value : direction) value /= norm;
  }
  return directions;
}

}  // namespace flashvec
