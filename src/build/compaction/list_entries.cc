// An encoded entry has the varints of its partition, and of 2 * list index + is_primary.
#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/list_chooser.h"
#include "build/planning/build_layout.h"
#include "build/stages/merge_writes.h"
#include "build/stages/proposal_records.h"
#include "build/stages/stage_products.h"
#include "index/encoding/list_format.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using EntriesById = absl::flat_hash_map<uint64_t, std::string>;

absl::StatusOr<std::vector<EntryProposal>> DecodeEntries(std::string_view bytes) {
  std::vector<EntryProposal> entries;
  while (!bytes.empty()) {
    EntryProposal& entry = entries.emplace_back();
    ASSIGN_OR_RETURN(entry.list.partition, ConsumeVarint(bytes));
    ASSIGN_OR_RETURN(const uint64_t index_and_flag, ConsumeVarint(bytes));
    entry.list.index = index_and_flag / 2;
    entry.is_primary = index_and_flag % 2 == 1;
  }
  return entries;
}

absl::Status SendEntries(const BaseVersion& base, const Codec& codec, uint32_t partition,
                         const TaskContext& context, ShuffleWriter& writer) {
  ASSIGN_OR_RETURN(
      const auto groups,
      ReadRoutedGroups(context.store(), base.manifest, partition,
                       base.router_directory.group_counts(static_cast<int>(partition))));
  const uint32_t list_count = CountLists(groups);
  if (list_count == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string lists,
                   ReadLists(context.store(), base.manifest, codec, {partition, 0}, list_count));
  EntriesById entries_by_id;
  std::vector<uint64_t> ids;
  for (uint32_t index = 0; index < list_count; ++index) {
    const ListIds list = DecodeListIds(
        codec, std::span(lists).subspan(index * codec.list_bytes(), codec.list_bytes()));
    for (size_t i = 0; i < list.ids.size(); ++i) {
      std::string& entries = entries_by_id[list.ids[i]];
      if (entries.empty()) ids.push_back(list.ids[i]);
      AppendVarint(partition, entries);
      AppendVarint(2 * uint64_t{index} + (i < list.primary_count ? 1 : 0), entries);
    }
  }
  std::string payload;
  for (const uint64_t id : ids) {
    payload.clear();
    AppendVarint(id, payload);
    payload += entries_by_id[id];
    RETURN_IF_ERROR(writer.Add(GetMergeBucket(id, context.layout().merge_bucket_count()), payload));
  }
  return absl::OkStatus();
}

absl::Status SendRetainedRows(const TaskContext& context, uint32_t bucket, ShuffleWriter& writer) {
  EntriesById entries_by_id;
  RETURN_IF_ERROR(
      context.ReadRecords(context.blobs().Find(pb::BLOB_LIST_ENTRIES, bucket), [&](Record record) {
        ASSIGN_OR_RETURN(const uint64_t id, ConsumeVarint(record.payload));
        entries_by_id[id] += record.payload;
        return absl::OkStatus();
      }));
  std::string payload;
  return context.ReadRecords(
      context.blobs().Find(pb::BLOB_RETAINED_ROWS, bucket), [&](Record record) {
        payload = record.payload;
        ASSIGN_OR_RETURN(const uint64_t id, ConsumeValue<uint64_t>(record.payload));
        const std::string& bytes = entries_by_id[id];
        ASSIGN_OR_RETURN(const auto entries, DecodeEntries(bytes));
        const auto primary = std::ranges::find_if(entries, &EntryProposal::is_primary);
        if (primary == entries.end()) {
          return MakeMalformedRecordError(absl::StrCat("stored id ", id, " has no primary entry"));
        }
        return writer.Add(primary->list.partition, payload.append(bytes));
      });
}

absl::Status SendUpsertedRows(const TaskContext& context, uint32_t bucket, const IndexSpace& space,
                              ListChooser& chooser, ShuffleWriter& writer) {
  const VectorFormat format = context.GetVectorFormat();
  std::vector<float> vector(format.dimension());
  return context.ReadRecords(
      context.blobs().Find(pb::BLOB_UPSERTED_ROWS, bucket), [&](Record record) {
        std::string_view payload = record.payload;
        RETURN_IF_ERROR(format.Consume(payload, vector).status());
        const Matrix row = space.MapRoutedRows({vector.data(), 1, vector.size()});
        ASSIGN_OR_RETURN(const uint32_t partition, chooser.ChoosePartition(row.row(0)));
        return writer.Add(partition, record.payload);
      });
}

// Proposes the rows of one partition.
class EntryProposer {
 public:
  EntryProposer(ListChooser& chooser, uint32_t partition, size_t list_capacity)
      : chooser_(chooser), partition_(partition), list_capacity_(list_capacity) {}

  // The trained utilities are not stored. These are below 1 and random, and make a full list tend
  // to drop the copies of the rows that have the most.
  absl::Status AddRetainedRow(uint32_t row, uint64_t id, std::string_view encoded_entries) {
    constexpr uint64_t kUtilityCount = 1 << 20;
    ASSIGN_OR_RETURN(std::vector<EntryProposal> entries, DecodeEntries(encoded_entries));
    for (EntryProposal& entry : entries) {
      const uint64_t hash = CombineHashes(id, entry.list.Pack());
      entry.utility = static_cast<float>(1 + hash % kUtilityCount) /
                      static_cast<float>(kUtilityCount * entries.size() * entries.size());
    }
    AddProposals(row, entries);
    return absl::OkStatus();
  }

