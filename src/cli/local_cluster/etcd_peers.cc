#include "cli/local_cluster/etcd_peers.h"

#include <algorithm>

#include "catalog/etcd_endpoints.h"
#include "cli/local_cluster/local_cluster_layout.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status UpdateEtcdPeerUrls(const ClusterConnection& cluster) {
  using etcdserverpb::Cluster;
  constexpr auto kRetry = EtcdEndpoints::Retry::kAlways;
  const auto peer_urls = GetEtcdPeerUrls(cluster.config());
  if (peer_urls.size() <= 1) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto endpoints,
                   EtcdEndpoints::Create(cluster.config().etcd, cluster.security()));
  etcdserverpb::MemberListResponse records;
  RETURN_IF_ERROR(endpoints->Call(kRetry, [&](const EtcdMember& member, auto& context) {
    return member.CreateStub<Cluster>().MemberList(&context, {}, &records);
  }));
  for (const auto& record : records.members()) {
    const auto entry = peer_urls.find(record.name());
    if (entry == peer_urls.end() || std::ranges::count(record.peer_urls(), entry->second) > 0) {
      continue;
    }
    etcdserverpb::MemberUpdateRequest request;
    request.set_id(record.id());
    request.add_peer_urls(entry->second);
    etcdserverpb::IgnoredResponse response;
    RETURN_IF_ERROR(endpoints->Call(kRetry, [&](const EtcdMember& member, auto& context) {
      return member.CreateStub<Cluster>().MemberUpdate(&context, request, &response);
    }));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
