#include "catalog/etcd_endpoints.h"

#include <utility>

#include <absl/strings/str_cat.h>

#include "rpc/grpc/grpc_channel.h"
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
  endpoints->request_timeout_ = options.request_timeout;
  for (const std::string& address : options.endpoints) {
    ASSIGN_OR_RETURN(const auto channel, CreateGrpcChannel(address, security, std::nullopt));
    endpoints->members_.push_back({address, channel, etcdserverpb::KV::NewStub(channel),
                                   etcdserverpb::Watch::NewStub(channel),
                                   etcdserverpb::Lease::NewStub(channel)});
  }
  return endpoints;
}

absl::Status EtcdEndpoints::Call(Retry retry, Request request) {
  std::string failure;
  const size_t first_index = preferred_index_;
  for (size_t offset = 0; offset < members_.size(); ++offset) {
    const EtcdMember& member = members_[(first_index + offset) % members_.size()];
    const gpr_timespec deadline = ComputeGrpcDeadline(request_timeout_);
    if (!WaitUntilConnected(*member.channel, deadline)) {
      failure = absl::StrCat("cannot connect to etcd at ", member.address);
      ReportFailure(member);
      continue;
    }
    grpc::ClientContext context;
    context.set_deadline(deadline);
    RequireQuorum(context);
    const grpc::Status status = request(member, context);
    if (IsDefinite(status.error_code())) return FromGrpcStatus(status);
    failure = absl::StrCat("etcd at ", member.address, ": ", status.error_message());
    ReportFailure(member);
    if (retry == Retry::kUnlessSent) break;
  }
  return absl::UnavailableError(failure);
}

void EtcdEndpoints::ReportFailure(const EtcdMember& member) {
  size_t failed_index = &member - members_.data();
  preferred_index_.compare_exchange_strong(failed_index, (failed_index + 1) % members_.size());
}

void RequireQuorum(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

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
