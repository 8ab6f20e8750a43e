#pragma once

#include <memory>

#include "rpc/security.h"

namespace flashvec {

// Returns a Security without TLS or tokens, which permits only loopback addresses.
inline std::shared_ptr<const Security> CreateLoopbackSecurity() {
  return Security::Load({}).value();
}

}  // namespace flashvec
