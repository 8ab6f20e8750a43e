#include "catalog/etcd_client.h"

#include <utility>

#include <absl/strings/str_cat.h>

#include "catalog/etcd_endpoints.h"
#include "rpc/grpc/grpc_channel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace etcd = etcdserverpb;
using Retry = EtcdEndpoints::Retry;

constexpr char kRegressionMessage[] = "etcd has returned to an earlier revision";
constexpr int64_t kEntriesPerPage = 2000;
// The default of etcd's --max-request-bytes, less the header of a Raft entry.
constexpr size_t kMaxTransactionBytes = (1536 << 10) - 64;

absl::StatusOr<etcd::RangeResponse> ReadRange(EtcdEndpoints& endpoints, RevisionTracker& revisions,
                                              const etcd::RangeRequest& request) {
  const RevisionTracker::State state_at_request = revisions.GetState();
  etcd::RangeResponse response;
  RETURN_IF_ERROR(endpoints.Call(Retry::kAlways, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<etcd::KV>().Range(&context, request, &response);
  }));
  revisions.RecordRevision(state_at_request, response.header().revision());
  return response;
}

// Also reads the fence's key on failure, to tell a lost term from another failed condition.
void AddFence(const std::string& key, EtcdRevision create_revision, etcd::TxnRequest& request) {
  etcd::Comparison& comparison = *request.add_comparisons();
  comparison.set_key(key);
  comparison.set_target(etcd::Comparison::TARGET_CREATE_REVISION);
  comparison.set_create_revision(create_revision);
  request.add_on_failure()->mutable_range()->set_key(key);
}

bool HasTermEnded(const LeaderFence& fence, const etcd::TxnResponse& failed_response) {
  const etcd::RangeResponse& range = failed_response.responses(0).range();
  return range.entries().empty() || range.entries(0).create_revision() != fence.create_revision;
}

}  // namespace

EtcdTransaction& EtcdTransaction::IfModRevision(std::string key, EtcdRevision mod_revision) {
  conditions_.push_back({std::move(key), mod_revision});
  return *this;
}

EtcdTransaction& EtcdTransaction::IfLeader(LeaderFence fence) {
  fence_ = std::move(fence);
  return *this;
}

EtcdTransaction& EtcdTransaction::Put(std::string key, std::string value, EtcdLeaseId lease) {
  writes_.push_back({Write::Kind::kPut, std::move(key), std::move(value), lease});
  return *this;
}

EtcdTransaction& EtcdTransaction::Delete(std::string key) {
  writes_.push_back({Write::Kind::kDelete, std::move(key)});
  return *this;
}

EtcdTransaction& EtcdTransaction::DeletePrefix(std::string prefix) {
  writes_.push_back({Write::Kind::kDeletePrefix, std::move(prefix)});
  return *this;
}

absl::StatusOr<std::unique_ptr<EtcdClient>> EtcdClient::Create(const EtcdOptions& options,
                                                               const Security& security) {
  ASSIGN_OR_RETURN(auto endpoints, EtcdEndpoints::Create(options, security));
  return std::unique_ptr<EtcdClient>(new EtcdClient(options.key_prefix, std::move(endpoints)));
}

EtcdClient::EtcdClient(std::string key_prefix, std::unique_ptr<EtcdEndpoints> endpoints)
    : key_prefix_(std::move(key_prefix)), endpoints_(std::move(endpoints)) {}

EtcdClient::~EtcdClient() = default;

absl::StatusOr<std::optional<EtcdEntry>> EtcdClient::Get(std::string_view key) {
  etcd::RangeRequest request;
  request.set_key(absl::StrCat(key_prefix_, key));
  ASSIGN_OR_RETURN(etcd::RangeResponse response, ReadRange(*endpoints_, revisions_, request));
  if (response.entries().empty()) return std::nullopt;
  return ToEntry(std::move(*response.mutable_entries(0)), key_prefix_);
}

absl::StatusOr<EtcdRange> EtcdClient::GetPrefix(std::string_view prefix) {
  etcd::RangeRequest request;
  request.set_key(absl::StrCat(key_prefix_, prefix));
  request.set_range_end(GetPrefixEnd(request.key()));
  request.set_limit(kEntriesPerPage);
  EtcdRange range;
  while (true) {
    absl::StatusOr<etcd::RangeResponse> page = ReadRange(*endpoints_, revisions_, request);
    if (absl::IsOutOfRange(page.status())) {
      return absl::UnavailableError(
          absl::StrCat("etcd compacted revision ", range.revision, " during a paged read"));
    }
    RETURN_IF_ERROR(page.status());
    if (range.revision == 0) range.revision = page->header().revision();
    for (etcd::KeyValue& key_value : *page->mutable_entries()) {
      range.entries.push_back(ToEntry(std::move(key_value), key_prefix_));
    }
    if (!page->has_more()) return range;
    request.set_key(key_prefix_ + range.entries.back().key + '\0');
    request.set_revision(range.revision);
  }
}

