#include "cli/monitoring/metrics.h"

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "cli/output/proto_json.h"
#include "rpc/certificate_expiry.h"
#include "util/process_memory.h"

namespace flashvec {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  // `name` gets the prefix "flashvec_". It names a counter if it ends in _total, or else a gauge.
  void AddValue(const std::string& name, const std::string& help, double value,
                Labels labels = {}) {
    prometheus::ClientMetric& metric =
        AddMetric(name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge);
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = value;
  }

  void AddHistogram(const std::string& name, const std::string& help,
                    const v1::LatencyHistogram& source, Labels labels) {
    prometheus::ClientMetric& metric = AddMetric(name, help, MetricType::Histogram);
    metric.label = std::move(labels);
    auto& histogram = metric.histogram;
    histogram.sample_sum = source.sum_seconds();
    for (int bucket = 0; bucket < source.counts_size(); ++bucket) {
      histogram.sample_count += source.counts(bucket);
      histogram.bucket.push_back(
          {histogram.sample_count, bucket < source.upper_bounds_seconds_size()
                                       ? source.upper_bounds_seconds(bucket)
                                       : std::numeric_limits<double>::infinity()});
    }
  }

  std::string Serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& AddMetric(const std::string& name, const std::string& help,
                                      MetricType type) {
    const std::string full_name = "flashvec_" + name;
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {full_name, help, type, {}});
    return family->metric.emplace_back();
  }

  std::vector<prometheus::MetricFamily> families_;
};

void AddIndexQueryMetrics(const v1::QueryStats& stats, MetricSet& metrics) {
  const auto& answer_counts = stats.answer_latency().counts();
  const uint64_t answered_count = std::reduce(answer_counts.begin(), answer_counts.end());
  // rate() misses the first increase of a series that did not exist before.
  std::map<std::string, uint64_t> counts_by_code = {
      {"OK", answered_count},  {"DEADLINE_EXCEEDED", 0}, {"FAILED_PRECONDITION", 0},
      {"INVALID_ARGUMENT", 0}, {"NOT_FOUND", 0},         {"RESOURCE_EXHAUSTED", 0},
      {"UNAVAILABLE", 0}};
  for (const auto& [code, count] : stats.refused_counts()) counts_by_code[code] = count;
  const Labels labels = {{"index", stats.index()},
                         {"model_tag", stats.model_tag()},
                         {"priority", stats.is_batch() ? "batch" : "interactive"}};
  for (const auto& [code, count] : counts_by_code) {
    Labels code_labels = labels;
    code_labels.push_back({"code", code});
    metrics.AddValue("queries_total", "Queries from clients, by status code.", count,
                     std::move(code_labels));
  }
  metrics.AddHistogram("answer_latency_seconds", "Time from arrival to answer.",
                       stats.answer_latency(), labels);
}

void AddQueryMetrics(const v1::NodeStats& stats, MetricSet& metrics) {
  for (const v1::QueryStats& queries : stats.queries()) AddIndexQueryMetrics(queries, metrics);
  for (const auto& [event, count] : stats.event_counts()) {
    metrics.AddValue("events_total", "Events on the query path.", count, {{"event", event}});
  }
  for (const v1::RecallAudit& audit : stats.recall_audits()) {
    const Labels labels = {{"index", audit.index()}, {"model_tag", audit.model_tag()}};
    metrics.AddValue("audit_failed", "1 if the latest recall audit could not run.",
                     !audit.error().empty(), labels);
    if (audit.query_count() == 0) continue;
    metrics.AddValue("audited_recall", "Mean recall of a sample of the cluster's recent answers.",
                     audit.recall_mean(), labels);
    metrics.AddValue("audited_queries", "The size of that sample.", audit.query_count(), labels);
    if (!audit.has_written_row_recall()) continue;
    metrics.AddValue("audited_written_row_recall",
                     "Its recall among the rows that await compaction.", audit.written_row_recall(),
                     labels);
  }
}

void AddDriveMetrics(const v1::DriveStats& drive, const Labels& labels, MetricSet& metrics) {
  metrics.AddValue("drive_reads_total", "Reads by queries.", drive.read_count(), labels);
  metrics.AddValue("drive_read_bytes_total", "Bytes read by queries.", drive.bytes_read(), labels);
  metrics.AddValue("drive_written_bytes_total", "Bytes written.", drive.bytes_written(), labels);
  metrics.AddValue("drive_busy_seconds_total", "Its rate is the drive's utilization.",
                   drive.busy_seconds(), labels);
  metrics.AddValue("drive_failed", "1 if the drive is out of service.", drive.failed(), labels);
  metrics.AddValue("drive_allocated_bytes", "Space of loaded shards.", drive.allocated_bytes(),
                   labels);
  metrics.AddValue("drive_allocated_extents", "Contiguous ranges of that space.",
                   drive.allocated_extent_count(), labels);
}

