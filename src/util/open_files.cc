#include "util/open_files.h"

#include <dirent.h>
#include <sys/resource.h>

#include <cerrno>

namespace flashvec {

absl::StatusOr<size_t> CountOpenFiles() {
  DIR* directory = ::opendir("/proc/self/fd");
  if (directory == nullptr) return absl::ErrnoToStatus(errno, "cannot list /proc/self/fd");
  size_t file_count = 0;
  while (const dirent* entry = ::readdir(directory)) file_count += entry->d_name[0] != '.';
  ::closedir(directory);
  return file_count;
}

absl::Status RaiseOpenFileLimit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    if (::setrlimit(RLIMIT_NOFILE, &limit) == 0) return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot raise RLIMIT_NOFILE");
}

}  // namespace flashvec
