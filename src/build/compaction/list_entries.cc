#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "build/compaction/base_version.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/entry_records.h"
#include "build/compaction/list_chooser.h"
#include "build/stages/merge_writes.h"
#include "build/task/shuffle.h"
#include "index/encoding/list_format.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using EntriesById = absl::flat_hash_map<uint64_t, std::string>;

absl::Status SendEntries(const BaseVersion& base, const Codec& codec, uint32_t partition,
                         const TaskContext& context, ShuffleWriter& writer) {
  ASSIGN_OR_RETURN(
      const RoutedGroups routed,
      ReadRoutedGroups(context.store(), base.manifest, partition,
                       base.router_directory.group_counts(static_cast<int>(partition))));
  const uint32_t list_count = CountLists(routed.groups);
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
      AppendEntry({partition, index}, i < list.primary_count, entries);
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
        const std::string bytes = static_cast<char>(EntryOrigin::kRetained) + entries_by_id[id];
        ASSIGN_OR_RETURN(const RowEntries row, RowEntries::Decode(bytes));
        const auto primary = std::ranges::find_if(row.entries, &EntryProposal::is_primary);
        if (primary == row.entries.end()) {
          return MakeMalformedRecordError(absl::StrCat("stored id ", id, " has no primary entry"));
        }
        return writer.Add(primary->list.partition, payload.append(bytes));
      });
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
  ShuffleWriter writer(context, pb::BLOB_VECTORS);
  RETURN_IF_ERROR(context.ForEachKey(
      [&](uint32_t bucket) { return SendRetainedRows(context, bucket, writer); }));
  return writer.Flush();
}

}  // namespace flashvec
