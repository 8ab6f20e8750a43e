#include "build/stages/pack.h"

#include <bit>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/planning/stage_builder.h"
#include "build/stages/attributes.h"
#include "build/stages/id_index.h"
#include "build/stages/proposal_records.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/stages/value_lists.h"
#include "index/clustering/message_consistency.h"
#include "index/encoding/list_format.h"
#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Covers everything that the bytes of the lists depend on, and nothing else: not the index name,
// the version, the object keys or the worker memory.
uint64_t ComputeListSetId(const pb::BuildSpec& spec, const pb::MultisetDigest& row_digest,
                          const pb::Blob& codec, std::initializer_list<BlobSpan> spill_inputs) {
  uint64_t hash = kFormatVersion;
  for (const uint64_t value :
       {row_digest.first_sum(), row_digest.second_sum(), codec.checksum(), uint64_t{spec.copies()},
        uint64_t{spec.promise().min_k()}, uint64_t{spec.promise().max_k()}}) {
    hash = CombineHashes(hash, value);
  }
  for (const BlobSpan blobs : spill_inputs) {
    for (const pb::Blob& blob : blobs) hash = CombineHashes(hash, blob.checksum());
  }
  return hash;
}

// Returns the partition's lists and counts their entries in `summary`.
std::string EncodeLists(const Codec& codec, uint64_t list_set_id, const VectorRecords& records,
                        std::span<const uint64_t> attribute_codes,
                        std::span<const EntryProposal> proposals, const PartitionLayout& layout,
                        size_t first_precise_index, pb::PartitionSummary& summary) {
  std::string lists(layout.list_members.size() * codec.list_bytes(), '\0');
  std::vector<ListEntry> entries;
  for (uint32_t index = 0; index < layout.list_members.size(); ++index) {
    entries.clear();
    for (const uint32_t member : layout.list_members[index]) {
      const EntryProposal& proposal = proposals[member];
      entries.push_back({records.ids[proposal.row], proposal.row, proposal.is_primary});
      if (proposal.is_primary) summary.set_primary_count(summary.primary_count() + 1);
    }
    summary.set_entry_count(summary.entry_count() + entries.size());
    EncodeList(codec, list_set_id, {summary.partition(), index}, entries, records.vectors,
               std::span(lists).subspan(index * codec.list_bytes(), codec.list_bytes()),
               attribute_codes, /*is_precise=*/index >= first_precise_index);
  }
  summary.set_list_count(layout.list_members.size());
  return lists;
}

