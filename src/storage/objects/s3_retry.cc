#include "storage/objects/s3_retry.h"

#include <algorithm>
#include <array>
#include <cstdint>

#include <absl/strings/match.h>
#include <arrow/filesystem/s3fs.h>
#include <aws/core/client/CoreErrors.h>

#include "storage/objects/s3_http_client.h"
#include "util/random_id.h"

namespace flashvec {
namespace {

constexpr int64_t kInitialBackoffMs = 50;
constexpr int64_t kMaxBackoffDoublings = 6;

class RetryStrategy final : public arrow::fs::S3RetryStrategy {
 public:
  explicit RetryStrategy(const S3Options& options)
      : max_attempts_(options.max_attempts),
        throttling_timeout_ms_(
            static_cast<int64_t>(1000 * options.timeout_seconds * options.max_attempts)) {}

  bool ShouldRetry(const AWSErrorDetail& error, int64_t retry_count) override {
    if (AreS3RequestsCancelled()) return false;
    if (error.error_type != static_cast<int>(Aws::Client::CoreErrors::SLOW_DOWN)) {
      return (error.should_retry || error.message.ends_with(kGatewayErrorSuffix)) &&
             retry_count + 1 < max_attempts_;
    }
    // The interface has no state for a request, so the elapsed time is estimated.
    return retry_count * GetMaxDelayMs(retry_count) / 2 < throttling_timeout_ms_;
  }

  // The jitter keeps a fleet of workers from retrying together.
  int64_t CalculateDelayBeforeNextRetry(const AWSErrorDetail& /*error*/,
                                        int64_t retry_count) override {
    return static_cast<int64_t>(GenerateRandomId() % GetMaxDelayMs(retry_count));
  }

 private:
  static int64_t GetMaxDelayMs(int64_t retry_count) {
    return kInitialBackoffMs << std::min(retry_count, kMaxBackoffDoublings);
  }

  const int max_attempts_;
  const int64_t throttling_timeout_ms_;
};

}  // namespace

std::shared_ptr<arrow::fs::S3RetryStrategy> CreateS3RetryStrategy(const S3Options& options) {
  return std::make_shared<RetryStrategy>(options);
}

bool IsS3ThrottlingError(const absl::Status& error) {
  constexpr std::array kMarkers = {"AWS Error SLOW_DOWN", "HTTP status 429", "HTTP status 500",
                                   "HTTP status 502",     "HTTP status 503", "HTTP status 504"};
  return std::ranges::any_of(
      kMarkers, [&](const char* marker) { return absl::StrContains(error.message(), marker); });
}

}  // namespace flashvec
