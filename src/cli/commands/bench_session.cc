#include "cli/commands/bench_session.h"

#include <algorithm>
#include <iostream>
#include <iterator>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>
#include <absl/time/clock.h>

#include "bench/exact_neighbors.h"
#include "catalog/denylist_record.h"
#include "catalog/replication/catalog_store.h"
#include "client/search_messages.h"
#include "dataset/ground_truth.h"
#include "util/parallel.h"
#include "util/periodic_thread.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

constexpr size_t kDefaultExactQueryCount = 1000;
constexpr size_t kConcurrencyPerServingThread = 8;
constexpr size_t kServingThreadsPerSender = 10;
constexpr auto kLogPollInterval = std::chrono::seconds(1);
constexpr auto kClosedLoopTimeout = std::chrono::seconds(5);

absl::Status CheckWorkload(const v1::VersionSummary& version, MatrixView queries,
                           const BenchOptions& options) {
  const WorkloadOptions& workload = options.workload;
  const size_t dimension = queries.dimension() / options.query.shape.vector_count;
  if (dimension != version.dimension()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the queries have dimension %d, but the index has dimension %d", dimension,
                        version.dimension()));
  }
  if (workload.max_k > version.max_k()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("k %d:%d is outside the index's k range %d:%d", workload.min_k,
                        workload.max_k, version.min_k(), version.max_k()));
  }
  return absl::OkStatus();
}

// A report without recall would be judged by its latency alone.
absl::Status CheckVersionHasAnswered(const RecordedRun& run) {
  const auto other_answer = std::ranges::find_if(run.load.outcomes, [&](const auto& outcome) {
    return outcome.code == ErrorCode::kOk && outcome.version != run.version.version();
  });
  if (!run.recalls.empty() || other_answer == run.load.outcomes.end()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the ground truth is that of version %d, but version %d has answered; run bench again",
      run.version.version(), other_answer->version));
}

}  // namespace

BenchSession::BenchSession(const ClusterConnection& cluster, MatrixView queries,
                           BenchOptions options, NodeStatsCollector collector)
    : cluster_(&cluster),
      queries_(queries),
      options_(std::move(options)),
      collector_(std::move(collector)) {}

absl::StatusOr<BenchSession> BenchSession::Create(const ClusterConnection& cluster,
                                                  MatrixView queries, BenchOptions options) {
  ASSIGN_OR_RETURN(const v1::VersionInfo version,
                   cluster.FindVersion({.index = options.query.index,
                                        .version = options.query.version,
                                        .model_tag = options.query.model_tag}));
  RETURN_IF_ERROR(CheckWorkload(version.summary(), queries, options));
  ASSIGN_OR_RETURN(const auto addresses, cluster.ListNodeAddresses(FrontEnd::kGrpc));
  ASSIGN_OR_RETURN(auto collector, NodeStatsCollector::Create(addresses, cluster.security()));

  BenchSession session(cluster, queries, std::move(options), std::move(collector));
  session.version_ = version;
  RETURN_IF_ERROR(session.CountThreads());
  if (const BenchOptions& bench = session.options_; !bench.upserts.input.inputs.empty()) {
    ASSIGN_OR_RETURN(session.write_load_,
                     CreateWriteLoad(cluster, bench.upserts, bench.query,
                                     queries.row(0).first(version.summary().dimension())));
  }
  RETURN_IF_ERROR(session.LoadGroundTruth());
  ASSIGN_OR_RETURN(session.transport_, cluster.ConnectToNodes(session.options_.query.front_end,
                                                              session.options_.thread_count));
  session.transport_->WaitUntilRoutesLoaded(session.options_.query.index,
                                            session.options_.query.model_tag,
                                            session.options_.query.version);
  return session;
}

absl::Status BenchSession::CountThreads() {
  // A node serves a connection on one thread, and each client thread has one connection to it.
  size_t max_threads_per_node = 0;
  for (const auto& [node_id, stats] : collector_.Collect()) {
    serving_thread_count_ += stats.thread_count();
    max_threads_per_node = std::max<size_t>(max_threads_per_node, stats.thread_count());
  }
  if (serving_thread_count_ == 0) return absl::UnavailableError("no node reports its statistics");
  if (options_.thread_count == 0) {
    options_.thread_count =
        std::max(max_threads_per_node, serving_thread_count_ / kServingThreadsPerSender);
  }
  return absl::OkStatus();
}

