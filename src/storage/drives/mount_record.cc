#include "storage/drives/mount_record.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <optional>
#include <string>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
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

// `table_path` has the format of /etc/fstab.
std::set<fs::path> ReadMountTable(const fs::path& table_path) {
  std::set<fs::path> mount_points;
  FILE* table = ::setmntent(table_path.c_str(), "re");
  if (table == nullptr) return mount_points;
  mntent entry{};
  std::array<char, 8192> buffer{};
  while (::getmntent_r(table, &entry, buffer.data(), buffer.size()) != nullptr) {
    if (entry.mnt_dir[0] == '/') mount_points.insert(entry.mnt_dir);
  }
  ::endmntent(table);
  return mount_points;
}

// Those of fstab and of systemd's mount units.
std::set<fs::path> ListDeclaredMountPoints(const fs::path& config_directory) {
  std::set<fs::path> mount_points = ReadMountTable(config_directory / "fstab");
  std::error_code ignored;
  for (const auto& unit : fs::directory_iterator(config_directory / "systemd/system", ignored)) {
    if (unit.path().extension() != ".mount") continue;
    std::ifstream file(unit.path());
    for (std::string line; std::getline(file, line);) {
      std::string_view value = absl::StripAsciiWhitespace(line);
      if (absl::ConsumePrefix(&value, "Where=")) mount_points.insert(value);
    }
  }
  return mount_points;
}

// Without a trailing slash.
fs::path NormalizeDirectory(const fs::path& directory) { return (directory / "").parent_path(); }

// The directories above `drive_paths` that should be mount points and are not: the declared ones,
// and the siblings of another drive's mount point, such as /mnt/b beside /mnt/a.
std::set<fs::path> ListUnmountedDirectories(std::span<const fs::path> drive_paths,
                                            const fs::path& config_directory) {
  const std::set<fs::path> declared_points = ListDeclaredMountPoints(config_directory);
  const std::set<fs::path> mounted_points = ReadMountTable("/proc/self/mounts");
  if (mounted_points.empty()) return {};
  std::set<fs::path> parents_of_mount_points;
  for (const fs::path& drive_path : drive_paths) {
    const fs::path mount_point = FindMountPoint(ResolvePath(drive_path));
    if (mount_point.has_relative_path() && mount_point != "/dev") {
      parents_of_mount_points.insert(mount_point.parent_path());
    }
  }
  std::set<fs::path> directories;
  for (const fs::path& drive_path : drive_paths) {
    const fs::path path = ResolvePath(drive_path);
    for (fs::path directory = path.parent_path();
         directory.has_relative_path() && !mounted_points.contains(directory);
         directory = directory.parent_path()) {
      const auto is_directory = [&](const fs::path& declared) {
        // Resolving others could hang on an unrelated network file system.
        return NormalizeDirectory(declared) == directory ||
               (IsAncestor(NormalizeDirectory(declared), drive_path) &&
                ResolvePath(NormalizeDirectory(declared)) == directory);
      };
      if (std::ranges::any_of(declared_points, is_directory) ||
          parents_of_mount_points.contains(directory.parent_path())) {
        directories.insert(directory);
      }
    }
  }
  return directories;
}

}  // namespace

MountRecord::MountRecord(fs::path record_path, std::span<const fs::path> drive_paths,
                         const fs::path& config_directory)
    : record_path_(std::move(record_path)),
      unmounted_directories_(ListUnmountedDirectories(drive_paths, config_directory)) {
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
  std::set<fs::path> expected_points = mount_points_;
  expected_points.insert(unmounted_directories_.begin(), unmounted_directories_.end());
  for (const fs::path& expected : expected_points) {
    if (IsAncestor(expected, resolved_path) && !IsAncestor(expected, mount_point)) {
      return absl::NotFoundError(
          absl::StrCat(expected.string(),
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
