#include "index/delta/attribute_postings.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {
namespace {

// Each run is over this many times as large as the next.
constexpr size_t kRunSizeRatio = 2;

}  // namespace

std::string_view PostingRun::GetKey(size_t index) const {
  return {keys_.data() + offsets_[index].key, keys_.data() + offsets_[index + 1].key};
}

std::span<const RecordHandle> PostingRun::GetRows(size_t begin, size_t end) const {
  return {rows_.data() + offsets_[begin].row, rows_.data() + offsets_[end].row};
}

void PostingRun::AppendRow(std::string_view key, RecordHandle row) {
  if (key_count() == 0 || key != GetKey(key_count() - 1)) {
    keys_ += key;
    offsets_.push_back({keys_.size(), rows_.size()});
  }
  rows_.push_back(row);
  ++offsets_.back().row;
}

PostingRun PostingRun::Merge(const PostingRun& older, const PostingRun& newer) {
  const absl::flat_hash_set<RecordHandle> void_rows(newer.retracted_rows.begin(),
                                                    newer.retracted_rows.end());
  PostingRun run;
  run.rows_.reserve(older.rows_.size() + newer.rows_.size());
  for (size_t i = 0, j = 0; i < older.key_count() || j < newer.key_count();) {
    const bool is_older =
        j == newer.key_count() || (i < older.key_count() && older.GetKey(i) <= newer.GetKey(j));
    const PostingRun& source = is_older ? older : newer;
    const size_t index = is_older ? i++ : j++;
    for (const RecordHandle row : source.GetRows(index, index + 1)) {
      if (!is_older || !void_rows.contains(row)) run.AppendRow(source.GetKey(index), row);
    }
  }
  std::ranges::set_union(older.retracted_rows, newer.retracted_rows,
                         std::back_inserter(run.retracted_rows));
  run.keys_.shrink_to_fit();
  run.rows_.shrink_to_fit();
  run.offsets_.shrink_to_fit();
  return run;
}

size_t PostingRun::FindBound(const KeyBound& bound, size_t begin) const {
  const auto is_before = [&](size_t index) { return !bound.Precedes(GetKey(index)); };
  // The bounds of many ranges are near each other.
  size_t step = 1;
  for (; begin + step <= key_count() && is_before(begin + step - 1); step *= 2) begin += step;
  const auto indices = std::views::iota(begin, std::min(begin + step, key_count()));
  return begin + (std::ranges::partition_point(indices, is_before) - indices.begin());
}

void PostingRun::FindRows(std::string_view key, RowSpans& spans) const {
  const KeyRange range = {{std::string(key)}, {std::string(key), /*is_after=*/true}};
  FindRows({&range, 1}, spans);
}

void PostingRun::FindRows(std::span<const KeyRange> ranges, RowSpans& spans) const {
  for (size_t end = 0; const KeyRange& range : ranges) {
    const size_t begin = FindBound(range.lower, end);
    end = FindBound(range.upper, begin);
    if (begin < end) spans.push_back(GetRows(begin, end));
  }
}

size_t PostingRun::GetMemoryBytes() const {
  return sizeof(*this) + keys_.size() + size() * sizeof(RecordHandle) +
         offsets_.size() * sizeof(Offsets);
}

PostingWriter::PostingWriter(const pb::AttributeColumn& column)
    : has_floats_(GetColumnType(column) == KeyType::kFloat) {}

void PostingWriter::InsertRow(RecordHandle row, std::string_view key) {
  changes_.push_back({row, /*is_insertion=*/true, std::string(key)});
}

void PostingWriter::UpdateRow(RecordHandle row, std::string_view key) {
  changes_.push_back({.row = row, .key = std::string(key)});
}

void PostingWriter::RemoveRow(RecordHandle row) { changes_.push_back({.row = row}); }

PostingRun PostingWriter::SortChanges() {
  PostingRun run;
  std::vector<std::pair<std::string_view, RecordHandle>> postings;
  std::ranges::stable_sort(changes_, {}, &Change::row);
  for (size_t i = 0; i < changes_.size(); ++i) {
    auto& [row, is_insertion, key] = changes_[i];
    if (i + 1 < changes_.size() && changes_[i + 1].row == row) continue;
    if (!is_insertion) run.retracted_rows.push_back(row);
    if (!key) continue;
    // As in ColumnFilter::MatchesKey.
    if (has_floats_ && IsIntegerKey(*key)) {
      key = MakeFloatKey(static_cast<double>(DecodeIntegerKey(*key)));
    }
    if (key->empty()) postings.emplace_back("", row);
    if (IsListKey(*key)) postings.emplace_back(kAnyListKey, row);
    VisitScalarKeys(*key, [&](std::string_view element) { postings.emplace_back(element, row); });
  }
  std::ranges::sort(postings);
  for (const auto& [key, row] : postings) run.AppendRow(key, row);
  return run;
}

void PostingWriter::FlushChanges() {
  if (changes_.empty()) return;
  PostingRun run = SortChanges();
  changes_ = std::vector<Change>();
  for (; !runs_.empty() && runs_.back()->size() <= kRunSizeRatio * run.size(); runs_.pop_back()) {
    run = PostingRun::Merge(*runs_.back(), run);
  }
  if (runs_.empty()) run.retracted_rows = std::vector<RecordHandle>();
  runs_.push_back(std::make_shared<const PostingRun>(std::move(run)));
}

size_t PostingWriter::GetMemoryBytes() const {
  size_t byte_count = 0;
  for (const auto& run : runs_) byte_count += run->GetMemoryBytes();
  return byte_count;
}

}  // namespace flashvec
