#include "writelog/write_account.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace flashvec {
namespace {

// The unapplied bytes of all indexes, in units of kMaxBacklogBytes.
constexpr double kMaxNodeBacklogRatio = 4;
// Writes then get a third of a follower's threads at a utilization of 50%, and all of them below
// 37%. See journal/write-cycle.md.
constexpr double kPauseFactor = 3;

}  // namespace

void WriteAccount::Backlog::AddCost(const WriteCost& cost, const pb::IndexLoad& load,
                                    double subscription_count) {
  byte_count += cost.GetBytes();
  seconds += subscription_count * load.seconds_per_byte() * cost.GetBytes();
  memory_bytes += cost.GetBytes(load.row_share(), load.delta_count());
}

void WriteAccount::Follower::AddCost(const WriteCost& cost, FollowedIndex& index) {
  if (!index.load.has_applied_revision()) return;
  // The subscriptions of one index run in parallel.
  index.backlog.AddCost(cost, index.load, /*subscription_count=*/1);
  backlog.AddCost(cost, index.load, std::max(1U, index.load.delta_count()));
}

bool WriteAccount::Follower::HasRoom(const FollowedIndex& index, const WriteCost& cost) const {
  const pb::IndexLoad& load = index.load;
  if (load.has_free_bytes() && backlog.memory_bytes >= static_cast<double>(load.free_bytes())) {
    return false;
  }
  const auto get_usage = [](const Backlog& writes, double max_seconds, double max_bytes) {
    return std::max(writes.seconds / max_seconds, writes.byte_count / max_bytes);
  };
  const auto get_node_usage = [&](const Backlog& writes) {
    return get_usage(writes, thread_count * kMaxBacklogSeconds,
                     kMaxNodeBacklogRatio * kMaxBacklogBytes);
  };
  if (get_usage(index.backlog, kMaxBacklogSeconds, kMaxBacklogBytes) >= 1) return false;
  if (get_node_usage(backlog) < 1) return true;
  // An index within its equal share does not wait for the bulk loads of others.
  Backlog own_backlog = index.backlog;
  own_backlog.AddCost(cost, load, /*subscription_count=*/1);
  return get_node_usage(own_backlog) * static_cast<double>(indexes.size()) < 1;
}

// The wait of a query grows with u / (1 - u) at a utilization of u, and its sensitivity to further
// load with about the square of that.
Duration WriteAccount::Follower::GetQueryPause(const WriteCost& cost,
                                               const FollowedIndex& index) const {
  Backlog write;
  write.AddCost(cost, index.load, index.load.subscription_count());
  const double busy_ratio = query_cpu_share / (1 - query_cpu_share);
  const double factor = std::min(kPauseFactor * busy_ratio * busy_ratio, 1 / kMinWriteShare);
  return FromSeconds(std::min(factor * write.seconds / thread_count, kMaxPauseSeconds));
}

void WriteAccount::AddReport(const pb::FollowerLoad& load, TimePoint now) {
  std::erase_if(followers_, [&](const auto& entry) { return !entry.second.IsReporting(now); });
  Follower& follower = followers_[load.follower_id()];
  Follower previous =
      std::exchange(follower, {.report_time = now,
                               .thread_count = std::max<double>(1, load.thread_count()),
                               .query_cpu_share = load.query_cpu_share(),
                               .query_pacing_time = follower.query_pacing_time});
  for (const auto& [name, index_load] : load.indexes()) {
    FollowedIndex& index = follower.indexes[name];
    index.load = index_load;
    index.pacing_time = previous.indexes[name].pacing_time;
    index.query_pacing_time = previous.indexes[name].query_pacing_time;
    const auto log = logs_.find(name);
    if (log == logs_.end()) continue;
    const std::deque<Commit>& commits = log->second.commits;
    const auto first_unapplied = std::ranges::upper_bound(
        commits.begin() + 1, commits.end(), index_load.applied_revision(), {}, &Commit::revision);
    follower.AddCost(commits.back().total_cost - std::prev(first_unapplied)->total_cost, index);
    follower.AddCost(log->second.admitted_cost, index);
  }
}

bool WriteAccount::HasReport(const std::string& index, TimePoint now) const {
  return std::ranges::any_of(followers_, [&](const auto& entry) {
    const auto followed = entry.second.indexes.find(index);
    return entry.second.IsReporting(now) && followed != entry.second.indexes.end() &&
           followed->second.load.has_applied_revision();
  });
}

bool WriteAccount::TryAdmit(const std::string& index, const WriteCost& cost, TimePoint now) {
  Log& log = logs_[index];
  std::vector<std::pair<Follower*, FollowedIndex*>> readers;
  for (auto& [id, follower] : followers_) {
    const auto entry = follower.indexes.find(index);
    if (!follower.IsReporting(now) || entry == follower.indexes.end()) continue;
    FollowedIndex& followed = entry->second;
    const pb::IndexLoad& load = followed.load;
    const bool has_unknown_backlog =
        load.has_applied_revision() && load.applied_revision() < log.commits.front().revision;
    const TimePoint max_pacing_time = now + FromSeconds(kMaxBacklogSeconds);
    const bool is_paced = (load.is_catching_up() && followed.pacing_time > max_pacing_time) ||
                          followed.query_pacing_time > max_pacing_time;
    if (has_unknown_backlog || is_paced) return false;
    if (load.has_applied_revision() && !follower.HasRoom(followed, cost)) return false;
    readers.emplace_back(&follower, &followed);
  }
  log.admitted_cost += cost;
  for (const auto& [follower, followed] : readers) {
    follower->AddCost(cost, *followed);
    const Duration pause = follower->GetQueryPause(cost, *followed);
    follower->query_pacing_time = std::max(follower->query_pacing_time, now) + pause;
    // An index within its equal share does not wait for the bulk loads of others.
    followed->query_pacing_time =
        std::min(std::max(followed->query_pacing_time, now) + pause * std::ssize(follower->indexes),
                 follower->query_pacing_time);
    if (!followed->load.is_catching_up()) continue;
    followed->pacing_time =
        std::max(followed->pacing_time, now) +
        FromSeconds(cost.GetBytes() * followed->load.seconds_per_byte() / kCatchUpWriteShare);
  }
  return true;
}

void WriteAccount::FinishCommit(const std::string& index, uint64_t head_revision, TimePoint now) {
  Log& log = logs_[index];
  Commit commit = {head_revision, std::exchange(log.admitted_cost, {})};
  if (head_revision <= log.commits.back().revision) return;
  commit.total_cost += log.commits.back().total_cost;

  uint64_t min_applied_revision = log.commits.back().revision;
  for (const auto& [id, follower] : followers_) {
    const auto entry = follower.indexes.find(index);
    if (follower.IsReporting(now) && entry != follower.indexes.end() &&
        entry->second.load.has_applied_revision()) {
      min_applied_revision = std::min(min_applied_revision, entry->second.load.applied_revision());
    }
  }
  log.commits.push_back(commit);
  while (log.commits[1].revision <= min_applied_revision) log.commits.pop_front();
}

void WriteAccount::ObserveHead(const std::string& index, uint64_t head_revision) {
  std::deque<Commit>& commits = logs_[index].commits;
  if (head_revision > commits.back().revision) commits = {Commit{head_revision}};
}

}  // namespace flashvec
