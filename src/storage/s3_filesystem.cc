#include "storage/s3_filesystem.h"

#include <cstdlib>
#include <string>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/result.h>

namespace flashvec {
namespace {

// The AWS SDK can be initialized once per process and must be shut down before the process exits.
class AwsSdk {
 public:
  AwsSdk() {
    // Otherwise the SDK queries the instance metadata service for defaults.
    setenv("AWS_EC2_METADATA_DISABLED", "true", 1);  // NOLINT(concurrency-mt-unsafe)
    arrow::fs::S3GlobalOptions options{.log_level = arrow::fs::S3LogLevel::Off,
                                       .install_sigpipe_handler = true};
    const arrow::Status status = arrow::fs::InitializeS3(options);
    CHECK(status.ok()) << status.ToString();
  }
  ~AwsSdk() { ARROW_WARN_NOT_OK(arrow::fs::EnsureS3Finalized(), "cannot shut down S3"); }
  AwsSdk(const AwsSdk&) = delete;
  AwsSdk& operator=(const AwsSdk&) = delete;
};

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::fs::FileSystem>> MakeS3FileSystem(const S3Options& options) {
  const auto [scheme, host] = std::pair<std::string, std::string>(
      absl::StrSplit(options.endpoint, absl::MaxSplits("://", 1)));
  if ((scheme != "http" && scheme != "https") || host.empty()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "an s3:// URI needs an S3 endpoint that starts with http:// or https://, got '",
        options.endpoint, "'"));
  }
  if (options.region.empty() || options.access_key.empty() || options.secret_key.empty()) {
    return absl::InvalidArgumentError("an s3:// URI needs an S3 region, access_key and secret_key");
  }

  static const AwsSdk aws_sdk;
  auto s3 = arrow::fs::S3Options::FromAccessKey(options.access_key, options.secret_key);
  s3.scheme = scheme;
  s3.endpoint_override = host;
  s3.region = options.region;
  if (scheme == "https") s3.tls_ca_file_path = options.ca_file;
  s3.connect_timeout = options.timeout_seconds;
  s3.request_timeout = options.timeout_seconds;
  s3.retry_strategy =
      arrow::fs::S3RetryStrategy::GetAwsDefaultRetryStrategy(options.max_attempts - 1);
  // Background uploads buffer without limit when the store is slower than the writer.
  s3.background_writes = false;
  // An object smaller than one part then takes one request instead of three.
  s3.allow_delayed_open = true;
  auto filesystem = arrow::fs::S3FileSystem::Make(s3);
  if (!filesystem.ok()) return absl::InvalidArgumentError(filesystem.status().message());
  return *std::move(filesystem);
}

}  // namespace flashvec
