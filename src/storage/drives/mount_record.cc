#include "storage/drives/mount_record.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <optional>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "storage/objects/durable_file_writer.h"
#include "util/file_descriptor.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

std::optional<dev_t> FindDevice(const fs::path& path) {
  struct stat file_status{};
  if (::stat(path.c_str(), &file_status) != 0) return std::nullopt;
  return file_status.st_dev;
}

fs::path ResolvePath(const fs::path& path) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  const fs::path resolved_path = fs::weakly_canonical(absolute_path, error);
  return error ? absolute_path : resolved_path;
}

// Of the resolved `path` or, if that is missing, of its nearest existing ancestor.
fs::path FindMountPoint(fs::path path) {
  while (path.has_relative_path() &&
         (!FindDevice(path) || FindDevice(path) == FindDevice(path.parent_path()))) {
    path = path.parent_path();
  }
  return path;
}

bool IsAncestor(const fs::path& directory, const fs::path& path) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

}  // namespace

MountRecord::MountRecord(fs::path record_path) : record_path_(std::move(record_path)) {
  std::ifstream file(record_path_);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('/')) mount_points_.insert(line);
  }
}

absl::Status MountRecord::CreateMissingFile(const fs::path& path) const {
  // After any other error of these calls, opening the drive reports the cause.
  std::error_code ignored;
  if (fs::status(path, ignored).type() != fs::file_type::not_found) return absl::OkStatus();
  const fs::path resolved_path = ResolvePath(path);
  const fs::path mount_point = FindMountPoint(resolved_path);
  if (fs::is_symlink(path, ignored)) return absl::NotFoundError("the symbolic link is dangling");
  if (mount_point == "/dev") return absl::NotFoundError("the device does not exist");
  for (const fs::path& former : mount_points_) {
    if (IsAncestor(former, resolved_path) && !IsAncestor(former, mount_point)) {
      return absl::NotFoundError(
          absl::StrCat(former.string(),
                       " is not mounted; mount it, or create the file to use the file system at ",
                       mount_point.string()));
    }
  }
  fs::create_directories(path.parent_path(), ignored);
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.get() < 0) return absl::ErrnoToStatus(errno, "cannot create the file");
  spdlog::info("created drive {} on the file system at {}", path.string(), mount_point.string());
  return absl::OkStatus();
}

void MountRecord::SaveMountPoints(std::span<const fs::path> drive_paths) const {
  std::set<fs::path> mount_points;
  for (const fs::path& drive_path : drive_paths) {
    const fs::path path = ResolvePath(drive_path);
    if (FindDevice(path)) {
      mount_points.insert(FindMountPoint(path.parent_path()));
      continue;
    }
    for (const fs::path& former : mount_points_) {
      if (IsAncestor(former, path)) mount_points.insert(former);
    }
  }
  if (record_path_.empty() || mount_points == mount_points_) return;
  std::string text;
  for (const fs::path& path : mount_points) absl::StrAppend(&text, path.string(), "\n");
  if (const absl::Status status = WriteDurableFile(record_path_, text); !status.ok()) {
    spdlog::warn("cannot record the mount points of the drives: {}", status.message());
  }
}

}  // namespace flashvec
