#include "serve/coordinator/rows_by_id.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/attribute_values.h"
#include "rpc/write_limits.h"
#include "serve/coordinator/request_validation.h"
#include "serve/delta/delta_follower.h"
#include "serve/shard/row_lookup.h"
#include "util/check_range.h"
#include "util/name.h"

namespace flashvec {
namespace {

constexpr Duration kMaxTimeout = std::chrono::minutes(1);
// A gRPC client accepts 4 MiB by default.
constexpr size_t kMaxResponseBytes = size_t{2} << 20;

// Only selects the version and the revision.
Query CreateQuery(const v1::GetRequest& request, TimePoint now, TimePoint transport_deadline) {
  Duration timeout = std::chrono::microseconds(request.timeout_us());
  if (request.timeout_us() == 0 || timeout > kMaxTimeout) timeout = kMaxTimeout;
  Query query{.arrival_time = now, .deadline = std::min(transport_deadline, now + timeout)};
  if (query.deadline - now > kMaxInteractiveTimeout) query.priority = Priority::kBatch;
  query.request.set_index(request.index());
  query.request.set_model_tag(request.model_tag());
  query.request.set_version(request.version());
  query.request.set_min_epoch(request.min_epoch());
  query.request.set_min_revision(std::max(request.min_revision(), request.revision()));
  return query;
}

absl::Status PinEarlierRevision(uint64_t revision, PinnedVersion& pinned) {
  if (pinned.GetRevision() == revision) return absl::OkStatus();
  if (pinned.delta != nullptr) {
    pinned.delta = pinned.version->delta->delta().FindLookupSnapshot(revision);
  }
  if (pinned.delta != nullptr) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("version %d contains writes after revision %d",
                                            pinned.data().version(), revision));
}

// Returns about the bytes that the response has grown by.
size_t AppendRow(const std::optional<DecodedRow>& row, v1::GetResponse& response) {
  response.add_found(row.has_value());
  if (row) response.mutable_vectors()->Add(row->vector.begin(), row->vector.end());
  response.mutable_vectors()->Resize(response.found_size() * static_cast<int>(response.dimension()),
                                     0);
  std::string_view tuple = row ? row->tuple : std::string_view();
  const size_t byte_count = response.dimension() * sizeof(float) +
                            response.attributes_size() * sizeof(int64_t) + tuple.size();
  for (v1::AttributeValues& values : *response.mutable_attributes()) {
    AppendAttributeValue(row ? ConsumeKey(tuple) : "", values);
    values.mutable_is_null()->Resize(response.found_size(), false);
  }
  return byte_count;
}

}  // namespace

Task<absl::StatusOr<v1::GetResponse>> AnswerGet(Coordinator& coordinator, ShardSearcher& searcher,
                                                v1::GetRequest request,
                                                TimePoint transport_deadline) {
  CO_RETURN_IF_ERROR(ValidateName("index", request.index()));
  CO_RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
  CO_RETURN_IF_ERROR(CheckRange("the number of ids", request.ids_size(), 0, kMaxWriteRowCount));
  // Two versions may have different rows at one revision.
  if (request.has_revision() && request.version() == 0) {
    co_return absl::InvalidArgumentError(
        "revision is set and version is 0; expected both of the response to continue");
  }
  EventLoop& loop = searcher.context().loop;
  Query query = CreateQuery(request, loop.GetTime(), transport_deadline);
  const absl::Status status = co_await coordinator.WaitForVersion(query);
  if (request.has_revision() && absl::IsFailedPrecondition(status)) {
    co_return absl::AbortedError(status.message());
  }
  CO_RETURN_IF_ERROR(status);
  if (request.has_revision()) {
    CO_RETURN_IF_ERROR(PinEarlierRevision(request.revision(), query.pinned));
  }

  v1::GetResponse response;
  query.pinned.DescribeAnswer(query.response);
  response.set_version(query.response.version());
  response.set_epoch(query.response.epoch());
  response.set_denylist_revision(query.response.denylist_revision());
  response.set_revision(query.response.revision());
  response.set_has_signed_ids(query.response.has_signed_ids());
  const pb::Codec& codec = query.pinned.data().codec().ToProto();
  response.set_dimension(query.pinned.data().manifest().dimension());
  for (const pb::AttributeColumn& column : codec.attributes()) {
    *response.add_attributes() = CreateAttributeValues(column);
  }
  size_t byte_count = 0;
  const auto append_row = [&](const std::optional<DecodedRow>& row) {
    byte_count += AppendRow(row, response);
    return byte_count < kMaxResponseBytes;
  };
  CO_RETURN_IF_ERROR(co_await VisitRows(searcher, query.CreateScope(0), request.ids(), append_row));
  co_return response;
}

Task<absl::Status> ResolveQueryId(ShardSearcher& searcher, Query& query) {
  v1::SearchRequest& request = query.request;
  if (!request.query().empty() || request.vector_count() > 1) {
    co_return absl::InvalidArgumentError("query and query_id are both set; expected one of them");
  }
  const uint64_t id = request.query_id();
  const pb::VersionManifest& manifest = query.pinned.data().manifest();
  CO_ASSIGN_OR_RETURN(const auto rows,
                      co_await LookUpRows(searcher, query.CreateScope(0), std::span(&id, 1)));
  const std::optional<DecodedRow>& row = rows[0];
  if (!row) {
    co_return absl::NotFoundError(absl::StrFormat(
        "query_id %d is absent or denied in index \"%s\"",
        manifest.has_signed_ids() ? absl::int128(static_cast<int64_t>(id)) : absl::int128(id),
        request.index()));
  }
  // `original_vector` stays empty, so a node that the query is forwarded to repeats these steps at
  // its own revision.
  request.mutable_query()->Assign(row->vector.begin(), row->vector.end());
  // The row does not count toward the limits of `exclude_ids`.
  auto& exclude_ids = *request.mutable_exclude_ids();
  exclude_ids.erase(std::ranges::remove(exclude_ids, id).begin(), exclude_ids.end());
  CO_RETURN_IF_ERROR(ValidateSearchRequest(manifest, request));
  exclude_ids.Add(id);
  co_return absl::OkStatus();
}

}  // namespace flashvec
