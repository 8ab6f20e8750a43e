#include "build/stages/draft_manifest.h"
#include "build/space/export_space.h"

#include <algorithm>
#include <array>
#include <ranges>

#include <absl/strings/str_cat.h>

#include "build/stages/id_index.h"
#include "build/stages/merge_writes.h"
#include "build/stages/stage_products.h"
#include "build/task/stored_rows.h"
#include "build/verification/list_audit.h"
#include "build/verification/multiset_digest.h"
#include "build/writes/written_ids.h"
#include "index/routing/shard_map.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The groups that hold about 95% of a query's results predict best what skipping a shard loses.
constexpr uint32_t kMinHomeGroupCount = 48;
constexpr uint32_t kResultsPerHomeGroup = 64;

absl::Status AddPartitions(BuildHistory& history, pb::VersionManifest& manifest) {
  ASSIGN_OR_RETURN(const StageOutput* pack, history.GetOutput(pb::STAGE_PACK));
  manifest.set_list_set_id(pack->summaries[0].list_set_id());
  const auto get_partitions = [](const pb::TaskSummary& task) -> auto& {
    return task.partitions();
  };
  for (const pb::PartitionSummary& summary :
       pack->summaries | std::views::transform(get_partitions) | std::views::join) {
    pb::PartitionManifest& partition = *manifest.add_partitions();
    partition.set_list_count(summary.list_count());
    partition.set_primary_count(summary.primary_count());
    partition.set_entry_count(summary.entry_count());
    ASSIGN_OR_RETURN(
        *partition.mutable_lists(),
        history.reader().FindObjectRef(pack->blobs, pb::BLOB_LISTS, summary.partition()));
    ASSIGN_OR_RETURN(
        *partition.mutable_group_blocks(),
        history.reader().FindObjectRef(pack->blobs, pb::BLOB_GROUP_BLOCKS, summary.partition()));
  }
  return absl::OkStatus();
}

void AddInputSource(const pb::BuildSpec& spec, pb::InputSource& source) {
  *source.mutable_inputs() = spec.inputs();
  source.set_ids_file(spec.ids_file());
  source.set_embedding_column(spec.embedding_column());
  source.set_id_column(spec.id_column());
  *source.mutable_input_options() = spec.input_options();
}

void AddListOptions(const pb::BuildSpec& spec, pb::BuildOptions& options) {
  options.set_encoding(spec.encoding());
  options.set_copies(spec.copies());
  options.set_omit_precise_lists(spec.omit_precise_lists());
  options.set_list_bytes(spec.list_bytes());
  options.set_bits_per_dimension(spec.bits_per_dimension());
  options.set_partition_vector_count(spec.partition_vector_count());
  options.set_worker_memory_bytes(spec.worker_memory_bytes());
}

void SetShardOptions(const pb::BuildSpec& spec, pb::BuildOptions& options) {
  options.set_shard_count(spec.node_count() > 0 ? 0 : spec.shard_count());
  options.set_shard_overlap(spec.shard_overlap());
  options.clear_home_skipped_share();
  if (spec.has_home_skipped_share()) options.set_home_skipped_share(spec.home_skipped_share());
}

absl::Status AddStoredRows(BuildHistory& history, const pb::Snapshot& input, pb::StoredRows& rows) {
  ASSIGN_OR_RETURN(const BlobSet* blobs, GetStoredRowBlobs(history));
  const pb::Snapshot snapshot =
      DescribeStoredRows(input, blobs->Find(pb::BLOB_STORED_ROWS), history.reader());
  for (const pb::SnapshotFile& file : snapshot.files()) rows.add_object_keys(file.file().uri());
  ASSIGN_OR_RETURN(*rows.mutable_snapshot(), history.WritePlanMessage("stored-rows", snapshot));
  return absl::OkStatus();
}

