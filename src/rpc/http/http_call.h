// HTTP and JSON on the event loops of an RpcServer, whether over HTTP/1.1 or HTTP/2. A request
// becomes a call of a native method, so it has that method's roles, limits and errors. See
// journal/http-front-end.md.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>
#include <asio/steady_timer.hpp>

#include "rpc/http/http_route.h"
#include "rpc/native/rpc_server.h"
#include "util/thread_pool.h"

namespace flashvec {

struct ConvertedRequest {
  // The serialized request message.
  std::string bytes;
  // From the arrival of the whole body. Unset if the method chooses it.
  std::optional<Duration> timeout;
  bool is_interactive = false;
};

// They run the work that would delay an event loop. Each kind has its own threads, so that it waits
// for no other. They must be idle before the loops are destroyed.
struct HttpThreadPools {
  static constexpr size_t kThreadCount = 4;

  void WaitUntilIdle() {
    for (ThreadPool* pool :
         {&write_requests, &other_requests, &interactive_responses, &batch_responses}) {
      pool->WaitUntilIdle();
    }
  }

  ThreadPool write_requests{kThreadCount};
  ThreadPool other_requests{kThreadCount};
  ThreadPool interactive_responses{kThreadCount};
  ThreadPool batch_responses{kThreadCount};
};

// Answers POST /v1/indexes/INDEX/`name`.
struct HttpMethod {
  std::string name;
  MethodNumber number = 0;
  Role required_role = Role::kQuery;
  // Runs on any thread.
  std::function<absl::StatusOr<ConvertedRequest>(std::string_view index, std::string_view json)>
      convert_request;
};

struct HttpApi {
  std::vector<HttpMethod> methods;
  // Returns the JSON of a response of any of `methods`. Runs on any thread.
  std::function<std::string(const google::protobuf::MessageLite&)> format_response;
  std::vector<HttpRoute> routes;
  HttpThreadPools* pools = nullptr;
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
  void StartMethod(TimePoint arrival_time, absl::StatusOr<ConvertedRequest> request);
  // Passes the result of `compute` to `on_result`, unless this object is released first. Without a
  // `pool`, it does so at once.
  void RunTask(ThreadPool* pool, auto compute, auto on_result);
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
  TimePoint deadline_ = TimePoint::max();
  bool is_interactive_ = false;
  // Runs while a pool formats the response. Before that, the method enforces the deadline.
  std::optional<asio::steady_timer> deadline_timer_;
};

}  // namespace flashvec
