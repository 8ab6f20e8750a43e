#include "cli/commands/repeated_write.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "bench/row_writer.h"
#include "flashvec/internal/schema_service.grpc.pb.h"
#include "rpc/write_limits.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "writelog/request_identity.h"

namespace flashvec {
namespace {

// The calls of an earlier run with the same input, up to the first that was not committed.
struct EarlierRun {
  uint64_t input_row_count = 0;
  uint64_t written_row_count = 0;
  // 0 if the earlier run had another input, or if its schema is no longer stored.
  uint64_t call_count = 0;
  uint64_t revision = 0;
  std::vector<std::string> attribute_names;
};

// Returns the revision of the call with `request`, or the errors of pb::SchemaService::FindWrite.
absl::StatusOr<uint64_t> FindCall(const ClusterConnection& cluster, const RepeatedWrite& write,
                                  uint64_t first_row, v1::WriteRequest request) {
  request.set_model_tag(write.model_tag);
  request.set_request_id(FormatCallRequestId(write.request_id, first_row));
  const pb::AppendRequest hashes = CreateLookupRequest(write.kind, request);
  pb::FindWriteRequest lookup;
  lookup.set_index(write.index);
  lookup.set_id_hash(hashes.id_hash());
  lookup.set_encoding_hash(hashes.encoding_hash());
  ASSIGN_OR_RETURN(const pb::FindWriteResponse response,
                   cluster.Call(&pb::SchemaService::Stub::FindWrite, lookup));
  return response.revision();
}

// Adds the calls to `run` until one is not committed, or the input does not suit `version`.
absl::Status MatchCalls(const ClusterConnection& cluster, const RepeatedWrite& write,
                        const WriteInputArguments& arguments, uint64_t version, EarlierRun& run) {
  ASSIGN_OR_RETURN(const pb::IndexSchema schema, cluster.ReadVersionSchema(write.index, version));
  ASSIGN_OR_RETURN(WriteInputOptions options,
                   ResolveWriteInput(cluster.config(), arguments, schema));
  if (write.kind == pb::WRITE_KIND_UPDATE) options.dimension = 0;
  ASSIGN_OR_RETURN(WriteInput input, WriteInput::Open(options));
  if (input.row_count() != arguments.expected_row_count.value_or(input.row_count())) {
    return absl::OkStatus();
  }
  run.input_row_count = input.row_count();
  run.attribute_names = input.attribute_names();
  for (uint64_t& row = run.written_row_count; row < input.row_count();) {
    ASSIGN_OR_RETURN(const VectorBatch rows, input.ReadRows(kMaxWriteRowCount));
    ASSIGN_OR_RETURN(v1::WriteRequest request, ConvertRowsToRequest(run.attribute_names, rows));
    ASSIGN_OR_RETURN(const uint64_t revision, FindCall(cluster, write, row, std::move(request)));
    run.revision = std::max(run.revision, revision);
    ++run.call_count;
    row += rows.ids.size();
  }
  return absl::OkStatus();
}

// Returns NOT_FOUND if the request id of the first call is unknown.
absl::StatusOr<EarlierRun> FindEarlierRun(const ClusterConnection& cluster,
                                          const RepeatedWrite& write,
                                          const WriteInputArguments& input) {
  const absl::Status status = FindCall(cluster, write, /*first_row=*/0, {}).status();
  if (!absl::IsInvalidArgument(status)) RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const v1::IndexInfo index, cluster.GetIndex(write.index));
  std::vector<uint64_t> versions;
  for (const v1::VersionInfo& version : index.versions()) {
    if (write.model_tag.empty() || version.summary().model_tag() == write.model_tag) {
      versions.push_back(version.version());
    }
  }
  std::ranges::sort(versions, std::greater<>());
  for (const uint64_t version : versions) {
    EarlierRun run;
    absl::Status match_status = MatchCalls(cluster, write, input, version, run);
    if (absl::IsUnavailable(match_status)) return match_status;
    if (run.call_count > 0) return run;
  }
  return EarlierRun();
}

}  // namespace

std::string FormatCallRequestId(const std::string& command_request_id, uint64_t first_row) {
  return first_row == 0 ? command_request_id : absl::StrCat(command_request_id, "/", first_row);
}

absl::StatusOr<CommandResult> ResolveRepeatedWrite(const ClusterConnection& cluster,
                                                   const RepeatedWrite& write,
                                                   const WriteInputArguments& input,
                                                   absl::StatusOr<CommandResult> result) {
  const absl::Status error = result.ok() ? result->status : result.status();
  if (write.request_id.empty() ||
      !(absl::IsInvalidArgument(error) || absl::IsFailedPrecondition(error))) {
    return result;
  }
  const absl::StatusOr<EarlierRun> run = FindEarlierRun(cluster, write, input);
  if (absl::IsUnavailable(run.status())) {
    return AddContext(run.status(),
                      absl::StrCat(error.message(), "; an earlier run may have been valid"));
  }
  if (!run.ok()) return result;
  if (run->call_count > 0 && run->written_row_count == run->input_row_count) {
    return CommandResult{
        .json = {{"revision", run->revision},
                 {"row_count", run->input_row_count},
                 {"written_row_count", run->written_row_count},
                 {"later_written_rows", Json::array()},
                 {"unknown_rows", Json::array()},
                 {"call_count", run->call_count},
                 {"request_id", write.request_id},
                 {"attribute_columns", run->attribute_names}},
        .text = absl::StrFormat("An earlier run wrote all %d rows to index %s, at revision %d.\n",
                                run->input_row_count, write.index, run->revision)};
  }
  absl::Status status(
      error.code(),
      absl::StrFormat("%s. An earlier run with --request-id %s wrote %s", error.message(),
                      write.request_id,
                      run->call_count == 0
                          ? "rows of another input or schema"
                          : absl::StrCat("at least the first ", run->written_row_count, " rows")));
  if (!result.ok()) return status;
  result->status = status;
  return result;
}

}  // namespace flashvec