// The digests of the result are those of the primaries and the rows that the verify stage read
// back.
absl::StatusOr<pb::VersionManifest> DescribeVerifiedLists(BuildHistory& history) {
  const BlobReader& reader = history.reader();
  pb::VersionManifest manifest;
  manifest.set_metric(history.spec().metric());
  manifest.set_dimension(history.layout().dimension());
  manifest.set_vector_count(history.layout().vector_count());
  AddInputSource(history.spec(), *manifest.mutable_source());
  AddListOptions(history.spec(), *manifest.mutable_build_options());

  RETURN_IF_ERROR(SetRowSample(history, manifest));
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  for (const pb::Blob& hashes : pin->blobs.Find(pb::BLOB_TRAINED_QUERIES)) {
    // The check of the space may have discarded the live sample.
    if (history.layout().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) break;
    RETURN_IF_ERROR(reader.Read(hashes).status());
    *manifest.mutable_trained_queries() = reader.GetObjectRef(hashes);
  }
  ASSIGN_OR_RETURN(const pb::Blob snapshot, GetSnapshotBlob(history));
  *manifest.mutable_snapshot() = reader.GetObjectRef(snapshot);
  ASSIGN_OR_RETURN(const auto input, reader.ReadMessage<pb::Snapshot>(snapshot));
  ASSIGN_OR_RETURN(const bool has_signed_ids, HasSignedIds(history));
  manifest.set_has_signed_ids(has_signed_ids);
  manifest.set_base_revision(history.spec().base_revision());
  manifest.set_has_explicit_ids(input.has_ids());
  // The input may have lacked an inherited column.
  if (history.spec().inherits_embedding_column()) {
    manifest.mutable_source()->set_embedding_column(input.embedding_column());
  }
  manifest.mutable_source()->set_inferred_embedding_column(input.inferred_embedding_column());
  // In the served space, the ids are the same key under another name, and later files may have a
  // surrogate key "id" beside the inherited column.
  const bool keeps_space =
      history.spec().has_space_manifest() && !history.spec().allow_space_change();
  if (history.spec().inherits_id_column() && !keeps_space) {
    manifest.mutable_source()->set_id_column(input.id_column());
  }
  if (input.has_has_unused_id_column()) {
    manifest.mutable_source()->set_has_unused_id_column(input.has_unused_id_column());
  }
  RETURN_IF_ERROR(SetVerifiedLists(history, input, manifest));
  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  ASSIGN_OR_RETURN(*manifest.mutable_partition_graph(),
                   reader.FindObjectRef(verify->blobs, pb::BLOB_PARTITION_GRAPH));
  ASSIGN_OR_RETURN(const PartitionTreeBlob tree, GetTreeBlob(history));
  *manifest.mutable_partition_tree() = reader.GetObjectRef(tree.blob);
  return manifest;
}

// Skipping groups limits the recall that any list count can reach, so each calibration after a
// failed one skips less, and the last attempt at one precision skips nothing.
constexpr std::array<double, kMaxCalibrationAttempts> kSkippedSharesOfMissRate = {0.5, 0.25, 0.0};

absl::StatusOr<double> ChooseSkippedShare(const BuildHistory& history) {
  ASSIGN_OR_RETURN(const size_t attempt, history.CountFailedCalibrations());
  return kSkippedSharesOfMissRate[std::min(attempt, kMaxCalibrationAttempts - 1)] *
         std::min(1 - history.spec().promise().target(), 0.1);
}

absl::Status SetDesignedShards(BuildHistory& history, pb::VersionManifest& manifest) {
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_SHARD));
  ASSIGN_OR_RETURN(const pb::Blob cut_blob, output->blobs.FindUnique(pb::BLOB_SHARDS));
  ASSIGN_OR_RETURN(const auto cut, history.reader().ReadMessage<pb::ShardCut>(cut_blob));
  SetShardOptions(history.spec(), *manifest.mutable_build_options());
  *manifest.mutable_shards() = cut.shards();
  manifest.set_home_table(cut.home_table());
  ASSIGN_OR_RETURN(const double skipped_share, ChooseSkippedShare(history));
  manifest.set_home_skipped_share(skipped_share);
  // This share is of all candidate groups, most of which have no list that the query reads, and
  // other copies of whose rows are often in lists that it does read; see journal/shard-fan-out.md.
  manifest.set_max_skipped_share(2 * skipped_share);
  manifest.set_home_group_count(
      std::max(kMinHomeGroupCount, history.spec().promise().max_k() / kResultsPerHomeGroup));
  if (manifest.has_id_index()) ChooseIdIndexLocation(history.spec(), manifest);
  return absl::OkStatus();
}

