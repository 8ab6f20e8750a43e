#include "storage/objects/s3_client.h"

#include <algorithm>
#include <memory>
#include <sstream>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/s3fs.h>
#include <aws/core/client/RetryStrategy.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetBucketLifecycleConfigurationRequest.h>
#include <aws/s3/model/GetBucketVersioningRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>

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
  // Otherwise the SDK sends each body in a chunked encoding that several S3 services lack.
  config.checksumConfig.requestChecksumCalculation =
      Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  // It would cost each write a round trip.
  config.disableExpectHeader = true;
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

// `visit` returns whether it needs the next page.
absl::Status VisitPages(
    const Aws::S3::S3Client& client, model::ListObjectsV2Request request,
    absl::FunctionRef<absl::StatusOr<bool>(const Aws::Vector<model::Object>&)> visit) {
  while (true) {
    const model::ListObjectsV2Outcome page = client.ListObjectsV2(request);
    if (!page.IsSuccess()) {
      return absl::UnavailableError(absl::StrCat("cannot list ", request.GetBucket(), "/",
                                                 request.GetPrefix(), ": ",
                                                 page.GetError().GetMessage()));
    }
    ASSIGN_OR_RETURN(const bool needs_next_page, visit(page.GetResult().GetContents()));
    if (!needs_next_page || !page.GetResult().GetIsTruncated()) return absl::OkStatus();
    request.SetContinuationToken(page.GetResult().GetNextContinuationToken());
  }
}

// Returns the bucket and the key.
std::pair<std::string, std::string> SplitPath(std::string_view path) {
  return absl::StrSplit(path, absl::MaxSplits('/', 1));
}

// A rule without a filter has a legacy Prefix, which the SDK does not parse.
bool CoversAllObjects(const model::LifecycleRule& rule, std::string_view key_prefix) {
  const auto covers = [&](const auto& filter) {
    return key_prefix.starts_with(filter.GetPrefix()) && filter.GetObjectSizeGreaterThan() == 0 &&
           filter.GetObjectSizeLessThan() == 0;
  };
  const model::LifecycleRuleFilter& filter = rule.GetFilter();
  return rule.GetStatus() == model::ExpirationStatus::Enabled && covers(filter) &&
         covers(filter.GetAnd()) && !filter.TagHasBeenSet() && filter.GetAnd().GetTags().empty() &&
         rule.FilterHasBeenSet();
}

std::vector<std::string> ListMissingActions(std::span<const model::LifecycleRule> rules,
                                            std::string_view key_prefix) {
  bool expires_versions = false;
  bool expires_markers = false;
  for (const model::LifecycleRule& rule : rules) {
    if (!CoversAllObjects(rule, key_prefix)) continue;
    expires_versions |= rule.NoncurrentVersionExpirationHasBeenSet() &&
                        rule.GetNoncurrentVersionExpiration().GetNewerNoncurrentVersions() == 0;
    expires_markers |= rule.GetExpiration().GetExpiredObjectDeleteMarker();
  }
  std::vector<std::string> actions;
  if (!expires_versions) actions.emplace_back("NoncurrentVersionExpiration");
  if (!expires_markers) actions.emplace_back("ExpiredObjectDeleteMarker");
  return actions;
}

}  // namespace

S3Client::S3Client(const arrow::fs::FileSystem& filesystem)
    : client_(CreateClient(dynamic_cast<const arrow::fs::S3FileSystem&>(filesystem).options())) {}

absl::Status S3Client::PutObjectIfAbsent(std::string_view path, std::string_view bytes) const {
  const auto [bucket, key] = SplitPath(path);
  const auto body = std::make_shared<std::stringstream>(std::string(bytes));
  model::PutObjectRequest request;
  request.WithBucket(bucket).WithKey(key).WithIfNoneMatch("*");
  request.SetBody(body);
  const model::PutObjectOutcome outcome = client_->PutObject(request);
  if (outcome.IsSuccess()) return absl::OkStatus();
  const std::string message =
      absl::StrCat("cannot create object ", key, ": ", outcome.GetError().GetMessage());
  switch (outcome.GetError().GetResponseCode()) {
    case Aws::Http::HttpResponseCode::PRECONDITION_FAILED:
      return absl::AlreadyExistsError(message);
    case Aws::Http::HttpResponseCode::NOT_IMPLEMENTED:
      return absl::FailedPreconditionError(message + "; the service must support If-None-Match");
    default:
      return absl::UnavailableError(message);
  }
}

absl::StatusOr<std::vector<ObjectInfo>> S3Client::ListObjects(std::string_view path,
                                                              std::string_view after_path,
                                                              size_t max_count) const {
  const auto [bucket, prefix] = SplitPath(path);
  model::ListObjectsV2Request request;
  request.WithBucket(bucket).WithPrefix(prefix + "/").WithMaxKeys(static_cast<int>(max_count));
  if (after_path > path) request.SetStartAfter(SplitPath(after_path).second);
  std::vector<ObjectInfo> result;
  RETURN_IF_ERROR(VisitPages(*client_, request, [&](const auto& objects) -> absl::StatusOr<bool> {
    for (const model::Object& object : objects) {
      // Tools that copy a directory to a bucket may write directory markers.
      if (object.GetKey().ends_with('/') || result.size() == max_count) continue;
      result.push_back(
          {absl::StrCat(bucket, "/", object.GetKey()), static_cast<uint64_t>(object.GetSize())});
    }
    return result.size() < max_count;
  }));
  return result;
}

absl::Status S3Client::DeleteObject(std::string_view path) const {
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

absl::Status S3Client::DeletePrefix(std::string_view path) const {
  const auto [bucket, prefix] = SplitPath(path);
  model::ListObjectsV2Request request;
  request.WithBucket(bucket).WithPrefix(prefix + "/").WithMaxKeys(kMaxKeysPerDeletion);
  return VisitPages(*client_, request, [&](const auto& objects) -> absl::StatusOr<bool> {
    RETURN_IF_ERROR(DeleteObjects(*client_, bucket, objects));
    return true;
  });
}

absl::StatusOr<std::vector<std::string>> S3Client::ListMissingLifecycleActions(
    std::string_view path) const {
  const auto [bucket, prefix] = SplitPath(absl::StrCat(path, "/"));
  const auto versioning =
      client_->GetBucketVersioning(model::GetBucketVersioningRequest().WithBucket(bucket));
  if (!versioning.IsSuccess() && versioning.GetError().ShouldRetry()) {
    return absl::UnavailableError(versioning.GetError().GetMessage());
  }
  // While versioning is suspended, a deletion still leaves a delete marker.
  if (!versioning.IsSuccess() ||
      versioning.GetResult().GetStatus() == model::BucketVersioningStatus::NOT_SET) {
    return std::vector<std::string>();
  }
  const auto lifecycle = client_->GetBucketLifecycleConfiguration(
      model::GetBucketLifecycleConfigurationRequest().WithBucket(bucket));
  if (lifecycle.IsSuccess()) return ListMissingActions(lifecycle.GetResult().GetRules(), prefix);
  const auto& error = lifecycle.GetError();
  if (error.ShouldRetry()) return absl::UnavailableError(error.GetMessage());
  if (error.GetResponseCode() == Aws::Http::HttpResponseCode::NOT_FOUND) {
    return ListMissingActions({}, prefix);
  }
  return std::vector<std::string>();
}

}  // namespace flashvec
