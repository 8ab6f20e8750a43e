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

// Omits each authority that has issued one of another name, which then signs the hosts'
// certificates.
Certificates SelectSigningAuthorities(const Certificates& authorities) {
  Certificates selection = authorities;
  std::erase_if(selection, [&](const auto& issuer) {
    return std::ranges::any_of(authorities, [&](const auto& subject) {
      return X509_subject_name_cmp(issuer.get(), subject.get()) != 0 &&
             X509_check_issued(issuer.get(), subject.get()) == X509_V_OK;
    });
  });
  return selection;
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
  const Certificates authorities =
      SelectSigningAuthorities(ParseCertificates(security.tls().ca_pem));
  if (const auto times = ParseExpiryTimes(authorities); !times.empty()) {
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
