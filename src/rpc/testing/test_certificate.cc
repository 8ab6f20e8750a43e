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

auto OpenFile(const std::filesystem::path& path, const char* mode) {
  return TakeOwnership(BIO_new_file(path.c_str(), mode), BIO_free);
}

void AddExtension(X509& certificate, int extension_id, const std::string& value) {
  const auto extension = TakeOwnership(
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str()), X509_EXTENSION_free);
  X509_add_ext(&certificate, extension.get(), -1);
}

void SignCertificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer));
  CHECK_GT(X509_sign(&certificate, &issuer_key, EVP_sha256()), 0);
}

}  // namespace

TestCertificate::TestCertificate(const std::string& subject_names, const TestCertificate* issuer,
                                 std::chrono::seconds time_to_expiry) {
  const auto key = TakeOwnership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto certificate = TakeOwnership(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), time_to_expiry.count());
  X509_NAME* name = X509_get_subject_name(certificate.get());
  const std::string common_name = directory_.path().filename();
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                             0);
  X509_set_pubkey(certificate.get(), key.get());
  AddExtension(*certificate, NID_subject_alt_name, subject_names);
  AddExtension(*certificate, NID_basic_constraints, "CA:TRUE");
  if (issuer == nullptr) {
    SignCertificate(*certificate, *certificate, *key);
  } else {
    const SecurityOptions files = issuer->GetOptions();
    const auto issuer_certificate =
        TakeOwnership(PEM_read_bio_X509(OpenFile(files.tls_certificate_file, "r").get(), nullptr,
                                        nullptr, nullptr),
                      X509_free);
    const auto issuer_key = TakeOwnership(
        PEM_read_bio_PrivateKey(OpenFile(files.tls_key_file, "r").get(), nullptr, nullptr, nullptr),
        EVP_PKEY_free);
    SignCertificate(*certificate, *issuer_certificate, *issuer_key);
  }

  const SecurityOptions options = GetOptions();
  CHECK(PEM_write_bio_X509(OpenFile(options.tls_certificate_file, "w").get(), certificate.get()));
  CHECK(PEM_write_bio_PrivateKey(OpenFile(options.tls_key_file, "w").get(), key.get(), nullptr,
                                 nullptr, 0, nullptr, nullptr));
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
