// Keeps a node from creating the file of an unmounted drive on the parent file system.
#pragma once

#include <filesystem>
#include <set>
#include <span>

#include <absl/status/status.h>

namespace flashvec {

// The mount points under which earlier processes found their drives.
class MountRecord {
 public:
  // A missing file or an empty `record_path` gives an empty record.
  explicit MountRecord(std::filesystem::path record_path);

  // Creates the file `path` and its directories unless it exists, and logs that. Returns NOT_FOUND
  // instead for a dangling symbolic link, a device, or a path below a former mount point.
  absl::Status CreateMissingFile(const std::filesystem::path& path) const;

  // Records the mount points of `drive_paths`; a missing drive keeps its own. Logs a failure.
  void SaveMountPoints(std::span<const std::filesystem::path> drive_paths) const;

 private:
  const std::filesystem::path record_path_;
  std::set<std::filesystem::path> mount_points_;
};

}  // namespace flashvec
