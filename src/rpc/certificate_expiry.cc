#include "rpc/certificate_expiry.h"

#include <ctime>
#include <memory>
#include <set>

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "rpc/tls_material.h"

namespace flashvec {
namespace {

std::set<absl::Time> ParseExpiryTimes(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  std::set<absl::Time> expiry_times;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    if (std::tm time{}; ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1) {
      expiry_times.insert(absl::FromTM(time, absl::UTCTimeZone()));
    }
    X509_free(certificate);
  }
  // OpenSSL reports the end of the input as an error.
  ERR_clear_error();
  return expiry_times;
}

}  // namespace

std::vector<CertificateExpiry> ListCertificateExpiries(const Security& security) {
  std::vector<CertificateExpiry> expiries;
  if (const auto times = ParseExpiryTimes(security.tls().certificate_pem); !times.empty()) {
    expiries.push_back({"tls_certificate_file", *times.begin()});
  }
  if (const auto times = ParseExpiryTimes(security.tls().ca_pem); !times.empty()) {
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
