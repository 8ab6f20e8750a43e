#include "catalog/etcd_endpoints.h"

#include <algorithm>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Unlike Channel::WaitForConnected, returns at once if the connection is refused.
bool WaitUntilConnected(grpc::Channel& channel, gpr_timespec deadline) {
  while (true) {
    const grpc_connectivity_state state = channel.GetState(/*try_to_connect=*/true);
    if (state == GRPC_CHANNEL_READY) return true;
    if (state == GRPC_CHANNEL_TRANSIENT_FAILURE) return false;
    if (!channel.WaitForStateChange(state, deadline)) return false;
  }
}

// gRPC reveals why a channel is not connected only in the status of a call.
std::string GetConnectionError(const EtcdMember& member, gpr_timespec deadline) {
  grpc::ClientContext context;
  context.set_deadline(deadline);
  etcdserverpb::RangeResponse response;
  return member.CreateStub<etcdserverpb::KV>().Range(&context, {}, &response).error_message();
}

// Whether etcd rejected a request, without applying it, for a missing, expired or outdated token.
// Without a token, the user is the common name of the client certificate, or empty. The last two
// errors have no status code of their own.
bool IsAuthenticationError(const grpc::Status& status) {
  const std::string message = status.error_message();
  return status.error_code() == grpc::UNAUTHENTICATED ||
         status.error_code() == grpc::PERMISSION_DENIED ||
         message.ends_with("user name is empty") ||
         (absl::StrContains(message, "auth") && message.ends_with("is old"));
}

// Whether every member would give the same answer, also later. RESOURCE_EXHAUSTED is not: it
// means that the member's apply loop lags, or that etcd is over its quota until it is defragmented.
bool IsDefinite(grpc::StatusCode code) {
  return code == grpc::OK || code == grpc::NOT_FOUND || code == grpc::OUT_OF_RANGE ||
         code == grpc::INVALID_ARGUMENT;
}

}  // namespace

absl::StatusOr<std::unique_ptr<EtcdEndpoints>> EtcdEndpoints::Create(const EtcdOptions& options,
                                                                     const Security& security) {
  if (options.endpoints.empty()) return absl::InvalidArgumentError("no etcd endpoints are set");
  auto endpoints = std::make_unique<EtcdEndpoints>();
  endpoints->options_ = options;
  endpoints->certificate_expiries_ = ListCertificateExpiries(security);
  for (const std::string& address : options.endpoints) {
    ASSIGN_OR_RETURN(const auto channel, RenewingChannel::Create(address, security, std::nullopt));
    endpoints->members_.push_back({address, channel});
  }
  return endpoints;
}

absl::Status EtcdEndpoints::Call(Retry retry, Request request, Duration member_timeout) {
  std::string failure;
  const size_t first_index = preferred_index_;
  for (size_t offset = 0; offset < members_.size(); ++offset) {
    const EtcdMember& member = members_[(first_index + offset) % members_.size()];
    const gpr_timespec deadline =
        ComputeGrpcDeadline(std::min(member_timeout, options_.request_timeout));
    if (!WaitUntilConnected(*member.channel->GetChannel(), deadline)) {
      failure = absl::StrCat("cannot connect to etcd at ", member.address, ": ",
                             GetConnectionError(member, deadline));
      ReportFailure(member);
      continue;
    }
    const grpc::Status status = SendRequest(member, deadline, request);
    if (IsDefinite(status.error_code())) return FromGrpcStatus(status);
    failure = absl::StrCat("etcd at ", member.address, ": ", status.error_message());
    ReportFailure(member);
    if (retry == Retry::kUnlessSent) break;
  }
  // etcd closes the connection of a client with an expired certificate without giving a reason.
  if (const absl::Status expiry = CheckCertificateExpiry(certificate_expiries_); !expiry.ok()) {
    failure = absl::StrCat(expiry.message(), "; ", failure);
  }
  return absl::UnavailableError(failure);
}

grpc::Status EtcdEndpoints::SendRequest(const EtcdMember& member, gpr_timespec deadline,
                                        Request request) {
  const auto send_once = [&] {
    grpc::ClientContext context;
    context.set_deadline(deadline);
    AddMetadata(context);
    return request(member, context);
  };
  grpc::Status status = send_once();
  if (status.error_code() == grpc::DEADLINE_EXCEEDED) {
    // etcd waits for the Raft index in a token before it validates it, and a restore resets the
    // index.
    const std::lock_guard lock(token_mutex_);
    token_.clear();
  }
  if (!IsAuthenticationError(status)) return status;
  if (!options_.user.empty()) {
    status = RenewToken(member, deadline);
    if (status.ok()) {
      status = send_once();
      if (!IsAuthenticationError(status)) return status;
    }
  }
  // Not a definite answer: callers retry until the operator has corrected the user or its role.
  return {grpc::UNAVAILABLE, absl::StrCat("no access with etcd.user \"", options_.user,
                                          "\" and etcd.password: ", status.error_message())};
}

grpc::Status EtcdEndpoints::RenewToken(const EtcdMember& member, gpr_timespec deadline) {
  etcdserverpb::AuthenticateRequest request;
  request.set_name(options_.user);
  request.set_password(options_.password);
  grpc::ClientContext context;
  context.set_deadline(deadline);
  etcdserverpb::AuthenticateResponse response;
  grpc::Status status =
      member.CreateStub<etcdserverpb::Auth>().Authenticate(&context, request, &response);
  const std::lock_guard lock(token_mutex_);
  if (status.ok()) token_ = response.token();
  // Authentication has been disabled.
  if (status.error_code() == grpc::FAILED_PRECONDITION) token_.clear();
  return status;
}

void EtcdEndpoints::AddMetadata(grpc::ClientContext& context) const {
  context.AddMetadata("hasleader", "true");
  const std::lock_guard lock(token_mutex_);
  if (!token_.empty()) context.AddMetadata("token", token_);
}

void EtcdEndpoints::ReportFailure(const EtcdMember& member) {
  size_t failed_index = &member - members_.data();
  preferred_index_.compare_exchange_strong(failed_index, (failed_index + 1) % members_.size());
}

std::string GetPrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  // A single zero byte means that the range has no upper bound.
  if (prefix.empty()) return std::string(1, '\0');
  ++prefix.back();
  return prefix;
}

EtcdEntry ToEntry(etcdserverpb::KeyValue&& key_value, std::string_view key_prefix) {
  return {.key = key_value.key().substr(key_prefix.size()),
          .value = std::move(*key_value.mutable_value()),
          .create_revision = key_value.create_revision(),
          .mod_revision = key_value.mod_revision()};
}

}  // namespace flashvec
