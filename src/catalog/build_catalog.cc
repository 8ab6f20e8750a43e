#include "catalog/build_catalog.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kBuildsPrefix = "builds/";

std::string GetRequestKey(const std::string& object_prefix) { return "requests/" + object_prefix; }

std::string GetResultsPrefix(const std::string& object_prefix) {
  return absl::StrCat("tasks/", object_prefix, "/");
}

std::string GetResultKey(const std::string& object_prefix, const pb::TaskId& task) {
  return absl::StrCat(GetResultsPrefix(object_prefix), task.stage(), "/", task.index());
}

}  // namespace

std::string CreateObjectPrefix(std::string_view index, uint64_t version) {
  return FormatObjectPrefix(index, version, GenerateRandomId());
}

std::string FormatObjectPrefix(std::string_view index, uint64_t version, uint64_t prefix_id) {
  return absl::StrFormat("%s%s/%d-%016x", kBuildsPrefix, index, version, prefix_id);
}

std::string_view GetObjectPrefix(std::string_view key) {
  if (!key.starts_with(kBuildsPrefix)) return "";
  const size_t index_end = key.find('/', kBuildsPrefix.size());
  if (index_end == std::string_view::npos) return "";
  const size_t version_end = key.find('/', index_end + 1);
  return version_end == std::string_view::npos ? "" : key.substr(0, version_end);
}

uint64_t ParseBuildVersion(std::string_view object_prefix) {
  const std::string_view name = object_prefix.substr(object_prefix.rfind('/') + 1);
  uint64_t version = 0;
  return absl::SimpleAtoi(name.substr(0, name.find('-')), &version) ? version : 0;
}

absl::StatusOr<std::vector<StoredBuild>> BuildCatalog::ListBuilds(std::string_view index) const {
  ASSIGN_OR_RETURN(EtcdRange range,
                   etcd_.GetPrefix(absl::StrCat(kBuildsPrefix, index, index.empty() ? "" : "/")));
  std::ranges::sort(range.entries, {}, &EtcdEntry::create_revision);
  std::vector<StoredBuild> builds;
  for (const EtcdEntry& entry : range.entries) {
    ASSIGN_OR_RETURN(pb::BuildRecord record, ParseEtcdValue<pb::BuildRecord>(entry));
    builds.push_back({std::move(record), entry.mod_revision});
  }
  return builds;
}

absl::StatusOr<v1::StartBuildRequest> BuildCatalog::ReadRequest(
    const std::string& object_prefix) const {
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry, etcd_.Get(GetRequestKey(object_prefix)));
  if (!entry) return absl::NotFoundError("the catalog has no request of " + object_prefix);
  return ParseEtcdValue<v1::StartBuildRequest>(*entry);
}

absl::StatusOr<std::vector<pb::TaskResult>> BuildCatalog::ListResults(
    const std::string& object_prefix) const {
  ASSIGN_OR_RETURN(const EtcdRange range, etcd_.GetPrefix(GetResultsPrefix(object_prefix)));
  std::vector<pb::TaskResult> results;
  for (const EtcdEntry& entry : range.entries) {
    ASSIGN_OR_RETURN(results.emplace_back(), ParseEtcdValue<pb::TaskResult>(entry));
  }
  return results;
}

absl::Status BuildCatalog::WriteBuild(StoredBuild& build, const BuildChanges& changes) const {
  const std::string& prefix = build.record.object_prefix();
  const std::string value = build.record.SerializeAsString();
  EtcdTransaction transaction;
  transaction.IfLeader(fence_).IfModRevision(prefix, build.revision).Put(prefix, value);
  if (changes.request != nullptr) {
    transaction.Put(GetRequestKey(prefix), changes.request->SerializeAsString());
  }
  for (const pb::TaskResult& result : changes.added_results) {
    const std::string key = GetResultKey(prefix, result.id());
    transaction.IfAbsent(key).Put(key, result.SerializeAsString());
  }
  for (const pb::TaskId& task : changes.discarded_results) {
    transaction.Delete(GetResultKey(prefix, task));
  }
  if (changes.discarded_stage) {
    transaction.DeletePrefix(absl::StrCat(GetResultsPrefix(prefix), *changes.discarded_stage, "/"));
  }
  if (build.record.info().state() != v1::BUILD_STATE_RUNNING) {
    transaction.DeletePrefix(GetResultsPrefix(prefix));
  }

  absl::StatusOr<EtcdRevision> revision = etcd_.Commit(transaction);
  if (absl::IsAborted(revision.status())) {
    // An earlier call whose response was lost may have applied this very transaction.
    ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry, etcd_.Get(prefix));
    if (entry && entry->value == value && entry->mod_revision != build.revision) {
      revision = entry->mod_revision;
    }
  }
  ASSIGN_OR_RETURN(build.revision, revision);
  return absl::OkStatus();
}

absl::Status BuildCatalog::DeleteBuild(const std::string& object_prefix) const {
  return etcd_
      .Commit(EtcdTransaction()
                  .IfLeader(fence_)
                  .Delete(object_prefix)
                  .Delete(GetRequestKey(object_prefix)))
      .status();
}

}  // namespace flashvec
