// Credentials and TLS, shared by the native transport, gRPC and the connection to etcd.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

namespace flashvec {

// What a method requires of its caller. Every token grants kQuery. kWrite (ingestion), kAdmin
// (operators) and kCluster (nodes, controllers and workers) are granted only by their own token.
enum class Role { kQuery, kWrite, kAdmin, kCluster };
inline constexpr size_t kRoleCount = 4;

std::string_view GetRoleName(Role role);

inline constexpr size_t kMinTokenBytes = 16;
inline constexpr size_t kMaxTokenBytes = 512;

// The defaults, plaintext without tokens, are accepted only for loopback addresses.
struct SecurityOptions {
  // PEM certificates of the root or intermediate authorities that sign the servers' certificates.
  // If set, outgoing connections use TLS and verify the host name or IP address.
  std::filesystem::path tls_ca_file;
  // PEM certificate chain and private key. If set, listeners accept only TLS, and outgoing gRPC
  // connections present the certificate to servers that ask for one, as etcd does.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;

  // Distinct, printable ASCII without spaces, kMinTokenBytes to kMaxTokenBytes long. If all are
  // empty, listeners accept every caller. Otherwise a role without a token is granted to nobody.
  std::string query_token;
  std::string admin_token;
  std::string cluster_token;
  std::string write_token;
  // Further tokens that listeners accept and that are never presented, so that processes can change
  // a token one at a time. Each requires the role's own token.
  std::vector<std::string> accepted_query_tokens;
  std::vector<std::string> accepted_admin_tokens;
  std::vector<std::string> accepted_cluster_tokens;
  std::vector<std::string> accepted_write_tokens;

  // Permits non-loopback addresses without TLS or tokens, which saves the CPU time of encryption
  // (journal/transport.md). Off because anyone on the network could then read the traffic and
  // change the cluster. Turn it on only where the network itself authenticates and encrypts.
  bool allow_insecure = false;
};

// The roles that one token grants.
class RoleSet {
 public:
  void Add(Role role) { bits_ |= 1U << static_cast<unsigned>(role); }
  bool Contains(Role role) const { return (bits_ >> static_cast<unsigned>(role) & 1U) != 0; }

  // Returns PERMISSION_DENIED unless the set contains `role`.
  absl::Status Require(Role role) const;

 private:
  unsigned bits_ = 0;
};

// Validated SecurityOptions with the TLS files loaded. Immutable and thread-safe. No error message
// contains a token or a key.
class Security {
 public:
  // Returns INVALID_ARGUMENT for an unreadable or invalid file or an invalid token.
  static absl::StatusOr<std::shared_ptr<const Security>> Load(const SecurityOptions& options);

  ~Security();

  // Returns FAILED_PRECONDITION if `address` ("host:port") is not a loopback address, TLS or tokens
  // are missing, and `allow_insecure` is off. Every listener calls it before it binds.
  absl::Status CheckListenAddress(std::string_view address) const;

  // The same rule for an outgoing connection, which needs `tls_ca_file`.
  absl::Status CheckConnectAddress(std::string_view address) const;

  // Returns UNAUTHENTICATED for a missing or unknown token. Compares in constant time.
  absl::StatusOr<RoleSet> Authenticate(std::string_view token) const;

  // Checks the value of an HTTP or gRPC "authorization" header, "Bearer TOKEN"; empty if absent.
  // Returns UNAUTHENTICATED or PERMISSION_DENIED.
  absl::Status AuthorizeHeader(std::string_view authorization, Role required_role) const;

  // Returns the token to present for `role`, or an empty string. For kQuery it is the first that is
  // set of the query, cluster, admin and write tokens.
  const std::string& GetToken(Role role) const;

  const SecurityOptions& options() const { return options_; }

  // Defined in rpc/tls_material.h.
  struct TlsMaterial;
  TlsMaterial& tls() const { return *tls_; }

 private:
  Security(SecurityOptions options, std::unique_ptr<TlsMaterial> tls);

  bool HasTokens() const;

  SecurityOptions options_;
  std::unique_ptr<TlsMaterial> tls_;
};

}  // namespace flashvec
