#include "rpc/testing/test_certificate.h"

#include <filesystem>
#include <memory>

#include <absl/log/check.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

namespace flashvec {
namespace {

template <typename T, typename Deleter>
std::unique_ptr<T, Deleter> TakeOwnership(T* pointer, Deleter deleter) {
  CHECK(pointer != nullptr);
  return {pointer, deleter};
}

}  // namespace

TestCertificate::TestCertificate(const std::string& subject_names) {
  const auto key = TakeOwnership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto certificate = TakeOwnership(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 24 * 3600);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>("flashvec test"), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_set_pubkey(certificate.get(), key.get());
  const auto extension = TakeOwnership(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, subject_names.c_str()),
      X509_EXTENSION_free);
  X509_add_ext(certificate.get(), extension.get(), -1);
  CHECK_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);

  const auto open_file = [](const std::filesystem::path& path) {
    return TakeOwnership(BIO_new_file(path.c_str(), "w"), BIO_free);
  };
  const SecurityOptions options = GetOptions();
  CHECK(PEM_write_bio_X509(open_file(options.tls_certificate_file).get(), certificate.get()));
  CHECK(PEM_write_bio_PrivateKey(open_file(options.tls_key_file).get(), key.get(), nullptr, nullptr,
                                 0, nullptr, nullptr));
}

SecurityOptions TestCertificate::GetOptions() const {
  return {.tls_ca_file = directory_.path() / "certificate.pem",
          .tls_certificate_file = directory_.path() / "certificate.pem",
          .tls_key_file = directory_.path() / "key.pem",
          .query_token = kTestQueryToken,
          .admin_token = kTestAdminToken,
          .cluster_token = kTestClusterToken};
}

}  // namespace flashvec
