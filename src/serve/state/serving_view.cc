#include "serve/state/serving_view.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<const LoadedVersion*> IndexView::FindCurrentVersion(
    std::string_view model_tag) const {
  if (current_versions.empty()) {
    return absl::NotFoundError(absl::StrFormat("index \"%s\" has no published version", name));
  }
  const auto current = model_tag.empty() && current_versions.size() == 1
                           ? current_versions.begin()
                           : current_versions.find(model_tag);
  if (current == current_versions.end()) {
    RETURN_IF_ERROR(ValidateModelTag(model_tag));
    const auto append_tag = [](std::string* output, const auto& entry) {
      absl::StrAppendFormat(output, "\"%s\"", entry.first);
    };
    return absl::FailedPreconditionError(
        absl::StrFormat("index \"%s\" does not serve model_tag \"%s\"; it serves %s", name,
                        model_tag, absl::StrJoin(current_versions, ", ", append_tag)));
  }
  const LoadedVersion* version = FindVersion(current->second);
  if (version == nullptr || denylist == nullptr) {
    return absl::UnavailableError(
        absl::StrFormat("this node has not yet loaded epoch %d of index \"%s\"", epoch, name));
  }
  return version;
}

const LoadedVersion* IndexView::FindVersion(uint64_t version) const {
  const auto entry = versions.find(version);
  return entry == versions.end() ? nullptr : &entry->second;
}

absl::StatusOr<const IndexView*> ServingView::FindIndex(std::string_view name) const {
  if (const auto entry = indexes.find(name); entry != indexes.end()) return &entry->second;
  RETURN_IF_ERROR(ValidateName("index", name));
  if (!has_catalog) return absl::UnavailableError("this node has not yet read the catalog");
  return absl::NotFoundError(absl::StrFormat("index \"%s\" does not exist", name));
}

}  // namespace flashvec
