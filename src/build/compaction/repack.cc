#include <algorithm>
#include <functional>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/copy_prices.h"
#include "build/compaction/entry_records.h"
#include "build/compaction/list_chooser.h"
#include "build/stages/pack.h"
#include "build/stages/stage_products.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<PartitionGroups> ReadRouterGroups(ObjectStore& store, const BaseVersion& base,
                                                 uint32_t partition) {
  const uint32_t page_size = base.router_directory.partitions_per_page();
  pb::ObjectRef page = base.router_directory.pages(static_cast<int>(partition / page_size));
  page.set_key(base.manifest.router().key());
  page.set_offset(base.manifest.router().offset() + page.offset());
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, page));
  ByteReader reader(bytes);
  for (uint32_t index = 0; index < partition % page_size; ++index) {
    RETURN_IF_ERROR(PartitionGroups::Read(base.manifest.dimension(), reader).status());
  }
  return PartitionGroups::Read(base.manifest.dimension(), reader);
}

// Empty if the partition has no precise lists.
absl::StatusOr<Matrix> ReadPreciseCentroids(ObjectStore& store, const pb::VersionManifest& manifest,
                                            uint32_t partition) {
  if (!manifest.codec().has_precise_list_encoding()) return Matrix();
  ASSIGN_OR_RETURN(const auto blocks, ReadGroupBlocks(store, manifest, partition));
  if (blocks.empty()) return Matrix();
  ASSIGN_OR_RETURN(const GroupBlock group, GroupBlock::Parse(manifest.dimension(), blocks.back()));
  return group.centroids().DecodeCentroids();
}

// Reduces `members`, the indices of a list's `proposals`, to those that fit. Returns the number of
// primaries.
uint16_t LimitMembers(const Codec& codec, std::span<const EntryProposal> proposals,
                      std::vector<uint32_t>& members) {
  const auto primary_count =
      std::ranges::count_if(members, [&](uint32_t index) { return proposals[index].is_primary; });
  const size_t capacity = (primary_count > 0 ? codec : codec.GetValueListCodec()).list_capacity();
  if (members.size() > capacity) {
    std::ranges::stable_sort(members, std::greater<>(), [&](uint32_t index) {
      return std::pair(proposals[index].is_primary, proposals[index].utility);
    });
    members.resize(capacity);
    std::ranges::sort(members);
  }
  return primary_count;
}

// `prices` are those of the lists of the valid `proposals`, or empty.
void CorrectPrices(const Codec& codec, std::span<const EntryProposal> proposals,
                   std::span<float> prices) {
  if (prices.empty()) return;
  std::vector<SlotDemand> demands(prices.size());
  double row_count = 0;
  double upserted_row_count = 0;
  for (const EntryProposal& proposal : proposals) {
    const bool is_retained = IsRetainedUtility(proposal.utility);
    SlotDemand& demand = demands[proposal.list.index];
    ++(is_retained ? demand.retained_count : demand.upserted_count);
    row_count += proposal.is_primary ? 1 : 0;
    upserted_row_count += proposal.is_primary && !is_retained ? 1 : 0;
  }
  UpdateStoredPrices(demands, codec.list_capacity(), upserted_row_count / std::max(1.0, row_count),
                     prices);
}

// The router section of the result has only the PartitionGroups.
absl::StatusOr<PartitionLayout> RefillLists(const BaseVersion& base, const Codec& codec,
                                            uint32_t partition, ReceivedProposals& received,
                                            ObjectStore& store) {
  ASSIGN_OR_RETURN(PartitionGroups router_groups, ReadRouterGroups(store, base, partition));
  ASSIGN_OR_RETURN(RoutedGroups routed, ReadRoutedGroups(store, base.manifest, partition,
                                                         router_groups.centroids.size()));
  const std::span<const GroupBlock> groups = routed.groups;
  RETURN_IF_ERROR(ValidateProposals(codec, CountLists(groups), received));
  CorrectPrices(codec, received.proposals, routed.list_prices);
  PartitionLayout layout{.list_prices = std::move(routed.list_prices)};
  layout.list_members.resize(CountLists(groups));
  for (uint32_t index = 0; index < received.proposals.size(); ++index) {
    layout.list_members[received.proposals[index].list.index].push_back(index);
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    const GroupBlock& group = groups[index];
    std::vector<uint16_t> primary_counts;
    for (auto& members :
         std::span(layout.list_members).subspan(group.first_list().index, group.list_count())) {
      primary_counts.push_back(LimitMembers(codec, received.proposals, members));
    }
    router_groups.primary_counts[index] =
        std::accumulate(primary_counts.begin(), primary_counts.end(), 0U);
    layout.group_blocks.push_back(
        GroupBlock(group.first_list(), group.centroids(), primary_counts).Serialize());
  }
  router_groups.AppendTo(layout.router_section);
  return layout;
}

}  // namespace

absl::Status RunRepackTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  context.summary().set_list_set_id(context.input().list_set_id());
  std::string router_sections;
  const auto pack_partition = [&](uint32_t partition) {
    ASSIGN_OR_RETURN(ReceivedProposals received, ReadProposals(context, partition));
    ASSIGN_OR_RETURN(PartitionLayout layout,
                     RefillLists(base, codec, partition, received, context.store()));
    AppendRecord({partition, layout.router_section}, router_sections);
    ASSIGN_OR_RETURN(const Matrix precise_centroids,
                     ReadPreciseCentroids(context.store(), base.manifest, partition));
    return WritePartition(codec, partition, received, layout, context, precise_centroids);
  };
  RETURN_IF_ERROR(RequestRetrainingIfFull(context.ForEachKey(pack_partition), context));
  return context.WriteBlob(pb::BLOB_ROUTER_SECTIONS, context.input().first_key(), router_sections);
}

// The pages keep their sizes, and the levels above them have no primary counts.
absl::Status RunUpdateRouterTask(TaskContext& context) {
  ASSIGN_OR_RETURN(BaseVersion base, ReadBaseVersion(context));
  pb::RouterDirectory& directory = base.router_directory;
  const std::string_view header_and_tree = directory.header_and_tree();
  const size_t header_bytes = directory.pages(0).offset();
  const uint32_t partition_count = directory.group_counts_size();
  RETURN_IF_ERROR(context.StreamBlob(pb::BLOB_ROUTER, 0, [&](TaskContext::AppendFunction append) {
    RETURN_IF_ERROR(append(header_and_tree.substr(0, header_bytes)));
    std::string page;
    uint32_t next_partition = 0;
    RETURN_IF_ERROR(context.ReadRecords(context.blobs().GetAll(), [&](Record section) {
      RETURN_IF_ERROR(RequireConsistentMessage(
          directory, section.key == next_partition++ && section.key < partition_count));
      pb::ObjectRef& ref =
          *directory.mutable_pages(static_cast<int>(section.key / directory.partitions_per_page()));
      if (page.append(section.payload).size() != ref.size()) return absl::OkStatus();
      ref = MakeObjectRef("", ref.offset(), page);
      return append(std::exchange(page, {}));
    }));
    RETURN_IF_ERROR(
        RequireConsistentMessage(directory, next_partition == partition_count && page.empty()));
    return append(header_and_tree.substr(header_bytes));
  }));
  return context.WriteMessage(pb::BLOB_ROUTER_DIRECTORY, 0, directory);
}

}  // namespace flashvec
