// upsert, update and delete: write the rows of files, in as many calls as they need.
#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <future>
#include <iostream>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "bench/row_writer.h"
#include "cli/commands/id_arguments.h"
#include "cli/commands/input_validation.h"
#include "cli/commands/repeated_write.h"
#include "cli/commands/write_arguments.h"
#include "cli/index_columns_reader.h"
#include "rpc/write_limits.h"
#include "util/hash.h"
#include "util/request_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Leaves space for the suffix of each call.
constexpr size_t kMaxRequestIdBytes = 100;
// One for each of the node, the leading controller and the store; see journal/client-writes.md.
constexpr size_t kMaxPendingCallCount = 3;

struct WriteArguments {
  std::string index;
  std::string model_tag;
  std::string request_id;
  double timeout_ms = ToMilliseconds(kDefaultClientWriteTimeout);
  uint64_t skipped_row_count = 0;
  std::string skipped_rows_checksum;
  WriteInputArguments input;
  // Of a delete, instead of `input`.
  IdArguments ids;
};

struct RowSource {
  uint64_t row_count = 0;
  std::vector<std::string> attribute_names;
  // Returns the next rows that fit in one call.
  std::function<absl::StatusOr<VectorBatch>(size_t max_row_count)> read_rows;
  // See v1::WriteRequest.
  uint64_t space_fingerprint = 0;
};

struct RowInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct PendingCall {
  RowInterval rows;
  std::future<WriteResult> result;
  // Of the input up to `rows.end`.
  uint64_t checksum = 0;
};

struct WriteProgress {
  // These first rows are written or were skipped.
  uint64_t row_count = 0;
  // Of those rows; see AddToChecksum.
  uint64_t checksum = 0;
  // The failed call, and those that were pending beside it, by outcome.
  std::vector<RowInterval> later_written_rows;
  std::vector<RowInterval> unknown_rows;
  uint64_t call_count = 0;
  uint64_t revision = 0;
  bool has_input_changed = false;
  // Of the first call that failed.
  absl::Status status;
};

std::atomic<bool> is_interrupted = false;

