// What writes may contain for a version that is not served yet, so that it need not lack them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "flashvec/internal/catalog.pb.h"
#include "writelog/write_record.h"

namespace flashvec {

// By model tag: the schema of its latest build from files, unless the tag serves that or a later
// one. Until the build has finished, the dimension is 0, and the attributes are only the added
// ones, without types.
using PendingSchemas = std::map<std::string, WriteSchema, std::less<>>;

PendingSchemas ListPendingSchemas(const pb::IndexRecord& index);

// Lacks WriteSchema::has_wide_ids.
WriteSchema GetWriteSchema(const pb::VersionRecord& record);

// For a build that has no version number yet: the space id will be that number.
inline constexpr uint64_t kNewSpaceId = UINT64_MAX;

// The embedding space in which a build from files begins; see pb::BuildSpec.assumed_space_id.
struct AssumedSpace {
  uint64_t space_id = 0;
  // The version with which the build compares its input, or 0.
  uint64_t version = 0;
  pb::JoinableSpaces joinable_spaces;
};

// Returns the space of `replaced_version` or, if that is 0, of the latest version of `model_tag`. A
// tag without one gets a new space, since the log may have the upserts of another build, or of a
// deleted tag with its name.
AssumedSpace ChooseAssumedSpace(const pb::IndexRecord& index, const std::string& model_tag,
                                uint64_t replaced_version);

// Keeps a build from joining a space that can still receive upserts, which nothing would verify:
// that of one of `running_builds`, or of a version. `index` was read after that list.
void EraseOpenSpaces(const pb::IndexRecord& index, const std::string& model_tag,
                     const std::set<uint64_t>& running_builds, pb::JoinableSpaces& spaces);

// How one of them extends the version against which a call is validated.
struct PendingTarget {
  // If not null, the call may also set its attributes.
  const WriteSchema* schema = nullptr;
  // The tag is not served, so the call's vectors must suit `schema` instead of the version.
  bool receives_vectors = false;
};

}  // namespace flashvec
