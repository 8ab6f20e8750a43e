#include "index/scan/shard_scanner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include <absl/log/check.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/residual_error.h"
#include "index/scan/entry_filter.h"
#include "index/scan/entry_selector.h"
#include "index/scan/list_scorer.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

// The kernels prefetch in address order, so each page would wait for its address translation and
// its first lines in turn. This starts all pages of a list together; see journal/scan-kernel.md.
[[gnu::always_inline]] inline void PrefetchPageStarts(std::span<const char> data) {
  constexpr size_t kPageBytes = 4096;
  constexpr size_t kMaxPageCount = 4;
  for (size_t page = 0; page < std::min(data.size() / kPageBytes, kMaxPageCount); ++page) {
    Prefetch(&data[page * kPageBytes], kPageBytes / 4);
  }
}

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// ScanStatistics::rejected_counts is limited to these, which bounds its message and its memory.
constexpr size_t kMaxCountedResultCount = 32'768;
constexpr size_t kMaxCountedEntryCount = 1 << 18;
// Of the queries that estimate errors, only those with a small k use the counts.
constexpr size_t kMaxCountedResultCountWithErrors = 1024;
// Above this many rejected entries, counting their rows would add noticeably to a scan's CPU time.
// They are then counted only if they exceed this multiple of the expected number.
constexpr size_t kMaxAlwaysCountedEntryCount = 4096;
constexpr double kMinCountedEntryRatio = 1.5;

// `rejected` has all entries, and ignores the eligible ones.
bool ShouldCountRejectedRows(const EntrySelector& eligible, const EntrySelector& rejected) {
  const size_t near_count = rejected.CountEntries(eligible.max_selected_distance());
  if (near_count <= kMaxAlwaysCountedEntryCount) return true;
  if (near_count > kMaxCountedEntryCount) return false;
  // Only the entries beyond the results determine the expected count, since the rows that the
  // filter removes before them can be most of the scan's rejected entries.
  const size_t far_count = rejected.entry_count() - eligible.entry_count() - near_count;
  const size_t eligible_near_count = eligible.CountEntries(eligible.max_selected_distance());
  const size_t eligible_far_count = eligible.entry_count() - eligible_near_count;
  return static_cast<double>(near_count * eligible_far_count) >=
         kMinCountedEntryRatio * static_cast<double>(far_count * eligible_near_count);
}

// Rows are counted by their entries, since a row with more copies is easier to find.
float EstimateLostResultCount(const EntrySelector& eligible, const ShardResult& result,
                              std::span<const float> lost_distances,
                              std::span<const float> gained_distances) {
  if (lost_distances.empty() || result.ids.empty()) return 0;
  const float max_distance = std::ranges::max(result.distances);
  const auto is_near = [max_distance](float distance) { return distance <= max_distance; };
  const ptrdiff_t lost_count = std::ranges::count_if(lost_distances, is_near) -
                               std::ranges::count_if(gained_distances, is_near);
  return static_cast<float>(lost_count) * static_cast<float>(result.ids.size()) /
         static_cast<float>(std::max<size_t>(eligible.CountEntries(max_distance), 1));
}

}  // namespace

struct ShardScanner::State {
  const Codec* codec = nullptr;
  size_t limit = 0;
  const CodeFilter* filter = nullptr;
  bool estimates_errors = false;
  // If so, for each list and each entry of `selector`, unless the lists are raw.
  std::vector<ResidualErrorModel> error_models;
  std::vector<uint32_t> factors;
  EntryFilter entry_filter;
  // With a filter: the other entries of the lists that have an eligible one.
  EntrySelector rejected_entries;
  // Those of EntryFilter::lost_positions and gained_positions.
  std::vector<float> lost_distances;
  std::vector<float> gained_distances;
  ListScorer scorer;
  EntrySelector selector;
};

ShardScanner::ShardScanner() : state_(std::make_unique<State>()) {}
ShardScanner::~ShardScanner() = default;
ShardScanner::ShardScanner(ShardScanner&&) noexcept = default;
ShardScanner& ShardScanner::operator=(ShardScanner&&) noexcept = default;

void ShardScanner::Reset(const Codec& codec, std::span<const float> query, size_t limit,
                         const CodeFilter* filter, bool estimates_errors) {
  CHECK_EQ(query.size(), codec.dimension());
  CHECK_GE(limit, 1U);
  state_->codec = &codec;
  state_->scorer.Reset(query);
  state_->limit = limit;
  state_->filter = filter;
  state_->estimates_errors = estimates_errors;
  state_->error_models.clear();
  state_->factors.clear();
  state_->rejected_entries.Reset(codec.id_bits());
  state_->lost_distances.clear();
  state_->gained_distances.clear();
  state_->selector.Reset(codec.id_bits());
}

