#include "serve/state/serving_view.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "serve/delta/delta_follower.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {

namespace {

constexpr char kMissingCatalogMessage[] = "this node has not yet established the newest catalog";

absl::StatusOr<uint64_t> FindCurrentVersion(const IndexView& index, std::string_view model_tag) {
  if (model_tag.empty() && index.default_version != 0) return index.default_version;
  const auto current = index.current_versions.find(model_tag);
  if (!model_tag.empty() && current != index.current_versions.end()) return current->second;
  if (index.current_versions.empty()) {
    return absl::NotFoundError(
        absl::StrFormat("index \"%s\" has no published version", index.name));
  }
  RETURN_IF_ERROR(ValidateModelTag(model_tag));
  const auto append_tag = [](std::string* output, const auto& entry) {
    absl::StrAppendFormat(output, "\"%s\"", entry.first);
  };
  if (model_tag.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "index \"%s\" does not serve a default model tag; it serves %s; pass one as model_tag, or "
        "run `flashvec set-default`",
        index.name, absl::StrJoin(index.current_versions, ", ", append_tag)));
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("index \"%s\" does not serve model_tag \"%s\"; it serves %s", index.name,
                      model_tag, absl::StrJoin(index.current_versions, ", ", append_tag)));
}

absl::Status CheckSelectable(const IndexView& index, std::string_view model_tag, uint64_t version) {
  const auto entry = index.selectable_versions.find(version);
  if (entry == index.selectable_versions.end()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "version %d of index \"%s\" is not serving, on standby or a canary; see `flashvec load`",
        version, index.name));
  }
  if (model_tag.empty() || model_tag == entry->second) return absl::OkStatus();
  RETURN_IF_ERROR(ValidateModelTag(model_tag));
  return absl::FailedPreconditionError(
      absl::StrFormat("version %d of index \"%s\" has model_tag \"%s\", not \"%s\"", version,
                      index.name, entry->second, model_tag));
}

absl::Status CheckAnswersQueries(const IndexView& index, std::string_view model_tag,
                                 uint64_t version) {
  ASSIGN_OR_RETURN(const LoadedVersion* loaded_version, index.SelectVersion(model_tag, version));
  if (loaded_version->delta == nullptr) return absl::OkStatus();
  return loaded_version->delta->subscription().CheckFreshness();
}

}  // namespace

absl::StatusOr<const LoadedVersion*> IndexView::SelectVersion(std::string_view model_tag,
                                                              uint64_t version) const {
  if (version == 0) {
    ASSIGN_OR_RETURN(version, FindCurrentVersion(*this, model_tag));
  } else {
    RETURN_IF_ERROR(CheckSelectable(*this, model_tag, version));
  }
  const LoadedVersion* loaded_version = FindVersion(version);
  if (loaded_version == nullptr || denylist == nullptr) {
    return absl::UnavailableError(
        absl::StrFormat("this node has not yet loaded epoch %d of index \"%s\"", epoch, name));
  }
  return loaded_version;
}

absl::StatusOr<WriteTarget> IndexView::SelectWriteTarget(std::string_view model_tag) const {
  WriteTarget target;
  uint64_t version = 0;
  if (!model_tag.empty() && pending_schemas.contains(model_tag) && !current_versions.empty() &&
      !current_versions.contains(model_tag)) {
    target.pending.receives_vectors = true;
    version = default_version != 0 ? default_version : current_versions.begin()->second;
    for (const auto& [canary_version, canary_tag] : selectable_versions) {
      if (canary_tag == model_tag) version = canary_version;
    }
  }
  ASSIGN_OR_RETURN(target.version, SelectVersion(version != 0 ? "" : model_tag, version));
  if (model_tag.empty()) model_tag = selectable_versions.at(default_version);
  const auto schema = pending_schemas.find(model_tag);
  if (schema != pending_schemas.end()) target.pending.schema = &schema->second;
  return target;
}

const LoadedVersion* IndexView::FindVersion(uint64_t version) const {
  const auto entry = versions.find(version);
  return entry == versions.end() ? nullptr : &entry->second;
}

absl::Status ServingView::CheckLease() const {
  if (lease->IsValid()) return absl::OkStatus();
  return absl::UnavailableError(
      "this node may have missed a catalog change: neither the leading controller nor half of the "
      "nodes have renewed its serving lease");
}

absl::Status ServingView::CheckReadiness() const {
  if (!has_catalog) return absl::UnavailableError(kMissingCatalogMessage);
  RETURN_IF_ERROR(CheckLease());
  absl::Status refusal;
  for (const auto& [name, index] : indexes) {
    for (const auto& [model_tag, version] : index.current_versions) {
      const absl::Status status = CheckAnswersQueries(index, model_tag, version);
      if (status.ok()) return loading_status;
      refusal.Update(status);
    }
  }
  // It has the cause of a failure to load.
  return loading_status.ok() ? refusal : loading_status;
}

absl::StatusOr<const IndexView*> ServingView::FindIndex(std::string_view name) const {
  if (const auto entry = indexes.find(name); entry != indexes.end()) return &entry->second;
  RETURN_IF_ERROR(ValidateName("index", name));
  if (!has_catalog) return absl::UnavailableError(kMissingCatalogMessage);
  return absl::NotFoundError(absl::StrFormat("index \"%s\" does not exist", name));
}

}  // namespace flashvec
