#include "util/release.h"

#include <absl/strings/str_cat.h>

#include "release_config.h"

namespace flashvec {

std::string_view GetRelease() { return FLASHVEC_VERSION; }

std::string DescribeRelease(std::string_view release) {
  return release.empty() ? "a release before 0.4.0" : absl::StrCat("release ", release);
}

}  // namespace flashvec