  // Must follow all retained rows, whose primaries cannot move.
  absl::Status AddUpsertedRow(uint32_t row, std::span<const float> vector) {
    ASSIGN_OR_RETURN(std::vector<EntryProposal> entries, chooser_.ProposeCopies(vector));
    const auto accepts_primary = [this](ListId list) {
      return list.partition == partition_ && primary_counts_[list.index] < list_capacity_;
    };
    auto primary = std::ranges::find_if(entries, accepts_primary, &EntryProposal::list);
    if (primary == entries.end()) {
      ASSIGN_OR_RETURN(const auto lists, chooser_.RankLists(vector, partition_));
      const auto list = std::ranges::find_if(lists, accepts_primary, &ScoredList::id);
      primary = entries.insert(primary, {.list = (list == lists.end() ? lists[0] : *list).id});
    }
    primary->is_primary = true;
    AddProposals(row, entries);
    return absl::OkStatus();
  }

  // Whether a list has more primaries than it can hold.
  bool has_overflow() const { return has_overflow_; }

  // By ascending row.
  std::vector<EntryProposal> Finish() && {
    std::ranges::stable_sort(proposals_, {}, &EntryProposal::row);
    return std::move(proposals_);
  }

 private:
  void AddProposals(uint32_t row, std::span<const EntryProposal> entries) {
    for (const EntryProposal& entry : entries) {
      proposals_.emplace_back(entry).row = row;
      has_overflow_ |= entry.is_primary && ++primary_counts_[entry.list.index] > list_capacity_;
    }
  }

  ListChooser& chooser_;
  const uint32_t partition_;
  const size_t list_capacity_;
  absl::flat_hash_map<uint32_t, size_t> primary_counts_;  // By list index.
  std::vector<EntryProposal> proposals_;
  bool has_overflow_ = false;
};

absl::Status ProposeEntries(const Codec& codec, uint32_t partition, ListChooser& chooser,
                            ShuffleWriter& proposal_writer, TaskContext& context) {
  ASSIGN_OR_RETURN(VectorRecords records, context.ReadVectors(pb::BLOB_VECTORS, partition));
  const size_t vector_bytes = context.GetVectorFormat().payload_bytes();
  EntryProposer proposer(chooser, partition, codec.list_capacity());
  ShuffleWriter row_writer(context, pb::BLOB_STORED_ROWS);
  std::vector<uint32_t> upserted_rows;
  for (uint32_t row = 0; row < records.ids.size(); ++row) {
    std::string_view& payload = records.payloads[row];
    std::string_view entries = payload.substr(vector_bytes);
    RETURN_IF_ERROR(ConsumeAttributeTuple(codec.ToProto().attributes_size(), entries).status());
    payload.remove_suffix(entries.size());
    RETURN_IF_ERROR(row_writer.Add(partition, payload));
    RETURN_IF_ERROR(proposer.AddRetainedRow(row, records.ids[row], entries));
    if (entries.empty()) upserted_rows.push_back(row);
  }
  RETURN_IF_ERROR(row_writer.Flush());
  for (const uint32_t row : upserted_rows) {
    if (proposer.has_overflow()) break;
    RETURN_IF_ERROR(context.CheckCancelled());
    const Matrix mapped =
        codec.index_space().MapRoutedRows(records.vectors.view().SliceRows(row, 1));
    RETURN_IF_ERROR(proposer.AddUpsertedRow(row, mapped.row(0)));
  }
  if (proposer.has_overflow()) {
    return absl::ResourceExhaustedError(absl::StrCat(
        "the lists of partition ", partition, " cannot hold its ", records.ids.size(), " rows"));
  }
  return WriteProposals(partition, records, std::move(proposer).Finish(), proposal_writer, context);
}

}  // namespace

absl::Status RunReadEntriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  ASSIGN_OR_RETURN(const Codec codec, Codec::FromProto(base.manifest.codec()));
  ShuffleWriter writer(context, pb::BLOB_LIST_ENTRIES);
  RETURN_IF_ERROR(context.ForEachKey(
      [&](uint32_t partition) { return SendEntries(base, codec, partition, context, writer); }));
  return writer.Flush();
}

absl::Status RunJoinEntriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  ASSIGN_OR_RETURN(ListChooser chooser, ListChooser::Create(context.store(), base.manifest,
                                                            GetListCacheBytes(context.spec())));
  ASSIGN_OR_RETURN(
      const IndexSpace space,
      IndexSpace::FromProto(base.manifest.codec().index_space(), base.manifest.dimension()));
  ShuffleWriter writer(context, pb::BLOB_VECTORS);
  RETURN_IF_ERROR(context.ForEachKey([&](uint32_t bucket) {
    RETURN_IF_ERROR(SendRetainedRows(context, bucket, writer));
    return SendUpsertedRows(context, bucket, space, chooser, writer);
  }));
  return writer.Flush();
}

absl::Status RunProposeEntriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const BaseVersion base, ReadBaseVersion(context));
  ASSIGN_OR_RETURN(const Codec codec, ReadCodec(context));
  ASSIGN_OR_RETURN(ListChooser chooser, ListChooser::Create(context.store(), base.manifest,
                                                            GetListCacheBytes(context.spec())));
  ShuffleWriter writer(context, pb::BLOB_PROPOSALS);
  RETURN_IF_ERROR(RequestRetrainingIfFull(context.ForEachKey([&](uint32_t partition) {
    return ProposeEntries(codec, partition, chooser, writer, context);
  }),
                                          context));
  return writer.Flush();
}

}  // namespace flashvec