void ShardScanner::Scan(std::span<const char> list, std::span<const char> next_data) {
  CHECK_EQ(list.size(), state_->codec->list_bytes());
  PrefetchPageStarts(next_data);
  const auto header = LoadUnaligned<ListHeader>(list.data());
  const Codec& codec = state_->codec->GetListCodec(header);
  size_t entry_count = header.entry_count;
  if (state_->filter != nullptr) {
    entry_count =
        state_->entry_filter.FindEntries(codec, *state_->filter, list.data(), entry_count);
  }
  const EntryFilter& entry_filter = state_->entry_filter;
  if (entry_count == 0 && (state_->filter == nullptr || entry_filter.lost_positions().empty())) {
    return;
  }
  float* distances = state_->selector.ReserveDistances(header.entry_count);
  state_->scorer.ScoreList(codec, header, list.data(), next_data, distances);
  if (state_->filter != nullptr) {
    for (const uint32_t i : entry_filter.lost_positions()) {
      state_->lost_distances.push_back(distances[i]);
    }
    for (const uint32_t i : entry_filter.gained_positions()) {
      state_->gained_distances.push_back(distances[i]);
    }
    if (entry_count == 0) return;
  }
  if (state_->estimates_errors && codec.encoding() == kResidualEncoding) {
    state_->error_models.emplace_back(codec, list.data(), state_->scorer.scratch());
    std::vector<uint32_t>& factors = state_->factors;
    const size_t first = factors.size();
    factors.resize(first + header.entry_count);
    ReadResidualFactors(codec, list.data(), std::span(factors).subspan(first));
    for (size_t i = 0; state_->filter != nullptr && i < entry_count; ++i) {
      factors[first + i] = factors[first + state_->entry_filter.positions()[i]];
    }
    factors.resize(first + entry_count);
  }
  if (state_->filter != nullptr) {
    float* rejected_distances = state_->rejected_entries.ReserveDistances(header.entry_count);
    std::copy_n(distances, header.entry_count, rejected_distances);
    for (const uint32_t i : state_->entry_filter.positions()) rejected_distances[i] = kInfinity;
    state_->rejected_entries.AddList(header.packed_list_id, header.entry_count,
                                     list.data() + codec.layout().ids_offset);
  }
  const char* ids = state_->filter != nullptr
                        ? state_->entry_filter.CompactEntries(codec, list.data(), distances)
                        : list.data() + codec.layout().ids_offset;
  state_->selector.AddList(header.packed_list_id, entry_count, ids);
}

void ShardScanner::Finish(ShardResult& result) {
  if (state_->factors.empty() || state_->factors.size() != state_->selector.entry_count()) {
    return state_->selector.Select(state_->limit, result);
  }
  const auto estimate_error = [this](size_t list_index, size_t entry_index, float distance) {
    return state_->error_models[list_index].EstimateError(state_->factors[entry_index], distance);
  };
  state_->selector.SelectByWeightedMeans(state_->limit, estimate_error, result);
}

NearEntries ShardScanner::ExportEntries(size_t entry_limit) {
  return state_->selector.ExportEntries(entry_limit);
}

bool ShardScanner::ImportEntries(const NearEntries& entries) {
  CHECK(state_->filter == nullptr && !state_->estimates_errors);
  return state_->selector.ImportEntries(entries);
}

bool ShardScanner::LacksEntries() const { return state_->selector.LacksEntries(); }

void ShardScanner::ComputeStatistics(std::span<const ListId> lists, const ShardResult& result,
                                     ScanStatistics& statistics) const {
  state_->selector.ComputeStatistics(lists, state_->codec->list_capacity(), result.ids, statistics);
  statistics.lost_result_count = EstimateLostResultCount(
      state_->selector, result, state_->lost_distances, state_->gained_distances);
  statistics.rejected_counts.clear();
  const float max_distance = state_->selector.max_selected_distance();
  if (result.ids.size() >
          (state_->estimates_errors ? kMaxCountedResultCountWithErrors : kMaxCountedResultCount) ||
      !ShouldCountRejectedRows(state_->selector, state_->rejected_entries)) {
    return;
  }
  const std::vector<float> means = state_->rejected_entries.ComputeSortedMeans(max_distance);
  for (const float distance : result.distances) {
    statistics.rejected_counts.push_back(std::ranges::lower_bound(means, distance) - means.begin());
  }
}

void ShardScanner::ReleaseEntries() {
  state_->error_models = std::vector<ResidualErrorModel>();
  state_->factors = std::vector<uint32_t>();
  state_->lost_distances = std::vector<float>();
  state_->gained_distances = std::vector<float>();
  state_->selector.Reset(/*id_bits=*/0);
  state_->rejected_entries.Reset(/*id_bits=*/0);
}

}  // namespace flashvec
