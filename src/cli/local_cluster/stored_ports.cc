#include "cli/local_cluster/stored_ports.h"

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "cli/config/config_document.h"
#include "cli/local_cluster/local_cluster_layout.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Documents = std::map<std::filesystem::path, toml::table>;

std::set<std::string> ListListenerAddresses(const Config& config, const Documents& documents) {
  std::set<std::string> addresses(config.etcd.endpoints.begin(), config.etcd.endpoints.end());
  const auto& peer_addresses = config.local_cluster.etcd_peer_addresses;
  addresses.insert(peer_addresses.begin(), peer_addresses.end());
  for (const auto& [path, document] : documents) {
    for (const char* key : {"controller.address", "controller.http_address", "node.native_address",
                            "node.grpc_address", "node.http_address"}) {
      if (const auto address = document.at_path(key).value<std::string>()) {
        addresses.insert(*address);
      }
    }
  }
  return addresses;
}

void ReplaceString(toml::node& node, const std::string& old_value, const std::string& new_value) {
  if (toml::table* table = node.as_table()) {
    for (auto&& [key, child] : *table) ReplaceString(child, old_value, new_value);
  } else if (toml::array* array = node.as_array()) {
    for (toml::node& child : *array) ReplaceString(child, old_value, new_value);
  } else if (node.value<std::string>() == old_value) {
    node.as_string()->get() = new_value;
  }
}

absl::Status ReplaceAddress(const std::string& old_address, const std::string& new_address,
                            Documents& documents) {
  spdlog::warn("address {} is in use; replacing it with {}", old_address, new_address);
  for (auto& [path, document] : documents) {
    const toml::table stored_document = document;
    ReplaceString(document, old_address, new_address);
    if (document != stored_document) RETURN_IF_ERROR(WriteTomlFile(path, document));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReserveStoredPorts(const std::filesystem::path& directory, const Config& config,
                                bool can_update_peers, std::deque<ReservedPort>& ports) {
  Documents documents;
  documents.try_emplace(GetClusterConfigPath(directory));
  for (const LocalProcess& process : ListProcesses(directory, config)) {
    if (process.role == ProcessRole::kEtcd) continue;
    documents.try_emplace(GetProcessConfigPath(directory, process.name));
  }
  for (auto& [path, document] : documents) {
    ASSIGN_OR_RETURN(document, ReadTomlFile(path));
  }
  // All stored ports are reserved first, so that no replacement is one of them.
  std::set<std::string> unavailable_addresses;
  for (const std::string& address : ListListenerAddresses(config, documents)) {
    std::string_view port_text = address;
    uint32_t port = 0;
    if (!absl::ConsumePrefix(&port_text, "127.0.0.1:") || !absl::SimpleAtoi(port_text, &port)) {
      continue;
    }
    if (auto reservation = ReservedPort::ReservePort(port)) {
      ports.push_back(*std::move(reservation));
    } else {
      unavailable_addresses.insert(address);
    }
  }
  const auto& peer_addresses = config.local_cluster.etcd_peer_addresses;
  const size_t taken_count = std::ranges::count_if(
      peer_addresses, [&](const auto& address) { return unavailable_addresses.contains(address); });
  if (peer_addresses.size() > 1 && taken_count >= (can_update_peers ? peer_addresses.size() : 1)) {
    return absl::FailedPreconditionError(absl::StrCat(
        taken_count, " of local_cluster.etcd_peer_addresses are in use (",
        absl::StrJoin(peer_addresses, ", "),
        "); replacing them needs a free one, and `cluster up` without --only or --timeout-s 0"));
  }
  for (const std::string& address : unavailable_addresses) {
    RETURN_IF_ERROR(ReplaceAddress(address, ports.emplace_back().GetAddress(), documents));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
