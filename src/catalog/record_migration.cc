#include "catalog/record_migration.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>

#include "catalog/denylist_record.h"
#include "catalog/records.h"

namespace flashvec {
namespace {

// Release 0.3.0 gave each correction its own registration_change_count instead of that of its base.
void MigrateRegistrationCounts(pb::IndexRecord& index) {
  std::map<uint64_t, pb::VersionRecord*> records;
  for (auto& [version, record] : *index.mutable_versions()) records[version] = &record;
  std::map<uint64_t, uint64_t> counts_by_build;
  for (pb::VersionRecord* record : records | std::views::values) {
    const uint64_t build_version = record->summary().build_version();
    const auto base = counts_by_build.find(
        record->rebuilt_version() != 0 ? record->rebuilt_version() : build_version);
    if (base != counts_by_build.end()) record->set_registration_change_count(base->second);
    counts_by_build.emplace(build_version, record->registration_change_count());
  }
}

// The tag that requests without one reach in a record from before format 5. If they are refused,
// the unpublished tag whose last version they are recorded to have reached.
std::optional<std::string> FindImplicitDefaultTag(const pb::IndexRecord& index) {
  std::set<std::string> served_tags;
  for (const auto& [model_tag, tag] : index.tags()) {
    if (tag.current_version() != 0) served_tags.insert(model_tag);
  }
  if (served_tags.contains("")) return "";
  if (!index.has_last_default_version()) {
    if (served_tags.size() == 1) return *served_tags.begin();
    if (served_tags.contains(index.default_model_tag())) return index.default_model_tag();
  }
  if (index.last_default_version() == 0) return std::nullopt;
  for (const auto& [model_tag, tag] : index.unpublished_tags()) {
    if (tag.last_served_version() == index.last_default_version()) return model_tag;
  }
  return std::nullopt;
}

bool HasPublishedAnyVersion(const pb::IndexRecord& index) {
  const auto was_published = [&](const auto& entry) {
    const auto& [version, record] = entry;
    const auto tag = index.tags().find(record.summary().model_tag());
    const bool is_publishing = tag != index.tags().end() && !tag->second.is_pending_canary() &&
                               tag->second.pending_version() == version;
    return record.was_publication_requested() && !record.has_refusal() && !is_publishing;
  };
  return ServesAnyTag(index) || index.has_last_default_version() ||
         !index.default_model_tag().empty() ||
         std::any_of(index.versions().begin(), index.versions().end(), was_published);
}

void MigrateDefaultTag(pb::IndexRecord& index) {
  if (index.default_tag_state() != pb::IndexRecord::DEFAULT_TAG_STATE_UNSET) return;
  if (const std::optional<std::string> model_tag = FindImplicitDefaultTag(index)) {
    index.set_default_model_tag(*model_tag);
    index.set_default_tag_state(pb::IndexRecord::DEFAULT_TAG_STATE_SET);
  } else if (HasPublishedAnyVersion(index)) {
    index.set_default_tag_state(pb::IndexRecord::DEFAULT_TAG_STATE_AMBIGUOUS);
  }
}

}  // namespace

void MigrateIndexRecord(pb::IndexRecord& index) {
  MigrateRegistrationCounts(index);
  MigrateDefaultTag(index);
  ClearReplacedDeniedIds(index);
}

}  // namespace flashvec
