// Detects that etcd has restarted empty or from an old snapshot.
#pragma once

#include <cstdint>
#include <mutex>

namespace flashvec {

using EtcdRevision = int64_t;

// A linearizable response never has a lower revision than one that was received before its request
// was sent. If it does, etcd has lost data, which is called a regression. Thread-safe.
class RevisionTracker {
 public:
  struct State {
    uint64_t regression_count = 0;
    // The highest since the last regression.
    EtcdRevision revision = 0;
  };

  State GetState() const;

  // Records the `revision` of a response. `state_at_request` is the result of GetState before the
  // request was sent, so concurrent responses may be recorded in any order.
  void RecordRevision(const State& state_at_request, EtcdRevision revision);
  // For a regression that revisions do not show.
  void RecordRegression();

 private:
  mutable std::mutex mutex_;
  State state_;
};

}  // namespace flashvec
