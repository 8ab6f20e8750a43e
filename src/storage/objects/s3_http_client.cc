#include "storage/objects/s3_http_client.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <aws/core/http/HttpClientFactory.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <aws/core/utils/HashingUtils.h>
#include <curl/curl.h>

namespace flashvec {
namespace {

namespace http = Aws::Http;
using RateLimiter = Aws::Utils::RateLimits::RateLimiterInterface;

// Every request blocks a thread, so the thread counts are the limit. Connections open on demand.
constexpr unsigned kMaxConnectionCount = 4096;

std::atomic<TimePoint> cancellation_time = TimePoint::max();

std::string ReadBody(const http::HttpResponse& response) {
  Aws::IOStream& stream = response.GetResponseBody();
  std::string body(std::istreambuf_iterator<char>(stream), {});
  stream.seekg(0);
  stream.clear();
  return body;
}

// A gateway may answer with an empty body, or with a page or a 404 of its own. The SDK and Arrow
// would take that for the last page of a listing, for an object or its absence, or for a write.
// Nor does the status of its page say whether the error is permanent.
bool IsGatewayResponse(const http::HttpRequest& request, const http::HttpResponse& response) {
  const http::HttpResponseCode code = response.GetResponseCode();
  const bool is_not_found = code == http::HttpResponseCode::NOT_FOUND;
  const bool is_error = static_cast<int>(code) >= 400 && !is_not_found;
  // A body that exceeds the buffer of a range is a client error, which the SDK would not retry.
  if (is_error && response.HasClientError()) return true;
  // S3 has no such status, and the SDK retries only some of them.
  if (static_cast<int>(code) >= 520) return true;
  if (static_cast<int>(code) / 100 != 2 && !is_not_found && !is_error) return false;
  if (!is_error && absl::StrContains(request.GetQueryString(), "list-type=2")) {
    return !response.HasClientError() &&
           !absl::StrContains(ReadBody(response), is_not_found ? "<Code>NoSuch" : "</ListBucket");
  }
  // Requests for credentials have no signed payload.
  if (!request.HasHeader("x-amz-content-sha256") || !response.HasHeader("content-type")) {
    return false;
  }
  const std::string& type = response.GetHeader("content-type");
  const bool is_page =
      type.starts_with("text/html") || (is_not_found && type.starts_with("text/plain"));
  return is_page && std::ranges::none_of(response.GetHeaders(), [](const auto& header) {
           return header.first.starts_with("x-amz") || header.first.starts_with("x-goog") ||
                  header.first == "x-guploader-uploadid" || header.first == "etag";
         });
}

struct ByteRange {
  int64_t first = 0;
  int64_t last = -1;
  int64_t object_size = std::numeric_limits<int64_t>::max();
};

// The first range in a header value such as "bytes=0-9" or "bytes 0-9/20", or an empty one.
ByteRange ParseRange(std::string_view value) {
  const std::vector<std::string_view> fields = absl::StrSplit(value, absl::ByAnyChar("= -/"));
  ByteRange range;
  if (fields.size() < 3 || !absl::SimpleAtoi(fields[1], &range.first) ||
      !absl::SimpleAtoi(fields[2], &range.last)) {
    return {};
  }
  if (int64_t size = 0; fields.size() > 3 && absl::SimpleAtoi(fields[3], &size)) {
    range.object_size = size;
  }
  return range;
}

// curl accepts a connection that closes before Content-Length, and a response for another range.
// Arrow would then take the object for empty, or report the unfilled part of its buffer as read.
bool IsTruncatedRead(const http::HttpRequest& request, const http::HttpResponse& response) {
  if (response.HasClientError() || static_cast<int>(response.GetResponseCode()) / 100 != 2) {
    return false;
  }
  if (request.GetMethod() == http::HttpMethod::HTTP_HEAD) {
    // The response for a bucket has no length.
    const std::string path = request.GetUri().GetPath();
    return std::ranges::count(path, '/') > 1 && !path.ends_with('/') &&
           !response.HasHeader("content-length");
  }
  if (!request.HasHeader("range")) return false;
  const ByteRange requested = ParseRange(request.GetHeaderValue("range"));
  const ByteRange returned = response.HasHeader("content-range")
                                 ? ParseRange(response.GetHeader("content-range"))
                                 : requested;
  return returned.first != requested.first ||
         response.GetResponseBody().tellp() <
             std::min(requested.last + 1, returned.object_size) - requested.first;
}

class S3HttpClient final : public http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

