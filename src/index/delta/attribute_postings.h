// An inverted index of the attributes of a RowIndex, so that the cost of a filter follows the rows
// that match it. Each attribute has a few immutable sorted runs, as in a log-structured merge tree.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "flashvec/internal/codec.pb.h"
#include "index/attributes/key_range.h"
#include "util/record_arena.h"

namespace flashvec {

// A row is posted under its scalar key, under the empty key of a null, or under this key and each
// element of its list. No KeyRange has it.
inline constexpr std::string_view kAnyListKey = "\xff\xff";

using RowSpans = std::vector<std::span<const RecordHandle>>;

// The changes of one attribute by some consecutive writes.
class PostingRun {
 public:
  // `key` is not before that of the previous call.
  void AppendRow(std::string_view key, RecordHandle row);
  // Returns the postings of both runs that `newer` leaves valid.
  static PostingRun Merge(const PostingRun& older, const PostingRun& newer);

  // Both append the rows of the keys, in any order. `ranges` are disjoint and ascending.
  void FindRows(std::string_view key, RowSpans& spans) const;
  void FindRows(std::span<const KeyRange> ranges, RowSpans& spans) const;

  size_t size() const { return rows_.size() + retracted_rows.size(); }
  size_t GetMemoryBytes() const;

  // Ascending. The updated and removed rows, whose postings in older runs are void.
  std::vector<RecordHandle> retracted_rows;

 private:
  struct Offsets {
    size_t key = 0;
    size_t row = 0;
  };

  size_t key_count() const { return offsets_.size() - 1; }
  std::string_view GetKey(size_t index) const;
  // Those of the keys from `begin` to just before `end`.
  std::span<const RecordHandle> GetRows(size_t begin, size_t end) const;
  // Returns the index of the first key from `begin` that `bound` precedes.
  size_t FindBound(const KeyBound& bound, size_t begin) const;

  // Distinct and ascending.
  std::string keys_;
  std::vector<RecordHandle> rows_;
  // The start of each key in both, and their ends.
  std::vector<Offsets> offsets_ = {{}};
};

// Oldest first. Thread-safe.
using PostingRuns = std::vector<std::shared_ptr<const PostingRun>>;

// The postings of one attribute. Not thread-safe.
class PostingWriter {
 public:
  explicit PostingWriter(const pb::AttributeColumn& column);

  void InsertRow(RecordHandle row, std::string_view key);
  void UpdateRow(RecordHandle row, std::string_view key);
  void RemoveRow(RecordHandle row);
  // Adds the changes since the last call to runs().
  void FlushChanges();

  const PostingRuns& runs() const { return runs_; }
  size_t GetMemoryBytes() const;

 private:
  struct Change {
    RecordHandle row = 0;
    bool is_insertion = false;
    // Absent for a removal.
    std::optional<std::string> key;
  };

  PostingRun SortChanges();

  bool has_floats_;
  std::vector<Change> changes_;
  PostingRuns runs_;
};

}  // namespace flashvec