absl::Status BenchSession::LoadDenylist() {
  const std::string& index = options_.query.index;
  ASSIGN_OR_RETURN(const v1::IndexInfo info, cluster_->GetIndex(index));
  denylist_ = Denylist();
  denylist_revision_ = info.denylist_revision();
  if (info.denied_id_count() == 0) return absl::OkStatus();
  RETURN_IF_ERROR(RequireSetting(!cluster_->config().store.uri.empty(), "store.uri"));
  ASSIGN_OR_RETURN(const auto store, ObjectStore::Open(cluster_->config().store));
  ASSIGN_OR_RETURN(const StoredCatalog catalog, ReadStoredCatalog(*store));
  const auto record = catalog.records.indexes.find(index);
  if (record == catalog.records.indexes.end()) {
    return absl::NotFoundError("the catalog in store.uri has no index " + index);
  }
  denylist_revision_ = record->second->denylist_revision();
  ASSIGN_OR_RETURN(Denylist base, Denylist::Read(*store, GetDenylistObject(*record->second)));
  denylist_ = {std::make_shared<Denylist>(std::move(base)), record->second->recent_denied_ids()};
  return absl::OkStatus();
}

absl::Status BenchSession::SearchStoredRows(MatrixView queries) {
  const VersionSelector selector{options_.query.index, version_.version()};
  ASSIGN_OR_RETURN(const StoredVersion stored, cluster_->OpenVersion(selector));
  std::cerr << absl::StreamFormat("Computing the exact neighbors of %d queries among %d vectors\n",
                                  queries.row_count(), stored.manifest.vector_count());
  const size_t max_k = options_.workload.max_k;
  const v1::Filter filter = CreateFilterMessage(options_.query.filter);
  const auto is_denied = [denylist = denylist_, exclude_ids = absl::flat_hash_set<uint64_t>(
                                                    options_.exclude_ids.begin(),
                                                    options_.exclude_ids.end())](uint64_t id) {
    return denylist.Contains(id) || exclude_ids.contains(id);
  };
  const RequestShape& shape = options_.query.shape;
  // Only an index with writes has a log.
  const bool has_log = !absl::IsDataLoss(ReadLogRange(*stored.store, selector.index).status());
  if (write_load_ || has_log || shape.MergesResults()) {
    ASSIGN_OR_RETURN(live_ground_truth_,
                     LiveGroundTruth::Create(stored.store, stored.manifest, has_log, queries, max_k,
                                             filter, is_denied, shape));
  } else {
    ASSIGN_OR_RETURN(ground_truth_,
                     ComputeExactNeighbors(*stored.store, stored.manifest, queries, max_k,
                                           GetAvailableCpuCount(), filter, is_denied));
  }
  return absl::OkStatus();
}

absl::Status BenchSession::LoadGroundTruth() {
  const bool has_file = !options_.ground_truth_file.empty();
  const size_t vector_count = options_.query.shape.vector_count;
  const size_t query_count = std::min(
      queries_.row_count(), options_.scored_query_count.value_or(
                                has_file ? SIZE_MAX : kDefaultExactQueryCount / vector_count));
  if (query_count == 0 || options_.is_control) return absl::OkStatus();
  const size_t max_k = options_.workload.max_k;
  RETURN_IF_ERROR(
      AddContext(LoadDenylist(),
                 "cannot read the denylist, which recall depends on (or pass --recall-queries 0)"));

  if (!has_file) {
    scored_query_count_ = query_count;
    return AddContext(SearchStoredRows({queries_.data(), query_count * vector_count,
                                        queries_.dimension() / vector_count}),
                      "cannot compute ground truth from the stored vectors (pass --groundtruth, or "
                      "--recall-queries 0)");
  }
  ASSIGN_OR_RETURN(ground_truth_, ReadGroundTruth(MakeLocalFile(options_.ground_truth_file)));
  ground_truth_.resize(std::min(ground_truth_.size(), query_count));
  scored_query_count_ = ground_truth_.size();
  const size_t neighbor_count = ground_truth_.empty() ? 0 : ground_truth_.front().size();
  // A filter may match fewer than k rows.
  if (options_.query.filter.empty() &&
      neighbor_count < std::min<uint64_t>(max_k, version_.summary().vector_count())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s has %d neighbors per query, but k is up to %d",
                        options_.ground_truth_file, neighbor_count, max_k));
  }
  for (std::vector<ExactNeighbor>& neighbors : ground_truth_) {
    // A shorter row may have every neighbor that matches the filter; AppendRecalls checks that.
    const bool is_truncated =
        neighbors.size() >= max_k && neighbors.size() < version_.summary().vector_count();
    std::erase_if(neighbors, [&](const auto& neighbor) { return denylist_.Contains(neighbor.id); });
    if (is_truncated && neighbors.size() < max_k) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s has a query with %d neighbors that are not denied, but k is up to "
                          "%d; omit --groundtruth",
                          options_.ground_truth_file, neighbors.size(), max_k));
    }
  }
  return absl::OkStatus();
}

