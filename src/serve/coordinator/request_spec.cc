#include "serve/coordinator/request_spec.h"

#include <algorithm>
#include <string>
#include <string_view>

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/group_counter.h"
#include "rpc/query_vectors.h"
#include "serve/coordinator/written_rows.h"
#include "serve/delta/version_delta.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<uint32_t> FindColumnIndex(const pb::VersionManifest& manifest,
                                         std::string_view parameter, std::string_view name) {
  const AttributeColumns& columns = manifest.codec().attributes();
  const auto column = std::ranges::find(columns, name, &pb::AttributeColumn::name);
  if (column != columns.end()) return column - columns.begin();
  const auto append_name = [](std::string* text, const pb::AttributeColumn& other) {
    text->append(other.name());
  };
  return absl::InvalidArgumentError(
      absl::StrFormat("%s names the attribute \"%s\"; index \"%s\" has %s", parameter,
                      absl::CHexEscape(name.substr(0, kMaxNameLength)), manifest.index(),
                      columns.empty() ? "none" : absl::StrJoin(columns, ", ", append_name)));
}

// An upper bound of the rows that the cap leaves. Without it, a search for a larger k would read
// every list.
uint64_t GetMaxCappedRowCount(const Query& query) {
  const uint32_t column_index = query.attribute_columns.front();
  const pb::AttributeColumn& column =
      query.pinned.data().codec().ToProto().attributes(static_cast<int>(column_index));
  const DeltaSnapshot* delta = query.pinned.delta.get();
  const uint64_t group_count =
      delta != nullptr ? delta->max_group_counts[column_index] : GetMaxGroupCount(column);
  return group_count * query.request.max_per_group();
}

// See RequestSpec. Ranking more rows is cheaper than another round, unless the built rows may have
// too few groups.
size_t GetMaxCappedCount(const Query& query) {
  constexpr size_t kMaxCountWithFewGroups = 256;
  const v1::SearchRequest& request = query.request;
  // `k_per_vector` precedes the cap, and bounds the depth.
  if (request.max_per_group() == 0 || request.k_per_vector() > 0 || !query.may_be_partial) {
    return SIZE_MAX;
  }
  uint64_t group_count = query.pinned.data()
                             .codec()
                             .ToProto()
                             .attributes(static_cast<int>(query.attribute_columns.front()))
                             .max_code();
  for (const v1::FilterCondition& condition : request.filter().conditions()) {
    if (condition.attribute() == request.group_by() &&
        (condition.op() == v1::FILTER_OPERATOR_EQ || condition.op() == v1::FILTER_OPERATOR_IN)) {
      group_count = std::min<uint64_t>(group_count, condition.values_size());
    }
  }
  const bool has_few_groups = group_count <= 2 * request.k() / request.max_per_group();
  return has_few_groups ? kMaxCountWithFewGroups : kMaxCappedDepth / 2;
}

}  // namespace

absl::StatusOr<std::vector<uint32_t>> FindAttributeColumns(const pb::VersionManifest& manifest,
                                                           const v1::SearchRequest& request) {
  std::vector<uint32_t> indices;
  for (const std::string& name : request.return_attributes()) {
    ASSIGN_OR_RETURN(const uint32_t index, FindColumnIndex(manifest, "return_attributes", name));
    if (absl::c_contains(indices, index)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("return_attributes names the attribute \"%s\" twice", name));
    }
    indices.push_back(index);
  }
  if (request.group_by().empty()) return indices;
  ASSIGN_OR_RETURN(const uint32_t index, FindColumnIndex(manifest, "group_by", request.group_by()));
  if (IsListColumn(manifest.codec().attributes(static_cast<int>(index)))) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "group_by names the list attribute \"%s\"; expected an attribute with one value per row",
        request.group_by()));
  }
  indices.insert(indices.begin(), index);
  return indices;
}

RequestSpec CreateRequestSpec(const Query& query) {
  const v1::SearchRequest& request = query.request;
  const Denylist* denylist = query.pinned.index->denylist.get();
  const uint64_t max_row_count =
      request.max_per_group() > 0 ? GetMaxCappedRowCount(query) : UINT64_MAX;
  const auto is_shard_local = [version = query.pinned.version](uint32_t shard) {
    return version->shards[shard].local != nullptr;
  };
  return {
      .query = {.vector = request.query(),
                .k = std::min<uint64_t>(request.k(), max_row_count) - query.full_groups.row_count(),
                .exclude_ids = request.exclude_ids(),
                .denied_count = denylist->size(),
                .is_denied = [denylist](uint64_t id) { return denylist->Contains(id); },
                .is_shard_local = is_shard_local,
                .filter = query.filter.get(),
                .writes = GetWriteEffects(query),
                .attribute_columns = query.attribute_columns,
                .request_vectors = query.GetRequestVectors()},
      .vector_count = GetVectorCount(request),
      .k_per_vector = request.k_per_vector(),
      .max_per_group = request.max_per_group(),
      .max_capped_count = GetMaxCappedCount(query)};
}

}  // namespace flashvec