absl::Status PackPartition(const Codec& codec, uint32_t partition, TaskContext& context,
                           std::string& router_sections, pb::PartitionGraph& graph) {
  ASSIGN_OR_RETURN(const auto model, context.ReadMessage<pb::ListModel>(pb::BLOB_MODEL, partition));
  ASSIGN_OR_RETURN(const auto shifts,
                   context.ReadMessage<pb::RoutingShifts>(pb::BLOB_ROUTING_SHIFTS, partition));
  RETURN_IF_ERROR(RequireConsistentMessage(shifts, HasLists(model, shifts)));
  ASSIGN_OR_RETURN(ReceivedProposals received, ReadProposals(context, partition));
  RETURN_IF_ERROR(ValidateProposals(
      codec, std::reduce(model.group_sizes().begin(), model.group_sizes().end()), received));
  PartitionLayout layout =
      FillLists(GetClusteringOptions(context.spec(), codec.ToProto()), model, shifts,
                received.proposals, codec.index_space().MapRoutedRows(received.records.vectors));
  ASSIGN_OR_RETURN(const auto state,
                   context.ReadMessage<pb::ListState>(pb::BLOB_LIST_STATE, partition));
  layout.list_prices.assign(state.prices().begin(), state.prices().end());
  RETURN_IF_ERROR(WritePartition(codec, partition, received, layout, context));
  AppendRecord({partition, layout.router_section}, router_sections);
  pb::PartitionSummary& vertex = *graph.add_partitions();
  vertex.set_list_count(layout.list_members.size());
  *vertex.mutable_group_sizes() = model.group_sizes();
  vertex.set_hot_list_count(model.hot_list_count());
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateProposals(const Codec& codec, size_t list_count,
                               const ReceivedProposals& received) {
  std::vector<size_t> primary_counts(list_count);
  for (const EntryProposal& proposal : received.proposals) {
    const uint64_t id = received.records.ids[proposal.row];
    const uint32_t list_index = proposal.list.index;
    if (std::cmp_greater(std::bit_width(id), codec.id_bits()) ||
        list_index >= primary_counts.size() ||
        (proposal.is_primary && ++primary_counts[list_index] > codec.list_capacity())) {
      return MakeMalformedRecordError(
          absl::StrCat("list ", proposal.list.partition, ":", list_index, " cannot hold id ", id));
    }
  }
  return absl::OkStatus();
}

absl::Status WritePartition(const Codec& codec, uint32_t partition, ReceivedProposals& received,
                            PartitionLayout& layout, TaskContext& context,
                            MatrixView precise_centroids) {
  const VectorRecords& records = received.records;
  std::vector<EntryProposal>& proposals = received.proposals;
  const std::vector<uint64_t> attribute_codes =
      EncodeAttributes(codec.ToProto().attributes(), context.GetVectorFormat(), records);
  Matrix routed_rows = codec.index_space().MapRoutedRows(records.vectors);
  AppendValueLists(codec, partition, routed_rows, attribute_codes, proposals, layout);
  const size_t first_precise_index = layout.list_members.size();
  AppendPreciseLists(codec, partition, routed_rows, proposals, layout, precise_centroids);
  routed_rows = {};
  RETURN_IF_ERROR(context.CheckCancelled());

  pb::PartitionSummary& summary = *context.summary().add_partitions();
  summary.set_partition(partition);
  const std::string lists =
      EncodeLists(codec, context.input().list_set_id(), records, attribute_codes, proposals, layout,
                  first_precise_index, summary);
  RETURN_IF_ERROR(context.WriteBlob(pb::BLOB_LISTS, partition, lists));
  RETURN_IF_ERROR(AddAttributeSummaries(codec, lists, layout.group_blocks));

  pb::GroupBlocks group_blocks;
  for (std::string& block : layout.group_blocks) group_blocks.add_blocks(std::move(block));
  group_blocks.mutable_list_prices()->Assign(layout.list_prices.begin(), layout.list_prices.end());
  return context.WriteMessage(pb::BLOB_GROUP_BLOCKS, partition, group_blocks);
}

absl::StatusOr<StagePlan> PlanPackStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const pb::TaskSummary scan, SumScanSummaries(history));
  ASSIGN_OR_RETURN(const StageOutput* models, history.GetOutput(pb::STAGE_CLUSTER));
  ASSIGN_OR_RETURN(const StageOutput* search, history.GetOutput(pb::STAGE_SEARCH));
  ASSIGN_OR_RETURN(const StageOutput* price, history.GetOutput(pb::STAGE_PRICE));
  ASSIGN_OR_RETURN(const StageOutput* spill, history.GetOutput(pb::STAGE_SPILL));
  ASSIGN_OR_RETURN(const BlobSet* stored_rows, GetStoredRowBlobs(history));
  const BlobSpan model_blobs = models->blobs.Find(pb::BLOB_MODEL);
  const uint64_t list_set_id =
      ComputeListSetId(history.spec(), scan.row_digest(), codec,
                       {model_blobs, search->blobs.Find(pb::BLOB_TRAINING_QUERIES),
                        price->blobs.Find(pb::BLOB_LIST_STATE)});
  StageBuilder stage(history, pb::STAGE_PACK);
  // The verify stage reads the proposals again.
  for (const pb::Blob& blob : spill->blobs.GetAll()) stage.RetainBlob(blob);
  stage.SetCostBlobs(spill->blobs.Find(pb::BLOB_PROPOSALS));
  stage.AddKeyedTasks(pb::TASK_PACK, model_blobs.size(), [&](pb::TaskInput& task) {
    task.set_list_set_id(list_set_id);
    AddBlob(codec, task);
    AddKeyedBlobs(models->blobs, pb::BLOB_MODEL, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_ROUTING_SHIFTS, task);
    AddKeyedBlobs(price->blobs, pb::BLOB_LIST_STATE, task);
    AddKeyedBlobs(*stored_rows, pb::BLOB_STORED_ROWS, task);
    AddKeyedBlobs(spill->blobs, pb::BLOB_OWN_PROPOSALS, task);
    AddKeyedBlobs(spill->blobs, pb::BLOB_PROPOSALS, task);
  });
  RETURN_IF_ERROR(AddRouteIdRowsTasks(history, stage));
  return stage.Finish();
}

absl::Status RunPackTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  context.summary().set_list_set_id(context.input().list_set_id());
  std::string router_sections;
  pb::PartitionGraph graph;
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t partition) {
    return PackPartition(codec, partition, context, router_sections, graph);
  }));
  const uint32_t first_partition = context.input().first_key();
  RETURN_IF_ERROR(context.WriteBlob(pb::BLOB_ROUTER_SECTIONS, first_partition, router_sections));
  return context.WriteMessage(pb::BLOB_PARTITION_GRAPH, first_partition, graph);
}

}  // namespace flashvec