absl::Status BenchSession::AppendRecalls(std::span<const KeptAnswer> answers,
                                         std::vector<QueryRecall>& recalls) const {
  for (size_t query = 0; query < answers.size() && !options_.ground_truth_file.empty(); ++query) {
    if (answers[query].ids.size() <= ground_truth_[query].size()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has %d neighbors of query %d that are not denied, but its answer has %d ids; omit "
        "--groundtruth",
        options_.ground_truth_file, ground_truth_[query].size(), query, answers[query].ids.size()));
  }
  std::ranges::copy(ScoreAnswers(answers, ground_truth_), std::back_inserter(recalls));
  return absl::OkStatus();
}

absl::StatusOr<std::vector<QueryRecall>> BenchSession::ScoreRun(std::vector<KeptAnswer> answers) {
  std::vector<KeptAnswer> later_answers(answers.size());
  bool has_later_answer = false;
  for (size_t query = 0; query < answers.size(); ++query) {
    if (answers[query].k == 0 || answers[query].denylist_revision == denylist_revision_) continue;
    std::swap(answers[query], later_answers[query]);
    has_later_answer = true;
  }
  std::vector<QueryRecall> recalls;
  RETURN_IF_ERROR(AppendRecalls(answers, recalls));
  if (!has_later_answer) return recalls;

  const Denylist earlier_denylist = std::move(denylist_);
  RETURN_IF_ERROR(LoadGroundTruth());
  const bool is_change_undone = earlier_denylist == denylist_;
  const auto was_denied = [&](const ExactNeighbor& neighbor) {
    return earlier_denylist.Contains(neighbor.id);
  };
  for (size_t query = 0; query < answers.size(); ++query) {
    KeptAnswer& answer = later_answers[query];
    if (answer.k == 0 || answer.denylist_revision == denylist_revision_) continue;
    // The revisions in between are not stored. An answer without the ids that were denied after it
    // is one for a smaller k, but one that lacks a neighbor that was allowed after it has no truth.
    answer.k -= std::erase_if(answer.ids, [&](uint64_t id) { return denylist_.Contains(id); });
    if (is_change_undone || std::ranges::any_of(ground_truth_[query], was_denied)) answer = {};
  }
  RETURN_IF_ERROR(AppendRecalls(later_answers, recalls));
  if (!recalls.empty()) return recalls;
  return absl::FailedPreconditionError(
      "the denylist has changed so that no answer can be scored; run bench again");
}

absl::StatusOr<LiveRecalls> BenchSession::ScoreLiveRows(std::vector<KeptAnswer> answers) {
  const QueryArguments& query = options_.query;
  ASSIGN_OR_RETURN(const v1::VersionInfo version,
                   cluster_->FindVersion({query.index, query.version, query.model_tag}));
  const auto has_other_denylist = [&](const KeptAnswer& answer) {
    return answer.k != 0 && answer.denylist_revision != denylist_revision_;
  };
  // A compaction keeps the live rows and the `input_version`.
  if (version.summary().input_version() != version_.summary().input_version() ||
      std::ranges::any_of(answers, has_other_denylist)) {
    return absl::FailedPreconditionError(
        "a publication or a denial has changed the ground truth; run bench again");
  }
  ASSIGN_OR_RETURN(LiveRecalls result, live_ground_truth_->ScoreAnswers(answers));
  const size_t answer_count = answers.size() - std::ranges::count(answers, 0U, &KeptAnswer::k);
  if (result.recalls.size() == answer_count) return result;
  const std::string message =
      absl::StrFormat("writes or the cap leave the exact neighbors of %d of %d answers unknown",
                      answer_count - result.recalls.size(), answer_count);
  if (result.recalls.empty()) return absl::FailedPreconditionError(message);
  std::cerr << "Warning: " << message << '\n';
  return result;
}

LoadOptions BenchSession::GetLoadOptions(Duration default_timeout) const {
  return {.index = options_.query.index,
          .model_tag = options_.query.model_tag,
          .version = options_.query.version,
          .skip_search = options_.is_control,
          .filter = options_.query.filter,
          .return_attributes = options_.query.return_attributes,
          .shape = options_.query.shape,
          .exclude_ids = options_.exclude_ids,
          .timeout = options_.timeout.value_or(default_timeout),
          .thread_count = options_.thread_count,
          .scored_query_count = scored_query_count_,
          .scored_version = live_ground_truth_ != nullptr ? 0 : version_.version(),
          .spreads_kept_answers = live_ground_truth_ != nullptr};
}

