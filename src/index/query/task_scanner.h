#pragma once

#include <span>

#include "index/query/shard_task.h"
#include "index/scan/distance_reduction.h"
#include "index/scan/shard_scanner.h"
#include "index/scan/tuple_collector.h"

namespace flashvec {

// Computes all outputs of a scan task. It is used like a ShardScanner.
class TaskScanner {
 public:
  // The optional `sibling` was reset for another task of the same request; see ReductionCollector.
  void Reset(const Codec& codec, const ShardTask& task, const TaskScanner* sibling = nullptr) {
    scanner_.Reset(codec, task.vector, task.limit, task.filter, task.estimates_errors);
    collector_.Reset(codec, task.attribute_columns);
    reductions_.Reset(codec, task.vector, task.request_vectors,
                      sibling != nullptr ? &sibling->reductions_ : nullptr);
  }

  void Scan(std::span<const char> list, std::span<const char> next_data = {}) {
    scanner_.Scan(list, next_data);
    collector_.AddList(list);
    reductions_.AddList(list);
  }

  // Sets the outputs of `output`, which may be `task`. Its tuples are incomplete if they have over
  // `max_tuple_bytes`.
  void Finish(const ShardTask& task, ShardTask& output, size_t max_tuple_bytes = SIZE_MAX) {
    scanner_.Finish(output.result);
    if (task.NeedsStatistics()) {
      scanner_.ComputeStatistics(task.lists, output.result, output.statistics);
    }
    collector_.CollectTuples(output.result.ids, output.tuples, max_tuple_bytes);
    reductions_.CollectReductions(output.result, output.distance_reductions);
  }

  ShardScanner& shard_scanner() { return scanner_; }

  void ReleaseEntries() {
    scanner_.ReleaseEntries();
    collector_.ReleaseLists();
    reductions_.ReleaseLists();
  }

 private:
  ShardScanner scanner_;
  TupleCollector collector_;
  ReductionCollector reductions_;
};

}  // namespace flashvec
