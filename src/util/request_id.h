// Request ids, by which the repetition of a write or a command is recognized. See
// journal/request-id-retention.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/status.h>

namespace flashvec {

// An id is remembered at least this long after its commit, at any rate of requests.
inline constexpr std::chrono::seconds kRequestIdRetention = std::chrono::minutes(15);
// How far a client's clock may be ahead of the leader's. It may be behind by the rest of
// kRequestIdRetention.
inline constexpr std::chrono::seconds kMaxClockOffset = std::chrono::minutes(5);

// Returns a random id that states the current time. python/flashvec/_admin.py has the same format.
std::string GenerateRequestId();

// The Unix time in seconds of a result of GenerateRequestId, or 0 for any other id.
int64_t ParseRequestIdTime(std::string_view request_id);

// For an id that is not among the remembered ones, which include all that were committed after
// `forgotten_unix_seconds`. Returns FAILED_PRECONDITION if it may have been committed before.
// `id_unix_seconds` is a result of ParseRequestIdTime.
absl::Status CheckRequestIdAge(int64_t id_unix_seconds, int64_t forgotten_unix_seconds);

}  // namespace flashvec
