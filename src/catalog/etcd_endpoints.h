// Internal to the etcd client: connections to the members, and helpers for etcd's messages.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "etcd/etcd.grpc.pb.h"
#include "rpc/certificate_expiry.h"
#include "rpc/grpc/grpc_channel.h"

namespace flashvec {

struct EtcdMember {
  template <typename Service>
  typename Service::Stub CreateStub() const {
    return {channel->GetChannel()};
  }

  std::string address;
  std::shared_ptr<RenewingChannel> channel;
};

// Sends all calls to one member until it fails, then to the next. Thread-safe.
class EtcdEndpoints {
 public:
  enum class Retry { kAlways, kUnlessSent };
  using Request = absl::FunctionRef<grpc::Status(const EtcdMember&, grpc::ClientContext&)>;

  static absl::StatusOr<std::unique_ptr<EtcdEndpoints>> Create(const EtcdOptions& options,
                                                               const Security& security);

  // Runs `request` with a deadline on each member in turn until one gives a definite answer.
  // `member_timeout` replaces a longer EtcdOptions::request_timeout.
  absl::Status Call(Retry retry, Request request, Duration member_timeout = Duration::max());

  // Adds the authentication token, and makes a member that has lost its quorum fail the call
  // instead of serving stale data or hanging.
  void AddMetadata(grpc::ClientContext& context) const;

  const std::vector<EtcdMember>& members() const { return members_; }
  const EtcdMember& GetPreferredMember() const { return members_[preferred_index_]; }
  void ReportFailure(const EtcdMember& member);

 private:
  // Authenticates and repeats `request` if the member has rejected it for its token.
  grpc::Status SendRequest(const EtcdMember& member, gpr_timespec deadline, Request request);
  grpc::Status RenewToken(const EtcdMember& member, gpr_timespec deadline);

  EtcdOptions options_;
  std::vector<CertificateExpiry> certificate_expiries_;
  std::vector<EtcdMember> members_;
  std::atomic<size_t> preferred_index_ = 0;
  mutable std::mutex token_mutex_;
  std::string token_;
};

// Returns the range_end that selects all keys starting with `prefix`.
std::string GetPrefixEnd(std::string prefix);

EtcdEntry ToEntry(etcdserverpb::KeyValue&& key_value, std::string_view key_prefix);

}  // namespace flashvec
