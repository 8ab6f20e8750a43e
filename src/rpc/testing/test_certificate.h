#pragma once

#include <chrono>
#include <string>

#include "rpc/security.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

inline constexpr char kTestQueryToken[] = "query-token-0123456789";
inline constexpr char kTestAdminToken[] = "admin-token-0123456789";
inline constexpr char kTestClusterToken[] = "cluster-token-0123456789";

// A new certificate and its key in temporary files.
class TestCertificate {
 public:
  // `subject_names` is in OpenSSL's subjectAltName syntax. Without `issuer`, it is self-signed.
  explicit TestCertificate(const std::string& subject_names = "IP:127.0.0.1,DNS:localhost",
                           const TestCertificate* issuer = nullptr,
                           std::chrono::seconds time_to_expiry = std::chrono::hours(24));

  // Returns options that serve and trust this certificate, with the three test tokens.
  SecurityOptions GetOptions() const;

 private:
  TemporaryDirectory directory_;
};

}  // namespace flashvec
