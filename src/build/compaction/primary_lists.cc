#include "build/compaction/primary_lists.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include <absl/strings/str_cat.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/kernels/selection.h"

namespace flashvec {
namespace {

constexpr size_t kCandidateCount = 32;
constexpr int kPriceRoundCount = 48;

struct Candidate {
  uint32_t list = 0;
  // The distance, scaled to the range 0 to 1 among the candidates of its row.
  float cost = 0;
};

uint32_t FindCheapestList(std::span<const Candidate> candidates, std::span<const float> prices) {
  return std::ranges::min(candidates, {},
                          [&](Candidate each) { return each.cost + prices[each.list]; })
      .list;
}

// Returns the prices at which the rows choose each list about `target_counts` times.
std::vector<float> FindPrices(std::span<const std::vector<Candidate>> rows,
                              std::span<const float> target_counts) {
  std::vector<float> prices(target_counts.size());
  for (int round = 0; round < kPriceRoundCount; ++round) {
    std::vector<float> counts(prices.size());
    for (const auto& candidates : rows) ++counts[FindCheapestList(candidates, prices)];
    const float step = 0.4F * static_cast<float>(kPriceRoundCount - round) / kPriceRoundCount;
    for (size_t list = 0; list < prices.size(); ++list) {
      prices[list] +=
          step * (counts[list] - target_counts[list]) / (counts[list] + target_counts[list] + 1);
    }
  }
  return prices;
}

// A copy in `list` becomes the primary.
void SetPrimary(ListId list, std::vector<EntryProposal>& entries) {
  const auto copy = std::ranges::find(entries, list, &EntryProposal::list);
  (copy != entries.end() ? *copy : entries.emplace_back(/*row=*/0, list)).is_primary = true;
}

}  // namespace

absl::Status AddPrimaries(uint32_t partition, std::span<const GroupBlock> groups,
                          size_t list_capacity, MatrixView vectors, std::span<RowEntries> rows) {
  Matrix means(0, vectors.dimension());
  std::vector<float> target_counts;
  for (const GroupBlock& group : groups) {
    means.AppendRows(group.centroids().DecodeCentroids());
    target_counts.insert(target_counts.end(), group.primary_counts().begin(),
                         group.primary_counts().end());
  }
  std::vector<std::vector<uint32_t>> primaries(means.row_count());
  std::vector<uint32_t> upserted_rows;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    if (rows[row].origin != EntryOrigin::kRetained) upserted_rows.push_back(row);
    for (const EntryProposal& entry : rows[row].entries) {
      if (!entry.is_primary) continue;
      if (entry.list.index >= primaries.size()) {
        return MakeMalformedRecordError("a primary has an unknown list");
      }
      primaries[entry.list.index].push_back(row);
    }
  }
  if (rows.size() > primaries.size() * list_capacity ||
      std::ranges::any_of(primaries,
                          [&](const auto& list) { return list.size() > list_capacity; })) {
    return absl::ResourceExhaustedError(absl::StrCat("the lists of partition ", partition,
                                                     " cannot hold its ", rows.size(), " rows"));
  }
  if (upserted_rows.empty()) return absl::OkStatus();
  const float growth =
      static_cast<float>(rows.size()) /
      std::max(1.0F, std::accumulate(target_counts.begin(), target_counts.end(), 0.0F));
  for (uint32_t list = 0; list < primaries.size(); ++list) {
    target_counts[list] =
        std::max(0.0F, growth * target_counts[list] - static_cast<float>(primaries[list].size()));
    if (!primaries[list].empty()) {
      ComputeMean(GatherRows(vectors, primaries[list]), means.row(list));
    }
  }

  const PackedVectors packed_means(means);
  std::vector<float> distances(primaries.size());
  Selector selector;
  const auto find_candidates = [&](uint32_t row, size_t count) {
    ComputePairs(PairFunction::kSquaredDistance, vectors.SliceRows(row, 1), packed_means,
                 distances);
    const auto lists = selector.SelectSmallest(distances, count);
    const float range = distances[lists.back()] - distances[lists[0]];
    std::vector<Candidate> candidates;
    for (const uint32_t list : lists) {
      candidates.push_back({list, range > 0 ? (distances[list] - distances[lists[0]]) / range : 0});
    }
    return candidates;
  };
  std::vector<std::vector<Candidate>> candidates;
  candidates.reserve(upserted_rows.size());
  for (const uint32_t row : upserted_rows) {
    candidates.push_back(find_candidates(row, kCandidateCount));
  }
  std::vector<float> prices = FindPrices(candidates, target_counts);
  const auto close_if_full = [&](uint32_t list) {
    if (primaries[list].size() == list_capacity) prices[list] = HUGE_VALF;
  };
  for (uint32_t list = 0; list < primaries.size(); ++list) close_if_full(list);
  for (size_t i = 0; const uint32_t row : upserted_rows) {
    uint32_t list = FindCheapestList(candidates[i++], prices);
    if (prices[list] == HUGE_VALF) {
      list = FindCheapestList(find_candidates(row, prices.size()), prices);
    }
    SetPrimary({partition, list}, rows[row].entries);
    primaries[list].push_back(row);
    close_if_full(list);
  }
  return absl::OkStatus();
}

}  // namespace flashvec
