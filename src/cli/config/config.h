// The configuration of every role and command; docs/reference/configuration.md lists the keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "build/worker.h"
#include "catalog/etcd_client.h"
#include "control/controller.h"
#include "rpc/security.h"
#include "serve/node.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// What `cluster up` remembers between runs.
struct LocalClusterConfig {
  std::vector<std::string> etcd_peer_addresses;
  uint32_t worker_count = 0;
  // The parent of the nodes' drive directories.
  std::filesystem::path drive_directory;
  // Divided equally among the nodes. Empty leaves the nodes unpinned.
  std::vector<uint32_t> node_cpus;
  // Shared by all workers.
  std::vector<uint32_t> worker_cpus;
};

struct Config {
  std::vector<std::string> controller_addresses;
  // Where clients reach the nodes. If empty, commands ask the controller.
  std::vector<std::string> native_addresses;
  std::vector<std::string> grpc_addresses;

  EtcdOptions etcd;
  ObjectStoreOptions store;
  SecurityOptions security;
  NodeOptions node;
  ControllerOptions controller;
  WorkerOptions worker;
  // The listeners for metrics and the status page. Empty disables one.
  std::string node_http_address;
  std::string controller_http_address;
  std::string log_level = "info";
  LocalClusterConfig local_cluster;
};

// Applies the TOML `files` in order, and then `assignments` of the form "section.key=value". A
// relative path is relative to its file or, in an assignment, to the working directory. Returns
// INVALID_ARGUMENT, naming the source and the key, for an unknown key or an invalid value. No
// message contains the value of a string.
absl::StatusOr<Config> LoadConfig(const std::vector<std::filesystem::path>& files,
                                  const std::vector<std::string>& assignments = {});

// Every "section.key" that LoadConfig accepts.
std::vector<std::string> ListConfigKeys();

// Returns FAILED_PRECONDITION, naming `key`, unless `is_set`.
absl::Status RequireSetting(bool is_set, std::string_view key);

}  // namespace flashvec
