#include "util/release.h"

#include "release_config.h"

namespace flashvec {

std::string_view GetRelease() { return FLASHVEC_VERSION; }

}  // namespace flashvec
