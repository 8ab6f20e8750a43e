#include "index/attributes/group_summary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ranges>

#include <absl/base/prefetch.h>
#include <absl/container/inlined_vector.h>

#include "index/attributes/attribute_tuple.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/packed_ids.h"
#include "util/hash.h"

namespace flashvec {
namespace {

// A bucket at the level v holds the share (v / kMaxLevel)^2 of the list capacity.
constexpr size_t kLevelBits = 4;
constexpr uint32_t kMaxLevel = 15;
constexpr size_t kSamplesPerList = 2;
// The first byte of a summary is 0, or for value lists, the index of their column plus 1.
constexpr size_t kSummaryHeaderBytes = 1;
// The match rate of a group's samples includes this many matches at the rate of all groups.
constexpr float kPriorMatchCount = 3;
// A histogram omits the nulls, so it does not show how full its list is.
constexpr float kMinAssumedFill = 0.5F;

constexpr size_t kPrefetchDistance = 12;

// The part of one attribute in the summary of one list.
struct ColumnSection {
  size_t GetBucket(uint64_t code) const { return (code - 1) / codes_per_bucket; }
  uint64_t ReadSample(const char* summary, size_t sample) const {
    return ReadPackedId(summary + samples_offset, code_bits, sample);
  }

  uint64_t codes_per_bucket;
  size_t bucket_count;
  size_t code_bits;
  size_t levels_offset;
  size_t samples_offset;
};

struct SummaryLayout {
  explicit SummaryLayout(const AttributeColumns& columns) {
    for (const pb::AttributeColumn& column : columns) {
      const size_t bucket_count = GetBucketCount(columns, column);
      const size_t code_bits = GetIdWidth(column.max_code());
      const size_t samples_offset = list_bytes + GetPackedIdBytes(bucket_count, kLevelBits);
      sections.push_back({(column.max_code() - 1) / bucket_count + 1, bucket_count, code_bits,
                          list_bytes, samples_offset});
      list_bytes = samples_offset + GetPackedIdBytes(kSamplesPerList, code_bits);
    }
  }

  size_t GetListOffset(size_t list) const { return kSummaryHeaderBytes + list * list_bytes; }
  // Value lists are followed by the smallest and the largest code of each.
  size_t GetGroupBytes(size_t list_count, std::optional<int> value_column) const {
    const size_t code_bits = value_column ? sections[*value_column].code_bits : 0;
    return GetListOffset(list_count) + GetPackedIdBytes(2 * list_count, code_bits) +
           kPackedIdPadding;
  }

  absl::InlinedVector<ColumnSection, kMaxAttributeColumnCount> sections;
  size_t list_bytes = 0;
};

// Rounds at random, so that the sum over many lists has no bias, but never down to 0.
uint32_t QuantizeShare(double share, uint64_t hash) {
  if (share == 0) return 0;
  const double square = share * kMaxLevel * kMaxLevel;
  const auto level = static_cast<uint32_t>(std::sqrt(square));
  const bool rounds_up = (hash >> 32) * 0x1p-32 * (2 * level + 1) < square - level * level;
  return std::max(1U, level + (rounds_up ? 1 : 0));
}

void SummarizeList(const Codec& codec, const SummaryLayout& layout, const char* list,
                   char* summary) {
  const auto header = LoadUnaligned<ListHeader>(list);
  if (header.entry_count == 0) return;
  for (size_t column = 0; const ColumnSection& section : layout.sections) {
    const char* codes = list + codec.layout().attribute_offsets[column++];
    std::array<double, kMaxBucketCount> counts = {};
    for (size_t entry = 0; entry < header.entry_count; ++entry) {
      const uint64_t code = ReadPackedId(codes, section.code_bits, entry);
      if (code > 0) ++counts[section.GetBucket(code)];
    }
    for (size_t bucket = 0; bucket < section.bucket_count; ++bucket) {
      WritePackedId(QuantizeShare(counts[bucket] / codec.list_capacity(),
                                  CombineHashes(header.packed_list_id, bucket)),
                    kLevelBits, bucket, summary + section.levels_offset);
    }
    for (size_t sample = 0; sample < kSamplesPerList; ++sample) {
      const size_t entry = CombineHashes(sample, header.packed_list_id) % header.entry_count;
      WritePackedId(ReadPackedId(codes, section.code_bits, entry), section.code_bits, sample,
                    summary + section.samples_offset);
    }
  }
}

// The conditions on one attribute, applied to the summaries of lists. With matching updates, they
// accept every entry, since any list may have such a row.
class SummaryCondition {
 public:
  SummaryCondition(const ColumnFilter& filter, const ColumnSection& section)
      : filter_(&filter), section_(section) {
    if (filter.has_matching_updates) buckets_ = (uint64_t{1} << section.bucket_count) - 1;
    for (const CodeRange& range : filter.ranges) {
      buckets_ |= (uint64_t{2} << section.GetBucket(range.upper)) -
                  (uint64_t{1} << section.GetBucket(range.lower + 1));
    }
  }

