#include "control/fleet/default_tag.h"

#include <algorithm>
#include <string>

#include "catalog/records.h"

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

}  // namespace

std::optional<DefaultVersionChange> FindDefaultVersionChange(const pb::IndexRecord& index,
                                                             std::string_view model_tag) {
  if (!AffectsDefaultVersion(index, model_tag)) return std::nullopt;
  pb::IndexRecord remaining_index = index;
  remaining_index.mutable_tags()->erase(model_tag);
  remaining_index.clear_last_default_version();
  const uint64_t new_version = FindServedVersion(remaining_index, "");
  if (new_version == 0) return std::nullopt;
  return DefaultVersionChange{GetLastDefaultVersion(index), new_version};
}

absl::Status ReplaceDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                               const std::optional<DefaultVersionChange>& allowed_change) {
  if (!AffectsDefaultVersion(index, model_tag)) return absl::OkStatus();
  if (allowed_change && allowed_change != FindDefaultVersionChange(index, model_tag)) {
    return absl::UnavailableError("a served version changed while embedding spaces were compared");
  }
  index.set_last_default_version(GetLastDefaultVersion(index));
  if (allowed_change) {
    SetDefaultTag(index, index.versions().at(allowed_change->new_version).summary().model_tag());
  }
  return absl::OkStatus();
}

uint64_t FindFormerDefaultVersion(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  if (index.has_last_default_version()) {
    const bool is_candidate = model_tag.empty() || !ServesAnyTag(index) ||
                              HasModelTag(index, index.last_default_version(), model_tag);
    return is_candidate ? index.last_default_version() : 0;
  }
  // The requests have moved to another tag, so only the undo of the `unpublish` moves them back.
  const auto entry = index.unpublished_tags().find(model_tag);
  if (entry == index.unpublished_tags().end()) {
    // Release 0.3.0 kept only the name of an unpublished default tag.
    const bool was_served = record.was_publication_requested() && !record.has_refusal() &&
                            !index.tags().contains(model_tag);
    return was_served && !model_tag.empty() && model_tag == index.default_model_tag() ? version : 0;
  }
  const pb::UnpublishedTag& tag = entry->second;
  const bool is_undo = version <= tag.last_reserved_version() && tag.has_successor_model_tag() &&
                       HasModelTag(index, FindServedVersion(index, ""), tag.successor_model_tag());
  return is_undo ? tag.last_served_version() : 0;
}

bool ServesAnyTag(const pb::IndexRecord& index) {
  return std::any_of(index.tags().begin(), index.tags().end(),
                     [](const auto& tag) { return tag.second.current_version() != 0; });
}

void ClearSuccessorTag(pb::IndexRecord& index, std::string_view model_tag) {
  for (auto& [name, tag] : *index.mutable_unpublished_tags()) {
    if (tag.successor_model_tag() == model_tag) tag.clear_successor_model_tag();
  }
}

void SetDefaultTag(pb::IndexRecord& index, std::string_view model_tag) {
  for (auto& [name, tag] : *index.mutable_unpublished_tags()) {
    if (tag.last_served_version() != 0 &&
        tag.last_served_version() == index.last_default_version()) {
      tag.set_successor_model_tag(model_tag);
    }
  }
  index.set_default_model_tag(model_tag);
  index.clear_last_default_version();
  for (auto& [name, tag] : *index.mutable_tags()) tag.clear_is_pending_default();
}

}  // namespace flashvec
