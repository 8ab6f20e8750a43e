#include "catalog/testing/etcd_server.h"

#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "rpc/testing/loopback_security.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

std::string GetMemberName(size_t member_index) { return absl::StrCat("member", member_index); }

std::string GetUrl(const ReservedPort& port) { return "http://" + port.GetAddress(); }

}  // namespace

EtcdServer::EtcdServer(size_t member_count, size_t quota_bytes)
    : quota_bytes_(quota_bytes), members_(member_count) {
  for (size_t index = 0; index < member_count; ++index) StartMember(index);
  for (const Member& member : members_) {
    const auto client = EtcdClient::Create({.endpoints = {member.client_port.GetAddress()}},
                                           *CreateLoopbackSecurity());
    CHECK(WaitUntil([&] { return (*client)->Get("readiness").ok(); }))
        << "etcd did not start; see the logs in " << directory_.path();
  }
}

EtcdOptions EtcdServer::GetOptions(std::string key_prefix) const {
  // The timeout is long because tests share their machine and disk.
  EtcdOptions options{.key_prefix = std::move(key_prefix),
                      .request_timeout = std::chrono::seconds(30)};
  for (const Member& member : members_) {
    options.endpoints.push_back(member.client_port.GetAddress());
  }
  return options;
}

std::unique_ptr<EtcdClient> EtcdServer::CreateClient(std::string key_prefix) const {
  return EtcdClient::Create(GetOptions(std::move(key_prefix)), *CreateLoopbackSecurity()).value();
}

void EtcdServer::KillMember(size_t member_index) { members_[member_index].process.reset(); }

void EtcdServer::StartMember(size_t member_index) {
  std::vector<std::string> peers;
  peers.reserve(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) {
    peers.push_back(absl::StrCat(GetMemberName(index), "=", GetUrl(members_[index].peer_port)));
  }
  Member& member = members_[member_index];
  const std::string name = GetMemberName(member_index);
  member.process.emplace(
      std::vector<std::string>{
          "etcd", "--name=" + name, "--data-dir=" + GetDataDirectory(member_index).string(),
          "--listen-client-urls=" + GetUrl(member.client_port),
          "--advertise-client-urls=" + GetUrl(member.client_port),
          "--listen-peer-urls=" + GetUrl(member.peer_port),
          "--initial-advertise-peer-urls=" + GetUrl(member.peer_port),
          "--initial-cluster=" + absl::StrJoin(peers, ","), "--heartbeat-interval=50",
          "--election-timeout=500", "--unsafe-no-fsync",
          absl::StrCat("--quota-backend-bytes=", quota_bytes_)},
      directory_.path() / (name + ".log"));
}

void EtcdServer::SignalMember(size_t member_index, int signal_number) {
  members_[member_index].process->SendSignal(signal_number);
}

std::filesystem::path EtcdServer::GetDataDirectory(size_t member_index) const {
  return directory_.path() / GetMemberName(member_index);
}

}  // namespace flashvec
