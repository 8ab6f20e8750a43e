#include "build/stages/proposal_records.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/verification/multiset_digest.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status ParseProposals(std::string_view bytes, uint32_t partition, uint32_t row,
                            std::vector<EntryProposal>& proposals) {
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(const uint64_t list_and_flag, ConsumeVarint(bytes));
    ASSIGN_OR_RETURN(const float utility, ConsumeValue<float>(bytes));
    proposals.push_back({.row = row,
                         .list = {partition, static_cast<uint32_t>(list_and_flag / 2)},
                         .utility = utility,
                         .is_primary = list_and_flag % 2 == 1});
  }
  return absl::OkStatus();
}

// `proposals` are ordered by list.
size_t CountOtherPartitions(std::span<const EntryProposal> proposals, uint32_t own_partition) {
  size_t count = 0;
  for (size_t index = 0; index < proposals.size(); ++index) {
    const uint32_t partition = proposals[index].list.partition;
    if (index > 0 && partition == proposals[index - 1].list.partition) continue;
    if (partition != own_partition) ++count;
  }
  return count;
}

}  // namespace

absl::Status WriteProposals(uint32_t partition, const VectorRecords& records,
                            std::vector<EntryProposal> proposals, ShuffleWriter& writer,
                            TaskContext& context) {
  ShuffleWriter own_writer(context, pb::BLOB_OWN_PROPOSALS);
  std::string payload;
  for (auto next = proposals.begin(); next != proposals.end();) {
    const uint32_t row = next->row;
    const auto row_end = std::ranges::find_if(
        next, proposals.end(), [row](const EntryProposal& other) { return other.row != row; });
    std::ranges::sort(next, row_end, {}, &EntryProposal::list);
    const size_t other_partition_count = CountOtherPartitions({next, row_end}, partition);
    while (next != row_end) {
      const uint32_t destination = next->list.partition;
      payload = destination == partition ? "" : records.payloads[row];
      if (destination == partition) AppendVarint(other_partition_count, payload);
      for (; next != row_end && next->list.partition == destination; ++next) {
        AppendVarint(2 * uint64_t{next->list.index} + (next->is_primary ? 1 : 0), payload);
        AppendValue(next->utility, payload);
      }
      RETURN_IF_ERROR((destination == partition ? own_writer : writer).Add(destination, payload));
    }
  }
  return own_writer.Flush();
}

absl::StatusOr<ReceivedProposals> ReadProposals(const TaskContext& context, uint32_t partition) {
  ReceivedProposals received;
  ASSIGN_OR_RETURN(received.records,
                   context.ReadVectors({pb::BLOB_PROPOSALS, pb::BLOB_STORED_ROWS}, partition));
  std::string own_records;
  RETURN_IF_ERROR(context.ReadBlobs(context.blobs().Find(pb::BLOB_OWN_PROPOSALS, partition),
                                    [&](const pb::Blob&, const std::string& segment) {
                                      own_records += segment;
                                      return absl::OkStatus();
                                    }));
  std::string_view own_rest = own_records;
  const int attribute_count = context.spec().input_options().attribute_columns_size();
  const size_t vector_bytes = context.GetVectorFormat().payload_bytes();
  for (uint32_t row = 0; row < received.records.payloads.size(); ++row) {
    const std::string_view payload = received.records.payloads[row];
    std::string_view bytes = payload.substr(vector_bytes);
    RETURN_IF_ERROR(ConsumeAttributeTuple(attribute_count, bytes).status());
    const uint64_t row_hash = HashBytes(payload.substr(0, payload.size() - bytes.size()));
    // A stored row without proposals gets no primary entry, which the verify stage finds.
    if (!bytes.empty()) {
      AddToDigest(row_hash, received.received_row_digest);
    } else if (!own_rest.empty()) {
      ASSIGN_OR_RETURN(const Record record, ConsumeRecord(own_rest));
      bytes = record.payload;
      ASSIGN_OR_RETURN(const uint64_t other_partition_count, ConsumeVarint(bytes));
      AddToDigest(row_hash, received.sent_row_digest, other_partition_count);
    }
    RETURN_IF_ERROR(ParseProposals(bytes, partition, row, received.proposals));
  }
  if (own_rest.empty()) return received;
  return absl::FailedPreconditionError(absl::StrCat(
      "the shuffle delivered proposals of stored rows twice to partition ", partition));
}

}  // namespace flashvec