  // The share of the buckets that have an accepted code.
  float SumBuckets(const char* summary) const {
    uint64_t sum = 0;
    for (uint64_t rest = buckets_; rest != 0; rest &= rest - 1) {
      const uint64_t level =
          ReadPackedId(summary + section_.levels_offset, kLevelBits, std::countr_zero(rest));
      sum += level * level;
    }
    const float share = static_cast<float>(sum) / (kMaxLevel * kMaxLevel);
    return filter_->has_matching_updates ? std::max(share, kMinAssumedFill) : share;
  }

  bool IsSampleInBuckets(const char* summary, size_t sample) const {
    const uint64_t code = section_.ReadSample(summary, sample);
    return code > 0 && (buckets_ >> section_.GetBucket(code) % kMaxBucketCount & 1) != 0;
  }

  bool AcceptsSample(const char* summary, size_t sample) const {
    return filter_->has_matching_updates ||
           filter_->ContainsCode(section_.ReadSample(summary, sample));
  }

 private:
  const ColumnFilter* filter_;
  ColumnSection section_;
  uint64_t buckets_ = 0;
};

// Of the samples that lie in the buckets of their list's bound, and of those that match.
struct SampleCounts {
  float trial_count = 0;
  float match_count = 0;
};

struct GroupSummary {
  GroupSummary(const GroupBlock& block, const SummaryLayout& layout, const CodeFilter& filter)
      : first_list(block.first_list().Pack()) {
    const std::string_view summary = block.attribute_summary();
    if (summary.empty() || static_cast<uint8_t>(summary[0]) > layout.sections.size()) return;
    const auto value_column = summary[0] == 0 ? std::nullopt : std::optional(summary[0] - 1);
    if (summary.size() != layout.GetGroupBytes(block.list_count(), value_column)) return;
    bytes = summary.data();
    for (const ColumnFilter& column : filter.columns()) {
      if (column.column_index != value_column) continue;
      value_filter = &column;
      code_bounds = bytes + layout.GetListOffset(block.list_count());
      code_bits = layout.sections[column.column_index].code_bits;
    }
  }

  void PrefetchList(const SummaryLayout& layout, ListId id) const {
    // The code bounds exclude most value lists.
    if (bytes == nullptr || value_filter != nullptr) return;
    absl::PrefetchToLocalCache(bytes + layout.GetListOffset(id.Pack() - first_list));
    absl::PrefetchToLocalCache(bytes + layout.GetListOffset(id.Pack() - first_list + 1));
  }

  bool ExcludesValueList(size_t list) const {
    if (value_filter == nullptr) return false;
    const auto range = std::ranges::lower_bound(value_filter->ranges,
                                                ReadPackedId(code_bounds, code_bits, 2 * list), {},
                                                &CodeRange::upper);
    return range == value_filter->ranges.end() ||
           range->lower >= ReadPackedId(code_bounds, code_bits, 2 * list + 1);
  }

