#include "build/task/task_objects.h"

#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace flashvec {
namespace {

constexpr std::string_view kAttemptsDirectory = "/attempts/";

// The kinds whose blobs one stage reads, after any shuffle passes, and their objects' names. If a
// second stage reads them, the first must call StageBuilder::RetainBlob.
constexpr std::pair<pb::BlobKind, std::string_view> kSingleUseKinds[] = {
    {pb::BLOB_ROUTED_ROWS, "rows"},
    {pb::BLOB_ROUTED_WRITES, "writes"},
    {pb::BLOB_LIST_ENTRIES, "entries"},
    {pb::BLOB_IDS, "ids"},
    {pb::BLOB_ID_ROWS, "id-rows"},
    {pb::BLOB_TREE_SAMPLE, "tree-sample"},
    {pb::BLOB_VECTORS, "vectors"},
    {pb::BLOB_OWNED_QUERIES, "queries"},
    {pb::BLOB_ROUTED_SUBSETS, "routed-queries"},
    {pb::BLOB_QUERY_MEASUREMENTS, "measurements"},
    {pb::BLOB_COPY_DEMANDS, "demands"},
    {pb::BLOB_PROPOSALS, "proposals"},
    {pb::BLOB_OWN_PROPOSALS, "own-proposals"},
};

}  // namespace

bool IsTransient(const pb::Blob& blob) { return GetObjectName(blob) != kMainObjectName; }

std::string_view GetObjectName(const pb::Blob& blob) {
  if (blob.key_shift() > 0) return "unsorted";
  for (const auto& [kind, name] : kSingleUseKinds) {
    if (kind == blob.kind()) return name;
  }
  return kMainObjectName;
}

std::string GetObjectKey(const pb::TaskResult& result, std::string_view name) {
  return absl::StrCat(absl::StripSuffix(result.summary().key(), kMainObjectName), name);
}

std::string GetStagePrefix(std::string_view object_prefix, uint32_t stage) {
  return absl::StrCat(object_prefix, kAttemptsDirectory, stage);
}

std::string GetAttemptPrefix(std::string_view stage_prefix, uint32_t task_index,
                             uint64_t attempt_id) {
  return absl::StrFormat("%s/%d-%016x", stage_prefix, task_index, attempt_id);
}

std::optional<pb::TaskId> FindProducer(std::string_view object_prefix, std::string_view key) {
  if (!absl::ConsumePrefix(&key, absl::StrCat(object_prefix, kAttemptsDirectory))) {
    return std::nullopt;
  }
  const std::pair<std::string_view, std::string_view> fields =
      absl::StrSplit(key, absl::ByAnyChar("/-"));
  uint32_t stage = 0;
  uint32_t index = 0;
  if (!absl::SimpleAtoi(fields.first, &stage) || !absl::SimpleAtoi(fields.second, &index)) {
    return std::nullopt;
  }
  pb::TaskId task;
  task.set_stage(stage);
  task.set_index(index);
  return task;
}

}  // namespace flashvec
