// Decides which model tag the requests without a tag reach. They move to another embedding space
// only if a command allows that. Pure functions of an index record.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

struct DefaultVersionChange {
  // The version that requests without a tag last reached. It may have been deleted.
  uint64_t old_version = 0;
  uint64_t new_version = 0;

  bool operator==(const DefaultVersionChange&) const = default;
};

// How requests without a tag could move if `model_tag` were unpublished. Returns nullopt if they
// are unaffected or have no tag to move to.
std::optional<DefaultVersionChange> FindDefaultVersionChange(const pb::IndexRecord& index,
                                                             std::string_view model_tag);

// To be called while `model_tag` is in both `tags` and `unpublished_tags`. If requests without a
// tag are affected, they are refused unless there is an `allowed_change`. Returns UNAVAILABLE if
// that is no longer the result of FindDefaultVersionChange.
absl::Status ReplaceDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                               const std::optional<DefaultVersionChange>& allowed_change);

// For a `version` whose tag is not served: its publication moves requests without a tag to it if it
// is in the embedding space of the result, which may have been deleted. 0 if they never move.
uint64_t FindFormerDefaultVersion(const pb::IndexRecord& index, uint64_t version);

bool ServesAnyTag(const pb::IndexRecord& index);

// To be called when `model_tag` may have changed its embedding space. Its requests without a tag
// then no longer return to the tag from which it took them over.
void ClearSuccessorTag(pb::IndexRecord& index, std::string_view model_tag);

// Makes requests without a tag reach `model_tag`, also if they were refused.
void SetDefaultTag(pb::IndexRecord& index, std::string_view model_tag);

}  // namespace flashvec