  std::shared_ptr<http::HttpResponse> MakeRequest(const std::shared_ptr<http::HttpRequest>& request,
                                                  RateLimiter* read_limiter,
                                                  RateLimiter* write_limiter) const override {
    auto response = CurlHttpClient::MakeRequest(request, read_limiter, write_limiter);
    const http::HttpResponseCode code = response->GetResponseCode();
    if (code == http::HttpResponseCode::SERVICE_UNAVAILABLE ||
        code == http::HttpResponseCode::TOO_MANY_REQUESTS) {
      response->SetClientErrorType(Aws::Client::CoreErrors::SLOW_DOWN);
      response->SetClientErrorMessage(absl::StrCat("HTTP status ", static_cast<int>(code)));
    } else if (IsGatewayResponse(*request, *response) || IsTruncatedRead(*request, *response)) {
      // Callers ignore denied access outside their input, which a gateway may enforce too.
      response->SetClientErrorType(code == http::HttpResponseCode::FORBIDDEN
                                       ? Aws::Client::CoreErrors::ACCESS_DENIED
                                       : Aws::Client::CoreErrors::NETWORK_CONNECTION);
      response->SetClientErrorMessage(absl::StrCat("the response with HTTP status ",
                                                   static_cast<int>(code), kGatewayErrorSuffix));
    } else if (code == http::HttpResponseCode::INTERNAL_SERVER_ERROR ||
               code == http::HttpResponseCode::BAD_GATEWAY ||
               code == http::HttpResponseCode::GATEWAY_TIMEOUT) {
      response->SetClientErrorType(Aws::Client::CoreErrors::NETWORK_CONNECTION);
      response->SetClientErrorMessage(absl::StrCat("HTTP status ", static_cast<int>(code)));
    }
    return response;
  }

 protected:
  // curl calls the function about once a second while a connection stalls.
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    const curl_xferinfo_callback should_abort = [](void*, curl_off_t, curl_off_t, curl_off_t,
                                                   curl_off_t) {
      return AreS3RequestsCancelled() ? 1 : 0;
    };
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, should_abort);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  }
};

// A bucket with Object Lock refuses an upload without a checksum. The SDK would add one only with
// the aws-chunked encoding, which several services reject.
class S3HttpRequest final : public http::Standard::StandardHttpRequest {
 public:
  using StandardHttpRequest::StandardHttpRequest;

  // The SDK calls this before it signs the headers.
  void AddContentBody(const std::shared_ptr<Aws::IOStream>& body) override {
    using Aws::Utils::HashingUtils;
    StandardHttpRequest::AddContentBody(body);
    if (GetMethod() != http::HttpMethod::HTTP_PUT) return;
    const auto digest = body ? HashingUtils::CalculateMD5(*body) : HashingUtils::CalculateMD5("");
    SetHeaderValue("content-md5", HashingUtils::Base64Encode(digest));
  }
};

class S3HttpClientFactory final : public http::HttpClientFactory {
 public:
  std::shared_ptr<http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& config) const override {
    Aws::Client::ClientConfiguration client_config = config;
    client_config.maxConnections = kMaxConnectionCount;
    return std::make_shared<S3HttpClient>(client_config);
  }

  std::shared_ptr<http::HttpRequest> CreateHttpRequest(
      const Aws::String& uri, http::HttpMethod method,
      const Aws::IOStreamFactory& stream_factory) const override {
    return CreateHttpRequest(http::URI(uri), method, stream_factory);
  }

  std::shared_ptr<http::HttpRequest> CreateHttpRequest(
      const http::URI& uri, http::HttpMethod method,
      const Aws::IOStreamFactory& stream_factory) const override {
    auto request = std::make_shared<S3HttpRequest>(uri, method);
    request->SetResponseStreamFactory(stream_factory);
    return request;
  }

  void InitStaticState() override { http::CurlHttpClient::InitGlobalState(); }
  void CleanupStaticState() override { http::CurlHttpClient::CleanupGlobalState(); }
};

}  // namespace

void InstallS3HttpClient() {
  http::SetHttpClientFactory(std::make_shared<S3HttpClientFactory>());
  http::InitHttp();
}

void CancelS3RequestsAt(TimePoint deadline) { cancellation_time = deadline; }

bool AreS3RequestsCancelled() { return Clock::now() >= cancellation_time.load(); }

}  // namespace flashvec
