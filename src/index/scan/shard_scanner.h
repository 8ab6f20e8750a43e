// Turns the lists that one query reads on one shard into that shard's nearest entries.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "index/encoding/codec.h"
#include "index/scan/merge.h"
#include "index/scan/near_entries.h"
#include "index/types.h"

namespace flashvec {

class CodeFilter;

// Serves one query at a time: Reset, any number of Scan calls, Finish. Not thread-safe. Its buffers
// are kept between queries, so a pooled scanner stops allocating once it has seen its largest
// query.
//
// The result is a function of the codec, the query, `limit` and the set of lists, and not of their
// order or the CPU. The distance of an id is the mean of its copies' estimates. Copies far beyond
// the `limit`-th entry are left out of that mean, so distances can vary slightly with `limit`.
class ShardScanner {
 public:
  ShardScanner();
  ~ShardScanner();
  ShardScanner(ShardScanner&&) noexcept;
  ShardScanner& operator=(ShardScanner&&) noexcept;

  // Starts a query for the `limit` >= 1 nearest ids, abandoning any unfinished one. `query` is
  // canonical and is copied. `codec` and the optional `filter`, which the ids must meet, must stay
  // alive until the last Scan or Finish call. With `estimates_errors`, the means of residual codes
  // are weighted and the result has errors, which takes about twice as long.
  void Reset(const Codec& codec, std::span<const float> query, size_t limit,
             const CodeFilter* filter = nullptr, bool estimates_errors = false);

  // `list` must have passed VerifyList, and may be overwritten once this returns. Pass each list
  // once. `next_data` is prefetched meanwhile, and is not read.
  void Scan(std::span<const char> list, std::span<const char> next_data = {});

  // Overwrites `result`, reusing its capacity, with min(limit, distinct ids scanned) entries. The
  // query may continue with further lists; the next Finish then covers all lists since Reset.
  void Finish(ShardResult& result);

  // These divide the lists of a query among several scanners, without a filter or errors; see
  // EntrySelector. Unless LacksEntries returns true after Finish, its result is that of one
  // scanner.
  NearEntries ExportEntries(size_t entry_limit);
  bool ImportEntries(const NearEntries& entries);
  bool LacksEntries() const;

  // `result` is that of the last Finish, and `lists` are the scanned ones, in any order.
  void ComputeStatistics(std::span<const ListId> lists, const ShardResult& result,
                         ScanStatistics& statistics) const;

  // Ends the query, and lets the thread's other scanners reuse the memory of its entries.
  void ReleaseEntries();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace flashvec
