#include "rpc/security.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "rpc/address.h"
#include "rpc/bearer_token.h"
#include "rpc/tls_material.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::array kRoles = {Role::kQuery, Role::kWrite, Role::kAdmin, Role::kCluster};

const std::string& GetOwnToken(const SecurityOptions& options, Role role) {
  if (role == Role::kQuery) return options.query_token;
  if (role == Role::kWrite) return options.write_token;
  return role == Role::kAdmin ? options.admin_token : options.cluster_token;
}

const std::vector<std::string>& GetAcceptedTokens(const SecurityOptions& options, Role role) {
  if (role == Role::kQuery) return options.accepted_query_tokens;
  if (role == Role::kWrite) return options.accepted_write_tokens;
  return role == Role::kAdmin ? options.accepted_admin_tokens : options.accepted_cluster_tokens;
}

// Compares digests, so that the time reveals neither a common prefix nor an equal length.
bool AreTokensEqual(std::string_view left, std::string_view right) {
  const auto compute_digest = [](std::string_view token) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
    SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
    return digest;
  };
  return CRYPTO_memcmp(compute_digest(left).data(), compute_digest(right).data(),
                       SHA256_DIGEST_LENGTH) == 0;
}

absl::Status ValidateTokens(const SecurityOptions& options) {
  std::map<std::string_view, std::string> option_names_by_token;
  const auto validate_token = [&](std::string_view token, const std::string& option_name) {
    if (token.size() < kMinTokenBytes || token.size() > kMaxTokenBytes ||
        !std::ranges::all_of(token, absl::ascii_isgraph)) {
      return absl::InvalidArgumentError(absl::StrCat(option_name, " must have ", kMinTokenBytes,
                                                     " to ", kMaxTokenBytes,
                                                     " printable ASCII characters and no spaces"));
    }
    const auto [entry, is_new] = option_names_by_token.emplace(token, option_name);
    if (is_new) return absl::OkStatus();
    return absl::InvalidArgumentError(
        absl::StrCat(entry->second, " and ", option_name, " must differ"));
  };
  for (const Role role : kRoles) {
    const std::string option_name = absl::StrCat(GetRoleName(role), "_token");
    const std::string& own_token = GetOwnToken(options, role);
    if (!own_token.empty()) RETURN_IF_ERROR(validate_token(own_token, option_name));
    for (const std::string& token : GetAcceptedTokens(options, role)) {
      const std::string list_name = absl::StrCat("accepted_", option_name, "s");
      if (own_token.empty()) {
        return absl::InvalidArgumentError(absl::StrCat(list_name, " requires ", option_name));
      }
      if (token != own_token) RETURN_IF_ERROR(validate_token(token, list_name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadPemFile(std::string_view option_name,
                                        const std::filesystem::path& path) {
  if (path.empty()) return std::string();
  std::ostringstream contents;
  if (!(contents << std::ifstream(path).rdbuf())) {
    return absl::InvalidArgumentError(
        absl::StrCat(option_name, " ", path.string(), " is missing, unreadable or empty"));
  }
  return contents.str();
}

// gRPC clients require that the server selects HTTP/2, and some of them have only TLS 1.2.
void AcceptGrpcClients(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM");
  SSL_CTX_set_alpn_select_cb(
      context,
      [](SSL*, const unsigned char** selected, unsigned char* selected_size,
         const unsigned char* offered, unsigned offered_size, void*) {
        static constexpr std::array<unsigned char, 3> kProtocols = {2, 'h', '2'};
        const int result =
            SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                                  kProtocols.data(), kProtocols.size(), offered, offered_size);
        return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
      },
      nullptr);
}

absl::Status CreateTlsContexts(const SecurityOptions& options, Security::TlsMaterial& tls) {
  std::string subject;
  try {
    if (!tls.ca_pem.empty()) {
      subject = absl::StrCat("tls_ca_file ", options.tls_ca_file.string());
      asio::ssl::context& context = tls.client_context.emplace(asio::ssl::context::tlsv13_client);
      context.add_certificate_authority(asio::buffer(tls.ca_pem));
      context.set_verify_mode(asio::ssl::verify_peer);
      // Trusts an intermediate authority without its root, as gRPC and etcd do.
      X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()),
                                  X509_V_FLAG_PARTIAL_CHAIN);
    }
    if (!tls.certificate_pem.empty()) {
      subject = absl::StrCat("tls_certificate_file ", options.tls_certificate_file.string());
      asio::ssl::context& context = tls.server_context.emplace(asio::ssl::context::tlsv13_server);
      AcceptGrpcClients(context.native_handle());
      context.use_certificate_chain(asio::buffer(tls.certificate_pem));
      subject = absl::StrCat("tls_key_file ", options.tls_key_file.string());
      // Without a callback, OpenSSL would prompt on the terminal for an encrypted key.
      context.set_password_callback([](size_t, auto) { return std::string(); });
      context.use_private_key(asio::buffer(tls.key_pem), asio::ssl::context::pem);
    }
  } catch (const std::system_error& error) {
    return absl::InvalidArgumentError(absl::StrCat(subject, " is invalid: ", error.what()));
  }
  return absl::OkStatus();
}

}  // namespace

std::string_view GetRoleName(Role role) {
  if (role == Role::kQuery) return "query";
  if (role == Role::kWrite) return "write";
  return role == Role::kAdmin ? "admin" : "cluster";
}

absl::Status RoleSet::Require(Role role) const {
  if (Contains(role)) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrCat("the method requires the ", GetRoleName(role), " token"));
}

