#include "build/planning/stage_output_cache.h"

namespace flashvec {
namespace {

// 160 MB. A stage with more takes many minutes, next to which reading its summaries again is short.
constexpr size_t kMaxUnusedBlobCount = 2'000'000;

}  // namespace

StageOutputCache::Entry& StageOutputCache::GetEntry(size_t stage) {
  Entry& entry = entries_[stage];
  entry.is_used = true;
  return entry;
}

void StageOutputCache::EvictUnusedEntries() {
  std::erase_if(entries_, [](const auto& stage_and_entry) {
    const Entry& entry = stage_and_entry.second;
    return !entry.is_used && entry.output.blobs.GetAll().size() > kMaxUnusedBlobCount;
  });
  for (auto& [stage, entry] : entries_) entry.is_used = false;
}

}  // namespace flashvec
