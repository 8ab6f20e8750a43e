#include "serve/frontend/write_service.h"

#include <algorithm>
#include <tuple>
#include <type_traits>
#include <utility>

#include <absl/strings/str_cat.h>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "flashvec/internal/peer.pb.h"
#include "rpc/outcome.h"
#include "rpc/request_encoding.h"
#include "rpc/write_limits.h"
#include "serve/state/version_data.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "writelog/request_identity.h"
#include "writelog/write_validation.h"

namespace flashvec {
namespace {

// Also the limit, so that a shutdown need not wait longer.
constexpr Duration kDefaultTimeout = std::chrono::seconds(30);
constexpr size_t kMaxPendingBytes = 4 * kMaxWriteRequestBytes;
// The memory of a call besides its request.
constexpr size_t kCallOverheadBytes = size_t{8} << 10;
constexpr size_t kValidationThreadCount = 2;
constexpr size_t kStoreThreadCount = 8;

// Confined to its serving thread. Once it is answered and has no timer, any thread may destroy it.
struct TimedCall {
  explicit TimedCall(ServerCall call) : call(std::move(call)) {}

  ServerCall call;
  std::unique_ptr<asio::steady_timer> timer;
};

void FailAtDeadline(const std::shared_ptr<TimedCall>& timed_call, asio::io_context& context,
                    TimePoint deadline, bool is_read) {
  timed_call->timer = std::make_unique<asio::steady_timer>(context, deadline);
  timed_call->timer->async_wait([timed_call, is_read](const asio::error_code& error) {
    if (error) return;
    timed_call->call.Fail(
        is_read ? absl::UnavailableError(
                      "this node has not read the write log within half of the timeout")
                : absl::DeadlineExceededError("the write log has not answered within the timeout; "
                                              "a write may still take effect"));
  });
}

absl::StatusOr<pb::AppendRequest> ValidateWrite(pb::WriteKind kind, v1::WriteRequest request,
                                                const IndexView& index) {
  ASSIGN_OR_RETURN(const WriteTarget target, index.SelectWriteTarget(request.model_tag()));
  return CreateAppendRequest(kind, std::move(request), target.version->data->manifest(),
                             target.pending);
}

// Combines the `error` of a call's validation with the result of the lookup of its request id.
absl::StatusOr<uint64_t> ResolveInvalidWrite(const absl::Status& error,
                                             const absl::StatusOr<uint64_t>& revision) {
  if (revision.ok()) return revision;
  if (!IsOutcomeUnknown(revision.status())) return error;
  return AddContext(revision.status(),
                    absl::StrCat(error.message(), "; an earlier attempt may have been valid"));
}

}  // namespace

WriteService::WriteService(LogClient& client, PollingFollower& follower, HeadFile& head_file,
                           ViewSource get_view)
    : client_(client),
      follower_(follower),
      head_file_(head_file),
      get_view_(std::move(get_view)),
      store_pool_(kStoreThreadCount),
      validation_pool_(kValidationThreadCount) {}

template <typename Response>
void WriteService::AcceptCall(const Handler& handler, asio::io_context& context,
                              std::string_view request, ServerCall server_call) {
  const size_t byte_count = request.size() + kCallOverheadBytes;
  const TimePoint transport_deadline = server_call.deadline();
  const auto timed_call = std::make_shared<TimedCall>(std::move(server_call));
  Call call = {timed_call->call.RetainRequest(request)};
  call.start_timer = [=, &context, arrival_time = Clock::now()](uint32_t timeout_us) {
    Duration timeout = std::chrono::microseconds(timeout_us);
    if (timeout_us == 0 || timeout > kDefaultTimeout) timeout = kDefaultTimeout;
    TimePoint deadline = std::min(transport_deadline, arrival_time + timeout);
    // Only this node may be cut off from the store, so the caller keeps the time to ask another.
    constexpr bool kIsRead = std::is_same_v<Response, v1::GetRevisionResponse>;
    if (kIsRead) deadline -= (deadline - arrival_time) / 2;
    asio::post(context, [=, &context] { FailAtDeadline(timed_call, context, deadline, kIsRead); });
    return deadline;
  };
  call.on_done = [this, &context, timed_call,
                  byte_count](const absl::StatusOr<uint64_t>& revision) {
    asio::post(context, [timed_call, revision] {
      timed_call->timer.reset();
      Response response;
      response.set_revision(revision.value_or(0));
      revision.ok() ? timed_call->call.Reply(response) : timed_call->call.Fail(revision.status());
    });
    const std::lock_guard lock(mutex_);
    pending_bytes_ -= byte_count;
  };
  const std::lock_guard lock(mutex_);
  if (is_stopped_) {
    return timed_call->call.Fail(absl::UnavailableError("the node is shutting down"));
  }
  if (pending_bytes_ >= kMaxPendingBytes) {
    return timed_call->call.Fail(absl::UnavailableError(
        absl::StrCat("the node already has ", pending_bytes_, " bytes of unfinished writes")));
  }
  pending_bytes_ += byte_count;
  validation_pool_.PostTask([handler, call = std::move(call)] {
    if (const absl::Status status = handler(call); !status.ok()) call.on_done(status);
  });
}

void WriteService::AddMethods(const std::vector<asio::io_context*>& contexts, RpcService& service,
                              GrpcSessionOptions& grpc_options) {
  const auto add_method = [&](const std::string& name, pb::NodeMethod method, Role role,
                              auto accept_call, const Handler& handler) {
    const auto number = static_cast<MethodNumber>(method);
    grpc_options.native_methods["/flashvec.v1.WriteService/" + name] = number;
    service.methods.push_back(
        {number, role, [=, this](size_t thread_index, std::string_view request, ServerCall call) {
           (this->*accept_call)(handler, *contexts[thread_index], request, std::move(call));
         }});
  };
  for (const auto& [name, method, kind] :
       {std::tuple("Upsert", pb::NODE_METHOD_UPSERT, pb::WRITE_KIND_UPSERT),
        std::tuple("Update", pb::NODE_METHOD_UPDATE, pb::WRITE_KIND_UPDATE),
        std::tuple("Delete", pb::NODE_METHOD_DELETE, pb::WRITE_KIND_DELETE)}) {
    add_method(name, method, Role::kWrite, &WriteService::AcceptCall<v1::WriteResponse>,
               std::bind_front(&WriteService::StartWrite, this, kind));
  }
  add_method("GetRevision", pb::NODE_METHOD_GET_REVISION, Role::kQuery,
             &WriteService::AcceptCall<v1::GetRevisionResponse>,
             std::bind_front(&WriteService::StartGetRevision, this));
}

void WriteService::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  validation_pool_.WaitUntilIdle();
  client_.StopAppends();
  head_file_.FinishCallbacks();
  store_pool_.WaitUntilIdle();
}

