// Keeps a node from creating the file of an unmounted drive on the parent file system.
#pragma once

#include <filesystem>
#include <set>
#include <span>

#include <absl/status/status.h>

namespace flashvec {

// The mount points under which earlier processes found their drives, and those that the system's
// configuration or the other drives imply.
class MountRecord {
 public:
  // A missing file or an empty `record_path` gives an empty record.
  MountRecord(std::filesystem::path record_path, std::span<const std::filesystem::path> drive_paths,
              const std::filesystem::path& config_directory = "/etc");

  // Creates the file `path` and its directories unless it exists, and logs that. Returns NOT_FOUND
  // instead for a dangling symbolic link, a device, or a path below a missing mount.
  absl::Status CreateMissingFile(const std::filesystem::path& path) const;

  // Records the mount points of `drive_paths`; a missing drive keeps its own. Logs a failure.
  void SaveMountPoints(std::span<const std::filesystem::path> drive_paths) const;

 private:
  const std::filesystem::path record_path_;
  const std::set<std::filesystem::path> unmounted_directories_;
  std::set<std::filesystem::path> mount_points_;
};

}  // namespace flashvec
