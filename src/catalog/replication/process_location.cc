#include "catalog/replication/process_location.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>
#include <system_error>

#include <absl/strings/match.h>

namespace flashvec {
namespace {

namespace fs = std::filesystem;

// Returns an empty string if `path` is unreadable.
std::string ReadFirstLine(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

bool HaveSamePidNamespace(const pb::ProcessLocation& left, const pb::ProcessLocation& right) {
  return HaveSameBoot(left, right) && !left.pid_namespace().empty() &&
         left.pid_namespace() == right.pid_namespace();
}

bool HasPidExited(pid_t pid) {
  const bool is_zombie =
      absl::StrContains(ReadFirstLine("/proc/" + std::to_string(pid) + "/stat"), ") Z ");
  return is_zombie || (kill(pid, 0) != 0 && errno == ESRCH);
}

// A process in a container's network namespace sees no device.
bool HaveDifferentHardware(const pb::ProcessLocation& left, const pb::ProcessLocation& right) {
  const auto& addresses = left.hardware_addresses();
  return !addresses.empty() && !right.hardware_addresses().empty() &&
         std::ranges::find_first_of(addresses, right.hardware_addresses()) == addresses.end();
}

}  // namespace

// Device numbers can change at a reboot, and are not compared.
bool HaveSameDirectory(const pb::ProcessLocation& left, const pb::ProcessLocation& right) {
  return left.directory_inode() != 0 && left.directory_inode() == right.directory_inode() &&
         left.directory_birth_time_ns() == right.directory_birth_time_ns();
}

bool HaveSameBoot(const pb::ProcessLocation& left, const pb::ProcessLocation& right) {
  return !left.boot_id().empty() && left.boot_id() == right.boot_id();
}

FileDescriptor LockDirectory(const fs::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.get() >= 0 && flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  return FileDescriptor(-1);
}

pb::ProcessLocation GetProcessLocation(const FileDescriptor& state_directory) {
  pb::ProcessLocation location;
  std::error_code ignored_error;
  location.set_boot_id(ReadFirstLine("/proc/sys/kernel/random/boot_id"));
  location.set_pid_namespace(fs::read_symlink("/proc/self/ns/pid", ignored_error).string());
  for (const auto& entry : fs::directory_iterator("/sys/class/net", ignored_error)) {
    const fs::path& path = entry.path();
    // 0 is NET_ADDR_PERM.
    if (fs::exists(path / "device", ignored_error) &&
        ReadFirstLine(path / "addr_assign_type") == "0") {
      location.add_hardware_addresses(ReadFirstLine(path / "address"));
    }
  }
  struct statx attributes = {};
  if (statx(state_directory.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &attributes) == 0) {
    location.set_directory_device(makedev(attributes.stx_dev_major, attributes.stx_dev_minor));
    location.set_directory_inode(attributes.stx_ino);
    location.set_directory_birth_time_ns(attributes.stx_btime.tv_sec * 1'000'000'000 +
                                         attributes.stx_btime.tv_nsec);
  }
  return location;
}

bool HasProcessExited(const pb::NodeRecord& node, const pb::ProcessLocation& location) {
  return HaveSamePidNamespace(node.location(), location) &&
         HasPidExited(static_cast<pid_t>(node.pid()));
}

bool HasProcessStopped(const pb::NodeRecord& predecessor, const pb::ProcessLocation& location) {
  const pb::ProcessLocation& old_location = predecessor.location();
  const bool has_same_directory = HaveSameDirectory(old_location, location);
  if (HaveSameBoot(old_location, location)) {
    // The predecessor held the directory's lock.
    if (has_same_directory && old_location.directory_device() == location.directory_device()) {
      return true;
    }
    const auto pid = static_cast<pid_t>(predecessor.pid());
    return HaveSamePidNamespace(old_location, location) && (pid == getpid() || HasPidExited(pid));
  }
  return has_same_directory && !HaveDifferentHardware(old_location, location);
}

}  // namespace flashvec
