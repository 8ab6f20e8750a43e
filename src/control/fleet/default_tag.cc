#include "control/fleet/default_tag.h"

#include <algorithm>
#include <string>

#include "catalog/records.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Whether `model_tag` is served, and requests without a tag reach it or no tag at all.
bool AffectsDefaultVersion(const pb::IndexRecord& index, std::string_view model_tag) {
  const auto tag = index.tags().find(model_tag);
  if (tag == index.tags().end() || tag->second.current_version() == 0) return false;
  const uint64_t default_version = FindServedVersion(index, "");
  return default_version == 0 || default_version == tag->second.current_version();
}

bool HasModelTag(const pb::IndexRecord& index, uint64_t version, std::string_view model_tag) {
  return index.versions().contains(version) &&
         index.versions().at(version).summary().model_tag() == model_tag;
}

uint64_t GetLastDefaultVersion(const pb::IndexRecord& index) {
  const uint64_t default_version = FindServedVersion(index, "");
  return default_version != 0 ? default_version : index.last_default_version();
}

const std::string& GetModelTag(const pb::IndexRecord& index, uint64_t version) {
  return index.versions().at(version).summary().model_tag();
}

bool IsTagServed(const pb::IndexRecord& index, std::string_view model_tag) {
  const auto tag = index.tags().find(model_tag);
  return tag != index.tags().end() && tag->second.current_version() != 0;
}

// The highest version that has been served under `model_tag`, or under any tag for nullopt, or 0.
uint64_t FindLastPublishedVersion(const pb::IndexRecord& index,
                                  std::optional<std::string_view> model_tag) {
  uint64_t last_version = 0;
  for (const auto& [version, record] : index.versions()) {
    if (model_tag && record.summary().model_tag() != *model_tag) continue;
    const auto tag = index.tags().find(record.summary().model_tag());
    const bool is_publishing = tag != index.tags().end() && !tag->second.is_pending_canary() &&
                               tag->second.pending_version() == version;
    if (record.was_publication_requested() && !record.has_refusal() && !is_publishing) {
      last_version = std::max(last_version, version);
    }
  }
  return last_version;
}

void SetDefaultTag(pb::IndexRecord& index, const std::string& model_tag) {
  index.mutable_former_default_tags()->erase(model_tag);
  index.set_default_model_tag(model_tag);
  index.clear_last_default_version();
  for (auto& [name, tag] : *index.mutable_tags()) tag.clear_is_pending_default();
}

}  // namespace

uint64_t FindLastDefaultVersion(pb::IndexRecord index) {
  MigrateFormerDefaultTag(index);
  return GetLastDefaultVersion(index);
}

std::optional<DefaultVersionChange> FindDefaultVersionChange(const pb::IndexRecord& index,
                                                             std::string_view model_tag) {
  if (!AffectsDefaultVersion(index, model_tag)) return std::nullopt;
  pb::IndexRecord remaining_index = index;
  remaining_index.mutable_tags()->erase(model_tag);
  remaining_index.clear_last_default_version();
  const uint64_t new_version = FindServedVersion(remaining_index, "");
  if (new_version == 0) return std::nullopt;
  return DefaultVersionChange{FindLastDefaultVersion(index), new_version};
}

absl::Status ReplaceDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                               const std::optional<DefaultVersionChange>& allowed_change) {
  if (!AffectsDefaultVersion(index, model_tag)) return absl::OkStatus();
  if (allowed_change && allowed_change != FindDefaultVersionChange(index, model_tag)) {
    return absl::UnavailableError("a served version changed while embedding spaces were compared");
  }
  MigrateFormerDefaultTag(index);
  if (const uint64_t version = FindServedVersion(index, ""); version != 0) {
    pb::FormerDefaultTag& former_tag = (*index.mutable_former_default_tags())[model_tag];
    former_tag.set_source_version(version);
    former_tag.set_target_version(version);
    former_tag.set_last_reserved_version(index.last_reserved_version());
  }
  index.set_last_default_version(GetLastDefaultVersion(index));
  if (allowed_change) MoveUntaggedRequests(index, allowed_change->new_version);
  return absl::OkStatus();
}

