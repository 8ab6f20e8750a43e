#include "index/clustering/candidate_finder.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "util/portable_math.h"

namespace flashvec {
namespace {

// Twice the price costs a list this share of a read ramp.
constexpr double kPricePenalty = 0.15;
// A list is near a probe if it is among this many times the probe's candidates.
constexpr size_t kNearListsPerCandidate = 2;

double GetLogPrice(float price) { return PortableLog2(std::clamp(price, 1e-30F, 1e30F)); }

}  // namespace

void CandidateFinder::SetPrices(std::span<const float> prices) {
  for (size_t i = 0; i < prices.size(); ++i) {
    lists_.constants[i] = constants_[i] + kPricePenalty * ramp_width_ * GetLogPrice(prices[i]);
  }
  near_lists_.reset();
}

void CandidateFinder::FindCandidates(const ByteVectors& probes, std::span<const size_t> counts,
                                     ByteScanner::Visitor visit) {
  const std::vector<uint32_t> probe_indices = MakeIndexRange(probes.size());
  if (near_indices_.empty()) {
    std::vector<size_t> near_counts(counts.begin(), counts.end());
    for (size_t& count : near_counts) count *= kNearListsPerCandidate;
    std::vector<bool> is_near(lists_.size());
    ByteScanner(lists_).FindBest(probes, probe_indices, near_counts,
                                 [&](size_t, std::span<const Match> matches) {
                                   for (const Match& match : matches) is_near[match.index] = true;
                                 });
    near_indices_ = MakeIndexRange(lists_.size());
    std::erase_if(near_indices_, [&](uint32_t index) { return !is_near[index]; });
  }
  if (!near_lists_) near_lists_.emplace(lists_, near_indices_);
  near_lists_->FindBest(probes, probe_indices, counts, visit);
}

}  // namespace flashvec
