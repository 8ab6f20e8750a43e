#include "rpc/http/http_call.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <asio/post.hpp>
#include <nlohmann/json.hpp>

#include "rpc/native/server_session.h"
#include "rpc/outcome.h"
#include "rpc/retryable.h"

namespace flashvec {
namespace {

constexpr char kJsonContentType[] = "application/json";
// Each takes about 0.5 ms to convert.
constexpr size_t kMaxInlineJsonBytes = size_t{256} << 10;
constexpr size_t kMaxInlineMessageBytes = size_t{64} << 10;
constexpr size_t kMaxErrorMessageBytes = 4096;

// Removes the scheme, the authority and the parameters, and decodes the characters that need no
// percent-encoding, which are all that a valid path has.
std::string ExtractPath(std::string_view target) {
  target = target.substr(0, target.find('?'));
  if (absl::StartsWithIgnoreCase(target, "http://") ||
      absl::StartsWithIgnoreCase(target, "https://")) {
    target.remove_prefix(std::min(target.find('/', target.find("//") + 2), target.size()));
  }
  std::string path;
  for (size_t offset = 0; offset < target.size(); ++offset) {
    std::string decoded;
    const bool is_unreserved =
        target[offset] == '%' && absl::HexStringToBytes(target.substr(offset + 1, 2), &decoded) &&
        decoded.size() == 1 &&
        (absl::ascii_isalnum(decoded[0]) || absl::StrContains("-._~", decoded[0]));
    path += is_unreserved ? decoded[0] : target[offset];
    if (is_unreserved) offset += 2;
  }
  return path;
}

// The mapping of google/rpc/code.proto.
unsigned GetHttpStatus(absl::StatusCode code) {
  using enum absl::StatusCode;
  switch (code) {
    case kInvalidArgument:
    case kFailedPrecondition:
    case kOutOfRange:
      return 400;
    case kUnauthenticated:
      return 401;
    case kPermissionDenied:
      return 403;
    case kNotFound:
      return 404;
    case kAborted:
    case kAlreadyExists:
      return 409;
    case kResourceExhausted:
      return 429;
    case kUnimplemented:
      return 501;
    case kUnavailable:
      return 503;
    case kDeadlineExceeded:
      return 504;
    default:
      return 500;
  }
}

HttpResponse CreateResponse(const std::string& content_type, std::string body) {
  return {.headers = {{"content-type", content_type},
                      {"cache-control", "no-store"},
                      {"x-content-type-options", "nosniff"}},
          .body = std::move(body)};
}

absl::Status CreateUnknownPathError(const HttpApi& api) {
  const auto append_name = [](std::string* text, const HttpMethod& method) {
    *text += method.name;
  };
  return absl::NotFoundError(
      absl::StrCat("unknown path; expected /v1/indexes/INDEX/METHOD, where METHOD is one of ",
                   absl::StrJoin(api.methods, ", ", append_name)));
}

}  // namespace

HttpResponse CreateErrorResponse(const absl::Status& error, bool is_write) {
  nlohmann::ordered_json body = {{"code", absl::StatusCodeToString(error.code())},
                                 {"message", error.message().substr(0, kMaxErrorMessageBytes)},
                                 {"is_retryable", CanRetrySucceed(error)}};
  if (is_write) body["is_outcome_unknown"] = IsOutcomeUnknown(error);
  HttpResponse response = CreateResponse(
      kJsonContentType,
      body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n");
  response.status = GetHttpStatus(error.code());
  if (absl::IsUnauthenticated(error)) response.headers.emplace_back("www-authenticate", "Bearer");
  return response;
}

void HttpCall::RunTask(ThreadPool* pool, auto compute, auto on_result) {
  if (pool == nullptr) return on_result(compute());
  pool->PostTask([call = weak_from_this(), &context = connection_.context(),
                  compute = std::move(compute), on_result = std::move(on_result)] {
    if (call.expired()) return;
    asio::post(context, [call, on_result, result = compute()]() mutable {
      if (const auto self = call.lock()) on_result(std::move(result));
    });
  });
}

void HttpCall::Start(const HttpRequestHeaders& headers) {
  const auto self = shared_from_this();
  SelectHandler(headers);
  if (route_ != nullptr && !route_->requires_token) {
    return SendBody(route_->content_type, route_->get_body());
  }
  if (!send_response_) return;
  if (!headers.roles.ok()) return SendError(headers.roles.status());
  roles_ = *headers.roles;
  const absl::Status status =
      roles_.Require(method_ != nullptr ? method_->required_role : Role::kQuery);
  if (!status.ok()) return SendError(status);
  // Otherwise any web page could write to a cluster without tokens on the browser's machine.
  if (headers.is_from_web_page) {
    return SendError(
        absl::PermissionDeniedError("a request with the header Origin needs a bearer token"));
  }
  AdmitRequestSize(headers.content_length);
}

void HttpCall::SelectHandler(const HttpRequestHeaders& headers) {
  const std::string full_path = ExtractPath(headers.target);
  std::string_view path = full_path;
  const auto route = std::ranges::find(api_.routes, path, &HttpRoute::path);
  if (route != api_.routes.end() && (headers.method == "GET" || headers.method == "HEAD")) {
    route_ = &*route;
    return;
  }
  const bool has_prefix = absl::ConsumePrefix(&path, "/v1/indexes/");
  const std::pair<std::string_view, std::string_view> index_and_name =
      absl::StrSplit(path, absl::MaxSplits('/', 1));
  const auto method = std::ranges::find(api_.methods, index_and_name.second, &HttpMethod::name);
  if (!has_prefix || method == api_.methods.end()) return SendError(CreateUnknownPathError(api_));
  if (headers.method != "POST") {
    HttpResponse response = CreateErrorResponse(absl::UnimplementedError("this path needs POST"));
    response.status = 405;
    response.headers.emplace_back("allow", "POST");
    return Respond(std::move(response));
  }
  if (headers.target.find('?') != std::string_view::npos) {
    return SendError(
        absl::InvalidArgumentError("the URL has parameters; they belong in the JSON body"));
  }
  method_ = &*method;
  index_ = index_and_name.first;
}

bool HttpCall::AdmitRequestSize(size_t byte_count) {
  const size_t max_bytes = connection_.GetMaxRequestBytes(roles_, IsWrite());
  if (byte_count <= max_bytes) return true;
  HttpResponse response =
      CreateErrorResponse(MarkNotRetryable(absl::ResourceExhaustedError(absl::StrCat(
                              "the request exceeds the limit of ", max_bytes, " bytes"))),
                          IsWrite());
  response.status = 413;
  Respond(std::move(response));
  return false;
}

void HttpCall::AppendBody(std::string_view bytes) {
  if (!send_response_ || !AdmitRequestSize(body_->size() + bytes.size())) return;
  AppendInput(bytes, connection_.GetMaxRequestBytes(roles_, IsWrite()), *body_);
  const absl::Status status = connection_.ChargeInput(roles_, body_->size(), charged_bytes_);
  if (!status.ok()) SendError(status);
}

void HttpCall::FinishBody() {
  if (!send_response_) return;
  const auto self = shared_from_this();
  if (route_ != nullptr) {
    return RunTask(&api_.pools->other_requests, route_->get_body,
                   std::bind_front(&HttpCall::SendBody, this, route_->content_type));
  }
  const auto convert_body = [convert = method_->convert_request, index = index_,
                             weak_body =
                                 std::weak_ptr(body_)]() -> absl::StatusOr<ConvertedRequest> {
    const auto body = weak_body.lock();
    return body != nullptr ? convert(index, *body) : absl::CancelledError();
  };
  ThreadPool& pool = IsWrite() ? api_.pools->write_requests : api_.pools->other_requests;
  RunTask(body_->size() > kMaxInlineJsonBytes ? &pool : nullptr, convert_body,
          std::bind_front(&HttpCall::StartMethod, this, Clock::now()));
}

void HttpCall::StartMethod(TimePoint arrival_time, absl::StatusOr<ConvertedRequest> request) {
  ReleaseBody();
  if (!request.ok()) return SendError(request.status());
  if (!send_response_ || !AdmitRequestSize(request->bytes.size())) return;
  if (request->timeout) deadline_ = arrival_time + *request->timeout;
  is_interactive_ = request->is_interactive;
  const auto bytes = std::make_shared<const std::string>(std::move(request->bytes));
  connection_.StartCall(id_, method_->number, roles_, {bytes, *bytes}, deadline_);
}

void HttpCall::SendReply(const google::protobuf::MessageLite& response) {
  if (response.ByteSizeLong() <= kMaxInlineMessageBytes) {
    return SendBody(kJsonContentType, api_.format_response(response));
  }
  const std::shared_ptr<google::protobuf::MessageLite> copy(response.New());
  copy->CheckTypeAndMergeFrom(response);
  deadline_timer_.emplace(connection_.context(), deadline_)
      .async_wait([call = weak_from_this()](const asio::error_code& error) {
        const auto self = call.lock();
        if (error || self == nullptr) return;
        self->SendError(
            absl::DeadlineExceededError("the deadline passed while the response was formatted"));
      });
  RunTask(
      is_interactive_ ? &api_.pools->interactive_responses : &api_.pools->batch_responses,
      [format = api_.format_response, copy] { return format(*copy); },
      std::bind_front(&HttpCall::SendBody, this, kJsonContentType));
}

void HttpCall::SendBody(const std::string& content_type, absl::StatusOr<std::string> body) {
  const absl::Status status =
      body.ok() ? connection_.CheckOutputSpace(body->size()) : body.status();
  status.ok() ? Respond(CreateResponse(content_type, *std::move(body))) : SendError(status);
}

void HttpCall::Respond(HttpResponse response) {
  deadline_timer_.reset();
  ReleaseBody();
  if (const auto send = std::exchange(send_response_, nullptr)) send(std::move(response));
}

void HttpCall::ReleaseBody() {
  body_.reset();
  connection_.ChargeInput(roles_, 0, charged_bytes_).IgnoreError();
}

}  // namespace flashvec