bool HaveSameKnownSpace(const pb::IndexRecord& index, uint64_t left, uint64_t right) {
  if (!index.versions().contains(left) || !index.versions().contains(right)) return left == right;
  const auto refers_to = [&](uint64_t version, uint64_t other_version) {
    const pb::VersionRecord& record = index.versions().at(version);
    const uint64_t other_build = index.versions().at(other_version).summary().build_version();
    return other_build == record.summary().build_version() ||
           other_build == record.rebuilt_version() ||
           other_build == record.same_space_build_version();
  };
  return refers_to(left, right) || refers_to(right, left);
}

absl::StatusOr<bool> RestoresDefaultTag(pb::IndexRecord index, const v1::PublishRequest& request,
                                        SpaceComparator compare_spaces) {
  if (IsTagServed(index, "")) return false;
  MigrateFormerDefaultTag(index);
  const auto have_same_space = [&](uint64_t left, uint64_t right) -> absl::StatusOr<bool> {
    if (HaveSameKnownSpace(index, left, right)) return true;
    if (!index.versions().contains(left) || !index.versions().contains(right)) return false;
    return compare_spaces(left, right);
  };
  const uint64_t version = request.version();
  const std::string& model_tag = GetModelTag(index, version);
  const uint64_t last_version = GetLastDefaultVersion(index);
  const auto entry = index.former_default_tags().find(model_tag);
  if (entry != index.former_default_tags().end() &&
      version <= entry->second.last_reserved_version()) {
    ASSIGN_OR_RETURN(bool is_undo, have_same_space(entry->second.source_version(), version));
    if (is_undo && !request.allow_space_change()) {
      ASSIGN_OR_RETURN(is_undo, have_same_space(entry->second.target_version(), last_version));
    }
    if (is_undo) return true;
  }
  const bool can_end_refusal =
      !model_tag.empty() && index.has_last_default_version() &&
      (!ServesAnyTag(index) || HasModelTag(index, last_version, model_tag));
  return can_end_refusal ? have_same_space(last_version, version) : false;
}

bool ServesAnyTag(const pb::IndexRecord& index) {
  return std::any_of(index.tags().begin(), index.tags().end(),
                     [](const auto& tag) { return tag.second.current_version() != 0; });
}

void MigrateFormerDefaultTag(pb::IndexRecord& index) {
  const std::string& model_tag = index.default_model_tag();
  if (index.has_last_default_version() || IsTagServed(index, model_tag) ||
      index.former_default_tags().contains(model_tag)) {
    return;
  }
  // An untagged version is then compared with the one that the requests reach.
  if (model_tag.empty() && FindServedVersion(index, "") != 0) return;
  uint64_t source_version = FindLastPublishedVersion(index, model_tag);
  // The only tag of an index is the default one although default_model_tag is empty.
  if (source_version == 0 && !ServesAnyTag(index)) {
    source_version = FindLastPublishedVersion(index, std::nullopt);
  }
  if (source_version == 0 && model_tag.empty()) return;
  if (FindServedVersion(index, "") == 0) index.set_last_default_version(source_version);
  if (source_version == 0) return;
  pb::FormerDefaultTag& former_tag =
      (*index.mutable_former_default_tags())[GetModelTag(index, source_version)];
  former_tag.set_source_version(source_version);
  former_tag.set_target_version(GetLastDefaultVersion(index));
  former_tag.set_last_reserved_version(source_version);
}

void UpdateDefaultTag(pb::IndexRecord& index, uint64_t version, bool restores_default_tag) {
  MigrateFormerDefaultTag(index);
  const std::string& model_tag = GetModelTag(index, version);
  const uint64_t default_version = FindServedVersion(index, "");
  if (restores_default_tag) {
    SetDefaultTag(index, model_tag);
  } else if (model_tag.empty()) {
    MoveUntaggedRequests(index, version);
  } else if (default_version != 0 && !IsTagServed(index, model_tag)) {
    // Requests without a tag stay with their model when a tag is added.
    index.set_default_model_tag(GetModelTag(index, default_version));
  }
  // The old target can then expire, and a model's daily drift does not add up to a change of space.
  for (auto& [name, former_tag] : *index.mutable_former_default_tags()) {
    if (HaveSameKnownSpace(index, former_tag.target_version(), version)) {
      former_tag.set_target_version(version);
    }
  }
}

void MoveUntaggedRequests(pb::IndexRecord& index, uint64_t version) {
  for (auto& [name, former_tag] : *index.mutable_former_default_tags()) {
    if (former_tag.source_version() == index.last_default_version()) {
      former_tag.set_target_version(version);
    }
  }
  SetDefaultTag(index, GetModelTag(index, version));
}

}  // namespace flashvec
