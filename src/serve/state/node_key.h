#pragma once

#include <cstdint>

#include "serve/state/serving_view.h"
#include "util/hash.h"

namespace flashvec {

// How messages name a node to clients, which may reach it by any address.
inline uint64_t ComputeNodeKey(const Member& member) { return HashBytes(member.id); }

}  // namespace flashvec