// The first SIGINT or SIGTERM lets the pending call finish, and a repetition kills the process.
void InstallInterruptHandler() {
  struct sigaction action = {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

// The result does not depend on how the rows are divided into batches.
uint64_t AddToChecksum(const VectorBatch& rows, uint64_t checksum) {
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    checksum = CombineHashes(checksum, rows.ids[row]);
    const std::span<const float> vector = rows.vectors.row(row);
    checksum =
        HashBytes({reinterpret_cast<const char*>(vector.data()), vector.size_bytes()}, checksum);
    if (!rows.attribute_tuples.empty()) checksum = HashBytes(rows.attribute_tuples[row], checksum);
  }
  return checksum;
}

std::chrono::microseconds GetCallTimeout(const WriteArguments& arguments) {
  return std::chrono::microseconds(static_cast<int64_t>(arguments.timeout_ms * 1e3));
}

std::string FormatChecksum(uint64_t checksum) { return absl::StrFormat("%016x", checksum); }

// The options with which a command continues after the written rows.
std::string FormatSkipOptions(const WriteProgress& progress) {
  std::string options = absl::StrCat("--skip-rows ", progress.row_count);
  if (progress.row_count == 0) return options;
  return absl::StrCat(options, " --skipped-rows-checksum ", FormatChecksum(progress.checksum));
}

// Returns IndexInfo.last_dropped_version.
absl::StatusOr<uint64_t> ReadLastDroppedVersion(const ClusterConnection& cluster,
                                                const WriteArguments& arguments) {
  if (cluster.config().controller_addresses.empty()) {
    return ReadLastDroppedVersionFromNodes(
        cluster, {.index = arguments.index, .model_tag = arguments.model_tag});
  }
  v1::GetIndexRequest request;
  request.set_index(arguments.index);
  LeaderCallOptions options;
  options.request_timeout = std::min<Duration>(options.request_timeout, GetCallTimeout(arguments));
  options.retry_timeout = std::min<Duration>(options.retry_timeout, GetCallTimeout(arguments));
  ASSIGN_OR_RETURN(const auto index,
                   cluster.Call(&v1::AdminService::Stub::GetIndex, request, options));
  return index.last_dropped_version();
}

// Returns the checksum of the skipped rows, or an error if an earlier command wrote other ones, or
// wrote them for another model or to an index that has since been dropped.
absl::StatusOr<uint64_t> SkipRows(const ClusterConnection& cluster, WriteOperation operation,
                                  const WriteArguments& arguments, const RowSource& source) {
  uint64_t checksum = HashBytes(absl::StrCat(arguments.index, "/", arguments.model_tag, "/",
                                             absl::StrJoin(source.attribute_names, ",")),
                                static_cast<uint64_t>(operation));
  // An error of a command that skips no row can only cause the refusal of its continuation.
  const absl::StatusOr<uint64_t> dropped_version = ReadLastDroppedVersion(cluster, arguments);
  checksum = CombineHashes(checksum, dropped_version.value_or(0));
  if (operation == WriteOperation::kUpsert) {
    checksum = CombineHashes(checksum, source.space_fingerprint);
  }
  const uint64_t row_count = arguments.skipped_row_count;
  if (row_count == 0) return checksum;
  RETURN_IF_ERROR(dropped_version.status());
  if (arguments.skipped_rows_checksum.empty()) {
    return absl::InvalidArgumentError(
        "--skip-rows needs the --skipped-rows-checksum that the interrupted command printed");
  }
  for (uint64_t row = 0; row < row_count;) {
    ASSIGN_OR_RETURN(const VectorBatch rows,
                     source.read_rows(std::min(kMaxWriteRowCount, row_count - row)));
    checksum = AddToChecksum(rows, checksum);
    row += rows.ids.size();
  }
  if (FormatChecksum(checksum) == arguments.skipped_rows_checksum) return checksum;
  return absl::InvalidArgumentError(absl::StrFormat(
      "the first %d rows do not match --skipped-rows-checksum %s, so the interrupted command had "
      "other files, columns or arguments, wrote for another model, or the index was dropped since; "
      "repeat it from the first row, with a new request id",
      row_count, arguments.skipped_rows_checksum));
}

PendingCall StartCall(Client& client, WriteOperation operation, const WriteArguments& arguments,
                      const RowSource& source, uint64_t first_row, const VectorBatch& rows) {
  const std::string request_id = FormatCallRequestId(arguments.request_id, first_row);
  const WriteBatch batch{.index = arguments.index,
                         .model_tag = arguments.model_tag,
                         .request_id = request_id,
                         .timeout = GetCallTimeout(arguments),
                         .space_fingerprint = source.space_fingerprint};
  const auto promise = std::make_shared<std::promise<WriteResult>>();
  PendingCall call{{first_row, first_row + rows.ids.size()}, promise->get_future()};
  SendRows(client, operation, batch, source.attribute_names, rows,
           [promise](WriteResult result) { promise->set_value(std::move(result)); });
  return call;
}

void FinishCall(PendingCall& call, uint64_t total_row_count, WriteProgress& progress) {
  const WriteResult result = call.result.get();
  if (!result.ok()) {
    if (result.is_outcome_unknown) progress.unknown_rows.push_back(call.rows);
    const std::string context =
        call.rows.begin == 0
            ? ""
            : absl::StrFormat("in the call that starts at row %d: ", call.rows.begin);
    return progress.status.Update(
        {static_cast<absl::StatusCode>(result.code), context + result.error_message});
  }
  ++progress.call_count;
  progress.revision = std::max(progress.revision, result.revision);
  if (!progress.status.ok()) return progress.later_written_rows.push_back(call.rows);
  progress.row_count = call.rows.end;
  progress.checksum = call.checksum;
  if (progress.row_count < total_row_count) {
    std::cerr << absl::StrFormat("Wrote %d of %d rows (%s)\n", progress.row_count, total_row_count,
                                 FormatSkipOptions(progress));
  }
}

// The ids of `source` are distinct, so the calls may take effect in any order. `checksum` is the
// result of SkipRows.
WriteProgress SendCalls(Client& client, WriteOperation operation, const WriteArguments& arguments,
                        const RowSource& source, uint64_t checksum) {
  const uint64_t first_row = arguments.skipped_row_count;
  WriteProgress progress{.row_count = first_row, .checksum = checksum};
  std::deque<PendingCall> calls;
  absl::Status status;
  // An input without rows makes one call, which returns the current revision.
  for (uint64_t row = first_row; status.ok();) {
    const absl::StatusOr<VectorBatch> rows = source.read_rows(kMaxWriteRowCount);
    if (calls.size() == kMaxPendingCallCount) {
      FinishCall(calls.front(), source.row_count, progress);
      calls.pop_front();
    }
    status = is_interrupted ? absl::CancelledError("interrupted") : rows.status();
    if (!status.ok() || !progress.status.ok()) break;
    calls.push_back(StartCall(client, operation, arguments, source, row, *rows));
    calls.back().checksum = checksum = AddToChecksum(*rows, checksum);
    row = calls.back().rows.end;
    if (row == source.row_count) break;
  }
  for (PendingCall& call : calls) FinishCall(call, source.row_count, progress);
  progress.has_input_changed = absl::IsAborted(status);
  progress.status.Update(status);
  return progress;
}

std::string DescribeIncompleteWrite(const WriteProgress& progress, uint64_t row_count,
                                    const std::string& request_id) {
  std::string later_rows;
  for (const auto& [begin, end] : progress.later_written_rows) {
    absl::StrAppend(&later_rows, ", also rows ", begin, " to ", end - 1);
  }
  for (const auto& [begin, end] : progress.unknown_rows) {
    absl::StrAppend(&later_rows, ", possibly rows ", begin, " to ", end - 1);
  }
  if (row_count == 0 || (progress.row_count == 0 && later_rows.empty())) {
    return "No row was written";
  }
  return absl::StrFormat("The first %d of %d rows were written%s, and no others. %s",
                         progress.row_count, row_count, later_rows,
                         progress.has_input_changed
                             ? "Repeat the command from the first row, with a new request id"
                             : absl::StrFormat("To continue with the same files, repeat the "
                                               "command with %s --request-id %s",
                                               FormatSkipOptions(progress), request_id));
}

Json ConvertIntervals(std::span<const RowInterval> intervals) {
  Json json = Json::array();
  for (const auto& [begin, end] : intervals) {
    json.push_back({{"first_row", begin}, {"row_count", end - begin}});
  }
  return json;
}

absl::StatusOr<CommandResult> WriteRows(const ClusterConnection& cluster, WriteOperation operation,
                                        WriteArguments arguments, const RowSource& source) {
  if (arguments.skipped_row_count > source.row_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--skip-rows is %d, but the input has %d rows", arguments.skipped_row_count,
                        source.row_count));
  }
  if (arguments.request_id.size() > kMaxRequestIdBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--request-id exceeds %d bytes", kMaxRequestIdBytes));
  }
  if (arguments.request_id.empty()) arguments.request_id = GenerateRequestId();
  ASSIGN_OR_RETURN(const uint64_t checksum, SkipRows(cluster, operation, arguments, source));
  ASSIGN_OR_RETURN(const auto client, CreateWriteClient(cluster));
  InstallInterruptHandler();
  const WriteProgress progress = SendCalls(*client, operation, arguments, source, checksum);
  const absl::Status& status = progress.status;
  CommandResult result{
      .json = {{"revision", progress.revision},
               {"row_count", source.row_count},
               {"written_row_count", progress.row_count},
               {"written_rows_checksum", FormatChecksum(progress.checksum)},
               {"later_written_rows", ConvertIntervals(progress.later_written_rows)},
               {"unknown_rows", ConvertIntervals(progress.unknown_rows)},
               {"call_count", progress.call_count},
               {"request_id", arguments.request_id}}};
  if (status.ok()) {
    result.text = absl::StrFormat("Wrote %d rows; index %s is at revision %d.\n",
                                  source.row_count - arguments.skipped_row_count, arguments.index,
                                  progress.revision);
  } else {
    result.status = {status.code(), absl::StrCat(status.message(), ". ",
                                                 DescribeIncompleteWrite(progress, source.row_count,
                                                                         arguments.request_id))};
  }
  return result;
}

