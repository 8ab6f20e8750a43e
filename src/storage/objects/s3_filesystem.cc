#include "storage/objects/s3_filesystem.h"

#include <cstdlib>
#include <mutex>
#include <string>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/result.h>

#include "storage/objects/s3_http_client.h"
#include "storage/objects/s3_retry.h"

namespace flashvec {
namespace {

// Arrow has no options for these two settings of the SDK.
void InitializeAwsSdk(bool has_static_credentials) {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  // Otherwise the SDK queries the instance metadata service for defaults.
  if (has_static_credentials) setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  // Otherwise uploads use the aws-chunked encoding, which several S3 services reject.
  setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required", /*replace=*/0);
  // NOLINTEND(concurrency-mt-unsafe)
  const arrow::Status status = arrow::fs::InitializeS3(
      {.log_level = arrow::fs::S3LogLevel::Off, .install_sigpipe_handler = true});
  CHECK(status.ok()) << status.ToString();
  InstallS3HttpClient();
}

void FinalizeAwsSdk() { ARROW_WARN_NOT_OK(arrow::fs::EnsureS3Finalized(), "cannot shut down S3"); }

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::fs::FileSystem>> MakeS3FileSystem(const S3Options& options) {
  const auto [scheme, host] = std::pair<std::string, std::string>(
      absl::StrSplit(options.endpoint, absl::MaxSplits("://", 1)));
  if ((scheme != "http" && scheme != "https") || host.empty()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "an s3:// URI needs an S3 endpoint that starts with http:// or https://, got '",
        options.endpoint, "'"));
  }
  if (options.region.empty()) return absl::InvalidArgumentError("an s3:// URI needs an S3 region");
  const bool is_static = options.credential_source == S3CredentialSource::kStatic;
  if (is_static && (options.access_key.empty() || options.secret_key.empty())) {
    return absl::InvalidArgumentError(
        "an s3:// URI needs an S3 access_key and secret_key, or s3_credentials = "
        "\"default_chain\"");
  }
  if (!is_static && !(options.access_key + options.secret_key + options.session_token).empty()) {
    return absl::InvalidArgumentError(
        "s3_credentials = \"default_chain\" excludes an S3 access_key, secret_key and "
        "session_token");
  }

  static std::once_flag initialization;
  std::call_once(initialization, InitializeAwsSdk, is_static);
  auto s3 = is_static ? arrow::fs::S3Options::FromAccessKey(options.access_key, options.secret_key,
                                                            options.session_token)
                      : arrow::fs::S3Options::Defaults();
  s3.scheme = scheme;
  s3.endpoint_override = host;
  s3.force_virtual_addressing = options.use_virtual_host;
  s3.region = options.region;
  if (scheme == "https") s3.tls_ca_file_path = options.ca_file;
  s3.connect_timeout = options.timeout_seconds;
  s3.request_timeout = options.timeout_seconds;
  s3.retry_strategy = CreateS3RetryStrategy(options);
  // Background uploads buffer without limit when the store is slower than the writer.
  s3.background_writes = false;
  // An object smaller than one part then takes one request instead of three.
  s3.allow_delayed_open = true;
  auto filesystem = arrow::fs::S3FileSystem::Make(s3);
  // The shutdown uses static objects that the first filesystem creates, and exit handlers run
  // before the destructors of only those objects that were created before their registration.
  static std::once_flag registration;
  std::call_once(registration, [] { CHECK_EQ(std::atexit(FinalizeAwsSdk), 0); });
  if (!filesystem.ok()) return absl::InvalidArgumentError(filesystem.status().message());
  return *std::move(filesystem);
}

}  // namespace flashvec