absl::StatusOr<std::shared_ptr<const Security>> Security::Load(const SecurityOptions& options) {
  RETURN_IF_ERROR(ValidateTokens(options));
  if (options.tls_certificate_file.empty() != options.tls_key_file.empty()) {
    return absl::InvalidArgumentError("tls_certificate_file and tls_key_file must be set together");
  }
  auto tls = std::make_unique<TlsMaterial>();
  ASSIGN_OR_RETURN(tls->ca_pem, ReadPemFile("tls_ca_file", options.tls_ca_file));
  ASSIGN_OR_RETURN(tls->certificate_pem,
                   ReadPemFile("tls_certificate_file", options.tls_certificate_file));
  ASSIGN_OR_RETURN(tls->key_pem, ReadPemFile("tls_key_file", options.tls_key_file));
  RETURN_IF_ERROR(CreateTlsContexts(options, *tls));
  return std::shared_ptr<const Security>(new Security(options, std::move(tls)));
}

Security::Security(SecurityOptions options, std::unique_ptr<TlsMaterial> tls)
    : options_(std::move(options)), tls_(std::move(tls)) {}

Security::~Security() = default;

absl::Status Security::CheckListenAddress(std::string_view address) const {
  ASSIGN_OR_RETURN(const HostPort host_port, ParseHostPort(address));
  if (host_port.IsLoopback() || options_.allow_insecure || (tls_->server_context && HasTokens())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("listening on the non-loopback address ", address,
                   " requires tls_certificate_file, tls_key_file and tokens, or allow_insecure"));
}

absl::Status Security::CheckConnectAddress(std::string_view address) const {
  ASSIGN_OR_RETURN(const HostPort host_port, ParseHostPort(address));
  if (host_port.IsLoopback() || options_.allow_insecure || tls_->client_context) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat("connecting to the non-loopback address ",
                                                    address,
                                                    " requires tls_ca_file or allow_insecure"));
}

absl::StatusOr<RoleSet> Security::Authenticate(std::string_view token) const {
  const auto matches_token = [token](std::string_view known_token) {
    return !token.empty() && AreTokensEqual(token, known_token);
  };
  RoleSet roles;
  bool is_known = false;
  for (const Role role : kRoles) {
    if (!HasTokens() || matches_token(GetOwnToken(options_, role)) ||
        std::ranges::any_of(GetAcceptedTokens(options_, role), matches_token)) {
      roles.Add(role);
      is_known = true;
    }
  }
  if (!is_known) {
    return absl::UnauthenticatedError(token.empty() ? "a token is required" : "invalid token");
  }
  roles.Add(Role::kQuery);
  return roles;
}

absl::Status Security::AuthorizeHeader(std::string_view authorization, Role required_role) const {
  ASSIGN_OR_RETURN(const RoleSet roles, Authenticate(ParseBearerToken(authorization)));
  return roles.Require(required_role);
}

const std::string& Security::GetToken(Role role) const {
  if (role != Role::kQuery || !options_.query_token.empty()) return GetOwnToken(options_, role);
  if (!options_.cluster_token.empty()) return options_.cluster_token;
  return options_.admin_token.empty() ? options_.write_token : options_.admin_token;
}

bool Security::HasTokens() const { return !GetToken(Role::kQuery).empty(); }

}  // namespace flashvec