// Sums the digests of the tasks that read the stored rows back; see AddRemainingVerifyTasks.
absl::Status SetRowDigest(BuildHistory& history, pb::StoredRows& stored_rows) {
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_SHARD));
  for (const pb::TaskSummary& summary : output->summaries) {
    MergeDigest(summary.row_digest(), *stored_rows.mutable_row_digest());
  }
  return absl::OkStatus();
}

}  // namespace

void SetVersionIdentity(const pb::BuildSpec& spec, pb::VersionManifest& manifest) {
  manifest.set_format_version(kFormatVersion);
  manifest.set_index(spec.index());
  manifest.set_version(spec.version());
  manifest.set_model_tag(spec.model_tag());
  manifest.set_request_id(spec.request_id());
}

absl::Status SetRowSample(BuildHistory& history, pb::VersionManifest& manifest) {
  const BlobReader& reader = history.reader();
  ASSIGN_OR_RETURN(const StageOutput* space, history.GetOutput(pb::STAGE_CHECK_SPACE));
  ASSIGN_OR_RETURN(const pb::Blob row_sample, space->blobs.FindUnique(pb::BLOB_ROW_SAMPLE));
  // No task reads it, so only this read gets a damaged one recomputed.
  RETURN_IF_ERROR(reader.Read(row_sample).status());
  *manifest.mutable_row_sample() = reader.GetObjectRef(row_sample);
  manifest.set_space_version(space->summaries[0].space_version());
  if (!history.spec().has_rebuilt_manifest()) {
    const pb::BuildLayout& layout = space->summaries[0].layout();
    manifest.set_space_id(layout.space_id());
    const std::vector<uint64_t> joined_ids = ListJoinedSpaceIds(history.spec(), layout);
    manifest.mutable_joined_space_ids()->Assign(joined_ids.begin(), joined_ids.end());
    manifest.set_export_revision(history.spec().input_revision());
    if (history.spec().is_input_revision_unknown()) {
      ASSIGN_OR_RETURN(*manifest.mutable_unknown_revision(), DescribeUnknownRevision(history));
    }
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const auto base,
                   ReadManifest(history.store(), history.spec().rebuilt_manifest()));
  manifest.set_space_id(base.space_id());
  *manifest.mutable_joined_space_ids() = base.joined_space_ids();
  manifest.set_export_revision(base.has_export_revision() ? base.export_revision()
                                                          : base.base_revision());
  if (base.has_unknown_revision()) *manifest.mutable_unknown_revision() = base.unknown_revision();
  return absl::OkStatus();
}

absl::Status SetVerifiedLists(BuildHistory& history, const pb::Snapshot& input,
                              pb::VersionManifest& manifest) {
  const BlobReader& reader = history.reader();
  manifest.clear_partitions();
  manifest.clear_stored_rows();
  RETURN_IF_ERROR(AddPartitions(history, manifest));
  RETURN_IF_ERROR(SetWrittenIds(history, manifest));
  RETURN_IF_ERROR(AddStoredRows(history, input, *manifest.mutable_stored_rows()));
  ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history));
  ASSIGN_OR_RETURN(*manifest.mutable_codec(), reader.ReadMessage<pb::Codec>(codec));

  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  ASSIGN_OR_RETURN(*manifest.mutable_router(),
                   reader.FindObjectRef(verify->blobs, pb::BLOB_ROUTER));
  ASSIGN_OR_RETURN(*manifest.mutable_router_directory(),
                   reader.FindObjectRef(verify->blobs, pb::BLOB_ROUTER_DIRECTORY));
  *manifest.mutable_id_digest() = SumDigests(*verify, &pb::TaskSummary::id_digest);
  return SetIdBuckets(history, manifest);
}

