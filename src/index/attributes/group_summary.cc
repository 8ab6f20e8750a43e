#include "index/attributes/group_summary.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>

#include <absl/container/inlined_vector.h>

#include "index/attributes/attribute_tuple.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr uint64_t kMaxBucketCount = 32;
constexpr size_t kSamplesPerList = 2;

// The two packed arrays of one column.
struct ColumnSection {
  // The buckets of the codes in `range`.
  uint64_t GetBucketMask(CodeRange range) const {
    return (uint64_t{2} << (range.upper - 1) / codes_per_bucket) -
           (uint64_t{1} << range.lower / codes_per_bucket);
  }

  uint64_t codes_per_bucket;
  size_t mask_bits;
  size_t code_bits;
  size_t masks_offset;
  size_t samples_offset;
  bool has_value_lists;
};

struct SummaryLayout {
  SummaryLayout(const Codec& codec, size_t list_count) {
    for (const pb::AttributeColumn& column : codec.ToProto().attributes()) {
      const size_t mask_bits = std::min(column.max_code(), kMaxBucketCount);
      const size_t code_bits = GetIdWidth(column.max_code());
      const size_t samples_offset = byte_count + GetPackedIdBytes(list_count, mask_bits);
      sections.push_back({(column.max_code() - 1) / kMaxBucketCount + 1, mask_bits, code_bits,
                          byte_count, samples_offset, column.has_value_lists()});
      byte_count = samples_offset + GetPackedIdBytes(list_count * kSamplesPerList, code_bits);
    }
    byte_count += kPackedIdPadding;
  }

  absl::InlinedVector<ColumnSection, kMaxAttributeColumnCount> sections;
  // The first byte is 1 for value lists.
  size_t byte_count = 1;
};

using SampledEntries = std::array<size_t, kSamplesPerList>;

SampledEntries ChooseSamples(const Codec& codec, const char* list, bool is_value_list) {
  const auto header = LoadUnaligned<ListHeader>(list);
  if (!is_value_list) {
    return {CombineHashes(0, header.packed_list_id) % header.entry_count,
            CombineHashes(1, header.packed_list_id) % header.entry_count};
  }
  const auto& columns = codec.ToProto().attributes();
  const auto column = std::ranges::find_if(columns, &pb::AttributeColumn::has_value_lists);
  const char* codes = list + codec.layout().attribute_offsets[column - columns.begin()];
  const auto [first, last] = std::ranges::minmax(
      std::views::iota(0U, header.entry_count), {},
      [&](size_t entry) { return ReadPackedId(codes, GetIdWidth(column->max_code()), entry); });
  return {first, last};
}

// Whether `column` accepts a code from the first to the second sample of a value list.
bool OverlapsSamples(const ColumnFilter& column, const ColumnSection& section,
                     std::string_view summary, size_t list) {
  const auto read_sample = [&](size_t sample) {
    return ReadPackedId(&summary[section.samples_offset], section.code_bits,
                        list * kSamplesPerList + sample);
  };
  const auto range = std::ranges::lower_bound(column.ranges, read_sample(0), {}, &CodeRange::upper);
  return range != column.ranges.end() && range->lower < read_sample(1);
}

