// Sends a call that changes something, and tells a definite failure from an unknown outcome.
#pragma once

#include <string>
#include <string_view>

#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "util/request_id.h"

namespace flashvec {

// `recovery_hint` says how to learn the outcome.
inline absl::Status CreateUnknownOutcomeError(const absl::Status& cause,
                                              std::string_view recovery_hint) {
  constexpr std::string_view kPrefix = "the outcome is unknown: ";
  return {absl::IsUnavailable(cause) ? cause.code() : absl::StatusCode::kUnknown,
          absl::StrCat(kPrefix, absl::StripPrefix(cause.message(), kPrefix), "; ", recovery_hint)};
}

inline std::string FormatRetryHint(std::string_view request_id) {
  return absl::StrCat("repeat the command with --request-id ", request_id);
}

// Sets a random request id if `request` has an empty one. Every attempt carries the same id, so the
// change happens at most once.
template <typename Stub, typename Request, typename Response>
absl::StatusOr<Response> SendChange(const ClusterConnection& cluster,
                                    grpc::Status (Stub::*method)(grpc::ClientContext*,
                                                                 const Request&, Response*),
                                    Request& request, LeaderCallOptions options = {}) {
  std::string recovery_hint = "repeat the command";
  if constexpr (requires { request.request_id(); }) {
    if (request.request_id().empty()) request.set_request_id(GenerateRequestId());
    recovery_hint = FormatRetryHint(request.request_id());
  }
  options.is_change = true;
  absl::StatusOr<Response> response = cluster.Call(method, request, options);
  const absl::Status& status = response.status();
  if (!absl::IsUnavailable(status) && !absl::IsUnknown(status)) return response;
  return CreateUnknownOutcomeError(status, recovery_hint);
}

template <typename Request>
void AddAllowSchemaChangeFlag(CLI::App& command, Request& request) {
  command.add_flag_callback(
      "--allow-schema-change", [&request] { request.set_allow_schema_change(true); },
      "Accept a change that gives callers other neighbors or errors, such as another metric");
}

template <typename Request>
void AddAllowMissingUpsertsFlag(CLI::App& command, Request& request) {
  command.add_flag_callback(
      "--allow-missing-upserts", [&request] { request.set_allow_missing_upserts(true); },
      "Accept the lack of rows that were upserted only for another model or schema");
}

template <typename Request>
void AddAllowStaleExportFlag(CLI::App& command, Request& request) {
  command.add_flag_callback(
      "--allow-stale-export", [&request] { request.set_allow_stale_export(true); },
      "Accept an export that appears to lack writes up to its --as-of-revision");
}

}  // namespace flashvec
