// Real etcd processes for tests.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/etcd_client.h"
#include "util/reserved_port.h"
#include "util/testing/child_process.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// Runs `member_count` etcd members (the binary is found on PATH) on free loopback ports. The
// constructor returns once they serve requests, and the destructor kills them. Starting takes
// about 0.2 s; tests that share a server stay independent by using different key prefixes.
class EtcdServer {
 public:
  // `quota_bytes` limits the database; 0 selects etcd's default.
  explicit EtcdServer(size_t member_count = 1, size_t quota_bytes = 0);

  EtcdOptions GetOptions(std::string key_prefix = "/flashvec/") const;
  std::unique_ptr<EtcdClient> CreateClient(std::string key_prefix = "/flashvec/") const;

  void KillMember(size_t member_index);
  // Starts a killed member on its previous ports and data directory, without waiting for it.
  void StartMember(size_t member_index);
  void SignalMember(size_t member_index, int signal_number);
  std::filesystem::path GetDataDirectory(size_t member_index) const;

 private:
  struct Member {
    ReservedPort client_port;
    ReservedPort peer_port;
    std::optional<ChildProcess> process;
  };

  const size_t quota_bytes_;
  TemporaryDirectory directory_;
  std::vector<Member> members_;
};

}  // namespace flashvec
