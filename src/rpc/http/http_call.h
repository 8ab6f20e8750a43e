// HTTP and JSON on the event loops of an RpcServer, whether over HTTP/1.1 or HTTP/2. A request
// becomes a call of a native method, so it has that method's roles, limits and errors. See
// journal/http-front-end.md.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include "rpc/http/http_route.h"
#include "rpc/native/rpc_server.h"
#include "util/thread_pool.h"

namespace flashvec {

// Answers POST /v1/indexes/INDEX/`name`.
struct HttpMethod {
  std::string name;
  MethodNumber number = 0;
  Role required_role = Role::kQuery;
  // Returns the serialized request message. Runs on any thread.
  std::function<absl::StatusOr<std::string>(std::string_view index, std::string_view json)>
      convert_request;
};

struct HttpApi {
  std::vector<HttpMethod> methods;
  // Returns the JSON of a response of any of `methods`. Runs on any thread.
  std::function<std::string(const google::protobuf::MessageLite&)> format_response;
  std::vector<HttpRoute> routes;
  // Runs the work that would delay an event loop. It must be idle before the loops are destroyed.
  ThreadPool* pool = nullptr;
};

struct HttpRequestHeaders {
  std::string_view method;
  std::string_view target;
  // The result of ServerSession::Authenticate.
  absl::StatusOr<RoleSet> roles;
  // A browser sent the request for some web page, and without a token.
  bool is_from_web_page = false;
  // 0 if unknown.
  size_t content_length = 0;
};

struct HttpResponse {
  unsigned status = 200;
  // The names are in lowercase, and exclude content-length.
  std::vector<std::pair<std::string, std::string>> headers;
  std::string body;
};

HttpResponse CreateErrorResponse(const absl::Status& error, bool is_write = false);

// One request and its response. Must be owned by a shared_ptr, which `connection` outlives, and is
// confined to that connection's thread. The methods do nothing once it has responded.
class HttpCall : public std::enable_shared_from_this<HttpCall> {
 public:
  // `send_response` runs at most once, in any method or later, and may release this object.
  HttpCall(const HttpApi& api, ServerSession& connection, CallId id,
           std::function<void(HttpResponse)> send_response)
      : api_(api), connection_(connection), id_(id), send_response_(std::move(send_response)) {}
  ~HttpCall() { ReleaseBody(); }

  // Responds at once to a request that is refused whatever its body is.
  void Start(const HttpRequestHeaders& headers);
  void AppendBody(std::string_view bytes);
  void FinishBody();

  // The answer to the call that FinishBody has started on the connection.
  void SendReply(const google::protobuf::MessageLite& response);
  void SendError(const absl::Status& error) { Respond(CreateErrorResponse(error, IsWrite())); }

 private:
  bool IsWrite() const { return method_ != nullptr && method_->required_role == Role::kWrite; }
  void SelectHandler(const HttpRequestHeaders& headers);
  // Responds if a request of `byte_count` bytes is too large, and returns whether it is not.
  bool AdmitRequestSize(size_t byte_count);
  void StartMethod(const absl::StatusOr<std::string>& request);
  // Passes the result of `compute` to `on_result`, unless this object is released first.
  void RunTask(bool is_long, std::function<absl::StatusOr<std::string>()> compute,
               std::function<void(absl::StatusOr<std::string>)> on_result);
  void SendBody(const std::string& content_type, absl::StatusOr<std::string> body);
  void Respond(HttpResponse response);
  void ReleaseBody();

  const HttpApi& api_;
  ServerSession& connection_;
  const CallId id_;
  // Null once it has run.
  std::function<void(HttpResponse)> send_response_;
  RoleSet roles_;
  // An accepted request has one of these two.
  const HttpRoute* route_ = nullptr;
  const HttpMethod* method_ = nullptr;
  std::string index_;
  // A task of the pool shares it only while it runs.
  std::shared_ptr<std::string> body_ = std::make_shared<std::string>();
  size_t charged_bytes_ = 0;
};

}  // namespace flashvec
