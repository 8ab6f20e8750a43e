#include "storage/testing/minio_server.h"

#include <filesystem>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr const char* kAccessKey = "test-access-key";
constexpr const char* kSecretKey = "test-secret-key";

}  // namespace

MinioServer::MinioServer() : process_(PrepareArguments(), directory_.path() / "minio.log") {
  const auto store = ObjectStore::Open(GetStoreOptions("readiness"));
  CHECK_OK(store.status());
  CHECK(WaitUntil([&] { return (*store)->Write("probe", "").ok(); })) << "minio did not start";
}

std::vector<std::string> MinioServer::PrepareArguments() const {
  const std::filesystem::path data_directory = directory_.path() / "data";
  std::filesystem::create_directories(data_directory / kBucket);
  return {"env",
          absl::StrCat("MINIO_ROOT_USER=", kAccessKey),
          absl::StrCat("MINIO_ROOT_PASSWORD=", kSecretKey),
          "MINIO_UPDATE=off",
          "MINIO_BROWSER=off",
          "MINIO_CALLHOME_ENABLE=off",
          "minio",
          "server",
          "--quiet",
          "--address=" + port_.GetAddress(),
          "--certs-dir=" + (directory_.path() / "certs").string(),
          data_directory};
}

ObjectStoreOptions MinioServer::GetStoreOptions(const std::string& prefix) const {
  return {.uri = absl::StrCat("s3://", kBucket, "/", prefix),
          .s3 = {.endpoint = "http://" + port_.GetAddress(),
                 .access_key = kAccessKey,
                 .secret_key = kSecretKey}};
}

}  // namespace flashvec