absl::StatusOr<CommandResult> WriteFiles(const ClusterConnection& cluster, pb::WriteKind kind,
                                         const WriteArguments& arguments) {
  ASSIGN_OR_RETURN(pb::IndexSchema schema,
                   cluster.ReadSchema(arguments.index, arguments.model_tag));
  ASSIGN_OR_RETURN(WriteInputOptions options,
                   ResolveWriteInput(cluster.config(), arguments.input, schema));
  if (kind == pb::WRITE_KIND_UPDATE) options.dimension = 0;
  ASSIGN_OR_RETURN(WriteInput input, WriteInput::Open(options));
  if (const uint64_t expected_count =
          arguments.input.expected_row_count.value_or(input.row_count());
      input.row_count() != expected_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the input has %d rows, but --expected-rows is %d", input.row_count(), expected_count));
  }
  const WriteOperation operation =
      kind == pb::WRITE_KIND_UPDATE ? WriteOperation::kUpdate : WriteOperation::kUpsert;
  const uint64_t space_fingerprint = schema.space_fingerprint();
  RETURN_IF_ERROR(ValidateWriteInput(kind, std::move(schema), input));
  ASSIGN_OR_RETURN(CommandResult result,
                   WriteRows(cluster, operation, arguments,
                             {input.row_count(), input.attribute_names(),
                              std::bind_front(&WriteInput::ReadRows, &input), space_fingerprint}));
  result.json["attribute_columns"] = input.attribute_names();
  return result;
}

