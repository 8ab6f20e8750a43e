#include "rpc/certificate_expiry.h"

#include <algorithm>
#include <ctime>
#include <memory>
#include <set>

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "rpc/tls_material.h"

namespace flashvec {
namespace {

using Certificates = std::vector<std::shared_ptr<X509>>;

Certificates ParseCertificates(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  Certificates certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  // OpenSSL reports the end of the input as an error.
  ERR_clear_error();
  return certificates;
}

// Returns the issuer of `certificate` among `authorities`, its issuer, and so on. Of several
// certificates of one authority, the latest counts.
Certificates FindIssuers(std::shared_ptr<X509> certificate, Certificates authorities) {
  std::ranges::sort(authorities, [](const auto& left, const auto& right) {
    return ASN1_TIME_compare(X509_get0_notAfter(left.get()), X509_get0_notAfter(right.get())) > 0;
  });
  Certificates issuers;
  do {
    const auto issuer = std::ranges::find_if(authorities, [&](const auto& authority) {
      return X509_check_issued(authority.get(), certificate.get()) == X509_V_OK;
    });
    if (issuer == authorities.end()) break;
    certificate = issuers.emplace_back(*issuer);
    authorities.erase(issuer);
  } while (X509_self_signed(certificate.get(), /*verify_signature=*/0) != 1);
  return issuers;
}

std::set<absl::Time> ParseExpiryTimes(const Certificates& certificates) {
  std::set<absl::Time> expiry_times;
  for (const auto& certificate : certificates) {
    if (std::tm time{}; ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time) == 1) {
      expiry_times.insert(absl::FromTM(time, absl::UTCTimeZone()));
    }
  }
  return expiry_times;
}

}  // namespace

std::vector<CertificateExpiry> ListCertificateExpiries(const Security& security) {
  std::vector<CertificateExpiry> expiries;
  const Certificates chain = ParseCertificates(security.tls().certificate_pem);
  if (const auto times = ParseExpiryTimes(chain); !times.empty()) {
    expiries.push_back({"tls_certificate_file", *times.begin()});
  }
  const Certificates authorities = ParseCertificates(security.tls().ca_pem);
  const auto issuer_times =
      ParseExpiryTimes(chain.empty() ? chain : FindIssuers(chain.back(), authorities));
  if (!issuer_times.empty()) {
    expiries.push_back({"tls_ca_file", *issuer_times.begin()});
  } else if (const auto times = ParseExpiryTimes(authorities); !times.empty()) {
    expiries.push_back({"tls_ca_file", *times.rbegin()});
  }
  return expiries;
}

absl::Status CheckCertificateExpiry(const std::vector<CertificateExpiry>& expiries) {
  for (const auto& [option_name, expiry_time] : expiries) {
    if (expiry_time < absl::Now()) {
      return absl::FailedPreconditionError(
          absl::StrCat("the certificate in ", option_name, " expired at ",
                       absl::FormatTime(expiry_time, absl::UTCTimeZone())));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
