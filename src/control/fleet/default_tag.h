// Decides which model tag the requests without a tag reach. They change their embedding space only
// by a command that allows it, or by the undo of that command while they are still in the space to
// which it moved them. Pure functions of an index record.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

struct DefaultVersionChange {
  // The version that requests without a tag last reached. It may have been deleted.
  uint64_t old_version = 0;
  uint64_t new_version = 0;

  bool operator==(const DefaultVersionChange&) const = default;
};

// The version that requests without a tag reach or last reached, or 0. It may have been deleted.
uint64_t FindLastDefaultVersion(pb::IndexRecord index);

// How requests without a tag could move if `model_tag` were unpublished. Returns nullopt if they
// are unaffected or have no tag to move to.
std::optional<DefaultVersionChange> FindDefaultVersionChange(const pb::IndexRecord& index,
                                                             std::string_view model_tag);

// To be called before `model_tag` is erased from `tags`. If requests without a tag
// are affected, they are refused unless there is an `allowed_change`. Returns UNAVAILABLE if
// that is no longer the result of FindDefaultVersionChange.
absl::Status ReplaceDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                               const std::optional<DefaultVersionChange>& allowed_change);

// Whether the records alone show that two versions are in one embedding space.
bool HaveSameKnownSpace(const pb::IndexRecord& index, uint64_t left, uint64_t right);

// Returns whether two existing versions are in one embedding space.
using SpaceComparator =
    absl::FunctionRef<absl::StatusOr<bool>(uint64_t old_version, uint64_t new_version)>;

// Whether the publication of request.version(), which must exist, returns requests without a tag to
// the embedding space from which an `unpublish` took them. Errors are those of `compare_spaces`.
absl::StatusOr<bool> RestoresDefaultTag(pb::IndexRecord index, const v1::PublishRequest& request,
                                        SpaceComparator compare_spaces);

bool ServesAnyTag(const pb::IndexRecord& index);

// Release 0.3.0 kept at most the name of an unpublished default tag. This adds its
// FormerDefaultTag, and must precede a change of a current version. The other functions here call
// it themselves.
void MigrateFormerDefaultTag(pb::IndexRecord& index);

// To be called before `version` becomes current, with the result of RestoresDefaultTag.
void UpdateDefaultTag(pb::IndexRecord& index, uint64_t version, bool restores_default_tag);

// Makes requests without a tag reach the tag of `version`, in whatever space.
void MoveUntaggedRequests(pb::IndexRecord& index, uint64_t version);

}  // namespace flashvec