void AddWriteMetrics(const v1::NodeStats& stats, MetricSet& metrics) {
  metrics.AddValue("write_memory_bytes",
                   "Used or reserved RAM of the writes that await compaction.",
                   stats.write_memory_bytes());
  metrics.AddValue("write_memory_budget_bytes", "At this RAM, further writes are refused.",
                   stats.write_memory_budget_bytes());
  uint64_t max_lag = 0;
  for (const v1::VersionWriteStats& writes : stats.version_writes()) {
    max_lag = std::max(max_lag, writes.head_revision() - writes.applied_revision());
  }
  metrics.AddValue("write_lag_revisions", "The most known revisions that a version lacks.",
                   max_lag);
  metrics.AddValue("write_stale_versions", "Versions that may be over 10 s behind their write log.",
                   std::ranges::count_if(stats.version_writes(), &v1::VersionWriteStats::is_stale));
}

void AddProcessMetrics(const Security& security, MetricSet& metrics) {
  for (const auto& [option_name, expiry_time] : ListCertificateExpiries(security)) {
    metrics.AddValue("certificate_expiry_timestamp_seconds", "When a loaded TLS file expires.",
                     absl::ToUnixSeconds(expiry_time), {{"file", std::string(option_name)}});
  }
  metrics.AddValue("resident_bytes", "Resident memory.", GetResidentBytes());
  metrics.AddValue("heap_allocated_bytes", "Allocated and not freed.", GetHeapAllocatedBytes());
}

// Has a series for every state, also for those that no member is in.
template <typename Member>
void AddStateCounts(const std::string& name, const std::string& help,
                    const google::protobuf::RepeatedPtrField<Member>& members, MetricSet& metrics) {
  using State = decltype(Member().state());
  const auto& type = *google::protobuf::GetEnumDescriptor<State>();
  for (int index = 1; index < type.value_count(); ++index) {
    const auto state = static_cast<State>(type.value(index)->number());
    metrics.AddValue(name, help, std::ranges::count(members, state, &Member::state),
                     {{"state", GetEnumName(state)}});
  }
}

void AddServedVersionMetrics(const std::string& index, const v1::VersionInfo& version,
                             int min_replica_count, MetricSet& metrics) {
  const v1::VersionSummary& summary = version.summary();
  const Labels labels = {{"index", index}, {"model_tag", summary.model_tag()}};
  metrics.AddValue("served_version", "The version that queries reach.", version.version(), labels);
  metrics.AddValue("served_version_timestamp_seconds", "When its input was first indexed.",
                   summary.creation_unix_seconds(), labels);
  metrics.AddValue("served_vectors", "Vectors in that version.", summary.vector_count(), labels);
  metrics.AddValue("recall_target", "The promised mean recall.", summary.recall().target(), labels);
  const auto& shards = version.shards();
  metrics.AddValue("shards_unavailable", "Shards without a ready replica.",
                   std::ranges::count(shards, 0, &v1::ShardInfo::ready_nodes_size), labels);
  const auto lacks_replicas = [&](const v1::ShardInfo& shard) {
    return shard.ready_nodes_size() < std::max(shard.assigned_nodes_size(), min_replica_count);
  };
  metrics.AddValue("shards_degraded", "Shards with fewer ready than assigned or required replicas.",
                   std::ranges::count_if(shards, lacks_replicas), labels);
}

// Each is the maximum over the loaded versions.
void AddWriteMetrics(const v1::IndexInfo& index, const Labels& labels, MetricSet& metrics) {
  double lag_seconds = 0;
  uint64_t changed_row_count = 0;
  bool is_compacting = false;
  bool has_failed = false;
  for (const v1::VersionInfo& version : index.versions()) {
    const v1::VersionWriteInfo& writes = version.writes();
    if (version.state() == v1::VERSION_STATE_LOADING) continue;
    lag_seconds = std::max(lag_seconds, writes.lag_seconds());
    changed_row_count = std::max(changed_row_count, writes.changed_row_count());
    is_compacting |= writes.compaction_version() != 0;
    has_failed |= !writes.compaction_error().empty();
  }
  metrics.AddValue("write_revision", "The revision of the last write.", index.revision(), labels);
  metrics.AddValue("write_lag_seconds", "The age of the oldest write that a node lacks.",
                   lag_seconds, labels);
  metrics.AddValue("changed_rows", "Rows whose writes await compaction.", changed_row_count,
                   labels);
  metrics.AddValue("compaction_running", "1 while a version is being compacted.", is_compacting,
                   labels);
  metrics.AddValue("compaction_failed", "1 if the last compaction of a loaded version failed.",
                   has_failed, labels);
}