absl::StatusOr<EtcdRevision> EtcdClient::Commit(const EtcdTransaction& transaction) {
  etcd::TxnRequest request;
  const std::optional<LeaderFence>& fence = transaction.fence_;
  if (fence) AddFence(key_prefix_ + fence->key, fence->create_revision, request);
  for (const EtcdTransaction::Condition& condition : transaction.conditions_) {
    etcd::Comparison& comparison = *request.add_comparisons();
    comparison.set_key(key_prefix_ + condition.key);
    comparison.set_target(etcd::Comparison::TARGET_MOD_REVISION);
    comparison.set_mod_revision(condition.mod_revision);
  }
  using Kind = EtcdTransaction::Write::Kind;
  for (const EtcdTransaction::Write& write : transaction.writes_) {
    if (write.kind == Kind::kPut) {
      etcd::PutRequest& put = *request.add_on_success()->mutable_put();
      put.set_key(key_prefix_ + write.key);
      put.set_value(write.value);
      put.set_lease(write.lease);
    } else {
      etcd::DeleteRangeRequest& deletion = *request.add_on_success()->mutable_delete_range();
      deletion.set_key(key_prefix_ + write.key);
      if (write.kind == Kind::kDeletePrefix) deletion.set_range_end(GetPrefixEnd(deletion.key()));
    }
  }

  if (request.ByteSizeLong() > kMaxTransactionBytes) {
    return absl::ResourceExhaustedError(
        absl::StrCat("the etcd transaction has ", request.ByteSizeLong(), " bytes; the limit is ",
                     kMaxTransactionBytes));
  }

  const RevisionTracker::State state_at_request = revisions_.GetState();
  if (fence && HasRegressedSince(*fence)) return absl::PermissionDeniedError(kRegressionMessage);
  etcd::TxnResponse response;
  RETURN_IF_ERROR(
      endpoints_->Call(Retry::kUnlessSent, [&](const EtcdMember& member, auto& context) {
        return member.CreateStub<etcd::KV>().Txn(&context, request, &response);
      }));
  revisions_.RecordRevision(state_at_request, response.header().revision());
  // The writes may have been applied to a snapshot, whose records the next term replaces.
  if (fence && HasRegressedSince(*fence)) return absl::UnavailableError(kRegressionMessage);
  if (response.succeeded()) return response.header().revision();
  if (fence && HasTermEnded(*fence, response)) {
    return absl::PermissionDeniedError("this controller is no longer the leader");
  }
  return absl::AbortedError("a condition of the etcd transaction does not hold");
}

absl::StatusOr<EtcdLeaseId> EtcdClient::GrantLease(std::chrono::seconds ttl) {
  etcd::LeaseGrantRequest request;
  request.set_ttl_seconds(ttl.count());
  etcd::LeaseResponse response;
  RETURN_IF_ERROR(endpoints_->Call(Retry::kAlways, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<etcd::Lease>().LeaseGrant(&context, request, &response);
  }));
  return response.id();
}

absl::Status EtcdClient::RefreshLease(EtcdLeaseId lease, Duration member_timeout) {
  etcd::LeaseRequest request;
  request.set_id(lease);
  etcd::LeaseResponse response;
  const auto send_keepalive = [&](const EtcdMember& member, grpc::ClientContext& context) {
    const auto stream = member.CreateStub<etcd::Lease>().LeaseKeepAlive(&context);
    const bool is_answered =
        stream->Write(request) && stream->Read(&response) && stream->WritesDone();
    grpc::Status status = stream->Finish();
    if (is_answered) return grpc::Status::OK;
    if (!status.ok()) return status;
    return grpc::Status(grpc::UNAVAILABLE, "no keepalive response");
  };
  RETURN_IF_ERROR(endpoints_->Call(Retry::kAlways, send_keepalive, member_timeout));
  if (response.ttl_seconds() > 0) return absl::OkStatus();
  return absl::NotFoundError(absl::StrCat("etcd lease ", lease, " has ended"));
}

absl::Status EtcdClient::RevokeLease(EtcdLeaseId lease) {
  etcd::LeaseRequest request;
  request.set_id(lease);
  etcd::IgnoredResponse response;
  return endpoints_->Call(Retry::kAlways, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<etcd::Lease>().LeaseRevoke(&context, request, &response);
  });
}

absl::Status EtcdClient::DeleteKey(const std::string& key) {
  etcd::DeleteRangeRequest request;
  request.set_key(key_prefix_ + key);
  etcd::IgnoredResponse response;
  return endpoints_->Call(Retry::kUnlessSent, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<etcd::KV>().DeleteRange(&context, request, &response);
  });
}

absl::StatusOr<EtcdRevision> EtcdClient::ReadAtRevision(EtcdRevision revision) {
  etcd::RangeRequest request;
  request.set_key(key_prefix_ + "unused");
  request.set_revision(revision);
  etcd::RangeResponse response;
  RETURN_IF_ERROR(endpoints_->Call(Retry::kAlways, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<etcd::KV>().Range(&context, request, &response);
  }));
  return response.header().revision();
}

std::map<std::string, std::string> EtcdClient::ReadMemberVersions() const {
  std::map<std::string, std::string> versions;
  for (const EtcdMember& member : endpoints_->members()) {
    grpc::ClientContext context;
    SetCallTimeout(context, std::chrono::seconds(1));
    endpoints_->AddMetadata(context);
    etcd::StatusResponse response;
    if (member.CreateStub<etcd::Maintenance>().Status(&context, {}, &response).ok()) {
      versions[member.address] = response.version();
    }
  }
  return versions;
}

bool IsEtcdFull(const absl::Status& status) {
  return status.message().ends_with("database space exceeded");
}

}  // namespace flashvec
