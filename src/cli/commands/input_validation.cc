#include "cli/commands/input_validation.h"

#include <algorithm>
#include <regex>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "bench/row_writer.h"
#include "rpc/write_limits.h"
#include "util/status_macros.h"
#include "writelog/write_validation.h"

namespace flashvec {
namespace {

// Replaces the row of a call, with which the error of a node starts, by that of its file.
absl::Status LocateError(const absl::Status& status, const WriteInput& input, uint64_t first_row) {
  static const std::regex kRowPrefix(R"(^row (\d+), )");
  const std::string message(status.message());
  std::smatch match;
  if (!std::regex_search(message, match, kRowPrefix)) return status;
  return {status.code(), absl::StrCat(input.DescribeRow(first_row + std::stoull(match.str(1))),
                                      ": ", match.suffix().str())};
}

// Makes the strings of `rows` count toward the limit of distinct strings in the later calls.
void AddStrings(std::span<const std::string> attribute_names, const VectorBatch& rows,
                pb::VersionManifest& manifest) {
  std::vector<std::vector<std::string_view>> strings(attribute_names.size());
  for (std::string_view tuple : rows.attribute_tuples) {
    for (std::vector<std::string_view>& column_strings : strings) {
      VisitScalarKeys(ConsumeKey(tuple), [&](std::string_view key) {
        if (GetKeyType(key) == KeyType::kString) column_strings.push_back(key);
      });
    }
  }
  for (pb::AttributeColumn& column : *manifest.mutable_codec()->mutable_attributes()) {
    const auto name = std::ranges::find(attribute_names, column.name());
    if (name == attribute_names.end()) continue;
    std::vector<std::string_view>& new_keys = strings[name - attribute_names.begin()];
    auto& keys = *column.mutable_keys();
    std::erase_if(new_keys, [&](std::string_view key) {
      return std::binary_search(keys.begin(), keys.end(), key);
    });
    if (new_keys.empty()) continue;
    std::ranges::sort(new_keys);
    new_keys.erase(std::ranges::unique(new_keys).begin(), new_keys.end());
    for (const std::string_view key : new_keys) column.add_keys(key);
    std::inplace_merge(keys.begin(), keys.end() - std::ssize(new_keys), keys.end());
  }
}

// Each element of `rows_by_id` is an id and its row.
absl::Status CheckIdsAreDistinct(std::vector<std::pair<uint64_t, uint64_t>> rows_by_id,
                                 bool has_signed_ids, const WriteInput& input) {
  std::ranges::sort(rows_by_id);
  const auto repeated =
      std::ranges::adjacent_find(rows_by_id, {}, [](const auto& entry) { return entry.first; });
  if (repeated == rows_by_id.end()) return absl::OkStatus();
  const uint64_t id = repeated->first;
  return absl::InvalidArgumentError(
      absl::StrFormat("%s: id %s is repeated from %s", input.DescribeRow(repeated[1].second),
                      has_signed_ids ? absl::StrCat(static_cast<int64_t>(id)) : absl::StrCat(id),
                      input.DescribeRow(repeated->second)));
}

}  // namespace

absl::Status ValidateWriteInput(pb::WriteKind kind, pb::IndexSchema schema, WriteInput& input) {
  pb::VersionManifest& manifest = *schema.mutable_manifest();
  const v1::VersionSummary& summary = schema.pending();
  WriteSchema pending_schema = {summary.model_tag(), summary.metric(), summary.dimension()};
  for (const v1::AttributeSchema& attribute : summary.attributes()) {
    pending_schema.attributes.push_back({attribute.name(), attribute.type()});
  }
  const PendingTarget pending = {&pending_schema, schema.is_tag_pending()};
  std::vector<std::pair<uint64_t, uint64_t>> rows_by_id;
  IdRange id_range;
  absl::Status first_error;
  while (rows_by_id.size() < input.row_count() && first_error.ok()) {
    const uint64_t first_row = rows_by_id.size();
    ASSIGN_OR_RETURN(const VectorBatch rows, input.ReadRows(kMaxWriteRowCount));
    for (const uint64_t id : rows.ids) rows_by_id.emplace_back(id, rows_by_id.size());
    id_range.AddRange(rows.id_range);
    ASSIGN_OR_RETURN(v1::WriteRequest request, ConvertRowsToRequest(input.attribute_names(), rows));
    request.set_index(manifest.index());
    first_error =
        LocateError(CreateAppendRequest(kind, std::move(request), manifest, pending).status(),
                    input, first_row);
    AddStrings(input.attribute_names(), rows, manifest);
  }
  input.SeekToStart();
  RETURN_IF_ERROR(id_range.CheckFitsOneType());
  // This error precedes that of a node, because it names the files of both rows.
  RETURN_IF_ERROR(CheckIdsAreDistinct(std::move(rows_by_id), id_range.min_id < 0, input));
  return first_error;
}

}  // namespace flashvec
