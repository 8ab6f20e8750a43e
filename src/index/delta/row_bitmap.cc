#include "index/delta/row_bitmap.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <ranges>
#include <utility>

#include "index/attributes/code_filter.h"

namespace flashvec {
namespace {

// The time to find one range of keys in all runs, or one row among those of a run, in postings.
constexpr size_t kLookupCost = 256;

size_t CountRows(const RowSpans& spans) {
  size_t count = 0;
  for (const std::span rows : spans) count += rows.size();
  return count;
}

// Returns a subset of `run.retracted_rows` with at least those that are among `earlier_rows`.
RowSpans FindRetractedRows(const PostingRun& run, const RowSpans& earlier_rows) {
  if (kLookupCost * CountRows(earlier_rows) > run.retracted_rows.size()) {
    return {run.retracted_rows};
  }
  RowSpans result;
  for (const RecordHandle row : std::views::join(earlier_rows)) {
    const auto match = std::ranges::equal_range(run.retracted_rows, row);
    if (!match.empty()) result.emplace_back(match);
  }
  return result;
}

}  // namespace

void RowBitmap::Reset(const RowSnapshot& snapshot, const CodeFilter* filter) {
  snapshot_ = &snapshot;
  filter_ = filter;
  shift_ = std::bit_width(snapshot.min_row_bytes / RecordArena::kAlignment) - 1;
  last_budget_ = 0;
  conditions_.clear();
  words_ = Words();
  if (filter == nullptr) return;
  for (const ColumnFilter& condition : filter->conditions()) {
    conditions_.push_back({.cost = CountWords() + kLookupCost * condition.key_ranges.size()});
  }
}

void RowBitmap::LookUpCondition(size_t index) {
  const ColumnFilter& condition = filter_->conditions()[index];
  std::vector<Step>& steps = conditions_[index].steps;
  RowSpans earlier_rows;
  for (const auto& run : snapshot_->postings[condition.column_index]) {
    steps.push_back({.rows = FindRetractedRows(*run, earlier_rows)});
    RowSpans added_rows;
    RowSpans negated_rows;
    if (condition.accepts_null) run->FindRows("", added_rows);
    if (condition.is_negated) run->FindRows(kAnyListKey, added_rows);
    run->FindRows(condition.key_ranges, condition.is_negated ? negated_rows : added_rows);
    earlier_rows.insert(earlier_rows.end(), added_rows.begin(), added_rows.end());
    steps.push_back({std::move(added_rows), /*adds_rows=*/true});
    steps.push_back({.rows = std::move(negated_rows)});
  }
  for (const Step& step : steps) conditions_[index].cost += CountRows(step.rows);
}

bool RowBitmap::ApplyConditions(size_t budget) {
  // This bounds the time of all evaluations by twice that of the last.
  if (budget < 2 * last_budget_) return false;
  last_budget_ = budget;
  bool has_new_condition = false;
  for (size_t i = 0; i < conditions_.size(); ++i) {
    Condition& condition = conditions_[i];
    if (condition.steps.empty() && condition.cost <= budget) LookUpCondition(i);
    if (condition.cost <= budget) has_new_condition |= !std::exchange(condition.is_applied, true);
  }
  if (!has_new_condition || !RestrictsRows(filter_->root())) return false;
  words_ = EvaluateNode(filter_->root());
  row_count_ = 0;
  for (const uint64_t word : words_) row_count_ += word == 0 ? 0 : std::popcount(word);
  return true;
}

bool RowBitmap::RestrictsRows(const FilterNode& node) const {
  return !node.Evaluate([this](uint32_t index) { return !conditions_[index].is_applied; });
}

RowBitmap::Words RowBitmap::EvaluateCondition(const Condition& condition) const {
  Words words(CountWords());
  for (const int shift = shift_; const Step& step : condition.steps) {
    for (const bool adds_rows = step.adds_rows; const std::span rows : step.rows) {
      for (const RecordHandle row : rows) {
        uint64_t& word = words[(row >> shift) / 64];
        const uint64_t bit = uint64_t{1} << (row >> shift) % 64;
        word = adds_rows ? word | bit : word & ~bit;
      }
    }
  }
  return words;
}

RowBitmap::Words RowBitmap::EvaluateNode(const FilterNode& node) const {
  Words words;
  const auto add_operand = [&](Words operand) {
    for (size_t i = 0; i < words.size(); ++i) {
      operand[i] = node.is_disjunction ? operand[i] | words[i] : operand[i] & words[i];
    }
    words = std::move(operand);
  };
  for (const uint32_t index : node.condition_indices) {
    if (conditions_[index].is_applied) add_operand(EvaluateCondition(conditions_[index]));
  }
  for (const FilterNode& child : node.children) {
    if (RestrictsRows(child)) add_operand(EvaluateNode(child));
  }
  // A disjunction without operands has no rows.
  words.resize(CountWords());
  return words;
}

// A bit does not determine its handle, but an applied condition has added each row.
std::vector<RecordHandle> RowBitmap::ListRows() const {
  std::vector<RecordHandle> result;
  for (const Condition& condition : conditions_) {
    for (const Step& step : condition.steps) {
      if (!condition.is_applied || !step.adds_rows) continue;
      for (const std::span rows : step.rows) {
        std::ranges::copy_if(rows, std::back_inserter(result),
                             [this](RecordHandle row) { return ContainsRow(row); });
      }
    }
  }
  std::ranges::sort(result);
  result.erase(std::ranges::unique(result).begin(), result.end());
  return result;
}

}  // namespace flashvec
