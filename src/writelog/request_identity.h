#pragma once

#include "flashvec/internal/log_service.pb.h"
#include "flashvec/v1/write_service.pb.h"
#include "util/hash.h"

namespace flashvec {

template <typename T>
uint64_t HashArray(const google::protobuf::RepeatedField<T>& values, uint64_t seed) {
  return HashBytes({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)}, seed);
}

// Returns the call that asks whether `request` is already committed. It does not depend on any
// version, so it also finds a request that the served version would refuse.
pb::AppendRequest CreateLookupRequest(pb::WriteKind kind, const v1::WriteRequest& request);

}  // namespace flashvec
