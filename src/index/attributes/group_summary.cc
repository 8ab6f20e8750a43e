#include "index/attributes/group_summary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include <absl/base/prefetch.h>
#include <absl/container/inlined_vector.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/value_groups.h"
#include "index/encoding/attribute_layout.h"
#include "util/hash.h"

namespace flashvec {
namespace {

// A bucket at the level v holds the share (v / kMaxLevel)^2 of the list capacity.
constexpr size_t kLevelBits = 4;
constexpr uint32_t kMaxLevel = 15;
// For each byte, the sum of the squares of its two levels.
constexpr auto kSquareSums = [] {
  std::array<uint16_t, 256> sums = {};
  for (uint32_t byte = 0; byte < sums.size(); ++byte) {
    sums[byte] =
        (byte & kMaxLevel) * (byte & kMaxLevel) + (byte >> kLevelBits) * (byte >> kLevelBits);
  }
  return sums;
}();
constexpr size_t kSamplesPerList = 2;
// The first byte of a summary is 0, or for value lists, the index of their first column plus 1.
constexpr size_t kSummaryHeaderBytes = 1;
// The match rate of a group's samples includes this many matches at the rate of all groups.
constexpr float kPriorMatchCount = 3;
// Before format 5, a histogram omits the nulls, so it does not show how full its list is.
constexpr float kMinAssumedFill = 0.5F;

constexpr size_t kPrefetchDistance = 12;

// The part of one attribute in the summary of one list: its histogram and its samples. An entry
// with a list counts once in each bucket that has an element.
struct ColumnSection {
  ColumnSection(const AttributeColumns& columns, const pb::AttributeColumn& column, size_t offset)
      : column(&column),
        value_bucket_count(GetBucketCount(columns, column)),
        bucket_count(value_bucket_count + (IsListColumn(column) || column.has_nulls() ? 1 : 0)),
        codes_per_bucket((column.max_code() - 1) / value_bucket_count + 1),
        code_bits(GetIdWidth(column.max_code())),
        levels_offset(offset),
        samples_offset(offset + GetPackedIdBytes(bucket_count, kLevelBits)),
        sample_layout(column, kSamplesPerList) {
    if (!column.is_integer_range() || IsIntegerKey(column.keys(0))) return;
    // The ordinals of floats are nearly logarithms, and times often have a distant sentinel.
    for (size_t i = 1; i < value_bucket_count && !column.quantiles().empty(); ++i) {
      bucket_starts.push_back(
          column.quantiles(static_cast<int>(i * column.quantiles_size() / value_bucket_count)));
    }
  }

  size_t GetBucket(uint64_t code) const {
    if (bucket_starts.empty()) {
      return std::min<uint64_t>((code - 1) / codes_per_bucket, value_bucket_count - 1);
    }
    return std::ranges::count_if(bucket_starts, [code](uint64_t start) { return start <= code; });
  }
  // The bit of the bucket after those of the values, or 0. It counts the nulls of a scalar
  // attribute, and all entries of one with lists.
  uint64_t GetExtraBucketMask() const {
    return (uint64_t{1} << bucket_count) - (uint64_t{1} << value_bucket_count);
  }
  // Has a bit for each bucket that counts the entry.
  uint64_t GetBucketMask(const AttributeLayout& layout, const char* bytes, size_t entry) const {
    const uint64_t code = layout.ReadCode(bytes, entry);
    if (!IsListColumn(*column) && code > 0) return uint64_t{1} << GetBucket(code);
    uint64_t mask = GetExtraBucketMask();
    for (const uint64_t element : GetLongList(*column, code)) {
      mask |= uint64_t{1} << GetBucket(element);
    }
    for (size_t slot = 0; slot < layout.slot_count(); ++slot) {
      const uint64_t element = layout.ReadSlot(bytes, entry, slot);
      if (element == 0) break;
      mask |= uint64_t{1} << GetBucket(element);
    }
    return mask;
  }

  const pb::AttributeColumn* column;
  size_t value_bucket_count;
  size_t bucket_count;
  // The buckets have equal widths, unless there are the first codes of all but the first.
  uint64_t codes_per_bucket;
  std::vector<uint64_t> bucket_starts;
  size_t code_bits;
  size_t levels_offset;
  size_t samples_offset;
  AttributeLayout sample_layout;
};

struct SummaryLayout {
  explicit SummaryLayout(const AttributeColumns& columns) : columns(columns) {
    for (const pb::AttributeColumn& column : columns) {
      const ColumnSection& section = sections.emplace_back(columns, column, list_bytes);
      list_bytes = section.samples_offset + section.sample_layout.byte_count();
    }
  }