absl::StatusOr<BenchReport> BenchSession::RunPoisson(double rate_qps, Duration duration) {
  const Workload workload(queries_, options_.workload);
  ++options_.workload.seed;
  ASSIGN_OR_RETURN(const auto schedule, workload.DrawSchedule(rate_qps, duration));
  const LoadOptions load_options = GetLoadOptions(options_.report.service_level.tail_latency);
  if (options_.warmup_duration > Duration::zero()) {
    // Another seed, so that the measured requests are not those of the warm-up.
    WorkloadOptions warmup_options = workload.options();
    warmup_options.seed = ~warmup_options.seed;
    const Workload warmup(queries_, warmup_options);
    ASSIGN_OR_RETURN(const auto requests, warmup.DrawSchedule(rate_qps, options_.warmup_duration));
    RETURN_IF_ERROR(WaitForStartTime());
    RunOpenLoop(*transport_, warmup, requests, options_.warmup_duration, load_options);
  }
  return Measure(
      [&] { return RunOpenLoop(*transport_, workload, schedule, duration, load_options); });
}

absl::StatusOr<BenchReport> BenchSession::RunTrace(std::span<const BenchRequest> schedule) {
  const Workload workload(queries_, options_.workload);
  const Duration duration =
      std::max<Duration>(schedule.back().offset, std::chrono::milliseconds(1));
  return Measure([&] {
    return RunOpenLoop(*transport_, workload, schedule, duration,
                       GetLoadOptions(options_.report.service_level.tail_latency));
  });
}

absl::StatusOr<BenchReport> BenchSession::RunSaturation(size_t concurrency, Duration duration) {
  if (concurrency == 0) concurrency = kConcurrencyPerServingThread * serving_thread_count_;
  const Workload workload(queries_, options_.workload);
  return Measure([&] {
    return RunClosedLoop(*transport_, workload, concurrency, duration,
                         GetLoadOptions(kClosedLoopTimeout));
  });
}

absl::Status BenchSession::WaitForStartTime() {
  const std::optional<absl::Time> start_time = std::exchange(options_.start_time, std::nullopt);
  if (!start_time) return absl::OkStatus();
  const absl::Duration remaining = *start_time - absl::Now();
  if (remaining < absl::ZeroDuration()) {
    return absl::DeadlineExceededError(
        absl::StrFormat("--start-time passed %.1f s before the generator was ready",
                        absl::ToDoubleSeconds(-remaining)));
  }
  absl::SleepFor(remaining);
  return absl::OkStatus();
}

absl::StatusOr<std::optional<WriteSummary>> BenchSession::SendWithWrites(
    absl::FunctionRef<void()> send_queries) {
  // The log may not exist yet. Scoring reports a lasting error.
  const PeriodicThread log_reader(kLogPollInterval, [this] {
    if (live_ground_truth_ != nullptr) live_ground_truth_->ReadNewWrites().IgnoreError();
  });
  if (write_load_) return write_load_->RunBesideQueries(send_queries);
  send_queries();
  return std::nullopt;
}

absl::StatusOr<BenchReport> BenchSession::Measure(absl::FunctionRef<LoadRecord()> send_load) {
  RETURN_IF_ERROR(WaitForStartTime());
  RecordedRun run{.index = options_.query.index,
                  .version = version_,
                  .generator_index = options_.workload.generator_index,
                  .stats_before = collector_.Collect()};
  run.start_time = absl::Now();
  const auto send_queries = [&] {
    run.load = send_load();
    run.stats_after = collector_.Collect();
  };
  ASSIGN_OR_RETURN(const std::optional<WriteSummary> writes, SendWithWrites(send_queries));
  LiveRecalls live;
  if (live_ground_truth_ != nullptr) {
    ASSIGN_OR_RETURN(live, ScoreLiveRows(std::move(run.load.answers)));
    run.recalls = live.recalls;
  } else {
    ASSIGN_OR_RETURN(run.recalls, ScoreRun(std::move(run.load.answers)));
  }
  if (!ground_truth_.empty()) RETURN_IF_ERROR(CheckVersionHasAnswered(run));
  if (!options_.run_file.empty()) RETURN_IF_ERROR(WriteRecordedRun(options_.run_file, run));
  ASSIGN_OR_RETURN(BenchReport report, CreateBenchReport(run, options_.report));
  report.writes = writes;
  report.written_neighbor_count = live.written_neighbor_count;
  if (live.written_neighbor_count > 0) {
    report.written_recall =
        static_cast<double>(live.written_hit_count) / live.written_neighbor_count;
  }
  return report;
}

}  // namespace flashvec
