#pragma once

#include <memory>
#include <string_view>

#include <absl/status/status.h>
#include <arrow/filesystem/type_fwd.h>

namespace Aws::S3 {  // NOLINT(readability-identifier-naming)
class S3Client;
}  // namespace Aws::S3

namespace flashvec {

// Deletes with the AWS SDK itself. Arrow takes three requests for one object, the last of which
// writes a directory marker, and its bulk requests lack the Content-MD5 header that several S3
// services require. A path is "bucket/key". Errors are UNAVAILABLE. Thread-safe.
class S3Deleter {
 public:
  // Uses the options of `filesystem`, which must be an S3FileSystem.
  explicit S3Deleter(const arrow::fs::FileSystem& filesystem);

  absl::Status DeleteObject(std::string_view path) const;

  // Deletes every object below `path`, with one request for 1,000 objects.
  absl::Status DeletePrefix(std::string_view path) const;

 private:
  std::shared_ptr<const Aws::S3::S3Client> client_;
};

}  // namespace flashvec
