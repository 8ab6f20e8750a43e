// What decides a stage's share of the workers.
#pragma once

#include <cstdint>

namespace flashvec {

inline constexpr uint32_t kDefaultBuildPriority = 10;
inline constexpr uint32_t kMaxBuildPriority = 1000;

struct StageShare {
  // Stages with waiting tasks get worker threads in proportion to this.
  uint32_t priority = kDefaultBuildPriority;
  // The build's vectors as float32; 0 until its first stage has counted them.
  uint64_t vector_bytes = 0;
};

// A build has dozens of stages, and each would wait for a long task of a larger build to end. The
// tasks of a small build therefore also run beside those, on a worker's auxiliary threads.
inline bool CanRunBeside(const StageShare& small, const StageShare& large) {
  // Auxiliary threads have no memory limit of their own.
  constexpr uint64_t kMaxSmallVectorBytes = 32 << 20;
  constexpr uint64_t kMinSizeRatio = 4;
  return small.vector_bytes <= kMaxSmallVectorBytes &&
         small.vector_bytes * kMinSizeRatio < large.vector_bytes;
}

}  // namespace flashvec
