#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <arrow/filesystem/type_fwd.h>

#include "storage/objects/object_store.h"

namespace Aws::S3 {  // NOLINT(readability-identifier-naming)
class S3Client;
}  // namespace Aws::S3

namespace flashvec {

// The requests that use the AWS SDK itself. Arrow has no conditional write and no partial listing.
// It takes three requests to delete one object, the last of which writes a directory marker, and
// its bulk requests lack the Content-MD5 header that several S3 services require. A path is
// "bucket/key". Errors are UNAVAILABLE. Thread-safe.
class S3Client {
 public:
  // Uses the options of `filesystem`, which must be an S3FileSystem.
  explicit S3Client(const arrow::fs::FileSystem& filesystem);

  // Also returns ALREADY_EXISTS, and FAILED_PRECONDITION if the service refuses the condition.
  absl::Status PutObjectIfAbsent(std::string_view path, std::string_view bytes) const;

  // The first `max_count` objects below `path` that sort after `after_path`. Each `key` is a path.
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(std::string_view path,
                                                      std::string_view after_path,
                                                      size_t max_count) const;

  absl::Status DeleteObject(std::string_view path) const;

  // Deletes every object below `path`, with one request for 1,000 objects.
  absl::Status DeletePrefix(std::string_view path) const;

  // See ObjectStore::ListMissingLifecycleActions.
  absl::StatusOr<std::vector<std::string>> ListMissingLifecycleActions(std::string_view path) const;

 private:
  std::shared_ptr<const Aws::S3::S3Client> client_;
};

}  // namespace flashvec
