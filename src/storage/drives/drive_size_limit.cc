#include "storage/drives/drive_size_limit.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include <spdlog/spdlog.h>

namespace flashvec {

uint64_t ComputeDriveSizeLimit(std::span<const uint64_t> sizes) {
  std::vector<uint64_t> sorted_sizes(sizes.begin(), sizes.end());
  std::ranges::sort(sorted_sizes);
  return sorted_sizes[sorted_sizes.size() / 2];
}

uint64_t UpdateDriveSizeLimit(std::span<const uint64_t> sizes,
                              const std::filesystem::path& record_path) {
  const uint64_t limit = ComputeDriveSizeLimit(sizes);
  uint64_t stored_limit = 0;
  int64_t min_drive_count = 0;
  std::ifstream(record_path) >> stored_limit >> min_drive_count;
  const auto reaches_stored_limit = [&](uint64_t size) { return size >= stored_limit; };
  if (stored_limit >= limit && min_drive_count > 0 &&
      std::ranges::count_if(sizes, reaches_stored_limit) >= min_drive_count) {
    return stored_limit;
  }
  if (!(std::ofstream(record_path) << limit << ' ' << (sizes.size() + 1) / 2 << '\n').flush()) {
    spdlog::warn("cannot write {}; adding smaller drives may lower the capacity",
                 record_path.string());
  }
  return limit;
}

}  // namespace flashvec
