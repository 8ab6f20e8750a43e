#include "control/fleet/shard_load.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace flashvec {
namespace {

// Shares are rewritten when one has changed by this much of its value or of the mean share.
constexpr double kShareTolerance = 0.2;
// An extra replica is removed when the others would stay under this share of the load limit.
constexpr double kReplicaRemovalRatio = 0.7;
// A shard with a replica count of its own has a node for each replica, so it is hot only if these
// have this many times the mean load.
constexpr double kHotNodeRatio = 1.5;

// The extra replicas needed to keep each replica's share of `rate` within `max_replica_rate`.
uint32_t CountExtraReplicas(double rate, double max_replica_rate, uint32_t replica_count,
                            size_t node_count) {
  const double needed_count = std::min<double>(std::ceil(rate / max_replica_rate), node_count);
  return static_cast<uint32_t>(std::max(needed_count - replica_count, 0.0));
}

}  // namespace

void ShardLoadTracker::AddSample(std::span<const pb::LoadReport> reports, TimePoint now) {
  absl::flat_hash_map<uint64_t, double> rates;
  for (const pb::LoadReport& report : reports) {
    for (const auto& [shard_id, rate] : report.list_rates()) rates[shard_id] += rate;
  }
  absl::erase_if(averages_, [&](const auto& entry) { return !rates.contains(entry.first); });
  // After a gap in the samples, one sample must not stand for the whole gap.
  const double elapsed_ratio =
      std::min(ToSeconds(now - last_sample_time_) / ToSeconds(options_.averaging_time), 0.25);
  const double decay = std::exp(-elapsed_ratio);
  last_sample_time_ = now;
  total_rate_ = 0;
  for (const auto& [shard_id, rate] : rates) {
    const auto [entry, is_new] = averages_.try_emplace(shard_id, Average{.first_sample_time = now});
    if (is_new) continue;
    Average& average = entry->second;
    average.weighted_rate = decay * average.weighted_rate + (1 - decay) * rate;
    average.weight = decay * average.weight + (1 - decay);
    if (average.weight > 0) total_rate_ += average.weighted_rate / average.weight;
  }
}

void ShardLoadTracker::UpdatePlacements(pb::IndexRecord& index, uint64_t version,
                                        size_t node_count) const {
  std::vector<std::pair<pb::ShardPlacement*, double>> shard_rates;
  double version_rate = 0;
  for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
    if (shard.list_bytes() == 0) continue;
    const auto entry = averages_.find(shard.id());
    if (entry == averages_.end() ||
        last_sample_time_ - entry->second.first_sample_time < options_.averaging_time) {
      return;
    }
    const double rate = entry->second.weighted_rate / entry->second.weight;
    shard_rates.emplace_back(&index.mutable_placements()->at(shard.id()), rate);
    version_rate += rate;
  }

  // One replica may have as much load as an average node has in total.
  const double max_replica_rate =
      std::max(total_rate_ / std::max<size_t>(node_count, 1), options_.min_lists_per_second);
  for (const auto& [shard, rate] : shard_rates) {
    const auto count_extra_replicas = [&](double limit) {
      return CountExtraReplicas(
          rate, shard->min_replica_count() > 0 ? kHotNodeRatio * limit : limit,
          std::max(options_.replica_count, shard->min_replica_count()), node_count);
    };
    shard->set_extra_replica_count(
        std::clamp(shard->extra_replica_count(), count_extra_replicas(max_replica_rate),
                   count_extra_replicas(kReplicaRemovalRatio * max_replica_rate)));
  }

  if (version_rate < options_.min_lists_per_second) return;
  const bool has_changed = std::ranges::any_of(shard_rates, [&](const auto& entry) {
    const double old_share = entry.first->load_share();
    return std::abs(entry.second / version_rate - old_share) >
           kShareTolerance * std::max(old_share, 1.0 / shard_rates.size());
  });
  if (!has_changed) return;
  for (const auto& [shard, rate] : shard_rates) shard->set_load_share(rate / version_rate);
}

}  // namespace flashvec
