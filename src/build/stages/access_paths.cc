#include "build/stages/access_paths.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "build/stages/attributes.h"
#include "build/stages/stage_products.h"
#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/value_frequencies.h"
#include "index/attributes/value_groups.h"
#include "index/codec_selection/codec_selection.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// A range of numbers covers many values, and needs fewer lists if these are divided by position.
constexpr uint32_t kListsPerNumericBand = 6;
// Without these bits, far filters cannot reach the recall target; see journal/attribute-filters.md.
constexpr double kAddedBitsPerDimension = 1.5;
// Value lists leave a plain query at least this many copies. With the last one that they take, it
// reads 7% more, but a rare value without them reads the whole index.
constexpr double kMinRemainingCopies = 4;

// A scan for a value costs about the inverse of its share. Returns the mean logarithm of that, for
// each copy that the value lists take.
double EstimateGainPerCopy(const pb::AttributeColumn& column) {
  const ValueFrequencies frequencies(column);
  if (frequencies.frequent_shares.size() == column.max_code()) return 0;
  // The other values are too rare for the sample.
  if (frequencies.other_shares.empty()) return HUGE_VAL;
  double gain = 0;
  for (const auto [code, share] : frequencies.other_shares) gain -= share * PortableLog2(share);
  return gain / frequencies.GetEntriesPerRow() / EstimateValueListCopies(column);
}

// Best first.
std::vector<pb::AttributeColumn*> ListCandidateColumns(pb::Codec& codec) {
  std::vector<pb::AttributeColumn*> columns;
  for (pb::AttributeColumn& column : *codec.mutable_attributes()) {
    if (!column.is_selective() && EstimateGainPerCopy(column) > 0) columns.push_back(&column);
  }
  // Gains within a factor of about 2 keep the order of --attribute-columns. The divisor puts
  // all scalar attributes with many values in one such class.
  std::ranges::stable_sort(columns, std::greater<>(), [](const pb::AttributeColumn* column) {
    return std::ilogb(EstimateGainPerCopy(*column) / 3);
  });
  return columns;
}

// The attributes of one group of value lists.
using Group = std::vector<pb::AttributeColumn*>;

void AssignGroups(std::span<const Group> groups) {
  for (uint32_t i = 0; i < groups.size(); ++i) {
    for (pb::AttributeColumn* column : groups[i]) {
      const uint32_t band_size = IsNumericType(GetColumnType(*column)) ? kListsPerNumericBand : 1;
      column->set_lists_per_band(groups[i].size() > 1 ? kFirstSharedGroup + i : band_size);
    }
  }
}

// The most attributes that may share a group to make room for `column`. A value then needs about
// the square root of a partition's lists, or with three their power 2/3. That is worth it only if a
// scan would read far more.
size_t GetMaxGroupSize(const pb::AttributeColumn& column) {
  constexpr double kMaxRareShare = 0.05;
  const ValueFrequencies frequencies(column);
  const size_t common_count = std::ranges::count_if(
      frequencies.other_shares, [](const auto& entry) { return entry.second > kMaxRareShare; });
  if (frequencies.frequent_shares.size() + common_count == column.max_code()) return 1;
  return IsListColumn(column) ? 2 : 3;
}

// Merges two groups of scalar attributes that have enough rows to save room: the smallest, and
// among those the last. Returns false if the result would exceed `max_size`.
bool MergeGroups(size_t max_size, std::vector<Group>& groups) {
  std::vector<Group*> candidates;
  for (Group& group : std::views::reverse(groups)) {
    const pb::AttributeColumn& column = *group.front();
    if (IsListColumn(column) || ValueFrequencies(column).GetEntriesPerRow() <= 0.5) continue;
    candidates.push_back(&group);
  }
  std::ranges::stable_sort(candidates, {}, &Group::size);
  if (candidates.size() < 2 || candidates[0]->size() + candidates[1]->size() > max_size) {
    return false;
  }
  std::ranges::copy(std::exchange(*candidates[0], {}), std::back_inserter(*candidates[1]));
  std::erase(groups, Group());
  return true;
}

}  // namespace

absl::Status ChooseValueLists(const pb::BuildSpec& spec,
                              absl::FunctionRef<void(pb::Codec&)> choose_precise_lists,
                              pb::Codec& codec) {
  const double affordable_copies =
      ComputeAffordableCopies(codec) * 2 / std::max(2U, spec.replica_count());
  for (pb::AttributeColumn& column : *codec.mutable_attributes()) {
    if (column.name() != spec.input_options().selective_attribute()) continue;
    column.set_is_selective(true);
    column.set_lists_per_band(1);
    if (!IsListColumn(column) || EstimateValueListCopies(column) < affordable_copies) continue;
    if (MayHaveWrittenValues(spec)) {
      column.clear_is_selective();
      column.clear_lists_per_band();
      continue;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "selective_attribute '%s' has %.1f elements in each row, too many for the flash budget",
        column.name(), ValueFrequencies(column).GetEntriesPerRow()));
  }
  const auto get_precise_capacity = [&] {
    pb::Codec precise_codec = codec;
    choose_precise_lists(precise_codec);
    if (!precise_codec.has_precise_list_encoding()) return 0U;
    return MakePreciseListProto(std::move(precise_codec)).list_capacity();
  };
  const double preferred_copies = GetClusteringOptions(spec, codec).copies;
  const double min_copies =
      spec.copies() > 0 ? spec.copies() : std::min(preferred_copies, kMinRemainingCopies);
  uint32_t precise_capacity = 0;
  const auto fits_budget = [&] {
    const double copies = affordable_copies - EstimateValueListCopies(codec);
    return copies >= min_copies &&
           (copies >= preferred_copies || get_precise_capacity() == precise_capacity);
  };
  std::vector<Group> groups;
  for (pb::AttributeColumn* column : ListCandidateColumns(codec)) {
    precise_capacity = get_precise_capacity();
    std::vector<Group> new_groups = groups;
    new_groups.push_back({column});
    const size_t max_size = GetMaxGroupSize(*column);
    do {
      AssignGroups(new_groups);
    } while (!fits_budget() && MergeGroups(max_size, new_groups));
    if (fits_budget()) {
      groups = std::move(new_groups);
    } else {
      column->clear_lists_per_band();
      AssignGroups(groups);
    }
  }
  if (std::ranges::any_of(codec.attributes(), HasValueLists)) {
    RaiseValueListPrecision(kAddedBitsPerDimension, codec);
  }
  return absl::OkStatus();
}

void AddSelectiveAttributeWarning(const pb::BuildSpec& spec, const pb::Codec& codec,
                                  std::vector<std::string>& warnings) {
  const std::string& name = spec.input_options().selective_attribute();
  if (name.empty() || std::ranges::any_of(codec.attributes(), &pb::AttributeColumn::is_selective)) {
    return;
  }
  warnings.push_back(absl::StrFormat(
      "selective_attribute '%s' has too many elements in each row for the flash budget, so the "
      "version treats it as an ordinary attribute",
      name));
}

}  // namespace flashvec
