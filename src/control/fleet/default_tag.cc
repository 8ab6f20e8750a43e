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
  // The name stays until another tag is added, so that a publication can undo the change.
  if (!model_tag.empty() && FindServedVersion(index, "") != 0) SetDefaultTag(index, model_tag);
  if (allowed_change) {
    index.clear_last_default_version();
  } else {
    index.set_last_default_version(GetLastDefaultVersion(index));
  }
  return absl::OkStatus();
}

uint64_t FindFormerDefaultVersion(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  const std::string& model_tag = record.summary().model_tag();
  const bool was_default_tag = model_tag == index.default_model_tag();
  if (index.has_last_default_version()) {
    const bool is_only_tag =
        std::all_of(index.tags().begin(), index.tags().end(),
                    [](const auto& tag) { return tag.second.current_version() == 0; });
    return model_tag.empty() || was_default_tag || is_only_tag ? index.last_default_version() : 0;
  }
  // The requests have moved to another tag, so only the undo of the `unpublish` moves them back.
  if (!was_default_tag) return 0;
  const auto unpublished = index.unpublished_tags().find(model_tag);
  if (unpublished == index.unpublished_tags().end()) {
    // Release 0.3.0 did not record the last served version.
    const bool was_served = record.was_publication_requested() && !record.has_refusal() &&
                            !index.tags().contains(model_tag);
    return was_served ? version : 0;
  }
  return version <= unpublished->second.last_reserved_version()
             ? unpublished->second.last_served_version()
             : 0;
}

void SetDefaultTag(pb::IndexRecord& index, std::string_view model_tag) {
  index.set_default_model_tag(model_tag);
  index.clear_last_default_version();
  for (auto& [name, tag] : *index.mutable_tags()) tag.clear_is_pending_default();
}

}  // namespace flashvec