template <pb::WriteKind kKind>
absl::StatusOr<CommandResult> RunFileWrite(const GlobalOptions& global,
                                           const WriteArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  return ResolveRepeatedWrite(cluster,
                              {kKind, arguments.index, arguments.model_tag, arguments.request_id},
                              arguments.input, WriteFiles(cluster, kKind, arguments));
}

absl::StatusOr<CommandResult> RunDelete(const GlobalOptions& global,
                                        const WriteArguments& arguments) {
  if (arguments.ids.texts.empty() && arguments.ids.path.empty()) {
    return absl::InvalidArgumentError("expected ids or --ids FILE");
  }
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(std::vector<uint64_t> ids,
                   ReadIdArguments(arguments.ids, cluster,
                                   {.index = arguments.index, .model_tag = arguments.model_tag}));
  absl::flat_hash_set<uint64_t> distinct_ids;
  std::erase_if(ids, [&](uint64_t id) { return !distinct_ids.insert(id).second; });
  std::span<const uint64_t> unread_ids = ids;
  const auto read_rows = [&](size_t max_row_count) {
    const auto next_ids = unread_ids.first(std::min(max_row_count, unread_ids.size()));
    unread_ids = unread_ids.subspan(next_ids.size());
    return VectorBatch{.ids = {next_ids.begin(), next_ids.end()}};
  };
  return WriteRows(cluster, WriteOperation::kDelete, arguments,
                   {.row_count = ids.size(), .read_rows = read_rows});
}

void AddCallOptions(CLI::App& command, WriteArguments& arguments) {
  command.add_option("INDEX", arguments.index)->required();
  command.add_option("--model-tag", arguments.model_tag, "The embedding model of the vectors");
  command.add_option("--request-id", arguments.request_id,
                     "Repeating the command with this id changes nothing more");
  command.add_option("--timeout-ms", arguments.timeout_ms, "For each call of up to 10,000 rows")
      ->check(MakeRangeValidator(0.001, 3.6e6));
  command.add_option("--skip-rows", arguments.skipped_row_count,
                     "Continue after the rows that an interrupted command wrote");
  command.add_option("--skipped-rows-checksum", arguments.skipped_rows_checksum,
                     "With --skip-rows: the checksum that the interrupted command printed");
}

}  // namespace

void AddWriteCommands(CommandLine& command_line) {
  auto upsert = command_line.AddCommand("upsert", "Insert or replace rows",
                                        RunFileWrite<pb::WRITE_KIND_UPSERT>);
  auto update = command_line.AddCommand("update", "Set attributes of rows",
                                        RunFileWrite<pb::WRITE_KIND_UPDATE>);
  for (auto [command, arguments] : {upsert, update}) {
    AddCallOptions(command, arguments);
    AddWriteInputOptions(command, arguments.input);
  }
  upsert.first.add_option("--embedding-column", upsert.second.input.embedding_column,
                          "Parquet and JSON Lines (default: that of the build, or the only list)");

  auto [command, arguments] = command_line.AddCommand("delete", "Delete rows", RunDelete);
  AddCallOptions(command, arguments);
  AddIdOptions(command, arguments.ids);
}

}  // namespace flashvec
