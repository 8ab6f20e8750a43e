// When the TLS files that a process has loaded stop being valid.
#pragma once

#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/time/time.h>

#include "rpc/security.h"

namespace flashvec {

struct CertificateExpiry {
  // "tls_certificate_file" or "tls_ca_file".
  std::string_view option_name;
  absl::Time expiry_time;
};

// Has an element for each file that is set. A chain expires with the earliest of its certificates,
// and a set of authorities with the earliest that this chain depends on, or else with the latest.
std::vector<CertificateExpiry> ListCertificateExpiries(const Security& security);

// Returns FAILED_PRECONDITION, with the option and the time, if one of the files has expired.
absl::Status CheckCertificateExpiry(const std::vector<CertificateExpiry>& expiries);

}  // namespace flashvec
