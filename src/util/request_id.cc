#include "util/request_id.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>
#include <absl/time/clock.h>

#include "util/random_id.h"

namespace flashvec {
namespace {

constexpr std::string_view kPrefix = "fv-";
// A separator and 128 bits in hexadecimal.
constexpr size_t kSuffixBytes = 33;

}  // namespace

std::string GenerateRequestId() {
  return absl::StrFormat("%s%d-%016x%016x", kPrefix, absl::ToUnixSeconds(absl::Now()),
                         GenerateRandomId(), GenerateRandomId());
}

int64_t ParseRequestIdTime(std::string_view request_id) {
  if (!absl::ConsumePrefix(&request_id, kPrefix)) return 0;
  const size_t separator = request_id.find('-');
  int64_t unix_seconds = 0;
  const bool is_generated = separator != std::string_view::npos &&
                            request_id.size() - separator == kSuffixBytes &&
                            absl::SimpleAtoi(request_id.substr(0, separator), &unix_seconds);
  return is_generated ? unix_seconds : 0;
}

absl::Status CheckRequestIdAge(int64_t id_unix_seconds, int64_t forgotten_unix_seconds) {
  if (id_unix_seconds == 0 || id_unix_seconds - kMaxClockOffset.count() > forgotten_unix_seconds) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "request_id was generated at %s, which is too long ago to check whether an earlier attempt "
      "took effect; this call changed nothing. Read the current state and use a new request_id. If "
      "this is the first attempt, correct the client's clock",
      absl::FormatTime(absl::FromUnixSeconds(id_unix_seconds), absl::UTCTimeZone())));
}

}  // namespace flashvec
