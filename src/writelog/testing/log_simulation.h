// A seeded simulation of one write log. Leaders of successive terms, trimmers and readers run the
// real code, one at a time, and may be paused before and after each request to the store. A request
// may fail before or after it takes effect, or take effect much later.
#pragma once

#include <cstdint>
#include <string>

namespace flashvec {

// Each changes what the processes get from the store, with the effect of that bug in their code.
enum class PlantedLogBug {
  kNone,
  kUnconditionalWrite,
  kConflictIsSuccess,
  kTimeoutIsSuccess,
  kWriterIgnoresTrimming,
  kReaderIgnoresTrimming,
  kOutageIsEndOfLog,
  kNewLeaderForgetsRequests,
  kTrimmingForgetsRequests,
};

struct LogSimulationResult {
  // The first broken invariant, or empty.
  std::string violation;
  uint64_t acknowledged_count = 0;
  // Of those, the calls that were already committed when the attempt began.
  uint64_t repeated_count = 0;
  uint64_t delivered_count = 0;
  // Segments that were created under a key that trimming had freed.
  uint64_t recreated_key_count = 0;

  bool operator==(const LogSimulationResult&) const = default;
};

LogSimulationResult RunLogSimulation(uint64_t seed, PlantedLogBug bug = PlantedLogBug::kNone);

}  // namespace flashvec
