// What writes may contain for a version that is not served yet, so that it need not lack them.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "flashvec/internal/catalog.pb.h"
#include "writelog/write_record.h"

namespace flashvec {

// By model tag: the schema of its latest build from files, unless the tag serves that or a later
// one. Until the build has finished, the dimension is 0, and the attributes are only the added
// ones, without types.
using PendingSchemas = std::map<std::string, WriteSchema, std::less<>>;

PendingSchemas ListPendingSchemas(const pb::IndexRecord& index);

// How one of them extends the version against which a call is validated.
struct PendingTarget {
  // If not null, the call may also set its attributes.
  const WriteSchema* schema = nullptr;
  // The tag is not served, so the call's vectors must suit `schema` instead of the version.
  bool receives_vectors = false;
};

}  // namespace flashvec