  size_t GetListOffset(size_t list) const { return kSummaryHeaderBytes + list * list_bytes; }
  size_t GetCodeBoundBytes(size_t list_count, int column) const {
    return GetPackedIdBytes(2 * list_count, sections[column].code_bits) + kPackedIdPadding;
  }
  // Value lists are followed, for each of their columns, by the smallest and the largest code of
  // each list.
  size_t GetGroupBytes(size_t list_count, std::optional<int> value_column) const {
    size_t byte_count = GetListOffset(list_count);
    if (!value_column) return byte_count + kPackedIdPadding;
    for (const int column : ListGroupColumns(columns, *value_column)) {
      byte_count += GetCodeBoundBytes(list_count, column);
    }
    return byte_count;
  }

  const AttributeColumns& columns;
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
    const AttributeLayout entry_layout(*section.column, codec.list_capacity());
    const char* bytes = list + codec.layout().attribute_offsets[column++];
    std::array<double, kMaxBucketCount + 1> counts = {};
    for (size_t entry = 0; entry < header.entry_count; ++entry) {
      uint64_t mask = section.GetBucketMask(entry_layout, bytes, entry);
      for (; mask != 0; mask &= mask - 1) ++counts[std::countr_zero(mask)];
    }
    for (size_t bucket = 0; bucket < section.bucket_count; ++bucket) {
      WritePackedId(QuantizeShare(counts[bucket] / codec.list_capacity(),
                                  CombineHashes(header.packed_list_id, bucket)),
                    kLevelBits, bucket, summary + section.levels_offset);
    }
    for (size_t sample = 0; sample < kSamplesPerList; ++sample) {
      const size_t entry = CombineHashes(sample, header.packed_list_id) % header.entry_count;
      std::vector<uint64_t> codes = {entry_layout.ReadCode(bytes, entry)};
      for (size_t slot = 0; slot < entry_layout.slot_count(); ++slot) {
        codes.push_back(entry_layout.ReadSlot(bytes, entry, slot));
      }
      section.sample_layout.WriteEntry(codes, sample, summary + section.samples_offset);
    }
  }
}

// One condition, applied to the summaries of lists. Its buckets count every entry that it accepts.
class SummaryCondition {
 public:
  SummaryCondition(const ColumnFilter& filter, const ColumnSection& section)
      : filter_(&filter), section_(&section) {
    SelectBuckets(filter, section);
    for (uint64_t rest = buckets_; rest != 0; rest &= rest - 1) {
      const size_t bucket = std::countr_zero(rest);
      level_masks_[bucket / 2] |= kMaxLevel << bucket % 2 * kLevelBits;
      first_byte_ = std::min(first_byte_, bucket / 2);
      end_byte_ = bucket / 2 + 1;
    }
  }

  float SumBuckets(const char* summary) const {
    uint64_t sum = 0;
    const auto* levels = reinterpret_cast<const uint8_t*>(summary + section_->levels_offset);
    for (size_t i = first_byte_; i < end_byte_; ++i) {
      sum += kSquareSums[levels[i] & level_masks_[i]];
    }
    const float share = static_cast<float>(sum) / (kMaxLevel * kMaxLevel);
    return omits_nulls_ ? std::max(share, kMinAssumedFill) : share;
  }

  // How often SumBuckets counts the entry of `sample`.
  int CountSampleBuckets(const char* summary, size_t sample) const {
    if (omits_nulls_) return 1;
    return std::popcount(
        buckets_ & section_->GetBucketMask(section_->sample_layout, GetSamples(summary), sample));
  }

  bool AcceptsSample(const char* summary, size_t sample) const {
    return filter_->MatchesEntry(section_->sample_layout, GetSamples(summary), sample);
  }