absl::Status CheckSpillCopies(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* verify, history.GetOutput(pb::STAGE_VERIFY));
  const auto sent_rows = SumDigests(*verify, &pb::TaskSummary::sent_row_digest);
  const auto received_rows = SumDigests(*verify, &pb::TaskSummary::received_row_digest);
  if (AreDigestsEqual(sent_rows, received_rows)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the ", received_rows.count(), " spill copies that partitions received are not the ",
      sent_rows.count(), " copies of stored rows that they sent"));
}

absl::StatusOr<pb::VersionManifest> DescribeLists(BuildHistory& history) {
  const pb::BuildSpec& spec = history.spec();
  return spec.has_base_manifest() ? ReadManifest(history.store(), spec.base_manifest())
                                  : DescribeVerifiedLists(history);
}

absl::Status AddPartitionGraph(BuildHistory& history, pb::VersionManifest& manifest) {
  if (manifest.has_partition_graph()) return absl::OkStatus();
  pb::PartitionGraph graph;
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    graph.add_partitions()->set_list_count(partition.list_count());
  }
  ASSIGN_OR_RETURN(*manifest.mutable_partition_graph(),
                   history.WritePlanMessage("partition-graph", graph));
  return absl::OkStatus();
}

absl::StatusOr<pb::VersionManifest> AssembleDraftManifest(BuildHistory& history) {
  const pb::BuildSpec& spec = history.spec();
  ASSIGN_OR_RETURN(pb::VersionManifest manifest, DescribeLists(history));
  if (history.CountStages(pb::STAGE_SHARD) > 0) {
    RETURN_IF_ERROR(SetDesignedShards(history, manifest));
  }
  if (!spec.has_base_manifest()) {
    RETURN_IF_ERROR(SetRowDigest(history, *manifest.mutable_stored_rows()));
  }
  ASSIGN_OR_RETURN(const pb::TaskSummary scan, SumScanSummaries(history));
  if (const absl::Status status = CheckExactlyOnce(manifest.id_digest(), scan.id_digest());
      !status.ok()) {
    return absl::FailedPreconditionError(status.message());
  }
  if (scan.id_digest().count() != manifest.vector_count()) {
    return absl::FailedPreconditionError(absl::StrCat("the build read ", scan.id_digest().count(),
                                                      " rows, but the input snapshot has ",
                                                      manifest.vector_count()));
  }
  if (manifest.has_stored_rows() &&
      !AreDigestsEqual(manifest.stored_rows().row_digest(), scan.row_digest())) {
    return absl::FailedPreconditionError("the stored rows are not the rows of the input snapshot");
  }
  if (MergesWrites(spec)) {
    ASSIGN_OR_RETURN(const pb::MultisetDigest live_rows, GetMergedRowDigest(history));
    if (!AreDigestsEqual(live_rows, scan.row_digest())) {
      return absl::FailedPreconditionError("the scanned rows are not the rows of merge-writes");
    }
  }
  if (!spec.has_base_manifest()) {
    RETURN_IF_ERROR(CheckSpillCopies(history));
    ASSIGN_OR_RETURN(const StageOutput* shard, history.GetOutput(pb::STAGE_SHARD));
    RETURN_IF_ERROR(CheckIdBuckets(history, *shard, manifest));
  }
  SetVersionIdentity(spec, manifest);
  *manifest.mutable_promise() = spec.promise();
  if (spec.has_home_skipped_share()) {
    manifest.set_home_skipped_share(spec.home_skipped_share());
  }
  manifest.clear_probe_model();
  if (manifest.has_list_training()) manifest.mutable_list_training()->set_count_factor(1);
  manifest.clear_recall_report();
  return manifest;
}

}  // namespace flashvec
