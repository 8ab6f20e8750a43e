#include "util/open_files.h"

#include <sys/resource.h>

#include <cerrno>

namespace flashvec {

absl::Status RaiseOpenFileLimit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    if (::setrlimit(RLIMIT_NOFILE, &limit) == 0) return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot raise RLIMIT_NOFILE");
}

}  // namespace flashvec
