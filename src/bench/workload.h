// Which queries a benchmark sends, and when.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "util/clock.h"
#include "util/matrix.h"
#include "util/random.h"

namespace flashvec {

// Bounds the memory of a run, which records every request, to about 3 GB.
inline constexpr size_t kMaxRequestCount = 50'000'000;

struct BenchRequest {
  // The scheduled send time, from the start of the run.
  Duration offset{0};
  uint32_t query_index = 0;
  uint32_t k = 0;
  // Not 0: the request is a distinct vector near the query, drawn with this seed.
  uint64_t perturbation_seed = 0;
};

// Traffic that concentrates on a few items, as when a video goes viral.
struct HotSpotOptions {
  // The number of items that are hot at one time; 0 disables hot spots.
  uint32_t item_count = 0;
  double traffic_share = 0.8;
  // When the first items become hot.
  Duration start = std::chrono::seconds(2);
  // How long the traffic takes to move to new items; 0 is an instant jump.
  Duration ramp = std::chrono::seconds(1);
  // The interval between moves.
  Duration period = std::chrono::seconds(5);
  // The distance of a request from its item, relative to the item's norm.
  double spread = 0.1;
};

struct WorkloadOptions {
  // k is uniform in [min_k, max_k].
  uint32_t min_k = 1000;
  uint32_t max_k = 3000;
  // The query of popularity rank r is drawn with weight r^-zipf_exponent; 0 is uniform. Ranks are
  // reassigned every second.
  double zipf_exponent = 0.9;
  uint64_t seed = 1;
  // Generators with one seed and different indices agree on which queries are popular, and draw
  // their requests independently.
  uint64_t generator_index = 0;
  HotSpotOptions hot_spot;
};

// Immutable and thread-safe.
class Workload {
 public:
  // `queries` has at least one row and must outlive this object.
  Workload(MatrixView queries, const WorkloadOptions& options);

  MatrixView queries() const { return queries_; }
  const WorkloadOptions& options() const { return options_; }

  BenchRequest DrawRequest(Duration offset, Random& random) const;

  // Returns the requests of a Poisson process, in order of time, or INVALID_ARGUMENT if their
  // expected number exceeds kMaxRequestCount.
  absl::StatusOr<std::vector<BenchRequest>> DrawSchedule(double rate_qps, Duration duration) const;

  // Returns the vector to send, which may be stored in `buffer`.
  std::span<const float> GetVector(const BenchRequest& request, std::vector<float>& buffer) const;

 private:
  uint32_t DrawPopularQuery(Duration offset, Random& random) const;
  // Returns false if the request at `offset` belongs to the ordinary traffic.
  bool DrawHotItem(Duration offset, Random& random, uint32_t& query_index) const;

  MatrixView queries_;
  WorkloadOptions options_;
  std::vector<double> cumulative_weights_;  // By popularity rank.
};

}  // namespace flashvec
