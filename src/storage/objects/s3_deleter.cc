#include "storage/objects/s3_deleter.h"

#include <memory>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/s3fs.h>
#include <aws/core/client/RetryStrategy.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace model = Aws::S3::Model;

constexpr int kMaxKeysPerDeletion = 1000;

// Gives the SDK the retry strategy of an Arrow filesystem.
class RetryStrategyAdapter final : public Aws::Client::RetryStrategy {
 public:
  using Error = Aws::Client::AWSError<Aws::Client::CoreErrors>;

  explicit RetryStrategyAdapter(std::shared_ptr<arrow::fs::S3RetryStrategy> strategy)
      : strategy_(std::move(strategy)) {}

  bool ShouldRetry(const Error& error, int64_t retry_count) const override {
    return strategy_->ShouldRetry(ToErrorDetail(error), retry_count);
  }

  int64_t CalculateDelayBeforeNextRetry(const Error& error, int64_t retry_count) const override {
    return strategy_->CalculateDelayBeforeNextRetry(ToErrorDetail(error), retry_count);
  }

 private:
  static arrow::fs::S3RetryStrategy::AWSErrorDetail ToErrorDetail(const Error& error) {
    return {static_cast<int>(error.GetErrorType()), error.GetMessage(), error.GetExceptionName(),
            error.ShouldRetry()};
  }

  const std::shared_ptr<arrow::fs::S3RetryStrategy> strategy_;
};

// The SDK would add a CRC header instead of Content-MD5.
class DeleteObjectsRequestWithMd5 final : public model::DeleteObjectsRequest {
 public:
  bool RequestChecksumRequired() const override { return false; }

  Aws::Http::HeaderValueCollection GetRequestSpecificHeaders() const override {
    using Aws::Utils::HashingUtils;
    return {{"content-md5",
             HashingUtils::Base64Encode(HashingUtils::CalculateMD5(SerializePayload()))}};
  }
};

std::unique_ptr<Aws::S3::S3Client> CreateClient(const arrow::fs::S3Options& options) {
  Aws::S3::S3ClientConfiguration config(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
  config.endpointOverride = absl::StrCat(options.scheme, "://", options.endpoint_override);
  config.region = options.region;
  config.useVirtualAddressing = options.force_virtual_addressing;
  config.caFile = options.tls_ca_file_path;
  config.connectTimeoutMs = static_cast<int64_t>(1000 * options.connect_timeout);
  config.requestTimeoutMs = static_cast<int64_t>(1000 * options.request_timeout);
  config.retryStrategy = std::make_shared<RetryStrategyAdapter>(options.retry_strategy);
  return std::make_unique<Aws::S3::S3Client>(options.credentials_provider, nullptr, config);
}

absl::Status DeleteObjects(const Aws::S3::S3Client& client, const std::string& bucket,
                           const Aws::Vector<model::Object>& objects) {
  if (objects.empty()) return absl::OkStatus();
  model::Delete deletion;
  deletion.SetQuiet(true);
  for (const model::Object& object : objects) {
    deletion.AddObjects(model::ObjectIdentifier().WithKey(object.GetKey()));
  }
  DeleteObjectsRequestWithMd5 request;
  request.WithBucket(bucket).WithDelete(std::move(deletion));
  const model::DeleteObjectsOutcome outcome = client.DeleteObjects(request);
  if (!outcome.IsSuccess()) {
    return absl::UnavailableError(absl::StrCat("cannot delete ", objects.size(),
                                               " objects in bucket ", bucket, ": ",
                                               outcome.GetError().GetMessage()));
  }
  const auto& errors = outcome.GetResult().GetErrors();
  if (errors.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("cannot delete object ", errors.front().GetKey(), ": ",
                                             errors.front().GetMessage()));
}

// Returns the bucket and the key.
std::pair<std::string, std::string> SplitPath(std::string_view path) {
  return absl::StrSplit(path, absl::MaxSplits('/', 1));
}

}  // namespace

S3Deleter::S3Deleter(const arrow::fs::FileSystem& filesystem)
    : client_(CreateClient(dynamic_cast<const arrow::fs::S3FileSystem&>(filesystem).options())) {}

absl::Status S3Deleter::DeleteObject(std::string_view path) const {
  const auto [bucket, key] = SplitPath(path);
  const model::DeleteObjectOutcome outcome =
      client_->DeleteObject(model::DeleteObjectRequest().WithBucket(bucket).WithKey(key));
  // Some services report a missing object.
  if (outcome.IsSuccess() || outcome.GetError().GetErrorType() == Aws::S3::S3Errors::NO_SUCH_KEY) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrCat("cannot delete object ", key, ": ", outcome.GetError().GetMessage()));
}

absl::Status S3Deleter::DeletePrefix(std::string_view path) const {
  const auto [bucket, prefix] = SplitPath(path);
  model::ListObjectsV2Request request;
  request.WithBucket(bucket).WithPrefix(prefix + "/").WithMaxKeys(kMaxKeysPerDeletion);
  while (true) {
    const model::ListObjectsV2Outcome page = client_->ListObjectsV2(request);
    if (!page.IsSuccess()) {
      return absl::UnavailableError(
          absl::StrCat("cannot list ", path, ": ", page.GetError().GetMessage()));
    }
    RETURN_IF_ERROR(DeleteObjects(*client_, bucket, page.GetResult().GetContents()));
    if (!page.GetResult().GetIsTruncated()) return absl::OkStatus();
    request.SetContinuationToken(page.GetResult().GetNextContinuationToken());
  }
}

}  // namespace flashvec