void AddIndexMetrics(const v1::IndexInfo& index, int min_replica_count, MetricSet& metrics) {
  const Labels labels = {{"index", index.name()}};
  metrics.AddValue("publication_held", "1 from a rollback until the release.",
                   index.is_publication_held(), labels);
  metrics.AddValue("denied_ids", "The size of the denylist.", index.denied_id_count(), labels);
  AddWriteMetrics(index, labels, metrics);
  for (const v1::VersionInfo& version : index.versions()) {
    if (version.state() == v1::VERSION_STATE_SERVING) {
      AddServedVersionMetrics(index.name(), version, min_replica_count, metrics);
    }
  }
}

// A failure no longer counts after `drop`, or once the refused version has been published.
bool HasFailed(const v1::BuildInfo& build, const v1::ClusterStatus& status) {
  if (build.error_code() == 0 || build.state() == v1::BUILD_STATE_CANCELLED) return false;
  const auto index = std::ranges::find(status.indexes(), build.index(), &v1::IndexInfo::name);
  if (index == status.indexes().end() || build.version() <= index->last_dropped_version()) {
    return false;
  }
  // Times are whole seconds, and the previous build may have ended in the second of this start.
  const int64_t min_creation_seconds =
      build.start_unix_seconds() + (build.elapsed_seconds() >= 2 ? 1 : 0);
  return std::ranges::none_of(index->versions(), [&](const v1::VersionInfo& version) {
    if (version.state() != v1::VERSION_STATE_SERVING ||
        version.summary().model_tag() != build.model_tag()) {
      return false;
    }
    // A recalibration of the refused version keeps its creation time.
    return version.version() == build.version() ||
           (build.state() == v1::BUILD_STATE_STORED && version.version() > build.version() &&
            version.summary().creation_unix_seconds() >= min_creation_seconds);
  });
}

void AddBuildMetrics(const v1::ListBuildsResponse& builds, const v1::ClusterStatus& status,
                     MetricSet& metrics) {
  std::map<std::pair<std::string, std::string>, const v1::BuildInfo*> newest_builds;
  // A recalibration, reshard or rebuild has no input, and does not replace a failed build's data.
  std::map<std::pair<std::string, std::string>, bool> has_input_build_failed;
  for (const v1::BuildInfo& build : builds.builds()) {
    if (build.compacted_version() != 0) continue;
    newest_builds[{build.index(), build.model_tag()}] = &build;
    if (build.input().empty()) continue;
    has_input_build_failed[{build.index(), build.model_tag()}] = HasFailed(build, status);
  }
  for (const auto& [key, build] : newest_builds) {
    const Labels labels = {{"index", key.first}, {"model_tag", key.second}};
    const bool has_ended = build->state() >= v1::BUILD_STATE_PUBLISHED;
    metrics.AddValue("build_running", "1 until the newest build ends.", !has_ended, labels);
    metrics.AddValue("build_failed",
                     "1 if it, or the newest build of an input, failed or was refused.",
                     HasFailed(*build, status) || has_input_build_failed[key], labels);
    metrics.AddValue("build_progress_ratio", "From 0 to 1.", build->progress(), labels);
    metrics.AddValue("build_elapsed_seconds", "Its duration.", build->elapsed_seconds(), labels);
    metrics.AddValue("build_cpu_seconds", "Its worker CPU time.", build->cpu_seconds(), labels);
  }
}

}  // namespace

std::string FormatNodeMetrics(const v1::NodeStats& stats, const Security& security) {
  MetricSet metrics;
  metrics.AddValue("cpu_seconds_total", "User plus system time.", stats.cpu_seconds());
  metrics.AddValue("serving_threads", "Event loops.", stats.thread_count());
  AddProcessMetrics(security, metrics);
  AddQueryMetrics(stats, metrics);
  AddWriteMetrics(stats, metrics);
  for (int index = 0; index < stats.drives_size(); ++index) {
    AddDriveMetrics(stats.drives(index), {{"drive", absl::StrCat(index)}}, metrics);
  }
  return metrics.Serialize();
}

std::string FormatControllerMetrics(const ControllerSnapshot& snapshot, const Security& security) {
  MetricSet metrics;
  AddProcessMetrics(security, metrics);
  AddStateCounts("nodes", "Nodes by state.", snapshot.status.nodes(), metrics);
  AddStateCounts("workers", "Build workers by state.", snapshot.workers.workers(), metrics);
  for (const v1::NodeInfo& node : snapshot.status.nodes()) {
    const Labels labels = {{"node", node.id()}};
    metrics.AddValue("node_capacity_bytes", "Drive space.", node.drive_capacity_bytes(), labels);
    metrics.AddValue("node_assigned_bytes", "Drive space of the assigned replicas.",
                     node.drive_assigned_bytes(), labels);
  }
  for (const v1::IndexInfo& index : snapshot.status.indexes()) {
    AddIndexMetrics(index, snapshot.min_replica_count, metrics);
  }
  AddBuildMetrics(snapshot.builds, snapshot.status, metrics);
  return metrics.Serialize();
}

}  // namespace flashvec
