#include "build/stages/proposal_records.h"

#include <algorithm>
#include <string>
#include <utility>

#include "util/status_macros.h"

namespace flashvec {

absl::Status WriteProposals(const VectorRecords& records, std::vector<EntryProposal> proposals,
                            ShuffleWriter& writer) {
  std::string payload;
  for (auto next = proposals.begin(); next != proposals.end();) {
    const uint32_t row = next->row;
    const auto row_end = std::ranges::find_if(
        next, proposals.end(), [row](const EntryProposal& other) { return other.row != row; });
    std::ranges::sort(next, row_end, {}, &EntryProposal::list);
    while (next != row_end) {
      const uint32_t partition = next->list.partition;
      payload = records.payloads[row];
      for (; next != row_end && next->list.partition == partition; ++next) {
        AppendVarint(2 * uint64_t{next->list.index} + (next->is_primary ? 1 : 0), payload);
        AppendValue(next->utility, payload);
      }
      RETURN_IF_ERROR(writer.Add(partition, payload));
    }
  }
  return absl::OkStatus();
}

std::vector<EntryProposal> ParseProposals(const VectorRecords& records, const VectorFormat& format,
                                          uint32_t partition) {
  std::vector<EntryProposal> proposals;
  for (uint32_t row = 0; row < records.payloads.size(); ++row) {
    for (std::string_view rest = records.payloads[row].substr(format.payload_bytes());
         !rest.empty();) {
      const uint64_t list_and_flag = ConsumeVarint(rest);
      proposals.push_back({.row = row,
                           .list = {partition, static_cast<uint32_t>(list_and_flag / 2)},
                           .utility = ConsumeValue<float>(rest),
                           .is_primary = list_and_flag % 2 == 1});
    }
  }
  return proposals;
}

}  // namespace flashvec