 private:
  void SelectBuckets(const ColumnFilter& filter, const ColumnSection& section) {
    const pb::AttributeColumn& column = *section.column;
    // Any entry may have been updated.
    const bool accepts_any_entry = filter.has_matching_updates || filter.is_negated ||
                                   (filter.accepts_null && MayHaveNulls(column) &&
                                    (filter.is_on_lists || !column.has_has_nulls()));
    if (accepts_any_entry) {
      buckets_ = filter.is_on_lists ? section.GetExtraBucketMask()
                                    : (uint64_t{1} << section.bucket_count) - 1;
      omits_nulls_ = !column.has_has_nulls();
      return;
    }
    if (filter.accepts_null && !filter.is_on_lists) buckets_ = section.GetExtraBucketMask();
    for (const CodeRange& range : filter.ranges) {
      buckets_ |= (uint64_t{2} << section.GetBucket(range.upper)) -
                  (uint64_t{1} << section.GetBucket(range.lower + 1));
    }
  }

  const char* GetSamples(const char* summary) const { return summary + section_->samples_offset; }

  const ColumnFilter* filter_;
  const ColumnSection* section_;
  uint64_t buckets_ = 0;
  bool omits_nulls_ = false;
  // The bits of `buckets_` in the packed levels, and the range of the bytes that have some.
  std::array<uint8_t, kMaxBucketCount / 2 + 1> level_masks_ = {};
  size_t first_byte_ = SIZE_MAX;
  size_t end_byte_ = 0;
};

// Of the samples that lie in the buckets of their list's bound, and of those that match.
struct SampleCounts {
  float trial_count = 0;
  float match_count = 0;
};

struct CodeBounds {
  int column = 0;
  size_t code_bits = 0;
  const char* packed_codes = nullptr;
};

struct GroupSummary {
  GroupSummary(const GroupBlock& block, const SummaryLayout& layout, const CodeFilter& filter)
      : first_list(block.first_list().Pack()) {
    const std::string_view summary = block.attribute_summary();
    if (summary.empty() || static_cast<uint8_t>(summary[0]) > layout.sections.size()) return;
    const auto value_column = summary[0] == 0 ? std::nullopt : std::optional(summary[0] - 1);
    if (summary.size() != layout.GetGroupBytes(block.list_count(), value_column)) return;
    bytes = summary.data();
    if (!value_column || filter.value_group_mask() == 0) return;
    value_filter = &filter;
    const char* packed_codes = bytes + layout.GetListOffset(block.list_count());
    for (const int column : ListGroupColumns(layout.columns, *value_column)) {
      code_bounds.push_back({column, layout.sections[column].code_bits, packed_codes});
      packed_codes += layout.GetCodeBoundBytes(block.list_count(), column);
    }
  }

  void PrefetchList(const SummaryLayout& layout, ListId id) const {
    // The code bounds exclude most value lists.
    if (bytes == nullptr || value_filter != nullptr) return;
    absl::PrefetchToLocalCache(bytes + layout.GetListOffset(id.Pack() - first_list));
    absl::PrefetchToLocalCache(bytes + layout.GetListOffset(id.Pack() - first_list + 1));
  }

  bool ExcludesValueList(size_t list) const {
    const auto needs_list = [&](const CodeBounds& bounds) {
      const auto& [column, code_bits, packed_codes] = bounds;
      return value_filter->NeedsValueList(column, ReadPackedId(packed_codes, code_bits, 2 * list),
                                          ReadPackedId(packed_codes, code_bits, 2 * list + 1));
    };
    return value_filter != nullptr && std::ranges::none_of(code_bounds, needs_list);
  }

  uint64_t first_list;          // Packed.
  const char* bytes = nullptr;  // Null if they are malformed, which excludes no list.
  SampleCounts samples;
  // Only for value lists.
  const CodeFilter* value_filter = nullptr;
  absl::InlinedVector<CodeBounds, 1> code_bounds;
};

// Applies a filter to the summaries of lists.
class SummaryFilter {
 public:
  SummaryFilter(const CodeFilter& filter, const SummaryLayout& layout) : filter_(filter) {
    for (const ColumnFilter& condition : filter.conditions()) {
      conditions_.emplace_back(condition, layout.sections[condition.column_index]);
      update_rates_.push_back(condition.has_matching_updates ? condition.row_share : 0);
    }
    for (const uint32_t index : filter.root().condition_indices) {
      if (update_rates_[index] > 0) updated_share_ *= std::exchange(update_rates_[index], 1);
    }
  }

  // The factor of all shares for the updated conditions that every match meets. Samples could not
  // resolve a small one. It is positive, since a share of 0 would exclude the list.
  float GetUpdatedShare() const { return static_cast<float>(std::max(updated_share_, 1e-12)); }