absl::StatusOr<std::shared_ptr<const IndexView>> WriteService::GetIndexView(
    std::string_view index) const {
  const std::shared_ptr<const ServingView> view = get_view_();
  if (view == nullptr) return absl::UnavailableError("the node is starting");
  RETURN_IF_ERROR(view->CheckLease());
  ASSIGN_OR_RETURN(const IndexView* index_view, view->FindIndex(index));
  return std::shared_ptr<const IndexView>(view, index_view);
}

absl::Status WriteService::StartWrite(pb::WriteKind kind, const Call& call) {
  v1::WriteRequest request;
  RETURN_IF_ERROR(ParseCheckedRequest(call.request.bytes, request));
  const TimePoint deadline = call.start_timer(request.timeout_us());
  ASSIGN_OR_RETURN(const auto index, GetIndexView(request.index()));
  const bool may_be_repeated = index->has_writes && !request.request_id().empty();
  pb::AppendRequest lookup = CreateLookupRequest(kind, request);
  absl::StatusOr<pb::AppendRequest> append = ValidateWrite(kind, std::move(request), *index);
  if (append.ok()) {
    append->set_encoding_hash(lookup.encoding_hash());
    append->set_id_unix_seconds(lookup.id_unix_seconds());
    StartAppend(*std::move(append), deadline, call.on_done);
    return absl::OkStatus();
  }
  if (!may_be_repeated) return append.status();
  // The version that accepted an earlier attempt may no longer be served.
  StartAppend(std::move(lookup), deadline,
              [error = append.status(), on_done = call.on_done](const auto& revision) {
                on_done(ResolveInvalidWrite(error, revision));
              });
  return absl::OkStatus();
}

void WriteService::StartAppend(pb::AppendRequest request, TimePoint deadline,
                               RevisionCallback on_done) {
  auto save_head = [this, index = request.index(),
                    on_done = std::move(on_done)](const absl::StatusOr<uint64_t>& revision) {
    if (!revision.ok()) return on_done(revision);
    head_file_.SaveHead(index, *revision, [on_done, revision] { on_done(revision); });
  };
  client_.StartAppend(std::move(request), deadline, std::move(save_head));
}

absl::Status WriteService::StartGetRevision(const Call& call) {
  v1::GetRevisionRequest request;
  RETURN_IF_ERROR(ParseCheckedRequest(call.request.bytes, request));
  ASSIGN_OR_RETURN(const auto index, GetIndexView(request.index()));
  if (!index->has_writes) {
    call.on_done(index->min_revision);
    return absl::OkStatus();
  }
  call.start_timer(request.timeout_us());
  const std::lock_guard lock(mutex_);
  const auto [entry, is_first] = revision_calls_.try_emplace(index->name);
  entry->second.push_back(call.on_done);
  if (is_first) store_pool_.PostTask([this, name = index->name] { ReadRevisions(name); });
  return absl::OkStatus();
}

void WriteService::ReadRevisions(const std::string& index) {
  std::unique_lock lock(mutex_);
  const std::vector<RevisionCallback> calls = std::exchange(revision_calls_[index], {});
  lock.unlock();
  const absl::StatusOr<uint64_t> revision = follower_.ReadHeadRevision(index);
  for (const RevisionCallback& on_done : calls) on_done(revision);
  lock.lock();
  if (revision_calls_[index].empty()) {
    revision_calls_.erase(index);
  } else {
    store_pool_.PostTask([this, index] { ReadRevisions(index); });
  }
}

}  // namespace flashvec
