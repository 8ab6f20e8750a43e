#include "build/planning/stage_output_cache.h"

#include <memory>
#include <utility>

#include "util/hash.h"

namespace flashvec {
namespace {

// 160 MB. A stage with more takes many minutes, next to which reading its summaries again is short.
constexpr size_t kMaxUnusedBlobCount = 2'000'000;
constexpr size_t kMaxSummaryCopyBytes = 256 << 20;

}  // namespace

StageOutputCache::Entry& StageOutputCache::GetEntry(size_t stage) {
  Entry& entry = entries_[stage];
  entry.is_used = true;
  return entry;
}

void StageOutputCache::TakeSummaryCopy(pb::TaskResult& result) {
  const std::unique_ptr<std::string> bytes(result.release_summary_copy());
  if (bytes == nullptr || summary_copy_bytes_ > kMaxSummaryCopyBytes) return;
  summary_copy_bytes_ += bytes->size();
  summary_copies_.try_emplace(HashBytes(*bytes), std::move(*bytes));
}

const std::string* StageOutputCache::FindSummaryCopy(const pb::ObjectRef& summary) const {
  const auto entry = summary_copies_.find(summary.checksum());
  return entry == summary_copies_.end() ? nullptr : &entry->second;
}

void StageOutputCache::EvictUnusedEntries() {
  summary_copies_.clear();
  summary_copy_bytes_ = 0;
  std::erase_if(entries_, [](const auto& stage_and_entry) {
    const Entry& entry = stage_and_entry.second;
    return !entry.is_used && entry.output.blobs.GetAll().size() > kMaxUnusedBlobCount;
  });
  for (auto& [stage, entry] : entries_) entry.is_used = false;
}

}  // namespace flashvec