  uint64_t first_list;          // Packed.
  const char* bytes = nullptr;  // Null if they are malformed, which excludes no list.
  SampleCounts samples;
  // Only for value lists.
  const ColumnFilter* value_filter = nullptr;
  const char* code_bounds = nullptr;
  size_t code_bits = 0;
};

// Returns the least share that the histogram of a condition allows.
float BoundEligibleShare(std::span<const SummaryCondition> conditions, const char* summary,
                         SampleCounts& samples) {
  float bound = HUGE_VALF;
  const SummaryCondition* tightest = conditions.data();
  for (const SummaryCondition& condition : conditions) {
    if (const float share = condition.SumBuckets(summary); share < bound) {
      bound = share;
      tightest = &condition;
    }
  }
  for (size_t sample = 0; bound > 0 && sample < kSamplesPerList; ++sample) {
    if (!tightest->IsSampleInBuckets(summary, sample)) continue;
    ++samples.trial_count;
    const auto accepts_sample = [&](const auto& other) {
      return other.AcceptsSample(summary, sample);
    };
    if (std::ranges::all_of(conditions, accepts_sample)) ++samples.match_count;
  }
  return bound;
}

// One standard error below the observed rate: an overestimate would lower the recall of every query
// with this filter.
float EstimateMatchRate(std::span<const GroupSummary> groups) {
  SampleCounts total = {.trial_count = 1, .match_count = 1};
  for (const GroupSummary& group : groups) {
    total.trial_count += group.samples.trial_count;
    total.match_count += group.samples.match_count;
  }
  const float error = std::sqrt(total.match_count * (1 - total.match_count / total.trial_count));
  return std::max(total.match_count - error, 0.1F) / total.trial_count;
}

// A filter that excludes the values near the query matches less in the best lists than in the rest
// of their groups. Lowers the rates of each range of ranks whose samples show that beyond noise.
void CorrectMatchRatesByRank(std::span<const SampleCounts> samples, std::span<float> match_rates) {
  constexpr size_t kFirstRangeSize = 8;
  constexpr float kStandardErrorCount = 2;
  for (size_t begin = 0, end = 0; begin < samples.size(); begin = end) {
    end = std::min(samples.size(), std::max(kFirstRangeSize, 2 * begin));
    float match_count = 0;
    float expected_count = 0;
    float variance = 0;
    for (size_t i = begin; i < end; ++i) {
      match_count += samples[i].match_count;
      expected_count += samples[i].trial_count * match_rates[i];
      variance += samples[i].trial_count * match_rates[i] * std::max(0.0F, 1 - match_rates[i]);
    }
    if (match_count >= expected_count - kStandardErrorCount * std::sqrt(variance)) continue;
    for (size_t i = begin; i < end; ++i) match_rates[i] *= (match_count + 1) / (expected_count + 1);
  }
}

// Returns the group of each of `lists`. The search has no branch, since their order is random.
std::vector<GroupSummary*> FindGroups(std::span<GroupSummary> groups,
                                      std::span<const ScoredList> lists) {
  std::vector<uint64_t> first_lists(groups.size());
  std::ranges::transform(groups, first_lists.begin(), &GroupSummary::first_list);
  std::vector<GroupSummary*> result(lists.size());
  std::ranges::transform(lists, result.begin(), [&](const ScoredList& list) {
    size_t index = 0;
    for (size_t count = groups.size(); count > 1; count -= count / 2) {
      index += count / 2 * static_cast<size_t>(first_lists[index + count / 2] <= list.id.Pack());
    }
    return &groups[index];
  });
  return result;
}

}  // namespace

std::string SummarizeAttributes(const Codec& codec, std::string_view lists,
                                std::optional<int> value_column) {
  const size_t list_count = lists.size() / codec.list_bytes();
  const SummaryLayout layout(codec.ToProto().attributes());
  std::string summary(layout.GetGroupBytes(list_count, value_column), '\0');
  summary[0] = static_cast<char>(value_column.value_or(-1) + 1);
  for (size_t index = 0; index < list_count; ++index) {
    const char* list = &lists[index * codec.list_bytes()];
    const auto header = LoadUnaligned<ListHeader>(list);
    const Codec& list_codec = codec.GetListCodec(header);
    SummarizeList(list_codec, layout, list, &summary[layout.GetListOffset(index)]);
    if (!value_column || header.entry_count == 0) continue;
    const char* codes = list + list_codec.layout().attribute_offsets[*value_column];
    const size_t code_bits = layout.sections[*value_column].code_bits;
    const auto read_code = [&](size_t entry) { return ReadPackedId(codes, code_bits, entry); };
    const auto entries = std::views::iota(0U, header.entry_count);
    const auto [min_code, max_code] =
        std::ranges::minmax(std::views::transform(entries, read_code));
    WritePackedId(min_code, code_bits, 2 * index, &summary[layout.GetListOffset(list_count)]);
    WritePackedId(max_code, code_bits, 2 * index + 1, &summary[layout.GetListOffset(list_count)]);
  }
  return summary;
}

void EstimateEligibleShares(const Codec& codec, const CodeFilter& filter,
                            std::span<const GroupBlock* const> blocks,
                            std::vector<ScoredList>& lists, std::vector<float>& shares) {
  const SummaryLayout layout(codec.ToProto().attributes());
  std::vector<SummaryCondition> conditions;
  for (const ColumnFilter& column : filter.columns()) {
    conditions.emplace_back(column, layout.sections[column.column_index]);
  }
  std::vector<GroupSummary> groups;
  groups.reserve(blocks.size());
  for (const GroupBlock* block : blocks) groups.emplace_back(*block, layout, filter);
  std::ranges::sort(groups, {}, &GroupSummary::first_list);

  shares.clear();
  std::vector<SampleCounts> list_samples;
  std::vector<GroupSummary*> list_groups = FindGroups(groups, lists);
  for (size_t i = 0; i < lists.size(); ++i) {
    if (const size_t next = i + kPrefetchDistance; next < lists.size()) {
      list_groups[next]->PrefetchList(layout, lists[next].id);
    }
    const uint64_t id = lists[i].id.Pack();
    GroupSummary& group = *list_groups[i];
    if (group.ExcludesValueList(id - group.first_list)) continue;
    const size_t offset = layout.GetListOffset(id - group.first_list);
    SampleCounts samples;
    const float bound =
        group.bytes == nullptr ? 1 : BoundEligibleShare(conditions, &group.bytes[offset], samples);
    group.samples.trial_count += samples.trial_count;
    group.samples.match_count += samples.match_count;
    if (bound == 0 && group.value_filter != nullptr) continue;
    lists[shares.size()] = lists[i];
    list_groups[shares.size()] = &group;
    shares.push_back(bound);
    list_samples.push_back(samples);
  }
  lists.resize(shares.size());

  const float prior_trial_count = kPriorMatchCount / EstimateMatchRate(groups);
  std::vector<float> match_rates(shares.size());
  for (size_t i = 0; i < shares.size(); ++i) {
    const auto [trial_count, match_count] = list_groups[i]->samples;
    match_rates[i] = (match_count + kPriorMatchCount) / (trial_count + prior_trial_count);
  }
  if (filter.IsFragmented()) CorrectMatchRatesByRank(list_samples, match_rates);
  float updated_share = 1;
  for (const ColumnFilter& column : filter.columns()) {
    if (column.has_matching_updates) updated_share *= static_cast<float>(column.row_share);
  }
  // A share of 0 would exclude the list.
  updated_share = std::clamp(updated_share, 1e-12F, 1.0F);
  for (size_t i = 0; i < shares.size(); ++i) shares[i] *= match_rates[i] * updated_share;
}

}  // namespace flashvec
