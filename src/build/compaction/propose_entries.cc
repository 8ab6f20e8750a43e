#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/demand_queries.h"
#include "build/compaction/entry_records.h"
#include "build/compaction/list_chooser.h"
#include "build/compaction/priced_copies.h"
#include "build/compaction/primary_lists.h"
#include "build/planning/build_layout.h"
#include "build/stages/proposal_records.h"
#include "build/stages/stage_products.h"
#include "index/encoding/index_space.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The trained utilities are not stored. These satisfy IsRetainedUtility, are random, and make a
// full list tend to drop the copies of the rows that have the most.
void SetRetainedUtilities(uint64_t id, std::span<EntryProposal> entries) {
  constexpr uint64_t kUtilityCount = 1 << 20;
  for (EntryProposal& entry : entries) {
    const uint64_t hash = CombineHashes(id, entry.list.Pack());
    entry.utility = static_cast<float>(1 + hash % kUtilityCount) /
                    static_cast<float>(kUtilityCount * entries.size() * entries.size());
  }
}

// Adds the copies of the upserted ones of a partition's `rows`, which have their primaries.
absl::Status AddCopies(const TaskContext& context, const pb::VersionManifest& base,
                       std::optional<ReceivedQueries>& queries, uint32_t partition,
                       ListChooser& chooser, MatrixView vectors, std::span<RowEntries> rows) {
  if (std::ranges::count(rows, EntryOrigin::kUpserted, &RowEntries::origin) == 0) {
    return absl::OkStatus();
  }
  if (!queries.has_value()) {
    ASSIGN_OR_RETURN(queries, ReadDemandQueries(context));
  }
  if (!queries->subsets().empty()) {
    return AddPricedCopies(context, base, *queries, partition, chooser, vectors, rows);
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows[row].origin == EntryOrigin::kRetained) continue;
    RETURN_IF_ERROR(context.CheckCancelled());
    ASSIGN_OR_RETURN(const auto copies, chooser.ProposeCopies(vectors.row(row)));
    rows[row].AddEntries(copies);
  }
  return absl::OkStatus();
}

absl::Status ProposeEntries(const pb::VersionManifest& base,
                            std::optional<ReceivedQueries>& queries, const Codec& codec,
                            uint32_t partition, ListChooser& chooser,
                            ShuffleWriter& proposal_writer, TaskContext& context) {
  ASSIGN_OR_RETURN(VectorRecords records, context.ReadVectors(pb::BLOB_VECTORS, partition));
  const size_t vector_bytes = context.GetVectorFormat().payload_bytes();
  ShuffleWriter row_writer(context, pb::BLOB_STORED_ROWS);
  const Matrix routed_vectors = codec.index_space().MapRoutedRows(records.vectors);
  std::vector<RowEntries> rows(records.ids.size());
  for (uint32_t row = 0; row < rows.size(); ++row) {
    std::string_view& payload = records.payloads[row];
    std::string_view entries = payload.substr(vector_bytes);
    RETURN_IF_ERROR(ConsumeAttributeTuple(codec.ToProto().attributes_size(), entries).status());
    payload.remove_suffix(entries.size());
    RETURN_IF_ERROR(row_writer.Add(partition, payload));
    ASSIGN_OR_RETURN(rows[row], RowEntries::Decode(entries));
    if (rows[row].origin == EntryOrigin::kRetained) {
      SetRetainedUtilities(records.ids[row], rows[row].entries);
    }
  }
  RETURN_IF_ERROR(row_writer.Flush());
  ASSIGN_OR_RETURN(const RoutedGroups* routed, chooser.GetGroups(partition));
  RETURN_IF_ERROR(
      AddPrimaries(partition, routed->groups, codec.list_capacity(), routed_vectors, rows));
  RETURN_IF_ERROR(AddCopies(context, base, queries, partition, chooser, routed_vectors, rows));
  std::vector<EntryProposal> proposals;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    for (const EntryProposal& entry : rows[row].entries) proposals.emplace_back(entry).row = row;
  }
  return WriteProposals(partition, records, std::move(proposals), proposal_writer, context);
}

}  // namespace

absl::Status RunProposeEntriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  ASSIGN_OR_RETURN(ListChooser chooser, ListChooser::Create(context.store(), base.manifest,
                                                            GetListCacheBytes(context.spec())));
  // Read for the first partition that has upserted rows.
  std::optional<ReceivedQueries> queries;
  ShuffleWriter writer(context, pb::BLOB_PROPOSALS);
  RETURN_IF_ERROR(RequestRetrainingIfFull(context.ForEachKey([&](uint32_t partition) {
    return ProposeEntries(base.manifest, queries, codec, partition, chooser, writer, context);
  }),
                                          context));
  return writer.Flush();
}

}  // namespace flashvec