// Returns the share of each list of `block`. `bucket_masks` is parallel to filter.columns().
std::vector<float> EstimateGroupShares(const Codec& codec, const CodeFilter& filter,
                                       std::span<const uint64_t> bucket_masks,
                                       const GroupBlock& block) {
  const SummaryLayout layout(codec, block.list_count());
  const std::string_view summary = block.attribute_summary();
  std::vector<float> shares(block.list_count(), 0);
  // A malformed summary excludes no list.
  if (summary.size() != layout.byte_count) return shares;

  float sample_count = 0;
  float match_count = 0;
  for (size_t list = 0; list < shares.size(); ++list) {
    for (size_t i = 0; i < bucket_masks.size(); ++i) {
      const ColumnSection& section = layout.sections[filter.columns()[i].column_index];
      const uint64_t mask = ReadPackedId(&summary[section.masks_offset], section.mask_bits, list);
      if ((mask & bucket_masks[i]) == 0) shares[list] = kNoEligibleEntry;
      if (summary[0] != 0 && section.has_value_lists &&
          !OverlapsSamples(filter.columns()[i], section, summary, list)) {
        shares[list] = kNoEligibleEntry;
      }
    }
    if (shares[list] == kNoEligibleEntry) continue;
    for (size_t sample = list * kSamplesPerList; sample < (list + 1) * kSamplesPerList; ++sample) {
      const auto matches_sample = [&](const ColumnFilter& column) {
        const ColumnSection& section = layout.sections[column.column_index];
        return column.ContainsCode(
            ReadPackedId(&summary[section.samples_offset], section.code_bits, sample));
      };
      ++sample_count;
      if (std::ranges::all_of(filter.columns(), matches_sample)) ++match_count;
    }
  }
  if (match_count > 0) std::ranges::replace(shares, 0.0F, match_count / sample_count);
  return shares;
}

}  // namespace

std::string SummarizeAttributes(const Codec& codec, std::string_view lists, bool are_value_lists) {
  const size_t list_count = lists.size() / codec.list_bytes();
  const SummaryLayout layout(codec, list_count);
  std::string summary(layout.byte_count, '\0');
  summary[0] = are_value_lists ? 1 : 0;
  for (size_t index = 0; index < list_count; ++index) {
    const char* list = &lists[index * codec.list_bytes()];
    const auto header = LoadUnaligned<ListHeader>(list);
    if (header.entry_count == 0) continue;
    const SampledEntries sampled_entries = ChooseSamples(codec, list, are_value_lists);
    for (size_t column = 0; column < layout.sections.size(); ++column) {
      const ColumnSection& section = layout.sections[column];
      const char* codes = list + codec.layout().attribute_offsets[column];
      uint64_t mask = 0;
      for (size_t entry = 0; entry < header.entry_count; ++entry) {
        const uint64_t code = ReadPackedId(codes, section.code_bits, entry);
        if (code > 0) mask |= section.GetBucketMask({code - 1, code});
      }
      WritePackedId(mask, section.mask_bits, index, &summary[section.masks_offset]);
      for (size_t sample = 0; sample < kSamplesPerList; ++sample) {
        const size_t entry = sampled_entries[sample];
        WritePackedId(ReadPackedId(codes, section.code_bits, entry), section.code_bits,
                      index * kSamplesPerList + sample, &summary[section.samples_offset]);
      }
    }
  }
  return summary;
}

void EstimateEligibleShares(const Codec& codec, const CodeFilter& filter,
                            std::span<const GroupBlock* const> blocks,
                            std::span<const ScoredList> lists, std::vector<float>& shares) {
  const SummaryLayout layout(codec, /*list_count=*/0);
  std::vector<uint64_t> bucket_masks;
  for (const ColumnFilter& column : filter.columns()) {
    uint64_t& mask = bucket_masks.emplace_back();
    for (const CodeRange& range : column.ranges) {
      mask |= layout.sections[column.column_index].GetBucketMask(range);
    }
  }

  std::vector<const GroupBlock*> sorted_blocks(blocks.begin(), blocks.end());
  std::ranges::sort(sorted_blocks, {}, &GroupBlock::first_list);
  std::vector<std::vector<float>> shares_by_block(blocks.size());
  shares.clear();
  for (const ScoredList& list : lists) {
    const auto block =
        std::prev(std::ranges::upper_bound(sorted_blocks, list.id, {}, &GroupBlock::first_list));
    std::vector<float>& block_shares = shares_by_block[block - sorted_blocks.begin()];
    if (block_shares.empty()) {
      block_shares = EstimateGroupShares(codec, filter, bucket_masks, **block);
    }
    shares.push_back(block_shares[list.id.index - (*block)->first_list().index]);
  }
}

}  // namespace flashvec
