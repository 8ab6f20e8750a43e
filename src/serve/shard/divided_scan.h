#pragma once

#include "index/scan/shard_scanner.h"
#include "serve/shard/list_loader.h"
#include "serve/shard/scan_division.h"

namespace flashvec {

// Both sides of the scans that DivideScan has divided. Not thread-safe.
class DividedScanner {
 public:
  DividedScanner(ThreadContext& context, ListLoader& loader) : context_(context), loader_(loader) {}

  // Scans the local lists of `division`, whose bytes `ticket` has, and imports the entries of its
  // parts into `scanner`. A part is also scanned here if its helper refuses it or is suspected.
  // Returns RESOURCE_EXHAUSTED if that could not finish in time.
  Task<absl::StatusOr<ReadCost>> ScanLists(ShardScope scope, std::span<const float> query,
                                           ScanDivision division, ShardScanner& scanner,
                                           AdmissionTicket& ticket);
  // To be called if the scanner then LacksEntries. Later parts return more.
  void RecordLackOfEntries();

  // Answers NODE_METHOD_SCAN_PART, whose inputs are those of `task`, with the help of `scanner`.
  Task<absl::StatusOr<pb::ShardResponse>> AnswerPart(ShardScope scope, const ShardTask& task,
                                                     Duration max_wait, ShardScanner& scanner);

 private:
  struct Scan;

  ThreadContext& context_;
  ListLoader& loader_;
  // Raises the entries that a part returns, for indexes with many copies of each result.
  double entry_factor_ = 1;
};

}  // namespace flashvec
