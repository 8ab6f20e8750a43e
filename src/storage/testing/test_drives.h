#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/drives/drive_array.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// A DriveArray in a temporary directory, filled with contents that depend on the location.
class TestDrives {
 public:
  TestDrives(uint32_t drive_count, size_t capacity_bytes, const DriveProfile& profile = {});

  DriveArray& array() { return *array_; }
  const DriveArrayOptions& options() const { return options_; }

  // Returns the initial contents of `byte_count` bytes at `location`.
  static std::string GetInitialBytes(const DriveLocation& location, size_t byte_count);

 private:
  TemporaryDirectory directory_;
  DriveArrayOptions options_;
  std::unique_ptr<DriveArray> array_;
};

}  // namespace flashvec
