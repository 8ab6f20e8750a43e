#include "storage/testing/test_drives.h"

#include <cstring>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/hash.h"

namespace flashvec {

TestDrives::TestDrives(uint32_t drive_count, size_t capacity_bytes, const DriveProfile& profile) {
  options_.capacity_bytes = capacity_bytes;
  for (uint32_t drive = 0; drive < drive_count; ++drive) {
    options_.paths.push_back(directory_.path() / absl::StrCat("drive-", drive));
  }
  // The contents are written without limits.
  array_ = DriveArray::Open(options_).value();
  for (uint32_t drive = 0; drive < drive_count; ++drive) {
    const DriveLocation start{.drive = drive};
    CHECK_OK(array_->WriteBlocks({&start, 1}, GetInitialBytes(start, capacity_bytes)));
  }
  array_.reset();
  options_.profile = profile;
  array_ = DriveArray::Open(options_).value();
}

std::string TestDrives::GetInitialBytes(const DriveLocation& location, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (size_t i = 0; i < byte_count; i += sizeof(uint64_t)) {
    const uint64_t word = CombineHashes(location.drive, location.offset + i);
    std::memcpy(&bytes[i], &word, sizeof(word));
  }
  return bytes;
}

}  // namespace flashvec
