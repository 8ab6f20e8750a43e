#include "build/testing/build_fixture.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include <absl/strings/str_cat.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/value_groups.h"
#include "index/encoding/list_format.h"
#include "index/query/probe_model.h"
#include "index/routing/group_block.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"

namespace flashvec {
namespace {

void ClearLocation(pb::ObjectRef& ref) {
  ref.clear_key();
  ref.clear_offset();
}

// An attribute's group of value lists has one list even if no row of the partition has a value that
// needs it. Returns the indices of the lists that are alone in such a group.
std::vector<uint32_t> FindPlaceholderLists(ObjectStore& store, const pb::VersionManifest& manifest,
                                           uint32_t partition) {
  std::vector<std::string> blocks = ReadGroupBlocks(store, manifest, partition).value();
  std::vector<uint32_t> indices;
  if (blocks.empty()) return indices;
  if (manifest.codec().has_precise_list_encoding()) blocks.pop_back();
  const auto group_count = CountValueGroups(manifest.codec().attributes());
  for (const std::string& bytes : std::span(blocks).last(group_count)) {
    const GroupBlock group = GroupBlock::Parse(manifest.dimension(), bytes).value();
    if (group.list_count() == 1) indices.push_back(group.first_list().index);
  }
  return indices;
}

}  // namespace

std::vector<uint64_t> MakeRowIndices(size_t count) {
  std::vector<uint64_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

BuildFixture::BuildFixture()
    : store_(ObjectStore::Open({.uri = GetPath("store"), .create_directory = true}).value()) {}

pb::BuildSpec BuildFixture::MakeSpec(Metric metric, MatrixView vectors,
                                     std::span<const uint64_t> ids) {
  pb::BuildSpec spec =
      WriteBuildInput(GetPath(absl::StrCat("input", input_count_++)), metric, vectors, ids);
  spec.set_encoding(kRawEncoding);
  spec.mutable_promise()->set_max_k(10);
  spec.set_partition_vector_count(500);
  return spec;
}

absl::StatusOr<LocalBuild> BuildFixture::Build(const pb::BuildSpec& spec,
                                               const LocalBuildOptions& options) {
  return RunLocalBuild(spec, *store_, options);
}

std::vector<uint64_t> BuildFixture::ReadPrimaryIds(const pb::VersionManifest& manifest) {
  const Codec codec = Codec::FromProto(manifest.codec()).value();
  std::vector<uint64_t> ids;
  for (uint32_t index = 0; const pb::PartitionManifest& partition : manifest.partitions()) {
    const std::vector<uint32_t> placeholders = FindPlaceholderLists(*store_, manifest, index++);
    const std::string lists = ReadObjectRef(*store_, partition.lists()).value();
    for (size_t offset = 0; offset < lists.size(); offset += codec.list_bytes()) {
      const ListIds list =
          DecodeListIds(codec, std::span(lists).subspan(offset, codec.list_bytes()));
      // Only a compaction can remove all entries of a list.
      EXPECT_TRUE(!list.ids.empty() || manifest.has_list_training() ||
                  std::ranges::count(placeholders, offset / codec.list_bytes()) > 0);
      std::ranges::copy(list.primaries(), std::back_inserter(ids));
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::string BuildFixture::DescribeContents(pb::VersionManifest manifest) {
  manifest.clear_source();
  manifest.clear_snapshot();
  // Like the snapshot, it records whether the ids were explicit.
  manifest.clear_row_sample();
  manifest.clear_has_explicit_ids();
  manifest.clear_trained_queries();
  manifest.clear_query_sample();
  manifest.clear_build_options();
  manifest.mutable_partition_tree()->clear_key();
  manifest.mutable_partition_tree()->clear_offset();
  manifest.mutable_stored_rows()->clear_snapshot();
  manifest.mutable_stored_rows()->clear_object_keys();
  for (pb::IdBucket& bucket : *manifest.mutable_id_index()->mutable_buckets()) {
    bucket.mutable_pages()->mutable_lists()->clear_key();
  }
  ClearLocation(*manifest.mutable_router());
  ClearLocation(*manifest.mutable_router_directory());
  ClearLocation(*manifest.mutable_partition_graph());
  for (pb::PartitionManifest& partition : *manifest.mutable_partitions()) {
    ClearLocation(*partition.mutable_lists());
    ClearLocation(*partition.mutable_group_blocks());
  }
  return manifest.DebugString();
}

std::vector<LocalAnswer> BuildFixture::Search(const pb::VersionManifest& manifest,
                                              MatrixView queries, size_t k) {
  const auto source = StoreIndexSource::Open(*store_, manifest).value();
  const ProbeModel model = ProbeModel::FromProto(manifest.probe_model()).value();
  LocalSearcher searcher = source->CreateSearcher();
  std::vector<LocalAnswer> answers;
  answers.reserve(queries.row_count());
  for (size_t row = 0; row < queries.row_count(); ++row) {
    answers.push_back(searcher.Search(model, {.vector = queries.row(row), .k = k}).value());
  }
  return answers;
}

}  // namespace flashvec
