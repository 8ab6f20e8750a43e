#include "control/compaction/compaction_policy.h"

#include <algorithm>
#include <functional>

#include <absl/strings/str_format.h>

#include "util/record_arena.h"

namespace flashvec {
namespace {

using Candidates = std::map<VersionKey, CompactionCandidate>;
using State = CompactionCandidate::State;

// The writes that arrive during a compaction are in RAM twice, for the old and the new version, and
// are those that the next compaction starts with. A third thus sustains the highest write rate.
constexpr uint64_t kBudgetDivisor = 3;
// Fewer calls take little space and are replayed quickly, which does not justify a compaction.
constexpr uint64_t kMaxExpiredRevisionCount = 10'000;
// A node refuses writes at three quarters of what one delta can hold, whatever its budget.
constexpr uint64_t kMaxVersionBytes = RecordArena::kMaxBytes / 4;

void AddIfIdle(const Candidates& candidates, const VersionKey& key,
               std::vector<VersionKey>& selected) {
  if (candidates.at(key).state == State::kIdle && std::ranges::count(selected, key) == 0) {
    selected.push_back(key);
  }
}

// Selects the largest versions of `node` until the others use less than its threshold.
void SelectForMemory(const Candidates& candidates, const v1::NodeStats& node,
                     std::vector<VersionKey>& selected) {
  const uint64_t threshold_bytes = node.write_memory_budget_bytes() / kBudgetDivisor;
  if (node.write_memory_bytes() <= threshold_bytes) return;
  std::vector<std::pair<uint64_t, VersionKey>> idle_versions;
  uint64_t idle_bytes = 0;
  uint64_t blocked_bytes = 0;
  for (const v1::VersionWriteStats& writes : node.version_writes()) {
    const auto candidate = candidates.find({writes.index(), writes.version()});
    if (candidate == candidates.end()) continue;
    if (candidate->second.state == State::kBackingOff) blocked_bytes += writes.memory_bytes();
    if (candidate->second.state != State::kIdle) continue;
    idle_versions.emplace_back(writes.memory_bytes(), candidate->first);
    idle_bytes += writes.memory_bytes();
  }
  std::ranges::sort(idle_versions, std::greater<>());
  for (const auto& [memory_bytes, key] : idle_versions) {
    // A version whose compaction fails reduces the budget of the others.
    if (idle_bytes + blocked_bytes / kBudgetDivisor <= threshold_bytes) break;
    AddIfIdle(candidates, key, selected);
    idle_bytes -= memory_bytes;
  }
}

}  // namespace

std::vector<VersionKey> SelectCompactions(const CompactionOptions& options,
                                          const Candidates& candidates,
                                          std::span<const v1::NodeStats> nodes) {
  std::vector<VersionKey> selected;
  if (!options.is_enabled) return selected;
  for (const v1::NodeStats& node : nodes) SelectForMemory(candidates, node, selected);
  for (const v1::NodeStats& node : nodes) {
    for (const v1::VersionWriteStats& writes : node.version_writes()) {
      const auto candidate = candidates.find({writes.index(), writes.version()});
      if (candidate == candidates.end()) continue;
      const bool has_many_changes = static_cast<double>(writes.changed_row_count()) >=
                                    options.GetChangedRowThreshold(candidate->second.vector_count);
      if ((has_many_changes && !candidate->second.is_canary) ||
          writes.memory_bytes() >= kMaxVersionBytes) {
        AddIfIdle(candidates, candidate->first, selected);
      }
    }
  }
  for (const v1::NodeStats& node : nodes) {
    for (const v1::VersionWriteStats& writes : node.version_writes()) {
      const auto candidate = candidates.find({writes.index(), writes.version()});
      // Revisions jump after a restore, so each count is only an upper bound.
      if (candidate != candidates.end() &&
          std::min(candidate->second.expired_revision_count, writes.applied_call_count()) >=
              kMaxExpiredRevisionCount) {
        AddIfIdle(candidates, candidate->first, selected);
      }
    }
  }
  return selected;
}

CompactionState DescribeCompactions(const CompactionOptions& options, const Candidates& candidates,
                                    std::span<const v1::NodeStats> nodes) {
  CompactionState state;
  for (const auto& [key, candidate] : candidates) {
    if (candidate.result_version == 0) continue;
    pb::RunningCompactions::Compaction& compaction = *state.running_compactions.add_compactions();
    compaction.set_index(key.first);
    compaction.set_model_tag(candidate.model_tag);
    compaction.set_version(candidate.result_version);
    compaction.set_base_revision(candidate.result_base_revision);
  }
  if (!options.is_enabled) return state;
  for (const v1::NodeStats& node : nodes) {
    for (const v1::VersionWriteStats& writes : node.version_writes()) {
      const auto candidate = candidates.find({writes.index(), writes.version()});
      if (candidate == candidates.end() || !candidate->second.is_serving) continue;
      const double max_row_count = options.GetUpsertLimit(candidate->second.vector_count);
      // Each of those rows also counts as changed.
      if (static_cast<double>(writes.written_row_count()) < max_row_count) continue;
      state.upsert_refusals[{writes.index(), candidate->second.model_tag}] = absl::StrFormat(
          "the upserted rows that await the compaction of version %d have reached %.0f, above "
          "which they would slow down its queries; retry after that compaction, or raise "
          "controller.min_upsert_limit_rows",
          writes.version(), max_row_count);
    }
  }
  return state;
}

std::optional<VersionKey> SelectVersionToUnload(const Candidates& candidates,
                                                std::span<const v1::NodeStats> nodes) {
  for (const v1::NodeStats& node : nodes) {
    uint64_t expendable_bytes = 0;
    std::pair<uint64_t, VersionKey> largest;
    for (const v1::VersionWriteStats& writes : node.version_writes()) {
      const auto candidate = candidates.find({writes.index(), writes.version()});
      if (candidate == candidates.end() || !candidate->second.is_expendable) continue;
      expendable_bytes += writes.memory_bytes();
      largest = std::max(largest, {writes.memory_bytes(), candidate->first});
    }
    const uint64_t quarter_bytes = node.write_memory_budget_bytes() / 4;
    if (node.write_memory_bytes() <= 3 * quarter_bytes || expendable_bytes <= quarter_bytes) {
      continue;
    }
    const VersionKey& key = largest.second;
    const auto canary = std::ranges::find_if(candidates, [&](const auto& entry) {
      return entry.first.first == key.first && entry.second.is_canary;
    });
    const CompactionCandidate& candidate = candidates.at(key);
    return candidate.lacks_space && !candidate.is_canary && canary != candidates.end()
               ? canary->first
               : key;
  }
  return std::nullopt;
}

}  // namespace flashvec