  // Returns the least share that the histograms allow.
  float BoundEligibleShare(const char* summary, SampleCounts& samples) {
    cover_.clear();
    const float bound = AppendCover(filter_.root(), summary);
    for (size_t sample = 0; bound > 0 && sample < kSamplesPerList; ++sample) {
      int count = 0;
      for (const SummaryCondition* condition : cover_) {
        count += condition != nullptr ? condition->CountSampleBuckets(summary, sample) : 1;
      }
      if (count == 0) continue;
      samples.trial_count += static_cast<float>(count);
      samples.match_count += static_cast<float>(filter_.root().ComputeProbability([&](size_t i) {
        if (update_rates_[i] > 0) return update_rates_[i];
        return conditions_[i].AcceptsSample(summary, sample) ? 1.0 : 0.0;
      }));
    }
    return bound;
  }

 private:
  // Appends to `cover_` conditions of which every match of `node` meets one: those of all operands
  // of a disjunction, and of the rarest operand of a conjunction. Returns the sum of their buckets.
  float AppendCover(const FilterNode& node, const char* summary) {
    const auto begin = std::ssize(cover_);
    float bound = node.is_disjunction ? 0 : HUGE_VALF;
    const auto add_operand = [&](ptrdiff_t operand_begin, float share) {
      if (node.is_disjunction) {
        bound += share;
      } else if (share < bound) {
        bound = share;
        cover_.erase(cover_.begin() + begin, cover_.begin() + operand_begin);
      } else {
        cover_.resize(operand_begin);
      }
    };
    for (const uint32_t index : node.condition_indices) {
      cover_.push_back(&conditions_[index]);
      add_operand(std::ssize(cover_) - 1, conditions_[index].SumBuckets(summary));
    }
    for (const FilterNode& child : node.children) {
      const auto operand_begin = std::ssize(cover_);
      add_operand(operand_begin, AppendCover(child, summary));
    }
    if (bound < HUGE_VALF) return bound;
    cover_.push_back(nullptr);
    return kMinAssumedFill;
  }

  const CodeFilter& filter_;
  std::vector<SummaryCondition> conditions_;
  // By condition. If positive, it replaces the test of a sample, whose entry may have been updated.
  std::vector<double> update_rates_;
  double updated_share_ = 1;
  // Null stands for an empty conjunction.
  std::vector<const SummaryCondition*> cover_;
};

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

std::string PackCodeBounds(const pb::AttributeColumn& column,
                           std::span<const uint64_t> code_bounds) {
  const size_t code_bits = GetIdWidth(column.max_code());
  std::string bytes(GetPackedIdBytes(code_bounds.size(), code_bits) + kPackedIdPadding, '\0');
  for (size_t i = 0; i < code_bounds.size(); ++i) {
    WritePackedId(code_bounds[i], code_bits, i, bytes.data());
  }
  return bytes;
}

std::string SummarizeAttributes(const Codec& codec, std::string_view lists,
                                std::optional<int> value_column,
                                std::string_view packed_code_bounds) {
  const size_t list_count = lists.size() / codec.list_bytes();
  const SummaryLayout layout(codec.ToProto().attributes());
  std::string summary(layout.GetGroupBytes(list_count, value_column), '\0');
  summary[0] = static_cast<char>(value_column.value_or(-1) + 1);
  for (size_t index = 0; index < list_count; ++index) {
    const char* list = &lists[index * codec.list_bytes()];
    const auto header = LoadUnaligned<ListHeader>(list);
    const Codec& list_codec = codec.GetListCodec(header);
    SummarizeList(list_codec, layout, list, &summary[layout.GetListOffset(index)]);
  }
  summary.replace(layout.GetListOffset(list_count), packed_code_bounds.size(), packed_code_bounds);
  return summary;
}

void EstimateEligibleShares(const Codec& codec, const CodeFilter& filter,
                            std::span<const GroupBlock* const> blocks,
                            std::vector<ScoredList>& lists, std::vector<float>& shares) {
  const SummaryLayout layout(codec.ToProto().attributes());
  SummaryFilter summary_filter(filter, layout);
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
    const float bound = group.bytes == nullptr
                            ? 1
                            : summary_filter.BoundEligibleShare(&group.bytes[offset], samples);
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
  const float updated_share = summary_filter.GetUpdatedShare();
  for (size_t i = 0; i < shares.size(); ++i) shares[i] *= match_rates[i] * updated_share;
}

}  // namespace flashvec
